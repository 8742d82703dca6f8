#include <charconv>
#include <cmath>
#include <map>

#include "module/schema/calendar.hpp"
#include "module/schema/comparison.hpp"
#include "module/schema/enums.hpp"
#include "module/schema/json.hpp"
#include "module/schema/shared_objects.hpp"
#include "module/schema/utf8.hpp"
#include "module/schema/walk.hpp"

namespace tandem::schema {
namespace {

template <class T>
void append_number(T number, Buffer& out) {
    constexpr std::size_t longest = 32;
    char* const start = out.reserve(longest);
    out.grow(static_cast<std::size_t>(std::to_chars(start, start + longest, number).ptr - start));
}

void append_escaped(unsigned char byte, Buffer& out) {
    if (byte == '"') return out.append("\\\"");
    if (byte == '\\') return out.append("\\\\");
    if (byte == '\n') return out.append("\\n");
    out.append(byte < 0x80 ? fmt::format("\\u{:04x}", byte) : "\\ufffd");
}

// Two keys must not look alike, so each byte that is not UTF-8 is spelt after its U+FFFD. So is U+FFFD itself.
void append_key(std::string_view key, Buffer& out) {
    constexpr std::string_view replacement = "\xEF\xBF\xBD";
    if (plain_ascii_size(key) == key.size()) return append_json_string(key, out);
    std::string spelt;
    while (!key.empty()) {
        const std::size_t size = key.starts_with(replacement) ? 0 : utf8_character_size(key);
        spelt += size != 0 ? std::string(key.substr(0, size))
                           : fmt::format("{}{:02X}", replacement, static_cast<unsigned char>(key.front()));
        key.remove_prefix(std::max<std::size_t>(size, 1));
    }
    append_json_string(spelt, out);
}

class JsonEncoder {
public:
    JsonEncoder(const Schema& schema, const Schema* current, ByteView bytes, Path& path, Buffer& out)
        : schema_(schema), current_(current == &schema ? nullptr : current), in_(bytes), path_(path), out_(out) {}

    JsonEncoder& naming_enumerators(bool names = true) {
        names_enumerators_ = names;
        return *this;
    }

    JsonEncoder& keeping_every_byte() {
        keeps_every_byte_ = true;
        return *this;
    }

    void whole(TypeId id) {
        root_ = id;
        value(id, Width::compact);
        require_finished(in_);
    }

    void some_fields(TypeId id, std::span<const std::string> names) {
        root_ = id;
        std::string_view separator;
        write_raw(out_, '{');
        for (const auto& part : schema_.type(id).parts) {
            if (std::ranges::count(names, part.name) == 0) {
                skip_value(schema_, part.type, Width::compact, in_, path_);
            } else {
                out_.append(std::exchange(separator, ","));
                member(part);
            }
        }
        write_raw(out_, '}');
    }

private:
    void value(TypeId id, Width width) {
        const Type& type = schema_.type(id);
        if (is_integer(type)) {
            integer(id, width, "");
        } else if (type.kind == Kind::floating) {
            floating(type);
        } else if (type.kind == Kind::text) {
            text(in_.take(in_.count(1)));
        } else if (type.kind == Kind::structure) {
            structure(type);
        } else if (type.kind == Kind::boolean) {
            out_.append(in_.flag() ? "true" : "false");
        } else if (type.kind == Kind::optional) {
            in_.flag() ? value(type.parts[0].type, Width::compact) : out_.append("null");
        } else if (type.kind == Kind::tuple) {
            elements(type);
        } else if (type.kind == Kind::variant) {
            write_raw(out_, '{');
            member(read_alternative(in_, type));
            write_raw(out_, '}');
        } else {
            collection(type);
        }
        require_ok(in_);
    }

    void integer(TypeId id, Width width, std::string_view quote) {
        const Type* type = &schema_.type(id);
        std::uint64_t bits = read_integer(in_, *type, width);
        if (is_date(*type)) return append_json_string(spell_date(*type, bits), out_);
        if (const Enum* const named = names_enumerators_ ? schema_.enum_of(id) : nullptr) {
            if (const auto* const one = find_number(*named, bits)) return append_json_string(one->name, out_);
        }
        if (const Enum* const later = current_enum(id)) {
            const std::optional<std::uint64_t> renumbered = renumber(*schema_.enum_of(id), *later, bits);
            if (!renumbered) return append_json_string(spell_enumerator(*schema_.enum_of(id), bits), out_);
            bits = *renumbered;
            type = &current_->type(later->type);
        } else if (const description::Enumerator* const gone = enumerator_of_lost_enum(id, bits)) {
            return append_json_string(gone->name, out_);
        }
        if (!quote.empty()) out_.append(quote);
        type->kind == Kind::signed_integer ? append_number(static_cast<std::int64_t>(bits), out_)
                                           : append_number(bits, out_);
        if (!quote.empty()) out_.append(quote);
    }

    [[nodiscard]] const Enum* current_enum(TypeId id) {
        if (current_ == nullptr || schema_.enum_of(id) == nullptr) return nullptr;
        const auto [known, is_new] = current_enums_.try_emplace(id);
        if (is_new) known->second = successor_of_enum(schema_, root_, id, *current_);
        return known->second;
    }

    [[nodiscard]] const description::Enumerator* enumerator_of_lost_enum(TypeId id, std::uint64_t bits) const {
        if (current_ == nullptr || current_->is_of_0_4() || schema_.enum_of(id) == nullptr) return nullptr;
        return find_number(*schema_.enum_of(id), bits);
    }

    void text(std::string_view bytes) {
        if (!keeps_every_byte_ || is_utf8(bytes)) return append_json_string(bytes, out_);
        char separator = '[';
        for (const char byte : bytes) {
            write_raw(out_, std::exchange(separator, ','));
            append_number(std::uint64_t{static_cast<unsigned char>(byte)}, out_);
        }
        write_raw(out_, ']');
    }

