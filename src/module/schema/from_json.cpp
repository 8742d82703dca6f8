#include <algorithm>
#include <charconv>
#include <cmath>
#include <set>

#include "module/schema/calendar.hpp"
#include "module/schema/enums.hpp"
#include "module/schema/json.hpp"
#include "module/schema/json_reader.hpp"
#include "module/schema/walk.hpp"

namespace tandem::schema {
namespace {

// Fields that are left out can make a short text a long message.
constexpr std::size_t largest_encoding = std::size_t{8} << 20U;

// Spells "1.50e2" as "150", working on the digits so that none is lost. Empty if the number is not whole.
std::string as_plain_integer(std::string_view number) {
    const std::size_t e = std::min(number.find_first_of("eE"), number.size());
    std::string_view exponent_text = number.substr(std::min(e + 1, number.size()));
    if (exponent_text.starts_with('+')) exponent_text.remove_prefix(1);
    std::int32_t exponent = 0;
    if (e < number.size() && std::from_chars(exponent_text.begin(), exponent_text.end(), exponent).ec != std::errc{}) {
        exponent = exponent_text.starts_with('-') ? INT32_MIN : INT32_MAX;
    }
    std::string digits(number.substr(0, e));
    std::int64_t zeros = exponent;
    if (const std::size_t point = digits.find('.'); point != std::string::npos) {
        digits.erase(point, 1);
        zeros -= static_cast<std::int64_t>(digits.size() - point);
    }
    if (digits.find_first_of("123456789") == std::string::npos) return "0";
    for (; zeros < 0 && digits.back() == '0'; ++zeros) digits.pop_back();
    if (zeros < 0) return {};
    constexpr std::int64_t beyond_any_range = 21;
    return digits.append(static_cast<std::size_t>(std::min(zeros, beyond_any_range)), '0');
}

template <class T>
bool parse_all(std::string_view text, T& value) {
    const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
    return error == std::errc{} && end == text.end();
}

std::optional<std::uint64_t> integer_in_range(std::string_view text, const Type& type) {
    if (std::uint64_t value = 0; parse_all(text, value) && value <= highest(type)) return value;
    if (std::int64_t value = 0; parse_all(text, value) && value <= 0 && value >= lowest(type)) {
        return static_cast<std::uint64_t>(value);
    }
    return std::nullopt;
}

std::string shortened(std::string_view number) {
    constexpr std::size_t longest = 40;
    return fmt::format("{}{}", number.substr(0, longest), number.size() > longest ? "..." : "");
}

// A fraction is expected to be rounded, but a count or an id is not. The shortest spelling of the result passes too,
// since that is what JSON shows of it.
bool is_whole_number_changed(std::string_view text, double value) {
    constexpr auto exact_below = static_cast<double>(std::uint64_t{1} << std::numeric_limits<double>::digits);
    if (std::abs(value) < exact_below || text.find_first_of(".eE") != std::string_view::npos) return false;
    return text != fmt::format("{:.0f}", value) && text != as_plain_integer(fmt::format("{}", value));
}

template <class Floating>
Floating floating_from(std::string_view text, const Type& type) {
    Floating value = 0;
    if (!parse_all(text, value))
        throw BadValue(fmt::format("{} is out of range for a {}", shortened(text), describe(type)));
    // A float rounds any number, since JavaScript writes a double that happens to be whole with no point.
    if (std::is_same_v<Floating, double> && is_whole_number_changed(text, value)) {
        throw BadValue(fmt::format("a {} cannot hold the whole number {}. To have it rounded, write it with a point",
                                   describe(type), shortened(text)));
    }
    return value;
}

double not_finite_from(std::string_view text) {
    if (text == "NaN") return std::numeric_limits<double>::quiet_NaN();
    if (text == "Infinity") return std::numeric_limits<double>::infinity();
    if (text == "-Infinity") return -std::numeric_limits<double>::infinity();
    throw BadValue(fmt::format("expected a number, found the string {}", in_quotes(text)));
}

class JsonDecoder {
public:
    JsonDecoder(const Schema& schema, std::string_view json, Path& path, Buffer& out)
        : schema_(schema),
          json_(json, path.origin() == Origin::client ? max_input_depth : max_trusted_depth),
          path_(path),
          out_(out),
          start_(out.size()) {}

