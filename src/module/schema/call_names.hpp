// The field by which an author names a call to a service.
#pragma once

#include <array>

#include "module/schema/schema.hpp"

namespace tandem::schema {

// The first that holds something counts.
inline constexpr std::array<std::string_view, 2> fields_that_name_calls{"idempotency_key", "idempotencyKey"};

// Empty if the request has no such field.
std::optional<TypeId> type_of_call_name(const Schema& schema, const Message& request);

// Whether that field holds the number 0, even in a struct or as an enumerator, and no other field names the call.
bool is_named_by_zero(const Schema& schema, ByteView request);
bool is_harmless_to_repeat(const Schema& schema, const Service& service);

struct NameType {
    const Schema* schema = nullptr;
    TypeId id = 0;
};

// The name in another type. Empty unless that can hold the very value, in or out of optionals and variants.
std::optional<std::string> name_as(NameType to, NameType from, ByteView name);

// The request of `from` that `to` has as `later`: that of the same name, or else the service's only one that `to` has
// lost, if `later` is its only new one. Null if there is none.
const Service* earlier_request(const Schema& from, const Schema& to, const Service& later);

// The requests of `from` whose names `later` may give again. It may take over from any that stays beside it. If some
// have its very type of name, it must hash as they do.
std::vector<const Service*> forerunners_of(const Service& later, const Schema& from, const Schema& to);

// Why `to` must not be deployed, if it adds a request whose calls a restore could repeat under other keys. `from` is
// null if the cluster has no code.
Problem check_new_requests_are_named(const Schema* from, const Schema& to);

}  // namespace tandem::schema
