#include "tools/kafka/avro/schema_writer.hpp"

#include <fmt/format.h>

#include <charconv>
#include <map>
#include <set>

#include "module/schema/calendar.hpp"
#include "module/schema/json.hpp"
#include "module/schema/shared_objects.hpp"
#include "tools/kafka/avro/library.hpp"
#include "tools/kafka/avro/shape.hpp"

namespace tandem::kafka::avro {
namespace {

using schema::Kind;
using schema::Schema;
using schema::Type;
using schema::TypeId;

std::string default_of(const Schema& module, const description::Part& field) {
    Buffer bytes;
    Buffer json;
    schema::write_initial(module, field, bytes);
    if (const auto problem = schema::value_with_names(module, field.type, bytes.view(), json)) throw BadValue(*problem);
    return std::string(json.view());
}

std::string avro_name(std::string name) {
    std::ranges::replace_if(
        name, [](unsigned char letter) { return std::isalnum(letter) == 0; }, '_');
    return name.empty() || std::isdigit(static_cast<unsigned char>(name[0])) != 0 ? '_' + name : name;
}

class SchemaWriter {
public:
    SchemaWriter(const Schema& module, Style style) : module_(module), style_(style) {}

    // A type with no name of its own is named anew after each field, which stays the same from module to module.
    std::string of(TypeId id, const std::string& field) {
        const Type& type = module_.type(id);
        if (module_.enum_of(id) != nullptr || type.kind == Kind::text) return R"("string")";
        if (type.kind == Kind::boolean) return R"("boolean")";
        if (schema::is_integer(type)) return of_integer(id);
        if (type.kind == Kind::floating) return with_unit(type.size == sizeof(float) ? "float" : "double", id);
        if (type.kind == Kind::optional) return nullable(id, field);
        if (schema::is_json_object(module_, type))
            return fmt::format(R"({{"type":"map","values":{}}})", of(type.parts[1].type, field));
        if (type.kind != Kind::map && !schema::is_sequence(type)) return of_record(id, field);
        const std::string item = type.kind == Kind::map ? of_record(id, field) : of(type.parts[0].type, field);
        return fmt::format(R"({{"type":"array","items":{}}})", item);
    }

private:
    [[nodiscard]] std::string of_integer(TypeId id) const {
        const Type& type = module_.type(id);
        if (schema::is_date(type)) return R"("string")";
        if (const std::string_view logical_type = timestamp_for(module_, id); !logical_type.empty())
            return fmt::format(R"({{"type":"long","logicalType":"{}"}})", logical_type);
        return with_unit(schema::highest(type) <= INT32_MAX && type.name.empty() ? "int" : "long", id);
    }

    // Avro has no word for this unit. Without the attribute, a deploy could change it under one schema.
    [[nodiscard]] std::string with_unit(std::string_view kind, TypeId id) const {
        const std::string unit = describe_unit(module_, id);
        if (unit.empty() || style_ == Style::of_0_7_0) return fmt::format(R"("{}")", kind);
        return fmt::format(R"({{"type":"{}","tandemUnit":"{}"}})", kind, unit);
    }

    std::string nullable(TypeId id, const std::string& field) {
        return fmt::format(R"(["null",{}])", of(without_optionals(module_, id), field));
    }

    // For a struct, a tuple, a map's entry, or a variant, of which one field is not null.
    std::string of_record(TypeId id, const std::string& field) {
        if (shared_names_.contains(id)) return '"' + shared_names_[id] + '"';
        const Type& type = module_.type(id);
        std::string name = avro_name(type.kind == Kind::structure ? type.name : field);
        while (!names_.insert(name).second) name += '_';
        if (type.kind == Kind::structure || style_ == Style::of_0_7_0) shared_names_[id] = name;
        std::vector<std::string> fields;
        for (const description::Part& part : type.parts) {
            if (schema::is_notes(module_, part)) continue;
            const std::string own = part.name.empty() ? fmt::format("_{}", fields.size()) : avro_name(part.name);
            const std::string inner = fmt::format("{}_{}", name, own);
            const bool is_choice = type.kind == Kind::variant;
            const std::string held = is_choice ? nullable(part.type, inner) : of(part.type, inner);
            const std::string initial = is_choice ? "null" : simple_default(part);
            fields.push_back(fmt::format(R"({{"name":"{}","type":{}{}{}}})", own, held,
                                         initial.empty() ? "" : R"(,"default":)", initial));
        }
        return fmt::format(R"({{"type":"record","name":"{}","fields":[{}]}})", name, fmt::join(fields, ","));
    }

    // A registry takes a new field only if it has a default. Empty if Avro cannot spell it as JSON does.
    std::string simple_default(const description::Part& field) {
        const Type& type = module_.type(field.type);
        if (type.kind == Kind::optional) return "null";
        if (type.kind == Kind::structure || type.kind == Kind::tuple || type.kind == Kind::variant) {
            const auto has_default = [&](const auto& part) { return !simple_default(part).empty(); };
            return type.kind == Kind::variant || std::ranges::all_of(type.parts, has_default) ? "{}" : "";
        }
        std::string json = default_of(module_, field);
        const bool is_text = json.starts_with('"');
        if (module_.enum_of(field.type) != nullptr) return is_text ? json : '"' + json + '"';
        if (!type.parts.empty()) return schema::is_json_object(module_, type) ? "{}" : "[]";
        std::int64_t fits = 0;
        const bool is_unfit = schema::is_integer(type) && !is_text &&
                              std::from_chars(json.data(), json.data() + json.size(), fits).ec != std::errc{};
        return is_unfit || (type.kind == Kind::floating && is_text) ? "" : json;
    }

    const Schema& module_;
    Style style_;
    std::set<std::string> names_;
    std::map<TypeId, std::string> shared_names_;
};

}  // namespace

std::string write_schema(const Schema& module, TypeId type, Style style) {
    return SchemaWriter(module, style).of(type, "");
}

}  // namespace tandem::kafka::avro
