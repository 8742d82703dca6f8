// The field encoding. Equal values give equal bytes: padding and addresses never reach them. Decoding never reads
// outside its input.
//
//   bool, 8-bit integer   one byte               string                  length, bytes
//   wider integer         varint (zigzag)        vector, deque, set, map count, items
//   float, double         its bytes              array, tuple, struct    items or fields, in order
//   optional              0, or 1 and the value  struct with no fields   one zero byte
//   variant               its index, the value   with SavedAs            what `save` returns
//
// Numbers that are the items of an array, vector, deque or set keep their full width, so they are copied as a block.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>

#include "tandem/abi.hpp"
#include "tandem/same_value.hpp"
#include "tandem/varint.hpp"

namespace tandem::detail {

static_assert(std::endian::native == std::endian::little);

[[gnu::always_inline]] inline char* room(abi::Output& out, std::size_t count) {
    if (static_cast<std::size_t>(out.end - out.at) < count) [[unlikely]] {
        out.grow(&out, count);
    }
    return out.at;
}

[[gnu::always_inline]] inline void put_bytes(abi::Output& out, const void* bytes, std::size_t count) {
    if (count == 0) return;
    char* const at = room(out, count);
    std::memcpy(at, bytes, count);
    out.at = at + count;
}

[[gnu::always_inline]] inline void put_varint(abi::Output& out, std::uint64_t value) {
    out.at = write_varint(room(out, longest_varint), value);
}

constexpr std::uint64_t zigzag(std::int64_t value) {
    return (static_cast<std::uint64_t>(value) << 1U) ^ (value < 0 ? ~std::uint64_t{0} : 0);
}
constexpr std::int64_t unzigzag(std::uint64_t value) {
    return static_cast<std::int64_t>((value >> 1U) ^ (0 - (value & 1U)));
}

template <class T>
concept NumberBlock = Number<typename T::value_type> && std::contiguous_iterator<typename T::iterator>;

// A number, or a struct of a few. Its fields are written and read with no call between them, since a call costs more
// than most numbers do. Nothing else is flattened: a handler that uses a large library would take minutes to compile.
template <class T>
constexpr bool is_few_numbers() {
    constexpr std::size_t largest = 128;
    if constexpr (Adapted<T> || sizeof(T) > largest) {
        return false;
    } else if constexpr (kind_of<T> == Kind::structure) {
        bool are_numbers = true;
        for_each_part<T>(
            [&]<class Part>(std::string_view /*name*/, Tag<Part>) { are_numbers &= is_few_numbers<Part>(); });
        return are_numbers;
    } else {
        return Number<T> || std::is_same_v<T, bool>;
    }
}

template <class T>
void put(abi::Output& out, const T& value);

template <class T>
void put_fields(abi::Output& out, const T& value) {
    for_each_field<T>([&](const auto& field) { detail::put(out, value.*field.member); });
}

template <class T>
[[gnu::flatten]] void put_few_numbers(abi::Output& out, const T& value) {
    put_fields(out, value);
}

template <class T>
void put_item(abi::Output& out, const T& item) {
    if constexpr (Adapted<T>) {
        put_item(out, SavedAs<T>::save(item));
    } else if constexpr (Number<T>) {
        put_bytes(out, &item, sizeof item);
    } else {
        detail::put(out, item);
    }
}

template <class T>
void put_items(abi::Output& out, const T& items) {
    using Item = typename T::value_type;
    if constexpr (NumberBlock<T>) {
        put_bytes(out, items.data(), items.size() * sizeof(Item));
    } else if constexpr (kind_of<T> == Kind::map) {
        for (const auto& [key, mapped] : items) {
            detail::put(out, key);
            detail::put(out, mapped);
        }
    } else {
        for (const auto& item : items) put_item<Item>(out, item);
    }
}

template <class T>
void put(abi::Output& out, const T& value) {
    constexpr Kind kind = kind_of<T>;
    if constexpr (Adapted<T>) {
        detail::put(out, SavedAs<T>::save(value));
    } else if constexpr (kind == Kind::boolean || kind == Kind::floating || (Number<T> && sizeof(T) == 1)) {
        put_bytes(out, &value, sizeof value);
    } else if constexpr (kind == Kind::signed_integer) {
        put_varint(out, zigzag(plain(value)));
    } else if constexpr (kind == Kind::unsigned_integer) {
        put_varint(out, plain(value));
    } else if constexpr (kind == Kind::optional) {
        detail::put(out, value.has_value());
        if (value) detail::put(out, *value);
    } else if constexpr (kind == Kind::tuple) {
        std::apply([&](const auto&... elements) { (detail::put(out, elements), ...); }, value);
    } else if constexpr (kind == Kind::variant) {
        put_varint(out, value.index());
        std::visit([&](const auto& alternative) { detail::put(out, alternative); }, value);
    } else if constexpr (kind == Kind::structure) {
        // No value is empty, so a count can never exceed the bytes that follow it.
        if constexpr (std::is_empty_v<T>) detail::put(out, false);
        if constexpr (is_few_numbers<T>()) return put_few_numbers(out, value);
        put_fields(out, value);
    } else {
        if constexpr (kind != Kind::array) put_varint(out, value.size());
        put_items(out, value);
    }
}

// Asks that every SavedAs keep the value that it is given, and tells where one has not.
struct Vetting {
    std::string_view field;    // The innermost one that failed.
    bool was_changed = false;  // Otherwise `load` threw.
    bool has_merged = false;   // A set or a map has taken two keys for equal. That is no failure here.
};

// Once it has failed, an Input is empty and yields zeros.
class Input {
public:
    explicit Input(std::string_view bytes, Vetting* vetting = nullptr)
        : at_(bytes.data()), end_(bytes.data() + bytes.size()), vetting_(vetting) {}

