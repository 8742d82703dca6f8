// The encoding of Tandem's own frames and files. A plain struct is its fields in order; integers are varints; text
// and lists carry a length. Decoding never reads outside its input: bad bytes only make `Reader::ok` false.
#pragma once

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>

#include "base/buffer.hpp"

namespace tandem::wire {

// Eight bytes as they are: shorter and quicker than a varint for hashes and seeds.
enum class Fixed64 : std::uint64_t {};

template <class T>
concept Text = std::is_same_v<T, ByteView> || std::is_same_v<T, std::string>;
template <class T>
concept List = !Text<T> && requires(T list) {
    list.emplace_back();
};
template <class T>
concept Optional = requires(T maybe) {
    maybe.has_value();
};
template <class T>
concept Span = requires(T span) {
    span.count();
};
template <class T>
concept Moment = requires(T moment) {
    moment.time_since_epoch();
};

inline void put_varint(Buffer& out, std::uint64_t value) {
    char* const start = out.reserve(10);
    char* at = start;
    for (; value >= 0x80; value >>= 7U) *at++ = static_cast<char>(value | 0x80U);
    *at++ = static_cast<char>(value);
    out.grow(static_cast<std::size_t>(at - start));
}

template <class T>
void put(Buffer& out, const T& value) {
    if constexpr (std::is_same_v<T, Fixed64>) {
        std::memcpy(out.reserve(sizeof value), &value, sizeof value);
        out.grow(sizeof value);
    } else if constexpr (std::is_enum_v<T> || std::is_integral_v<T>) {
        put_varint(out, static_cast<std::uint64_t>(value));
    } else if constexpr (Text<T>) {
        put_varint(out, value.size());
        out.append(value);
    } else if constexpr (List<T>) {
        put_varint(out, value.size());
        for (const auto& item : value) put(out, item);
    } else if constexpr (Optional<T>) {
        put(out, value.has_value());
        if (value) put(out, *value);
    } else if constexpr (Span<T>) {
        put(out, value.count());
    } else if constexpr (Moment<T>) {
        put(out, static_cast<Fixed64>(value.time_since_epoch().count()));
    } else if constexpr (!std::is_empty_v<T>) {
        boost::pfr::for_each_field(value, [&](const auto& field) { put(out, field); });
    }
}

template <class T>
std::string encode(const T& value) {
    Buffer out;
    put(out, value);
    return std::string(out.view());
}

// A decoded ByteView points into the input.
class Reader {
public:
    explicit Reader(ByteView input) : at_(input.data()), end_(input.data() + input.size()) {}

    [[nodiscard]] bool ok() const { return ok_; }
    [[nodiscard]] bool done() const { return at_ == end_; }
    [[nodiscard]] ByteView rest() const { return {at_, static_cast<std::size_t>(end_ - at_)}; }
    void fail() {
        ok_ = false;
        at_ = end_;
    }

    std::uint64_t varint() {
        std::uint64_t value = 0;
        for (unsigned shift = 0; at_ != end_ && shift < 64; shift += 7) {
            const auto byte = static_cast<std::uint8_t>(*at_++);
            value |= static_cast<std::uint64_t>(byte & 0x7FU) << shift;
            if (byte < 0x80) return value;
        }
        fail();
        return 0;
    }

    ByteView bytes(std::uint64_t count) {
        if (count > rest().size()) {
            fail();
            return {};
        }
        at_ += count;
        return {at_ - count, count};
    }

    template <class T>
    void read(T& value) {
        if constexpr (std::is_same_v<T, Fixed64>) {
            if (const ByteView raw = bytes(sizeof value); !raw.empty()) std::memcpy(&value, raw.data(), sizeof value);
        } else if constexpr (std::is_enum_v<T>) {
            value = static_cast<T>(get<std::underlying_type_t<T>>());
        } else if constexpr (std::is_integral_v<T>) {
            const std::uint64_t raw = varint();
            value = static_cast<T>(raw);
            if (static_cast<std::uint64_t>(value) != raw) fail();
        } else if constexpr (Text<T>) {
            value = bytes(varint());
        } else if constexpr (List<T>) {
            const std::uint64_t count = varint();
            if (count > rest().size() || count > value.max_size()) return fail();
            for (std::uint64_t i = 0; i < count && ok_; ++i) read(value.emplace_back());
        } else if constexpr (Optional<T>) {
            if (get<bool>()) read(value.emplace());
        } else if constexpr (Span<T>) {
            value = T(get<typename T::rep>());
        } else if constexpr (Moment<T>) {
            value = T(typename T::duration(static_cast<typename T::rep>(get<Fixed64>())));
        } else if constexpr (!std::is_empty_v<T>) {
            boost::pfr::for_each_field(value, [&](auto& field) { this->read(field); });
        }
    }

    template <class T>
    T get() {
        T value{};
        read(value);
        return value;
    }

private:
    const char* at_;
    const char* end_;
    bool ok_ = true;
};

// Empty unless the input is exactly one T.
template <class T>
std::optional<T> decode(ByteView input) {
    Reader reader(input);
    T value = reader.get<T>();
    if (!reader.ok() || !reader.done()) return std::nullopt;
    return value;
}

// A family of frames is a std::variant of structs. A frame is its place in that list, then its fields, so new kinds
// go at the end of the list.
template <class Family, class Frame>
constexpr std::size_t tag_of = boost::mp11::mp_find<Family, Frame>::value;

template <class Family, class Frame>
void put_frame(Buffer& out, const Frame& frame) {
    static_assert(tag_of<Family, Frame> < std::variant_size_v<Family>, "this frame is not of that family");
    put_varint(out, tag_of<Family, Frame>);
    put(out, frame);
}

// Calls `handle` with the next frame, unless it is malformed or cut short.
template <class Family, class Handler>
bool read_frame(Reader& reader, Handler&& handle) {
    const std::uint64_t tag = reader.varint();
    if (tag >= std::variant_size_v<Family>) reader.fail();
    if (!reader.ok()) return false;
    boost::mp11::mp_with_index<std::variant_size_v<Family>>(tag, [&](auto place) {
        const auto frame = reader.get<std::variant_alternative_t<place, Family>>();
        if (reader.ok()) handle(frame);
    });
    return reader.ok();
}

// Returns the bytes from the first frame that is malformed or cut short: empty if all were whole.
template <class Family, class Handler>
ByteView for_each_frame(ByteView input, Handler&& handle) {
    Reader reader(input);
    while (!reader.done()) {
        const ByteView unread = reader.rest();
        if (!read_frame<Family>(reader, handle)) return unread;
    }
    return {};
}

template <class... Handlers>
struct Overloaded : Handlers... {
    using Handlers::operator()...;
};
template <class... Handlers>
Overloaded(Handlers...) -> Overloaded<Handlers...>;

}  // namespace tandem::wire