    void skip_unknown_fields() { skips_unknown_fields_ = true; }
    void handle(Handling handling) { handling_ = handling; }

    void whole_value(TypeId id) {
        value(id, Width::compact);
        json_.expect_end();
    }

    void message(const Message& message) {
        write_raw(out_, message.fingerprint);
        const Type& type = schema_.type(message.type);
        if (!json_.at_end()) {
            structure(type, /*is_message=*/true);
            json_.expect_end();
        } else if (type.parts.empty()) {
            write_raw(out_, false);
        } else {
            throw BadValue("the body is empty; expected a JSON object with the fields: " + names_in(type.parts));
        }
    }

private:
    struct Span {
        std::size_t start = 0;
        std::size_t size = 0;  // No value is empty, so zero means that the field was left out.
    };
    using Spans = boost::container::small_vector<Span, 16>;

    void value(TypeId id, Width width) {
        const Type& type = schema_.type(id);
        if (const Enum* const named = schema_.enum_of(id)) {
            const bool by_name = json_.peek() == JsonKind::string;
            const std::uint64_t bits = by_name ? number_named(*named, json_.string()) : integer(type);
            require_listed(id, bits);
            write_integer(out_, type, width, bits);
        } else if (is_integer(type) && is_calendar(type)) {
            write_integer(out_, type, width, calendar(id));
        } else if (is_integer(type)) {
            write_integer(out_, type, width, integer(type));
        } else if (type.kind == Kind::floating) {
            floating(type);
        } else if (type.kind == Kind::text) {
            expect(JsonKind::string, type);
            wire::put(out_, json_.string());
        } else if (type.kind == Kind::structure) {
            structure(type);
        } else if (type.kind == Kind::boolean) {
            expect(JsonKind::boolean, type);
            write_raw(out_, json_.boolean());
        } else if (type.kind == Kind::optional) {
            const bool present = json_.peek() != JsonKind::null;
            write_raw(out_, present);
            present ? value(type.parts[0].type, Width::compact) : json_.null();
        } else if (type.kind == Kind::tuple) {
            elements(type);
        } else if (type.kind == Kind::variant) {
            variant(type);
        } else {
            collection(type);
        }
    }

    void expect(JsonKind wanted, const Type& type) {
        const JsonKind found = json_.peek();
        if (found == wanted) return;
        json_.skip();  // Text that merely starts like a value, such as `nan`, is a syntax error.
        const std::string detail = type.kind == Kind::text ? "" : fmt::format(" ({})", describe(type));
        throw BadValue(fmt::format("expected {}{}, found {}", describe(wanted), detail, describe(found)));
    }

    std::uint64_t integer(const Type& type) {
        expect(JsonKind::number, type);
        const std::string_view text = json_.number();
        std::optional<std::uint64_t> bits = integer_in_range(text, type);
        if (!bits) {
            const std::string plain = as_plain_integer(text);
            if (plain.empty()) throw BadValue(fmt::format("{} is not a whole number", shortened(text)));
            bits = integer_in_range(plain, type);
        }
        if (!bits) {
            throw BadValue(fmt::format("{} is out of range ({} to {})", shortened(text), lowest(type), highest(type)));
        }
        return *bits;
    }

    // Only a module's own code may give a field a number that its enum or the calendar lacks.
    void require_listed(TypeId id, std::uint64_t bits) const {
        if (path_.origin() == Origin::module) return;
        if (const Enum* const named = schema_.enum_of(id)) require_enumerator(schema_, *named, bits);
        if (is_calendar(schema_.type(id))) require_in_calendar(schema_.type(id), bits);
    }

    std::uint64_t calendar(TypeId id) {
        const Type& type = schema_.type(id);
        if (is_date(type)) expect(JsonKind::string, type);
        const std::uint64_t bits = is_date(type) ? read_spelt_date(type, json_.string()) : integer(type);
        require_listed(id, bits);
        return bits;
    }

    void variant(const Type& type) {
        expect(JsonKind::object, type);
        const auto mistake = [&] {
            return BadValue(fmt::format("expected exactly one of these members: {}", names_in(type.parts)));
        };
        const description::Part* held = nullptr;
        json_.object([&](std::string_view key) {
            if (std::exchange(held, find_field(type, key)) != nullptr || held == nullptr) throw mistake();
            write_alternative(out_, type, *held);
            path_.enter(held->name);
            value(held->type, Width::compact);
            path_.leave();
        });
        if (held == nullptr) throw mistake();
    }

