#include "gateway/openapi/json_schemas.hpp"

#include <algorithm>
#include <boost/json/value.hpp>

#include "module/schema/calendar.hpp"
#include "module/schema/enums.hpp"
#include "module/schema/shared_objects.hpp"
#include "module/schema/walk.hpp"

namespace tandem::gateway {
namespace {

namespace json = boost::json;
using schema::Kind;

json::object of_integer(const schema::Type& type) {
    if (schema::is_date(type)) return {{"type", "string"}, {"description", "A " + type.name + " in ISO 8601"}};
    json::object integer{{"type", "integer"},
                         {"format", schema::highest(type) <= INT32_MAX ? "int32" : "int64"},
                         {"minimum", schema::lowest(type)}};
    // Many tools hold a bound in a double or in an int64, and would change or refuse a higher one.
    if (type.size < sizeof(std::int64_t)) integer["maximum"] = schema::highest(type);
    if (schema::lowest(type) == INT64_MIN) integer.erase("minimum");
    if (!type.name.empty()) integer["description"] = "Its unit is " + type.name;
    return integer;
}

json::object or_null(json::object value) {
    return {{"anyOf", json::array{std::move(value), json::object{{"type", "null"}}}}};
}

json::object of_enum(const schema::Enum& named, const schema::Type& type) {
    json::object integer = of_integer(type);
    json::array numbers;
    json::array names;
    for (const auto& [name, number] : named.enumerators) {
        if (std::ranges::find(numbers, json::value(number)) != numbers.end()) continue;
        numbers.emplace_back(number);
        names.emplace_back(name);
    }
    if (schema::is_flags(named) || numbers.empty()) return integer;
    return {{"type", "integer"}, {"format", integer["format"]}, {"enum", numbers}, {"x-enum-varnames", names}};
}

}  // namespace

json::object JsonSchemas::of(schema::TypeId id) {
    const schema::Type& type = module_.type(id);
    if (const schema::Enum* const named = module_.enum_of(id)) return reference_to(id, named->name);
    switch (type.kind) {
        case Kind::boolean:
            return {{"type", "boolean"}};
        case Kind::signed_integer:
        case Kind::unsigned_integer:
            return of_integer(type);
        case Kind::floating:
            return {{"type", "number"}, {"format", type.size == sizeof(float) ? "float" : "double"}};
        case Kind::text:
            return {{"type", "string"}};
        case Kind::optional:
            return or_null(of(type.parts[0].type));
        case Kind::tuple:
            return of_tuple(type);
        case Kind::structure:
            return reference_to(id, type.name);
        case Kind::variant: {
            json::object choice = of_struct(type);
            choice["minProperties"] = 1;
            choice["maxProperties"] = 1;
            return choice;
        }
        default:
            return of_collection(type);
    }
}

json::object JsonSchemas::reference_to(schema::TypeId id, std::string name) {
    if (!names_.contains(id)) {
        std::ranges::replace_if(
            name, [](unsigned char letter) { return std::isalnum(letter) == 0; }, '_');
        if (name.empty() || components_.contains(name)) name += "_" + std::to_string(id);
        components_[names_[id] = name] = nullptr;  // Before its parts, since it may hold itself.
        const schema::Enum* const named = module_.enum_of(id);
        json::object described = named != nullptr ? of_enum(*named, module_.type(id)) : of_struct(module_.type(id));
        components_[name] = std::move(described);
    }
    return {{"$ref", "#/components/schemas/" + names_[id]}};
}

// No field is required, since one that an input leaves out takes its default. Generators fill an unset collection with
// an empty one, and send that, unless it may be null. So it is called nullable wherever that would change its value.
json::object JsonSchemas::of_struct(const schema::Type& type) {
    json::object fields;
    for (const auto& part : type.parts) {
        if (schema::is_notes(module_, part)) continue;
        json::object field = of(part.type);
        const json::value* const kind = field.if_contains("type");
        const bool is_collection = (kind != nullptr && *kind == "array") || module_.type(part.type).kind == Kind::map;
        const bool has_entries = part.initial.find_first_not_of('\0') != std::string::npos;
        fields[part.name] = is_collection && has_entries ? or_null(std::move(field)) : std::move(field);
    }
    return {{"type", "object"}, {"properties", std::move(fields)}, {"additionalProperties", false}};
}

json::object JsonSchemas::of_tuple(const schema::Type& type) {
    json::array items;
    for (const auto& part : type.parts) items.emplace_back(of(part.type));
    const std::size_t size = items.size();
    // Tools that know nothing of `prefixItems` fail on an array with no `items`.
    return {{"type", "array"},
            {"prefixItems", std::move(items)},
            {"items", json::object{}},
            {"minItems", size},
            {"maxItems", size}};
}

json::object JsonSchemas::of_collection(const schema::Type& type) {
    if (schema::is_json_object(module_, type))
        return {{"type", "object"}, {"additionalProperties", of(type.parts[1].type)}};
    json::object list{{"type", "array"}, {"items", type.kind == Kind::map ? of_tuple(type) : of(type.parts[0].type)}};
    if (type.kind == Kind::set) list["uniqueItems"] = true;
    if (type.kind == Kind::array) {
        list["minItems"] = type.size;
        list["maxItems"] = type.size;
    }
    return list;
}

}  // namespace tandem::gateway
