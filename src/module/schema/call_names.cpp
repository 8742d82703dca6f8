#include "module/schema/call_names.hpp"

#include "module/schema/comparison.hpp"
#include "module/schema/walk.hpp"

namespace tandem::schema {
namespace {

// Null unless there is exactly one.
const Service* only_request_not_in(const Schema& other, const Schema& schema, std::string_view service) {
    const Service* found = nullptr;
    for (const Service& each : schema.services()) {
        if (each.name != service || other.find_service(service, each.request.name) != nullptr) continue;
        if (std::exchange(found, &each) != nullptr) return nullptr;
    }
    return found;
}

}  // namespace

std::optional<TypeId> type_of_call_name(const Schema& schema, const Message& request) {
    for (const std::string_view name : fields_that_name_calls) {
        if (const description::Part* const field = find_field(schema.type(request.type), name)) return field->type;
    }
    return std::nullopt;
}

const Service* earlier_request(const Schema& from, const Schema& to, const Service& later) {
    if (const Service* const namesake = from.find_service(later.name, later.request.name)) return namesake;
    return only_request_not_in(from, to, later.name) == &later ? only_request_not_in(to, from, later.name) : nullptr;
}

const Service* request_with_retyped_name(const Schema& from, const Schema& to) {
    for (const Service& later : to.services()) {
        const Service* const earlier = earlier_request(from, to, later);
        const std::optional<TypeId> was = earlier == nullptr ? std::nullopt : type_of_call_name(from, earlier->request);
        const std::optional<TypeId> is = type_of_call_name(to, later.request);
        if (was && is && !identical(from, *was, to, *is, Edition::current)) return &later;
    }
    return nullptr;
}

}  // namespace tandem::schema