    void floating(const Type& type) {
        const bool is_spelt = path_.origin() == Origin::module && json_.peek() == JsonKind::string;
        if (!is_spelt) expect(JsonKind::number, type);
        const std::string_view text = is_spelt ? json_.string() : json_.number();
        if (is_spelt) return write_floating(out_, type, not_finite_from(text));
        write_floating(
            out_, type,
            type.size == sizeof(float) ? floating_from<float>(text, type) : floating_from<double>(text, type));
    }

    void structure(const Type& type, bool is_message = false) {
        expect(JsonKind::object, type);
        const std::size_t start = out_.size();
        Spans spans(type.parts.size());
        std::size_t in_order = 0;  // How many fields came in the struct's own order, from its first.
        std::size_t seen = 0;
        const auto read_field = [&](std::string_view key) {
            const std::size_t place = place_of(type, key, seen);
            path_.enter(type.parts[place].name);
            if (spans[place].size != 0) throw BadValue("the field is given twice");
            spans[place].start = out_.size();
            value(type.parts[place].type, Width::compact);
            spans[place].size = out_.size() - spans[place].start;
            path_.leave();
            if (place == seen++ && place == in_order) ++in_order;
        };
        const auto is_field = [&](std::string_view key) { return find_field(type, key) != nullptr; };
        if (handling_ == Handling::lenient) {
            lenient_members(type, is_message, read_field);
        } else {
            skips_unknown_fields_ ? json_.wanted_members(is_field, read_field) : json_.object(read_field);
        }
        if (type.parts.empty()) write_raw(out_, false);
        if (in_order < type.parts.size()) arrange(type, spans, start);
    }

    void lenient_members(const Type& type, bool is_message, const auto& read_field) {
        boost::container::small_vector<bool, 16> is_named(type.parts.size());
        std::optional<std::string> unknown;
        json_.object([&](std::string_view key) {
            const description::Part* const field = find_field(type, key);
            if (field == nullptr) {
                if (!unknown) unknown = key;
                return json_.pass_over();
            }
            is_named[static_cast<std::size_t>(field - type.parts.data())] = true;
            json_.peek() == JsonKind::null && !is_optional(*field) ? json_.null() : read_field(field->name);
        });
        // With none of the fields, it is a message of another type, however optional they are.
        const bool is_of_this_type = !is_message || std::ranges::count(is_named, true) != 0;
        for (std::size_t place = 0; unknown && place < type.parts.size(); ++place) {
            if (is_named[place] || (is_of_this_type && is_optional(type.parts[place]))) continue;
            throw BadValue(fmt::format("it lacks the field {}, and has the unknown field {}", type.parts[place].name,
                                       in_quotes(*unknown)));
        }
    }

    [[nodiscard]] bool is_optional(const description::Part& field) const {
        return schema_.type(field.type).kind == Kind::optional;
    }

    static std::size_t place_of(const Type& type, std::string_view key, std::size_t likely) {
        if (likely < type.parts.size() && type.parts[likely].name == key) return likely;
        if (const auto* field = find_field(type, key)) return static_cast<std::size_t>(field - type.parts.data());
        throw BadValue(fmt::format("unknown field {}; the fields are: {}", in_quotes(key), names_in(type.parts)));
    }

    // Writes the fields again after the end, in order and with defaults for the missing, then moves them into place.
    void arrange(const Type& type, const Spans& spans, std::size_t start) {
        const std::size_t end = out_.size();
        for (std::size_t place = 0; place < spans.size(); ++place) {
            if (spans[place].size == 0) {
                write_initial(schema_, type.parts[place], out_);
            } else {
                out_.reserve(spans[place].size);
                out_.append(out_.view().substr(spans[place].start, spans[place].size));
            }
        }
        const std::size_t size = out_.size() - end;
        std::memmove(out_.data() + start, out_.data() + end, size);
        out_.truncate(start + size);
        if (out_.size() - start_ > largest_encoding) throw BadValue("the message is too large once defaults fill it");
    }

