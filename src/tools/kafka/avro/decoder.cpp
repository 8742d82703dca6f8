#include "tools/kafka/avro/decoder.hpp"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/multiprecision/cpp_int.hpp>
#include <chrono>
#include <cmath>

#include "module/schema/json.hpp"
#include "module/schema/utf8.hpp"

namespace tandem::kafka::avro {
namespace {

constexpr std::size_t largest_json = std::size_t{1} << 20U;
constexpr std::size_t deepest_schema = 200;
constexpr std::size_t longest_decimal = 64;
constexpr double beyond_any_integer = 1e20;

// One of the library's getters, which are macros around these members.
template <class T>
T get(const avro_value_t& value, int (*avro_value_iface::*getter)(const avro_value_iface_t*, const void*, T*)) {
    T result{};
    check((value.iface->*getter)(value.iface, value.self, &result));
    return result;
}

// Big-endian, in two's complement.
std::string spell_decimal(std::string_view bytes, std::int64_t scale) {
    if (bytes.empty() || bytes.size() > longest_decimal) throw BadValue("a decimal has no digits, or too many");
    boost::multiprecision::cpp_int digits = static_cast<signed char>(bytes[0]) < 0 ? -1 : 0;
    for (const char byte : bytes) digits = digits * 256 + static_cast<unsigned char>(byte);
    return scale == 0 ? digits.str() : fmt::format("{}e{}", digits.str(), -scale);
}

class JsonWriter {
public:
    void write(const Shape& shape, avro_value_t value) {
        if (out.size() > largest_json) throw BadValue("it is over the limit of 1 MiB as JSON");
        switch (avro_value_get_type(&value)) {
            case AVRO_NULL:
                return out.append("null");
            case AVRO_BOOLEAN:
                return out.append(get(value, &avro_value_iface::get_boolean) != 0 ? "true" : "false");
            case AVRO_INT32:
                return write_int(shape, get(value, &avro_value_iface::get_int));
            case AVRO_INT64:
                return out.append(fmt::to_string(get(value, &avro_value_iface::get_long)));
            case AVRO_FLOAT:
                return write_floating(get(value, &avro_value_iface::get_float));
            case AVRO_DOUBLE:
                return write_floating(get(value, &avro_value_iface::get_double));
            case AVRO_ENUM:
                return write_text(part_at(shape, get(value, &avro_value_iface::get_enum)).name);
            case AVRO_STRING:
                return write_string(value);
            case AVRO_BYTES:
            case AVRO_FIXED:
                return write_bytes(shape, value);
            case AVRO_UNION:
                return write_union(shape, value);
            default:
                return write_parts(shape, value);
        }
    }

    Buffer out;

private:
    static const Shape::Part& part_at(const Shape& shape, int place) {
        if (place < 0 || place >= std::ssize(shape.parts))
            throw BadValue(fmt::format("{} has no choice {}", shape.name, place));
        return shape.parts[static_cast<std::size_t>(place)];
    }

    void write_text(std::string_view text) {
        if (!schema::is_utf8(text)) throw BadValue("a string is not UTF-8");
        schema::append_json_string(text, out);
    }

    void write_string(avro_value_t& value) {
        const char* text = nullptr;
        std::size_t size_with_end = 0;
        check(avro_value_get_string(&value, &text, &size_with_end));
        write_text({text, size_with_end - 1});
    }

    void write_int(const Shape& shape, std::int32_t number) {
        using namespace std::chrono;
        const sys_days day{days(number)};
        // A date that has no spelling stays a number, which a field for dates refuses.
        if (shape.logical_type != "date" || day < sys_days(0y / 1 / 1) || day > sys_days(9999y / 12 / 31))
            return out.append(fmt::to_string(number));
        const year_month_day date(day);
        out.append(
            fmt::format(R"("{:04}-{:02}-{:02}")", int{date.year()}, unsigned{date.month()}, unsigned{date.day()}));
    }

    // With a point, since the cluster would refuse to round a whole number. JSON has no NaN, so its field refuses one.
    void write_floating(auto number) {
        if (!std::isfinite(number)) return write_text(fmt::to_string(number));
        // The shortest spelling of a large number is another integer, which an integer field would take.
        const bool may_be_integer = number == std::trunc(number) && std::abs(number) < beyond_any_integer;
        out.append(may_be_integer ? fmt::format("{:.1f}", number) : fmt::to_string(number));
    }

