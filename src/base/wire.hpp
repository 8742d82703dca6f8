// The encoding of Tandem's own frames and files. A plain struct is its fields in order; integers are varints; text
// and lists carry a length. Decoding never reads outside its input: bad bytes only make `Reader::ok` false.
#pragma once

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <tandem/varint.hpp>
#include <type_traits>
#include <variant>

#include "base/buffer.hpp"
#include "base/short_bytes.hpp"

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

// What a later version added to a stored record. It must be the last thing in the input, so no frame can have one.
// It is left out while it has its defaults, and the record is then the one that the earlier version wrote.
template <class T>
struct Tail : T {
    [[nodiscard]] const T& added() const { return *this; }
    T& added() { return *this; }
};
template <class T>
concept Added = requires(T tail) {
    tail.added();
};

// Passes each varint, Fixed64 and run of bytes of the value's encoding to `sink`, in order.
template <class Sink, class T>
void spell(Sink& sink, const T& value) {
    if constexpr (std::is_same_v<T, Fixed64>) {
        sink.fixed(value);
    } else if constexpr (std::is_enum_v<T> || std::is_integral_v<T>) {
        sink.varint(static_cast<std::uint64_t>(value));
    } else if constexpr (Text<T>) {
        sink.varint(value.size());
        sink.bytes(value);
    } else if constexpr (List<T>) {
        sink.varint(value.size());
        for (const auto& item : value) spell(sink, item);
    } else if constexpr (Optional<T>) {
        spell(sink, value.has_value());
        if (value) spell(sink, *value);
    } else if constexpr (Span<T>) {
        spell(sink, value.count());
    } else if constexpr (Moment<T>) {
        sink.fixed(static_cast<Fixed64>(value.time_since_epoch().count()));
    } else if constexpr (Added<T>) {
        if (value.added() != T{}.added()) spell(sink, value.added());
    } else if constexpr (!std::is_empty_v<T>) {
        boost::pfr::for_each_field(value, [&](const auto& field) { spell(sink, field); });
    }
}

// A sink that finds how much room is sure to be enough.
struct Measurer {
    std::size_t room = 0;

    void varint(std::uint64_t /*value*/) { room += detail::longest_varint; }
    void fixed(Fixed64 value) { room += sizeof value; }
    void bytes(ByteView text) { room += text.size(); }
};

// A sink that writes into that room.
struct Writer {
    char* at = nullptr;

    void varint(std::uint64_t value) { at = detail::write_varint(at, value); }
    void fixed(Fixed64 value) {
        std::memcpy(at, &value, sizeof value);
        at += sizeof value;
    }
    void bytes(ByteView text) { at = copy_bytes(at, text); }
};

// Makes room once, since checking for it at each field costs more than the writing.
template <class... Values>
[[gnu::flatten]] void put(Buffer& out, const Values&... values) {
    Measurer measurer;
    (spell(measurer, values), ...);
    char* const start = out.reserve(measurer.room);
    Writer writer{start};
    (spell(writer, values), ...);
    out.grow(static_cast<std::size_t>(writer.at - start));
}

inline void put_varint(Buffer& out, std::uint64_t value) {
    put(out, value);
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
        const auto [value, next] = detail::read_varint(at_, end_);
        at_ = next;
        if (next == nullptr) [[unlikely]]
            fail();
        return value;
    }

    ByteView bytes(std::uint64_t count) {
        if (count > rest().size()) [[unlikely]] {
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
            // Clang may take a nested struct with initialisers to have no default constructor.
            if (get<bool>()) read(value.emplace(typename T::value_type{}));
        } else if constexpr (Span<T>) {
            value = T(get<typename T::rep>());
        } else if constexpr (Moment<T>) {
            value = T(typename T::duration(static_cast<typename T::rep>(get<Fixed64>())));
        } else if constexpr (Added<T>) {
            if (!done()) read(value.added());
        } else if constexpr (!std::is_empty_v<T>) {
            boost::pfr::for_each_field(value, [&](auto& field) { this->read(field); });
        }
    }

    template <class T>
    [[gnu::flatten]] T get() {
        T value{};
        Reader local = *this;  // Stays in registers, since writing a field cannot change it.
        local.read(value);
        *this = local;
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
    put(out, tag_of<Family, Frame>, frame);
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
