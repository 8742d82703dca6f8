#include "module/schema/call_names.hpp"

#include <fmt/format.h>

#include <cmath>

#include "module/schema/comparison.hpp"
#include "module/schema/evolution.hpp"
#include "module/schema/field.hpp"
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

// Between an integer and a floating number. A long double holds each of either.
std::optional<std::string> number_as(const Type& to, const Type& from, ByteView bytes) {
    Input in(bytes);
    long double number = 0;
    if (is_integer(from)) {
        const std::uint64_t bits = read_integer(in, from, Width::compact);
        number = from.kind == Kind::signed_integer ? static_cast<long double>(static_cast<std::int64_t>(bits)) : bits;
    } else {
        number = read_floating(in, from);
    }
    require_finished(in);
    Buffer out;
    if (is_integer(to)) {
        if (number != std::floor(number) || number < lowest(to) || number > highest(to)) return std::nullopt;
        write_integer(out, to, Width::compact,
                      number < 0 ? static_cast<std::uint64_t>(static_cast<std::int64_t>(number))
                                 : static_cast<std::uint64_t>(number));
    } else {
        const double rounded = to.size == sizeof(float) ? static_cast<float>(number) : static_cast<double>(number);
        if (rounded != number) return std::nullopt;
        write_floating(out, to, rounded);
    }
    return std::string(out.view());
}

// Which struct a variant holds is part of the name.
bool is_mere_wrapping(const Schema& schema, const description::Part& alternative) {
    return schema.type(alternative.type).kind != Kind::structure;
}

bool always_has_number(const Schema& schema, TypeId id) {
    const Type& type = schema.type(id);
    if (type.kind != Kind::structure && type.kind != Kind::tuple && type.kind != Kind::array) return is_number(type);
    return std::ranges::any_of(type.parts, [&](const auto& part) { return always_has_number(schema, part.type); });
}

bool holds_number(const Schema& schema, TypeId id, Input& in) {
    const Type& type = schema.type(id);
    if (type.kind == Kind::optional) return in.flag() && holds_number(schema, type.parts[0].type, in);
    if (type.kind == Kind::variant) return holds_number(schema, read_alternative(in, type).type, in);
    return always_has_number(schema, id);
}

}  // namespace

bool is_named_by_zero(const Schema& schema, ByteView request) {
    bool has_zero = false;
    for (const std::string_view field : fields_that_name_calls) {
        const std::optional<FieldValue> name = field_of_message(schema, request, field);
        if (!name) continue;
        if (!holds_nothing(schema, *name)) return false;
        Input in(name->bytes);
        has_zero |= holds_number(schema, name->type, in);
    }
    return has_zero;
}

bool is_harmless_to_repeat(const Schema& schema, const Service& service) {
    return std::ranges::any_of(schema.remarks(), [&](const description::Part& remark) {
        return remark.name == description::remark::harmless_to_repeat && remark.type == service.request.type &&
               remark.initial == service.name;
    });
}

std::optional<std::string> name_as(NameType to, NameType from, ByteView name) try {
    const Conversion exactly{.removed = Conversion::Removed::refused_unless_default, .narrows = true};
    Buffer out;
    if (!transcode(*from.schema, from.id, name, *to.schema, to.id, out, exactly)) return std::string(out.view());
    out.clear();
    const Type& source = from.schema->type(from.id);
    const Type& target = to.schema->type(to.id);
    Input in(name);
    if (source.kind == Kind::optional)
        return in.flag() ? name_as(to, {from.schema, source.parts[0].type}, name.substr(1)) : std::nullopt;
    if (target.kind == Kind::optional) {
        const std::optional<std::string> held = name_as({to.schema, target.parts[0].type}, from, name);
        return held ? '\1' + *held : held;
    }
    if (source.kind == Kind::variant) {
        const description::Part& held = read_alternative(in, source);
        if (!is_mere_wrapping(*from.schema, held)) return std::nullopt;
        write_alternative(out, source, held);
        return name_as(to, {from.schema, held.type}, name.substr(out.size()));
    }
    if (target.kind == Kind::variant) {
        for (const description::Part& alternative : target.parts) {
            const std::optional<std::string> held = name_as({to.schema, alternative.type}, from, name);
            if (!held || !is_mere_wrapping(*to.schema, alternative)) continue;
            write_alternative(out, target, alternative);
            return std::string(out.view()) + *held;
        }
    }
    const bool changes_kind = is_number(source) && is_number(target) && is_integer(source) != is_integer(target);
    return changes_kind && source.name == target.name ? number_as(target, source, name) : std::nullopt;
} catch (const BadValue&) {
    return std::nullopt;
}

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

std::vector<const Service*> forerunners_of(const Service& later, const Schema& from, const Schema& to) {
    if (const Service* const earlier = earlier_request(from, to, later)) return {earlier};
    const std::optional<TypeId> type = type_of_call_name(to, later.request);
    std::vector<const Service*> all;
    for (const Service& each : from.services()) {
        const std::optional<TypeId> its = type_of_call_name(from, each.request);
        if (each.name != later.name || !type || !its) continue;
        if (identical(from, *its, to, *type)) return {&each};
        all.push_back(&each);
    }
    return all;
}

Problem check_new_requests_are_named(const Schema* from, const Schema& to) {
    for (const Service& service : to.services()) {
        if (type_of_call_name(to, service.request) || is_harmless_to_repeat(to, service)) continue;
        const Service* const earlier =
            from == nullptr ? nullptr : from->find_service(service.name, service.request.name);
        if (earlier != nullptr && !type_of_call_name(*from, earlier->request)) continue;
        return fmt::format(
            "{} has no field idempotency_key, so after a restore a call to {} could take effect twice, or pass for "
            "another. Add that field, and fill it from the state or the input. If that could do no harm, say so where "
            "the service is declared: with tandem::harmless_to_repeat in C++, or {{ harmlessToRepeat: true }}",
            service.request.name, service.name);
    }
    return std::nullopt;
}

}  // namespace tandem::schema