    void write_bytes(const Shape& shape, avro_value_t& value) {
        const void* start = nullptr;
        std::size_t size = 0;
        check(shape.kind == "fixed" ? avro_value_get_fixed(&value, &start, &size)
                                    : avro_value_get_bytes(&value, &start, &size));
        if (shape.logical_type == "decimal")
            return out.append(spell_decimal({static_cast<const char*>(start), size}, shape.scale));
        out.append(fmt::format("[{}]", fmt::join(std::span(static_cast<const std::uint8_t*>(start), size), ",")));
    }

    // One with several kinds of value is a variant, and any other an optional field.
    void write_union(const Shape& shape, avro_value_t& value) {
        const Shape::Part& branch = part_at(shape, get(value, &avro_value_iface::get_discriminant));
        avro_value_t held;
        check(avro_value_get_current_branch(&value, &held));
        if (branch.name == "null" || !shape.has_several_kinds()) return write(*branch.shape, held);
        out.append(fmt::format(R"({{"{}":)", branch.name));
        write(*branch.shape, held);
        out.append("}");
    }

    void write_parts(const Shape& shape, avro_value_t& value) {
        const bool is_list = shape.kind == "array";
        out.append(is_list ? "[" : "{");
        const std::size_t count = shape.kind == "record" ? shape.parts.size() : get(value, &avro_value_iface::get_size);
        for (std::size_t place = 0; place < count; ++place) {
            avro_value_t item;
            const char* name = nullptr;
            check(avro_value_get_by_index(&value, place, &item, &name));
            if (place != 0) out.append(",");
            if (shape.kind == "map") {
                avro_value_t entry = item;
                check(avro_value_get_by_index(&entry, 0, &item, nullptr));
                write_string(item);
                check(avro_value_get_by_index(&entry, 1, &item, nullptr));
            } else if (!is_list) {
                write_text(name);
            }
            if (!is_list) out.append(":");
            write(*shape.parts.at(shape.kind == "record" ? place : 0).shape, item);
        }
        out.append(is_list ? "]" : "}");
    }
};

// A list of pairs has a map's bytes. The library would cut a map's key at a zero byte.
boost::json::object list_of_pairs(const boost::json::value& values, int number) {
    using boost::json::object;
    const boost::json::array fields{object{{"name", "key"}, {"type", "string"}},
                                    object{{"name", "value"}, {"type", values}}};
    const object pair{{"type", "record"}, {"name", fmt::format("tandem_pair_{}", number)}, {"fields", fields}};
    return {{"type", "array"}, {"items", pair}};
}

// A reader of the writer's own schema needs no defaults, and the library refuses some, such as a decimal's zero byte.
void simplify(boost::json::value& schema, int& maps) {
    if (schema.is_array()) {
        for (boost::json::value& each : schema.get_array()) simplify(each, maps);
    }
    if (!schema.is_object()) return;
    boost::json::object kept;
    for (const char* name : {"type", "name", "namespace", "fields", "symbols", "items", "values", "size"}) {
        if (auto* const member = schema.get_object().if_contains(name)) simplify(kept[name] = std::move(*member), maps);
    }
    // The library cannot hold a list of records that have no fields. A null takes no bytes either.
    if (auto* const fields = kept.if_contains("fields"); fields != nullptr && *fields == boost::json::array())
        fields->get_array().push_back(boost::json::object{{"name", "none"}, {"type", "null"}});
    const bool is_map = kept.contains("values") && kept["type"] == "map";
    schema = is_map ? list_of_pairs(kept["values"], ++maps) : std::move(kept);
}

std::string simplified(boost::json::value schema) {
    int maps = 0;
    simplify(schema, maps);
    return boost::json::serialize(schema);
}

boost::json::value parse_schema(std::string_view text) {
    boost::json::parse_options options;
    options.max_depth = deepest_schema;
    boost::system::error_code error;
    boost::json::value schema = boost::json::parse(text, error, {}, options);
    if (error) throw BadValue("it is not JSON: " + error.message());
    return schema;
}

}  // namespace

Decoder::Decoder(std::string_view schema) : datum_(simplified(parse_schema(schema))), shapes_(parse_schema(schema)) {
    // The library would follow a record as deep as it says, until the stack ends.
    if (shapes_.is_recursive()) throw BadValue("one of its types holds itself, which the bridge cannot read");
}

std::string Decoder::to_json(std::string_view bytes) {
    JsonWriter writer;
    writer.write(shapes_.root(), datum_.read(bytes));
    return std::string(writer.out.view());
}

}  // namespace tandem::kafka::avro
