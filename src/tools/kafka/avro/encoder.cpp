#include "tools/kafka/avro/encoder.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <map>
#include <set>

#include "module/schema/calendar.hpp"
#include "module/schema/enums.hpp"
#include "module/schema/json.hpp"
#include "module/schema/json_reader.hpp"
#include "module/schema/shared_objects.hpp"
#include "module/schema/walk.hpp"
#include "tools/kafka/avro/shape.hpp"

namespace tandem::kafka::avro {
namespace {

using schema::JsonKind;
using schema::Kind;
using schema::Schema;
using schema::Type;
using schema::TypeId;

constexpr std::size_t deepest_record = 1024;

bool is_int(const Type& type) {
    return schema::highest(type) <= INT32_MAX && type.name.empty();
}

// Avro has no union within a union, and JSON has one null for both.
TypeId without_optionals(const Schema& module, TypeId id) {
    while (module.type(id).kind == Kind::optional) id = module.type(id).parts[0].type;
    return id;
}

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
    explicit SchemaWriter(const Schema& module) : module_(module) {}

    // A type with no name of its own is named anew after each field, which stays the same from module to module.
    std::string of(TypeId id, const std::string& field) {
        const Type& type = module_.type(id);
        if (module_.enum_of(id) != nullptr || type.kind == Kind::text) return R"("string")";
        if (type.kind == Kind::boolean) return R"("boolean")";
        if (schema::is_integer(type)) return of_integer(type);
        if (type.kind == Kind::floating) return type.size == sizeof(float) ? R"("float")" : R"("double")";
        if (type.kind == Kind::optional) return nullable(id, field);
        if (schema::is_json_object(module_, type))
            return fmt::format(R"({{"type":"map","values":{}}})", of(type.parts[1].type, field));
        if (type.kind != Kind::map && !schema::is_sequence(type)) return of_record(id, field);
        const std::string item = type.kind == Kind::map ? of_record(id, field) : of(type.parts[0].type, field);
        return fmt::format(R"({{"type":"array","items":{}}})", item);
    }

private:
    static std::string of_integer(const Type& type) {
        if (schema::is_date(type)) return R"("string")";
        for (const std::string_view logical_type : {"timestamp-millis", "timestamp-micros", "timestamp-nanos"}) {
            if (unit_of(logical_type) == type.name)
                return fmt::format(R"({{"type":"long","logicalType":"{}"}})", logical_type);
        }
        return is_int(type) ? R"("int")" : R"("long")";
    }

    std::string nullable(TypeId id, const std::string& field) {
        return fmt::format(R"(["null",{}])", of(without_optionals(module_, id), field));
    }

    // For a struct, a tuple, a map's entry, or a variant, of which one field is not null.
    std::string of_record(TypeId id, const std::string& field) {
        if (struct_names_.contains(id)) return '"' + struct_names_[id] + '"';
        const Type& type = module_.type(id);
        std::string name = avro_name(type.kind == Kind::structure ? type.name : field);
        while (!names_.insert(name).second) name += '_';
        if (type.kind == Kind::structure) struct_names_[id] = name;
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
    std::set<std::string> names_;
    std::map<TypeId, std::string> struct_names_;
};

class ValueWriter {
public:
    ValueWriter(const Schema& module, std::string_view json) : module_(module), json_(json, deepest_record) {}

    void write(TypeId id, avro_value_t& value) {
        const Type& type = module_.type(id);
        if (const schema::Enum* const named = module_.enum_of(id)) return set_text(value, enumerator(*named));
        if (type.kind == Kind::text || (schema::is_integer(type) && schema::is_date(type)))
            return set_text(value, json_.string());
        if (type.kind == Kind::boolean) return check(avro_value_set_boolean(&value, json_.boolean() ? 1 : 0));
        if (schema::is_integer(type)) {
            return check(is_int(type) ? avro_value_set_int(&value, number<std::int32_t>())
                                      : avro_value_set_long(&value, number<std::int64_t>()));
        }
        if (type.kind == Kind::floating) {
            return check(type.size == sizeof(float) ? avro_value_set_float(&value, exact_float())
                                                    : avro_value_set_double(&value, number<double>()));
        }
        if (type.kind == Kind::optional) return write_nullable(id, value);
        if (type.kind == Kind::tuple) return write_tuple(type, value);
        type.kind == Kind::structure || type.kind == Kind::variant ? write_fields(type, value)
                                                                   : write_collection(type, value);
    }