    void floating(const Type& type) {
        const double number = read_floating(in_, type);
        if (type.size != sizeof(float) || !std::isfinite(number)) return append_json_real(number, out_);
        append_number(static_cast<float>(number), out_);
    }

    void structure(const Type& type) {
        if (type.parts.empty() && in_.flag()) in_.fail();
        write_raw(out_, '{');
        for (const auto& field : type.parts) {
            if (is_notes(schema_, field)) {
                skip_value(schema_, field.type, Width::compact, in_, path_);
                continue;
            }
            if (&field != type.parts.data()) write_raw(out_, ',');
            member(field);
        }
        write_raw(out_, '}');
    }

    void member(const description::Part& field) {
        append_json_string(field.name, out_);
        write_raw(out_, ':');
        path_.enter(field.name);
        value(field.type, Width::compact);
        path_.leave();
    }

    void elements(const Type& type) {
        for (std::size_t place = 0; place < type.parts.size(); ++place) {
            write_raw(out_, place == 0 ? '[' : ',');
            path_.enter(place);
            value(type.parts[place].type, Width::compact);
            path_.leave();
        }
        write_raw(out_, ']');
    }

    void member(const Type& map) {
        const TypeId key = map.parts[0].type;
        is_integer(schema_.type(key)) ? integer(key, Width::compact, "\"") : append_key(in_.take(in_.count(1)), out_);
        write_raw(out_, ':');
        value(map.parts[1].type, Width::compact);
    }

    void collection(const Type& type) {
        const bool as_object = is_json_object(schema_, type);
        write_raw(out_, as_object ? '{' : '[');
        for (std::size_t place = 0, count = read_count(in_, type); place < count; ++place) {
            if (place != 0) write_raw(out_, ',');
            path_.enter(place);
            if (type.kind != Kind::map) {
                value(type.parts[0].type, Width::full);
            } else {
                as_object ? member(type) : elements(type);
            }
            path_.leave();
        }
        write_raw(out_, as_object ? '}' : ']');
    }

    const Schema& schema_;
    const Schema* current_;
    TypeId root_ = 0;
    bool names_enumerators_ = false;
    bool keeps_every_byte_ = false;
    std::map<TypeId, const Enum*> current_enums_;
    Input in_;
    Path& path_;
    Buffer& out_;
};

Problem write_message(const Schema& schema, ByteView message, Buffer& out, const Schema* current,
                      bool names_enumerators) {
    const Message* known = schema.find_message(fingerprint_in(message));
    if (known == nullptr) return explain_unknown_message(message);
    Path path(Origin::module);
    return attempt(known->name, path, out, [&] {
        out.append("{\"type\":");
        append_json_string(known->name, out);
        out.append(",\"body\":");
        JsonEncoder(schema, current, message.substr(fingerprint_size), path, out)
            .naming_enumerators(names_enumerators)
            .whole(known->type);
        write_raw(out, '}');
    });
}

}  // namespace

void append_json_string(std::string_view text, Buffer& out) {
    write_raw(out, '"');
    std::size_t copied = 0;
    for (std::size_t at = 0; (at += plain_ascii_size(text.substr(at))) < text.size();) {
        const auto byte = static_cast<unsigned char>(text[at]);
        const std::size_t size = byte >= 0x80 ? utf8_character_size(text.substr(at)) : 0;
        at += size;
        if (size != 0) continue;
        out.append(text.substr(copied, at - copied));
        append_escaped(byte, out);
        copied = ++at;
    }
    out.append(text.substr(copied));
    write_raw(out, '"');
}

void append_json_real(double number, Buffer& out) {
    if (std::isnan(number)) return out.append("\"NaN\"");
    if (std::isinf(number)) return out.append(number > 0 ? "\"Infinity\"" : "\"-Infinity\"");
    const std::size_t start = out.size();
    append_number(number, out);
    constexpr double exact_below = 0x1p53;
    if (std::abs(number) >= exact_below && out.view().find('e', start) == std::string_view::npos) out.append(".0");
}

Problem value_to_json(const Schema& schema, TypeId type, ByteView value, Buffer& out, const Schema* current) {
    Path path(Origin::module);
    return attempt(schema.type(type).name, path, out,
                   [&] { JsonEncoder(schema, current, value, path, out).whole(type); });
}

Problem fields_to_json(const Schema& schema, TypeId type, ByteView value, std::span<const std::string> names,
                       Buffer& out, const Schema* current) {
    Path path(Origin::module);
    return attempt(schema.type(type).name, path, out,
                   [&] { JsonEncoder(schema, current, value, path, out).some_fields(type, names); });
}

Problem message_to_json(const Schema& schema, ByteView message, Buffer& out, const Schema* current) {
    return write_message(schema, message, out, current, /*names_enumerators=*/false);
}

Problem value_with_names(const Schema& schema, TypeId type, ByteView value, Buffer& out) {
    Path path(Origin::module);
    return attempt(schema.type(type).name, path, out,
                   [&] { JsonEncoder(schema, nullptr, value, path, out).naming_enumerators().whole(type); });
}

Problem value_to_exact_json(const Schema& schema, TypeId type, ByteView value, Buffer& out) {
    Path path(Origin::module);
    return attempt(schema.type(type).name, path, out, [&] {
        JsonEncoder(schema, nullptr, value, path, out).naming_enumerators().keeping_every_byte().whole(type);
    });
}

Problem message_with_names(const Schema& schema, ByteView message, Buffer& out) {
    return write_message(schema, message, out, nullptr, /*names_enumerators=*/true);
}

}  // namespace tandem::schema
