#include "tools/kafka/avro/shape.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "module/schema/calendar.hpp"
#include "module/schema/walk.hpp"

namespace tandem::kafka::avro {
namespace {

namespace json = boost::json;
using schema::Kind;

std::string text_in(const json::object& schema, std::string_view member) {
    const json::value* const found = schema.if_contains(member);
    return found != nullptr && found->is_string() ? std::string(found->get_string()) : "";
}

std::string full_name(const std::string& name, const std::string& space) {
    return space.empty() || name.find('.') != std::string::npos ? name : space + '.' + name;
}

// The name that a variant gives to an alternative which holds such values.
std::string alternative_for(const Shape& branch) {
    static const std::map<std::string_view, std::string_view> names = {
        {"boolean", "bool"}, {"long", "int"}, {"double", "float"}, {"array", "list"}, {"bytes", "list"}};
    if (branch.logical_type == "date") return "year_month_day";
    if (branch.logical_type == "decimal") return "float";
    if (const std::string_view unit = unit_of(branch.logical_type); !unit.empty())
        return unit.ends_with("epoch") ? "time" : "duration";
    const auto found = names.find(branch.name);
    return found == names.end() ? branch.name : std::string(found->second);
}

class UnitCheck {
public:
    explicit UnitCheck(const schema::Schema& module) : module_(module) {}

    void compare(const Shape& shape, schema::TypeId id, const std::string& field) {
        if (!seen_.emplace(&shape, id).second) return;
        const schema::Type& type = module_.type(id);
        if (type.kind == Kind::optional) return compare(shape, type.parts[0].type, field);
        if (shape.kind == "array" || shape.kind == "map") {
            if (!type.parts.empty()) compare(*shape.parts[0].shape, type.parts.back().type, field);
        } else if (shape.kind == "union" || shape.kind == "record") {
            for (const auto& [name, part] : shape.parts) {
                const auto same = std::ranges::find(type.parts, name, &description::Part::name);
                if (same != type.parts.end()) compare(*part, same->type, name);
                if (shape.kind == "union") compare(*part, id, field);
            }
        } else if (const std::string_view unit = unit_of(shape.logical_type); !unit.empty()) {
            if (!schema::is_number(type) || type.name.empty() || type.name == unit) return;
            problem = fmt::format("the topic's {} is a {}, but the module's counts {}. Give that field the unit {}",
                                  field, shape.logical_type, type.name, unit);
        }
    }

    schema::Problem problem;

private:
    const schema::Schema& module_;
    std::set<std::pair<const Shape*, schema::TypeId>> seen_;
};

}  // namespace

const Shape* Shapes::read(const json::value& schema, const std::string& space) {
    if (schema.is_object()) return read_object(schema.get_object(), space);
    if (schema.is_string()) {
        const std::string name(schema.get_string());
        for (const std::string& meant : {full_name(name, space), name}) {
            const auto known = by_full_name_.find(meant);
            if (known == by_full_name_.end()) continue;
            is_recursive_ |= unfinished_.contains(known->second);
            return known->second;
        }
        return &all_.emplace_back(Shape{name, name});
    }
    Shape& shape = all_.emplace_back(Shape{"union", "union"});
    for (const json::value& branch : schema.as_array()) {
        const Shape* const part = read(branch, space);
        shape.parts.push_back({alternative_for(*part), part});
    }
    return &shape;
}

const Shape* Shapes::read_object(const json::object& schema, std::string space) {
    const std::string kind = text_in(schema, "type");
    const bool has_name = kind == "record" || kind == "enum" || kind == "fixed";
    if (!has_name && kind != "array" && kind != "map" && !schema.contains("logicalType"))
        return read(schema.at("type"), space);
    Shape& shape = all_.emplace_back(Shape{kind, kind, text_in(schema, "logicalType")});
    if (has_name) {
        const std::string name =
            full_name(text_in(schema, "name"), schema.contains("namespace") ? text_in(schema, "namespace") : space);
        const std::size_t dot = name.rfind('.');
        space = dot == std::string::npos ? "" : name.substr(0, dot);
        shape.name = name.substr(dot + 1);
        by_full_name_[name] = &shape;
    }
    if (const json::value* const scale = schema.if_contains("scale"); scale != nullptr && scale->is_int64())
        shape.scale = scale->get_int64();
    if (kind == "record") {
        unfinished_.insert(&shape);
        for (const json::value& field : schema.at("fields").as_array())
            shape.parts.push_back({text_in(field.as_object(), "name"), read(field.at("type"), space)});
        unfinished_.erase(&shape);
    } else if (kind == "enum") {
        for (const json::value& symbol : schema.at("symbols").as_array())
            shape.parts.push_back({std::string(symbol.as_string())});
    } else if (kind == "array" || kind == "map") {
        shape.parts.push_back({"", read(schema.at(kind == "array" ? "items" : "values"), space)});
    }
    return &shape;
}

std::string_view unit_of(std::string_view logical_type) {
    static const std::map<std::string_view, std::string_view> units = {
        {"time-millis", "1/1000 s"},
        {"time-micros", "1/1000000 s"},
        {"timestamp-millis", "1/1000 s since the epoch"},
        {"timestamp-micros", "1/1000000 s since the epoch"},
        {"timestamp-nanos", "1/1000000000 s since the epoch"},
    };
    if (logical_type.starts_with("local-")) logical_type.remove_prefix(std::string_view("local-").size());
    const auto found = units.find(logical_type);
    return found == units.end() ? "" : found->second;
}

schema::Problem check_units(const Shape& shape, const schema::Schema& module, schema::TypeId type) {
    UnitCheck check(module);
    check.compare(shape, type, "value");
    return check.problem;
}

}  // namespace tandem::kafka::avro