    [[nodiscard]] Vetting* vetting() const { return vetting_; }
    [[nodiscard]] bool ok() const { return ok_; }
    [[nodiscard]] std::size_t left() const { return static_cast<std::size_t>(end_ - at_); }
    [[nodiscard]] const char* position() const { return at_; }
    void fail() {
        ok_ = false;
        at_ = end_;
    }

    std::string_view take(std::size_t count) {
        if (count > left()) [[unlikely]] {
            fail();
            return {};
        }
        at_ += count;
        return {at_ - count, count};
    }
    void copy_to(void* target, std::size_t count) {
        if (!take(count).empty()) std::memcpy(target, at_ - count, count);
    }
    std::uint64_t varint() {
        const auto [value, next] = read_varint(at_, end_);
        at_ = next;
        if (next == nullptr) [[unlikely]]
            fail();
        return value;
    }
    bool flag() {
        std::uint8_t byte = 0;
        copy_to(&byte, 1);
        if (byte > 1) fail();
        return byte == 1;
    }
    // How many items follow, each of at least `item_size` bytes.
    std::size_t count(std::size_t item_size) {
        const std::uint64_t items = varint();
        if (items <= left() / item_size) return items;
        fail();
        return 0;
    }

private:
    const char* at_;
    const char* end_;
    Vetting* vetting_;
    bool ok_ = true;
};

template <class T>
void get(Input& in, T& value);

// `get_saved(in, saved)` reads what `save` returned.
template <Adapted T, class Get>
void get_adapted(Input& in, T& value, Get get_saved) {
    [[maybe_unused]] Input again({in.position(), in.left()});
    Saved<T> saved{};
    get_saved(in, saved);
    try {
        if (in.ok()) value = SavedAs<T>::load(std::move(saved));
    } catch (const std::bad_alloc&) {
        throw;
    } catch (const std::exception&) {
        in.fail();
    }
    if constexpr (IsOwnSavedAs<T>::value && !Normalized<T>) {
        if (in.vetting() == nullptr || !in.ok()) return;
        Saved<T> sent{};
        get_saved(again, sent);
        in.vetting()->was_changed = !is_same_value<Saved<T>>(sent, SavedAs<T>::save(value));
        if (in.vetting()->was_changed) in.fail();
    }
}

template <class T, std::size_t... Index>
void get_alternative(Input& in, T& variant, std::index_sequence<Index...> /*indices*/) {
    const std::uint64_t index = in.varint();
    if (index >= sizeof...(Index)) return in.fail();
    ((index == Index ? detail::get(in, variant.template emplace<Index>()) : void()), ...);
}

template <class T>
void get_item(Input& in, T& item) {
    if constexpr (Adapted<T>) {
        get_adapted(in, item, &get_item<Saved<T>>);
    } else if constexpr (Number<T>) {
        in.copy_to(&item, sizeof item);
    } else {
        detail::get(in, item);
    }
}

template <class T>
void append_item(Input& in, T& items) {
    if constexpr (kind_of<T> == Kind::map) {
        typename T::key_type key{};
        detail::get(in, key);
        detail::get(in, items.try_emplace(items.end(), std::move(key))->second);
    } else if constexpr (kind_of<T> == Kind::set || std::is_same_v<typename T::value_type, bool>) {
        typename T::value_type item{};
        get_item(in, item);
        items.insert(items.end(), std::move(item));
    } else {
        get_item(in, items.emplace_back());
    }
}

template <class T>
void get_items(Input& in, T& items) {
    using Item = typename T::value_type;
    if constexpr (NumberBlock<T>) {
        if constexpr (!is_array<T>) items.resize(in.count(sizeof(Item)));
        in.copy_to(items.data(), items.size() * sizeof(Item));
    } else if constexpr (is_array<T>) {
        for (Item& item : items) get_item(in, item);
    } else {
        items.clear();
        const std::size_t count = in.count(1);
        for (std::size_t left = count; left > 0 && in.ok(); --left) append_item(in, items);
        if (in.vetting() != nullptr && items.size() != count) in.vetting()->has_merged = true;
    }
}

template <class T>
void get_field(Input& in, [[maybe_unused]] std::string_view name, T& value) {
    detail::get(in, value);
    if constexpr (holds<IsOwnSavedAs, T>()) {
        if (!in.ok() && in.vetting() != nullptr && in.vetting()->field.empty()) in.vetting()->field = name;
    }
}

template <class T>
void get(Input& in, T& value) {
    constexpr Kind kind = kind_of<T>;
    if constexpr (Adapted<T>) {
        get_adapted(in, value, &detail::get<Saved<T>>);
    } else if constexpr (std::is_same_v<T, bool>) {
        value = in.flag();
    } else if constexpr (kind == Kind::boolean || kind == Kind::floating || (Number<T> && sizeof(T) == 1)) {
        in.copy_to(&value, sizeof value);
    } else if constexpr (Number<T>) {
        using Wide = std::conditional_t<kind == Kind::signed_integer, std::int64_t, std::uint64_t>;
        const auto wide = kind == Kind::signed_integer ? Wide(unzigzag(in.varint())) : Wide(in.varint());
        const auto narrow = static_cast<Plain<T>>(wide);
        if (static_cast<Wide>(narrow) != wide) in.fail();
        value = std::bit_cast<T>(narrow);
    } else if constexpr (kind == Kind::text) {
        value = in.take(in.count(1));
    } else if constexpr (kind == Kind::optional) {
        value.reset();
        if (in.flag()) detail::get(in, value.emplace());
    } else if constexpr (kind == Kind::tuple) {
        std::apply([&](auto&... elements) { (detail::get(in, elements), ...); }, value);
    } else if constexpr (kind == Kind::variant) {
        get_alternative(in, value, std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (kind == Kind::structure) {
        if (std::is_empty_v<T> && in.flag()) in.fail();
        for_each_field<T>([&](const auto& field) { get_field(in, field.name, value.*field.member); });
    } else {
        get_items(in, value);
    }
}

template <class T>
bool decode_whole(std::string_view bytes, T& value) {
    Input in(bytes);
    detail::get(in, value);
    return in.ok() && in.left() == 0;
}

template <class T>
[[gnu::flatten]] bool decode_few_numbers(std::string_view bytes, T& value) {
    return decode_whole(bytes, value);
}

// An output that allocates only once it outgrows a typical message.
class Scratch : public abi::Output {
public:
    Scratch() : abi::Output{nullptr, nullptr, &move_to_heap} {
        at = begin_ = small_.data();
        end = at + small_.size();
    }
    Scratch(const Scratch&) = delete;
    Scratch& operator=(const Scratch&) = delete;
    ~Scratch() = default;

    [[nodiscard]] std::string_view view() const { return {begin_, static_cast<std::size_t>(at - begin_)}; }

private:
    static void move_to_heap(abi::Output* output, std::size_t count) {
        auto& self = static_cast<Scratch&>(*output);
        const std::string_view written = self.view();
        const std::size_t capacity = 2 * written.size() + count + self.small_.size();
        std::vector<char> larger(capacity);
        self.at = std::copy(written.begin(), written.end(), larger.data());
        self.begin_ = larger.data();
        self.end = self.begin_ + capacity;
        self.large_ = std::move(larger);
    }

    char* begin_;
    std::vector<char> large_;
    std::array<char, 256> small_;
};

template <class T>
void put_message(abi::Output& out, const T& message) {
    const std::uint32_t fingerprint = fingerprint_of<T>;
    put_bytes(out, &fingerprint, sizeof fingerprint);
    detail::put(out, message);
}

}  // namespace tandem::detail

namespace tandem {

template <class T>
std::string encode_value(const T& value) {
    detail::Scratch out;
    detail::put(out, value);
    return std::string(out.view());
}

// False unless the bytes are exactly one T.
template <class T>
[[nodiscard]] bool decode_value(std::string_view bytes, T& value) {
    if constexpr (detail::is_few_numbers<T>()) return detail::decode_few_numbers(bytes, value);
    return detail::decode_whole(bytes, value);
}

// A message is its type's fingerprint and then its value.
template <class T>
std::string encode_message(const T& message) {
    detail::Scratch out;
    detail::put_message(out, message);
    return std::string(out.view());
}

// Empty unless the bytes are exactly one message of this type.
template <class T>
std::optional<T> decode_message(std::string_view bytes) {
    std::uint32_t fingerprint = 0;
    detail::Input(bytes).copy_to(&fingerprint, sizeof fingerprint);
    std::optional<T> message;
    if (fingerprint != fingerprint_of<T>) return message;
    if (!decode_value(bytes.substr(sizeof fingerprint), message.emplace())) message.reset();
    return message;
}

}  // namespace tandem