    std::string left_out;

private:
    static void set_text(avro_value_t& value, std::string_view text) {
        const std::string with_end(text);
        check(avro_value_set_string_len(&value, with_end.c_str(), with_end.size() + 1));
    }

    static avro_value_t field_at(avro_value_t& record, std::size_t place) {
        avro_value_t field;
        check(avro_value_get_by_index(&record, place, &field, nullptr));
        return field;
    }

    // A floating-point value that is no number comes as text.
    template <class Number>
    Number number() {
        const std::string_view text = json_.peek() == JsonKind::string ? json_.string() : json_.number();
        Number value{};
        const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
        if (error != std::errc{} || end != text.end()) throw BadValue(fmt::format("its field cannot hold {}", text));
        return value;
    }

    // A float comes with its fewest digits, so more of them are a double's.
    float exact_float() {
        const auto wide = number<double>();
        const auto narrow = static_cast<float>(wide);
        if (std::isfinite(wide) && std::strtod(fmt::format("{}", narrow).c_str(), nullptr) != wide && narrow != wide)
            throw BadValue(fmt::format("its field cannot hold {}", wide));
        return narrow;
    }

    std::string enumerator(const schema::Enum& named) {
        if (json_.peek() == JsonKind::string) return std::string(json_.string());
        const std::string_view digits = json_.number();
        const auto found = std::ranges::find_if(
            named.enumerators, [&](const auto& one) { return fmt::format_int(one.number).str() == digits; });
        return found == named.enumerators.end() ? std::string(digits) : found->name;
    }

    void write_nullable(TypeId id, avro_value_t& value) {
        const bool is_null = json_.peek() == JsonKind::null;
        avro_value_t branch;
        check(avro_value_set_branch(&value, is_null ? 0 : 1, &branch));
        is_null ? json_.null() : write(without_optionals(module_, id), branch);
    }

    void write_tuple(const Type& type, avro_value_t& record) {
        std::size_t place = 0;
        json_.array([&] {
            avro_value_t field = field_at(record, place);
            write(type.parts[place++].type, field);
        });
        if (place != type.parts.size()) throw BadValue("a tuple has too few items");
    }

    // The field of notes, which has no place in the record, is a struct's last.
    void write_fields(const Type& type, avro_value_t& record) {
        const bool is_choice = type.kind == Kind::variant;
        std::vector<bool> is_given(type.parts.size());
        json_.object([&](std::string_view name) {
            const description::Part* const part = schema::find_field(type, name);
            if (part == nullptr) {
                left_out = name;
                return json_.pass_over();
            }
            const auto place = static_cast<std::size_t>(part - type.parts.data());
            is_given[place] = true;
            avro_value_t field = field_at(record, place);
            is_choice ? write_nullable(part->type, field) : write(part->type, field);
        });
        for (std::size_t place = 0; place < type.parts.size(); ++place) {
            if (is_given[place] || schema::is_notes(module_, type.parts[place])) continue;
            const std::string initial = is_choice ? "null" : default_of(module_, type.parts[place]);
            ValueWriter filler(module_, initial);
            avro_value_t field = field_at(record, place);
            is_choice ? filler.write_nullable(type.parts[place].type, field)
                      : filler.write(type.parts[place].type, field);
        }
    }

    void write_collection(const Type& type, avro_value_t& collection) {
        avro_value_t item;
        if (!schema::is_json_object(module_, type)) {
            return json_.array([&] {
                check(avro_value_append(&collection, &item, nullptr));
                type.kind == Kind::map ? write_tuple(type, item) : write(type.parts[0].type, item);
            });
        }
        json_.object([&](std::string_view key) {
            if (key.find('\0') != std::string_view::npos) throw BadValue("a map's key has a zero byte");
            check(avro_value_add(&collection, std::string(key).c_str(), &item, nullptr, nullptr));
            write(type.parts[1].type, item);
        });
    }

    const Schema& module_;
    schema::JsonReader json_;
};

}  // namespace

Encoder::Encoder(std::shared_ptr<const Schema> module, TypeId type)
    : module_(std::move(module)), type_(type), schema_(SchemaWriter(*module_).of(type, "")), datum_(schema_) {}

std::string Encoder::append(std::string_view json, std::string& out) {
    ValueWriter writer(*module_, json);
    try {
        writer.write(type_, datum_.cleared());
    } catch (const schema::JsonError& error) {
        throw BadValue(fmt::format("a field's type has changed since it was emitted: {}", error.what()));
    }
    datum_.append_to(out);
    return writer.left_out;
}

}  // namespace tandem::kafka::avro
