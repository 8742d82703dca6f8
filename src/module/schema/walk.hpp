// What every walk over an encoded value shares: reading and writing numbers, and saying where a problem lies.
#pragma once

#include <fmt/format.h>

#include <bit>
#include <boost/container/small_vector.hpp>
#include <stdexcept>
#include <tandem/encoding.hpp>

#include "base/wire.hpp"
#include "module/schema/schema.hpp"

namespace tandem::schema {

using detail::Input;

// A module's own values are trusted, so this only has to protect the stack.
inline constexpr std::size_t max_trusted_depth = 1000;

// Stays inside this folder: `attempt` turns it into a Problem.
class BadValue : public std::runtime_error {
public:
    using std::runtime_error::runtime_error;
};

// The way to the value being visited, such as "phases[2].amps". An exception leaves it where the problem was.
class Path {
public:
    explicit Path(Origin origin) : origin_(origin) {}
    Path(Origin origin, std::size_t max_depth) : origin_(origin), max_depth_(max_depth) {}

    [[nodiscard]] Origin origin() const { return origin_; }
    [[nodiscard]] bool is_at_its_limit() const { return steps_.size() == max_depth_; }

    void enter(std::string_view field) { push({field, 0, false}); }
    void enter(std::size_t place) { push({{}, place, false}); }
    void enter_key(std::string_view key) {  // Copied, because a reader's key does not last.
        push({{}, keys_.size(), true});
        keys_.emplace_back(key);
    }
    void leave() {
        if (steps_.back().is_key) keys_.pop_back();
        steps_.pop_back();
    }
    [[nodiscard]] std::string explain(std::string_view root, std::string_view cause) const;

private:
    struct Step {
        std::string_view field;
        std::size_t place = 0;
        bool is_key = false;  // Then `place` is in keys_.
    };
    void push(Step step) {
        if (steps_.size() == max_depth_) refuse_depth();
        steps_.push_back(step);
    }
    [[noreturn]] void refuse_depth() const;

    Origin origin_;
    std::size_t max_depth_ = origin_ == Origin::client ? max_input_depth : max_trusted_depth;
    boost::container::small_vector<Step, 8> steps_;
    std::vector<std::string> keys_;
};

// Runs a walk that appends to `out`, and takes that back if the walk throws.
template <class Walk>
Problem attempt(std::string_view root, const Path& path, Buffer& out, Walk&& walk) {
    const std::size_t size_before = out.size();
    try {
        walk();
        return std::nullopt;
    } catch (const std::runtime_error& error) {
        out.truncate(size_before);
        return path.explain(root, error.what());
    }
}

// Whether a number is the item of an array, list or set, where it keeps its full width.
enum class Width : bool { compact, full };

inline bool is_integer(const Type& type) {
    return type.kind == Kind::signed_integer || type.kind == Kind::unsigned_integer;
}
inline bool is_number(const Type& type) {
    return is_integer(type) || type.kind == Kind::floating;
}
inline bool is_sequence(const Type& type) {
    return type.kind == Kind::array || type.kind == Kind::list || type.kind == Kind::set;
}

// A map keyed by text or integers is a JSON object. Any other is an array of [key, value].
inline bool is_json_object(const Schema& schema, const Type& type) {
    if (type.kind != Kind::map) return false;
    const Type& key = schema.type(type.parts[0].type);
    return key.kind == Kind::text || is_integer(key);
}

inline std::uint64_t highest(const Type& integer) {
    return ~std::uint64_t{0} >> (64 - 8 * integer.size + (integer.kind == Kind::signed_integer ? 1 : 0));
}
inline std::int64_t lowest(const Type& integer) {
    return integer.kind == Kind::signed_integer ? ~static_cast<std::int64_t>(highest(integer)) : 0;
}

inline bool is_varint(const Type& integer, Width width) {
    return width == Width::compact && integer.size > 1;
}

// A signed integer travels through these in two's complement.
inline std::uint64_t read_integer(Input& in, const Type& type, Width width) {
    const bool is_signed = type.kind == Kind::signed_integer;
    if (is_varint(type, width)) {
        const std::uint64_t raw = in.varint();
        if (type.size < 8 && raw >> (8 * type.size) != 0) in.fail();
        return is_signed ? static_cast<std::uint64_t>(detail::unzigzag(raw)) : raw;
    }
    std::uint64_t bits = 0;
    in.copy_to(&bits, type.size);
    return is_signed && bits > highest(type) ? bits | ~highest(type) : bits;
}

inline void write_integer(Buffer& out, const Type& type, Width width, std::uint64_t bits) {
    if (is_varint(type, width)) {
        const bool is_signed = type.kind == Kind::signed_integer;
        wire::put_varint(out, is_signed ? detail::zigzag(static_cast<std::int64_t>(bits)) : bits);
    } else {
        std::memcpy(out.reserve(sizeof bits), &bits, sizeof bits);
        out.grow(type.size);
    }
}

double read_floating(Input& in, const Type& type);
void write_floating(Buffer& out, const Type& type, double value);

// The number of items in an array, list, set or map.
inline std::size_t read_count(Input& in, const Type& type) {
    return type.kind == Kind::array ? type.size : in.count(1);
}

// The alternative that a variant holds.
const description::Part& read_alternative(Input& in, const Type& variant);
void write_alternative(Buffer& out, const Type& variant, const description::Part& alternative);

[[noreturn]] void refuse_bytes();
inline void require_ok(const Input& in) {
    if (!in.ok()) refuse_bytes();
}
void require_finished(const Input& in);

// Checks one value and passes over it. Returns its bytes.
ByteView skip_value(const Schema& schema, TypeId id, Width width, Input& in, Path& path);

// Writes the value that a new struct has in this field.
void write_initial(const Schema& schema, const description::Part& field, Buffer& out);

const description::Part* find_field(const Type& structure, std::string_view name);

// Such as "int32", "a list" or "Reading".
std::string describe(const Type& type);

// Users' text, quoted and cut short, for a message.
std::string in_quotes(std::string_view text);

inline std::string explain_unknown_message(ByteView message) {
    return fmt::format("the module has no message with the fingerprint {:08x}", fingerprint_in(message));
}

template <class Named>
std::string names_in(const std::vector<Named>& items) {
    std::string names;
    for (const Named& item : items) names += (names.empty() ? "" : ", ") + item.name;
    return names.empty() ? "none" : names;
}

template <class T>
void write_raw(Buffer& out, T value) {
    std::memcpy(out.reserve(sizeof value), &value, sizeof value);
    out.grow(sizeof value);
}

}  // namespace tandem::schema