    // A tuple, or one entry of a map.
    void elements(const Type& type, std::set<std::string>* keys = nullptr) {
        expect(JsonKind::array, type);
        std::size_t count = 0;
        json_.array([&] {
            if (count == type.parts.size()) throw BadValue(fmt::format("expected {} items, found more", count));
            const std::size_t start = out_.size();
            path_.enter(count);
            value(type.parts[count].type, Width::compact);
            if (count++ == 0 && keys != nullptr) require_new(*keys, start);
            path_.leave();
        });
        if (count != type.parts.size()) {
            throw BadValue(fmt::format("expected {} items, found {}", type.parts.size(), count));
        }
    }

    void collection(const Type& type) {
        const std::size_t start = out_.size();
        const std::size_t count = is_json_object(schema_, type) ? members(type) : items(type);
        if (type.kind != Kind::array) {
            const std::size_t end = out_.size();
            wire::put_varint(out_, count);
            std::rotate(out_.data() + start, out_.data() + end, out_.data() + out_.size());
        } else if (count != type.size) {
            throw BadValue(fmt::format("expected {} items, found {}", type.size, count));
        }
    }

    std::size_t items(const Type& type) {
        expect(JsonKind::array, type);
        std::set<std::string> keys;
        std::size_t count = 0;
        json_.array([&] {
            const std::size_t start = out_.size();
            path_.enter(count++);
            type.kind == Kind::map ? elements(type, &keys) : value(type.parts[0].type, Width::full);
            if (type.kind == Kind::set) require_new(keys, start);
            path_.leave();
        });
        return count;
    }

    std::size_t members(const Type& map) {
        expect(JsonKind::object, map);
        const Type& key_type = schema_.type(map.parts[0].type);
        std::set<std::string> keys;
        json_.object([&](std::string_view key) {
            const std::size_t start = out_.size();
            if (key_type.kind == Kind::text) {
                wire::put(out_, key);
            } else {
                write_integer(out_, key_type, Width::compact, integer_key(map.parts[0].type, key));
            }
            if (!keys.emplace(out_.view().substr(start)).second) {
                throw BadValue(fmt::format("the key {} is given twice", in_quotes(key)));
            }
            path_.enter_key(key);
            value(map.parts[1].type, Width::compact);
            path_.leave();
        });
        return keys.size();
    }

    [[nodiscard]] std::uint64_t integer_key(TypeId id, std::string_view key) const {
        const Type& type = schema_.type(id);
        const std::optional<std::uint64_t> bits =
            is_date(type) ? read_spelt_date(type, key) : integer_in_range(key, type);
        if (bits) {
            require_listed(id, *bits);
            return *bits;
        }
        if (const Enum* const named = schema_.enum_of(id)) return number_named(*named, key);
        throw BadValue(fmt::format("the key {} is not a valid {}", in_quotes(key), describe(schema_.type(id))));
    }

    void require_new(std::set<std::string>& keys, std::size_t start) {
        if (!keys.emplace(out_.view().substr(start)).second) throw BadValue("this repeats an earlier item");
    }

    const Schema& schema_;
    JsonReader json_;
    Path& path_;
    Buffer& out_;
    std::size_t start_;
    bool skips_unknown_fields_ = false;
    Handling handling_ = Handling::strict;
};

}  // namespace

Problem message_from_json(const Schema& schema, const Message& message, std::string_view json, Buffer& out,
                          Handling handling) {
    Path path(Origin::client);
    return attempt(message.name, path, out, [&] {
        JsonDecoder decoder(schema, json, path, out);
        decoder.handle(handling);
        decoder.message(message);
    });
}

Problem shown_value_from_json(const Schema& schema, const Message& message, std::string_view json, Buffer& out) {
    Path path(Origin::module);
    return attempt(message.name, path, out, [&] { JsonDecoder(schema, json, path, out).message(message); });
}

Problem reply_from_json(const Schema& schema, const Message& message, std::string_view json, Buffer& out) {
    Path path(Origin::client);
    return attempt(message.name, path, out, [&] {
        JsonDecoder decoder(schema, JsonReader(json).at_end() ? "{}" : json, path, out);
        decoder.skip_unknown_fields();
        decoder.message(message);
    });
}

}  // namespace tandem::schema
