#include "tools/kafka/avro/shape.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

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

// A logical type, with the unit and the clock of a module's field that holds it unchanged.
struct TimeKind {
    std::string_view logical_type;
    std::string_view unit;
    std::string_view clock;  // As Schema::clock_of gives it.

    [[nodiscard]] bool is_timestamp() const { return unit.ends_with("epoch"); }
};

constexpr std::string_view local_clock = "local_t";
constexpr auto time_kinds = std::to_array<TimeKind>({
    {"time-millis", "1/1000 s"},
    {"time-micros", "1/1000000 s"},
    {"timestamp-millis", "1/1000 s since the epoch"},
    {"timestamp-micros", "1/1000000 s since the epoch"},
    {"timestamp-nanos", "1/1000000000 s since the epoch"},
    {"local-timestamp-millis", "1/1000 s since the epoch", local_clock},
    {"local-timestamp-micros", "1/1000000 s since the epoch", local_clock},
    {"local-timestamp-nanos", "1/1000000000 s since the epoch", local_clock},
});

const TimeKind* find_time(std::string_view logical_type) {
    const auto* const found = std::ranges::find(time_kinds, logical_type, &TimeKind::logical_type);
    return found == time_kinds.end() ? nullptr : found;
}

// A module from before 0.5.1 does not say what its clocks are.
bool holds(const schema::Schema& module, schema::TypeId id, const TimeKind& time) {
    return module.type(id).name == time.unit && (!module.has_remarks() || module.clock_of(id) == time.clock);
}

std::string spell_unit(std::string_view unit, std::string_view clock) {
    if (clock.empty()) return std::string(unit);
    return clock == local_clock ? fmt::format("{} in local time", unit) : fmt::format("{} of {}", unit, clock);
}

// The name that a variant gives to an alternative which holds such values.
std::string alternative_for(const Shape& branch) {
    static const std::map<std::string_view, std::string_view> names = {
        {"boolean", "bool"}, {"long", "int"}, {"double", "float"}, {"array", "list"}, {"bytes", "list"}};
    if (branch.logical_type == "date") return "year_month_day";
    if (branch.logical_type == "decimal") return "float";
    if (const TimeKind* const time = find_time(branch.logical_type)) return time->is_timestamp() ? "time" : "duration";
    const auto found = names.find(branch.name);
    return found == names.end() ? branch.name : std::string(found->second);
}

// Follows a value as the cluster reads its JSON: by name into structs and variants, and by place into the rest.
class MeaningCheck {
public:
    explicit MeaningCheck(const schema::Schema& module) : module_(module) {}

    void compare(const Shape& shape, schema::TypeId id, const std::string& field) {
        if (!seen_.emplace(&shape, id).second) return;
        const schema::Type& type = module_.type(id);
        if (type.kind == Kind::optional) return compare(shape, type.parts[0].type, field);
        if (shape.kind == "union") return compare_union(shape, id, field);
        if (shape.kind == "record") return compare_members(shape, type);
        if (shape.kind == "array" || shape.kind == "map") return compare_items(shape, id, field);
        const TimeKind* const time = find_time(shape.logical_type);
        if (time == nullptr || !schema::is_number(type) || type.name.empty() || holds(module_, id, *time)) return;
        problem = fmt::format("the topic's {} is a {}, but the module's counts {}. Give that field the unit {}", field,
                              shape.logical_type, describe_unit(module_, id), spell_unit(time->unit, time->clock));
    }

    schema::Problem problem;

private:
    [[nodiscard]] bool needs_no_field(const schema::Type& type) const {
        const auto is_optional = [&](const auto& field) { return module_.type(field.type).kind == Kind::optional; };
        return type.kind == Kind::structure && !type.parts.empty() && std::ranges::all_of(type.parts, is_optional);
    }

    void compare_members(const Shape& shape, const schema::Type& type) {
        for (const auto& [name, part] : shape.parts) {
            const auto* const same = type.kind == Kind::map ? &type.parts[1] : schema::find_field(type, name);
            if (same != nullptr) compare(*part, same->type, name);
        }
    }

    // JSON has a union of several kinds as an object whose one member is named after the branch. The cluster refuses
    // that for a struct that needs another field.
    void compare_union(const Shape& shape, schema::TypeId id, const std::string& field) {
        const schema::Type& type = module_.type(id);
        if (type.kind == Kind::variant && shape.has_several_kinds()) return compare_members(shape, type);
        for (const auto& [name, branch] : shape.parts) {
            if (!shape.has_several_kinds()) {
                compare(*branch, id, field);
            } else if (type.kind == Kind::map || schema::find_field(type, name) != nullptr || needs_no_field(type)) {
                problem = fmt::format("the topic's {} is a union, but the module's is no variant", field);
            }
        }
    }

    void compare_items(const Shape& shape, schema::TypeId id, const std::string& field) {
        const schema::Type& type = module_.type(id);
        const Shape& item = *shape.parts[0].shape;
        if (shape.kind == "map" && type.kind == Kind::map) return compare(item, type.parts[1].type, field);
        // A map may also come as a list of pairs, and each of those is a list.
        if (type.kind == Kind::map && item.kind == "array") compare(item, id, field);
        for (const description::Part& part : type.parts) compare(item, part.type, field);
    }

    const schema::Schema& module_;
    std::set<std::pair<const Shape*, schema::TypeId>> seen_;
};

bool can_be_misread(const Shape& shape, std::set<const Shape*>& seen) {
    if (!seen.insert(&shape).second) return false;
    const auto can_part_be = [&](const Shape::Part& part) {
        return part.shape != nullptr && can_be_misread(*part.shape, seen);
    };
    return find_time(shape.logical_type) != nullptr || shape.has_several_kinds() ||
           std::ranges::any_of(shape.parts, can_part_be);
}

}  // namespace

bool Shape::has_several_kinds() const {
    return kind == "union" && std::ssize(parts) - std::ranges::count(parts, "null", &Part::name) > 1;
}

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
    if (const json::value* const scale = schema.if_contains("scale"); scale != nullptr && scale->is_int64()) {
        shape.scale = scale->get_int64();
    } else if (scale != nullptr && shape.logical_type == "decimal") {
        shape.logical_type.clear();  // Avro's specification takes an invalid decimal for plain bytes.
    }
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

std::string_view timestamp_for(const schema::Schema& module, schema::TypeId id) {
    const auto* const found = std::ranges::find_if(
        time_kinds, [&](const TimeKind& time) { return time.is_timestamp() && holds(module, id, time); });
    return found == time_kinds.end() ? "" : found->logical_type;
}

std::string describe_unit(const schema::Schema& module, schema::TypeId id) {
    return spell_unit(module.type(id).name, module.clock_of(id));
}

bool can_be_misread(const Shape& shape) {
    std::set<const Shape*> seen;
    return can_be_misread(shape, seen);
}

schema::Problem check_meaning(const Shape& shape, const schema::Schema& module, schema::TypeId type) {
    MeaningCheck check(module);
    check.compare(shape, type, "value");
    return check.problem;
}

}  // namespace tandem::kafka::avro
