#include "tools/kafka/avro/encoder.hpp"

#include <fmt/format.h>

#include <charconv>

#include "module/schema/calendar.hpp"
#include "module/schema/enums.hpp"
#include "module/schema/json.hpp"
#include "module/schema/json_reader.hpp"

namespace tandem::kafka::avro {
namespace {

using schema::JsonKind;

constexpr std::size_t deepest_record = 1024;

template <class Number>
std::optional<Number> number_in(std::string_view text) {
    Number value{};
    const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
    return error == std::errc{} && end == text.end() ? std::optional(value) : std::nullopt;
}

// `text` is a name, or else a number. A deploy may move flags, so those go by their names too, as in "read|write".
std::string name_enumerator(const schema::Enum& named, std::string_view text) {
    const std::optional<std::int64_t> number = number_in<std::int64_t>(text);
    if (number <= 0 || !schema::is_flags(named)) return std::string(text);
    auto left = static_cast<std::uint64_t>(*number);
    std::vector<std::string> names;
    for (const auto& [name, value] : named.enumerators) {
        const auto bit = static_cast<std::uint64_t>(value);
        if (!std::has_single_bit(bit) || (left & bit) == 0) continue;
        names.push_back(name);
        left &= ~bit;
    }
    std::ranges::sort(names);
    if (left != 0) names.push_back(std::to_string(left));
    return fmt::to_string(fmt::join(names, "|"));
}

// It reads a value as JSON shows it, so that both formats spell dates, keys and bad text alike. Avro's library is not
// used, since it cannot hold a list of empty records, or a key with a zero byte.
class ValueWriter {
public:
    ValueWriter(const schema::Schema& module, std::string_view json, std::string& out)
        : module_(module), json_(json, deepest_record), out_(out) {}

    void write(schema::TypeId id) {
        using schema::Kind;
        const schema::Type& type = module_.type(id);
        if (const schema::Enum* const named = module_.enum_of(id)) return put_text(name_enumerator(*named, scalar()));
        if (type.kind == Kind::text || (schema::is_integer(type) && schema::is_date(type)))
            return put_text(json_.string());
        if (type.kind == Kind::boolean) return out_.push_back(json_.boolean() ? '\1' : '\0');
        if (schema::is_integer(type)) return put_long(number<std::int64_t>());
        if (type.kind == Kind::floating)
            return type.size == sizeof(float) ? put_floating(number<float>()) : put_floating(number<double>());
        if (type.kind == Kind::optional) return write_nullable(id);
        if (type.kind == Kind::tuple) return write_tuple(type);
        if (type.kind == Kind::structure) return write_fields(type);
        type.kind == Kind::variant ? write_variant(type) : write_collection(type);
    }

private:
    void put_long(std::int64_t number) {
        std::uint64_t bits = detail::zigzag(number);
        for (; bits >= 0x80U; bits >>= 7U) out_.push_back(static_cast<char>(bits | 0x80U));
        out_.push_back(static_cast<char>(bits));
    }

    void put_text(std::string_view text) {
        put_long(std::ssize(text));
        out_.append(text);
    }

    void put_floating(auto number) {
        const auto bytes = std::bit_cast<std::array<char, sizeof number>>(number);
        out_.append(bytes.data(), bytes.size());
    }

    // An enumerator, and a floating-point value that is no number, come as text.
    std::string_view scalar() { return json_.peek() == JsonKind::string ? json_.string() : json_.number(); }

    template <class Number>
    Number number() {
        const std::string_view text = scalar();
        if (const std::optional<Number> value = number_in<Number>(text)) return *value;
        throw BadValue(fmt::format("its field cannot hold {}", text));
    }

    void write_nullable(schema::TypeId id) {
        const bool is_null = json_.peek() == JsonKind::null;
        put_long(is_null ? 0 : 1);
        is_null ? json_.null() : write(without_optionals(module_, id));
    }

    void write_tuple(const schema::Type& type) {
        std::size_t place = 0;
        json_.array([&] { write(type.parts.at(place++).type); });
    }

    // The field of notes, which neither JSON nor the record has, is a struct's last.
    void write_fields(const schema::Type& type) {
        std::size_t place = 0;
        json_.object([&](std::string_view /*name*/) { write(type.parts.at(place++).type); });
    }

    void write_variant(const schema::Type& type) {
        json_.object([&](std::string_view name) {
            const description::Part* const held = schema::find_field(type, name);
            for (const description::Part& part : type.parts) &part == held ? write_nullable(part.type) : put_long(0);
        });
    }

    // As one block of items behind their count, and then an empty one.
    void write_collection(const schema::Type& type) {
        const std::ptrdiff_t start = std::ssize(out_);
        std::int64_t count = 0;
        if (schema::is_json_object(module_, type)) {
            const schema::Enum* const keys = module_.enum_of(type.parts[0].type);
            json_.object([&](std::string_view key) {
                keys == nullptr ? put_text(key) : put_text(name_enumerator(*keys, key));
                write(type.parts[1].type);
                ++count;
            });
        } else {
            json_.array([&] {
                type.kind == schema::Kind::map ? write_tuple(type) : write(type.parts[0].type);
                ++count;
            });
        }
        const std::ptrdiff_t end = std::ssize(out_);
        if (count != 0) put_long(count);
        std::rotate(out_.begin() + start, out_.begin() + end, out_.end());
        put_long(0);
    }

    const schema::Schema& module_;
    schema::JsonReader json_;
    std::string& out_;
};

}  // namespace

void Encoder::append(ByteView value, std::string& out) {
    json_.clear();
    if (const auto problem = schema::value_with_names(*module_, type_, value, json_)) throw BadValue(*problem);
    ValueWriter(*module_, json_.view(), out).write(type_);
}

}  // namespace tandem::kafka::avro
