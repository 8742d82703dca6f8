// Sorts C++ types into the kinds that Tandem can encode, and refuses the rest at compile time with the reason.
#pragma once

#include <array>
#include <chrono>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <utility>
#include <variant>
#include <vector>

#include "tandem/description.hpp"
#include "tandem/names.hpp"
#include "tandem/saved_as.hpp"

namespace tandem::detail {

using description::Kind;

TANDEM_FIELDS(std::monostate)

template <class T, template <class...> class Template>
inline constexpr bool is_a = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool is_a<Template<Arguments...>, Template> = true;

template <class T>
inline constexpr bool is_array = false;
template <class T, std::size_t Size>
inline constexpr bool is_array<std::array<T, Size>> = true;

template <class T>
concept Duration = is_a<T, std::chrono::duration>;
template <class T>
concept Time = is_a<T, std::chrono::time_point>;
template <class T>
concept Number = !Adapted<T> &&
                 ((std::is_arithmetic_v<T> && !std::is_same_v<T, bool>) || std::is_enum_v<T> || Duration<T> || Time<T>);

// The plain number that stands for a Number. It has the same bytes.
template <Number T>
constexpr auto plain(T value) {
    if constexpr (std::is_enum_v<T>) {
        return static_cast<std::underlying_type_t<T>>(value);
    } else if constexpr (Duration<T>) {
        return value.count();
    } else if constexpr (Time<T>) {
        return value.time_since_epoch().count();
    } else {
        return value;
    }
}
template <Number T>
using Plain = decltype(plain(T{}));

template <class T>
concept Unordered = requires {
    typename T::hasher;
};
template <class T>
concept PointerLike =
    std::is_pointer_v<T> || std::is_member_pointer_v<T> || std::is_same_v<T, std::string_view> || requires {
    typename T::element_type;
};

template <class T>
constexpr void explain_refusal() {
    constexpr bool explained = PointerLike<T> || Unordered<T> || std::is_array_v<T> || std::is_const_v<T>;
    static_assert(!PointerLike<T>,
                  "Tandem cannot save a pointer or a view: an address means nothing on another box. Hold the value.");
    static_assert(!Unordered<T>,
                  "Tandem cannot save an unordered container: its order can differ between copies. "
                  "Use std::map or std::set.");
    static_assert(!std::is_array_v<T>, "Tandem cannot save a C array. Use std::array.");
    static_assert(!std::is_const_v<T>, "Tandem cannot restore a const member. Drop the const, or make it static.");
    static_assert(explained,
                  "Tandem cannot save this type. Give a struct TANDEM_FIELDS, give another's type tandem::SavedAs, "
                  "or use a number, bool, enum, string, duration, time, date, or std::array, vector, deque, map, set, "
                  "optional, pair, tuple or variant.");
}

// Only a container's items are saved, so nothing else about it may differ from one to the next.
template <class T>
constexpr void require_nothing_but_items() {
    static_assert(std::is_empty_v<typename T::allocator_type>,
                  "Tandem cannot save an allocator that has a state. Use the default allocator.");
    if constexpr (is_a<T, std::set> || is_a<T, std::map>) {
        static_assert(std::is_empty_v<typename T::key_compare>,
                      "Tandem cannot save an order that is chosen at run time: the container would come back in "
                      "another. Use a comparison with no members, such as std::greater<>, or a sorted vector.");
    }
}

template <class T>
constexpr Kind classify() {
    if constexpr (std::is_const_v<T>) {
        explain_refusal<T>();
        return Kind::boolean;
    } else if constexpr (Adapted<T>) {
        static_assert(!HasFields<T>, "Give this type TANDEM_FIELDS or tandem::SavedAs, but not both.");
        return classify<Saved<T>>();
    } else if constexpr (std::is_same_v<T, bool>) {
        return Kind::boolean;
    } else if constexpr (Number<T>) {
        static_assert(sizeof(T) <= 8, "Tandem's numbers have at most 64 bits. Use double or std::int64_t.");
        static_assert(!std::is_same_v<Plain<T>, bool>, "Base this enum on std::uint8_t, not on bool.");
        if (std::is_floating_point_v<Plain<T>>) return Kind::floating;
        return std::is_signed_v<Plain<T>> ? Kind::signed_integer : Kind::unsigned_integer;
    } else if constexpr (std::is_same_v<T, std::string>) {
        return Kind::text;
    } else if constexpr (is_array<T>) {
        static_assert(std::tuple_size_v<T> != 0, "Tandem cannot save an array of no elements.");
        return Kind::array;
    } else if constexpr (is_a<T, std::vector> || is_a<T, std::deque>) {
        require_nothing_but_items<T>();
        return Kind::list;
    } else if constexpr (is_a<T, std::set>) {
        require_nothing_but_items<T>();
        return Kind::set;
    } else if constexpr (is_a<T, std::map>) {
        require_nothing_but_items<T>();
        return Kind::map;
    } else if constexpr (is_a<T, std::optional>) {
        return Kind::optional;
    } else if constexpr (is_a<T, std::pair> || is_a<T, std::tuple>) {
        static_assert(std::tuple_size_v<T> != 0, "Tandem cannot save a tuple of no elements.");
        return Kind::tuple;
    } else if constexpr (is_a<T, std::variant>) {
        return Kind::variant;
    } else if constexpr (HasFields<T>) {
        return Kind::structure;
    } else {
        explain_refusal<T>();
        return Kind::boolean;
    }
}

template <class T>
inline constexpr Kind kind_of = classify<T>();

template <class T>
constexpr std::uint64_t size_of() {
    if constexpr (Calendar<T>) return sizeof(Saved<T>);
    if constexpr (Number<T>) return sizeof(T);
    if constexpr (is_array<T>) return std::tuple_size<T>::value;
    return 0;
}

// What JSON calls an alternative of a variant, and what a deploy matches it by. A number that widens keeps its name.
template <class T>
constexpr std::string_view name_as_alternative() {
    if constexpr (Calendar<T>) {
        return SavedAs<T>::calendar_unit;
    } else if constexpr (Adapted<T>) {
        return name_as_alternative<Saved<T>>();
    } else if constexpr (HasFields<T>) {
        return name_of<T>;
    } else if constexpr (std::is_enum_v<T>) {
        return qualified_name<T>().substr(qualified_name<T>().rfind(':') + 1);
    } else if constexpr (Duration<T> || Time<T>) {
        return Time<T> ? "time" : "duration";
    } else {
        constexpr std::array by_kind{"bool", "int", "uint",     "float", "string", "list",   "list",
                                     "list", "map", "optional", "tuple", "",       "variant"};
        return by_kind.at(static_cast<std::size_t>(kind_of<T>));
    }
}

template <class... Alternatives, class Visitor>
constexpr void for_each_alternative(Tag<std::variant<Alternatives...>> /*variant*/, Visitor&& visit) {
    constexpr auto count = [](std::string_view name) {
        return (int{name == name_as_alternative<Alternatives>()} + ...);
    };
    static_assert(((count(name_as_alternative<Alternatives>()) == 1) && ...),
                  "Tandem could not tell two alternatives of this variant apart in JSON or across a deploy. "
                  "Wrap each in a struct with a name of its own.");
    (visit(name_as_alternative<Alternatives>(), Tag<Alternatives>{}), ...);
}

template <template <class...> class Tuple, class... Elements, class Visitor>
constexpr void for_each_element(Tag<Tuple<Elements...>> /*tuple*/, Visitor&& visit) {
    (visit("", Tag<Elements>{}), ...);
}

// Calls `visit(name, Tag<Part>{})` for each type that a T is made of.
template <class T, class Visitor>
constexpr void for_each_part(Visitor&& visit) {
    constexpr Kind kind = kind_of<T>;
    if constexpr (kind == Kind::structure) {
        for_each_field<T>([&]<class F>(const F& field) { visit(field.name, Tag<typename F::Type>{}); });
    } else if constexpr (kind == Kind::map) {
        visit("", Tag<typename T::key_type>{});
        visit("", Tag<typename T::mapped_type>{});
    } else if constexpr (kind == Kind::tuple) {
        for_each_element(Tag<T>{}, visit);
    } else if constexpr (kind == Kind::variant) {
        for_each_alternative(Tag<T>{}, visit);
    } else if constexpr (kind == Kind::array || kind == Kind::list || kind == Kind::set || kind == Kind::optional) {
        visit("", Tag<typename T::value_type>{});
    }
}

// Whether `Test` is true of T, or of any type that a T is made of.
template <template <class> class Test, class T, class... Enclosing>
constexpr bool holds() {
    if constexpr (Test<T>::value) {
        return true;
    } else if constexpr (Adapted<T>) {
        return holds<Test, Saved<T>, Enclosing...>();
    } else if constexpr ((std::is_same_v<T, Enclosing> || ...)) {
        return false;
    } else {
        bool found = false;
        for_each_part<T>(
            [&]<class Part>(std::string_view /*name*/, Tag<Part>) { found |= holds<Test, Part, T, Enclosing...>(); });
        return found;
    }
}

// The tests for `holds`. The first is for a type whose SavedAs the module's author wrote.
template <class T>
struct IsOwnSavedAs : std::bool_constant<Adapted<T> && !Calendar<T>> {};

template <class T>
struct IsOwnType : std::bool_constant<IsOwnSavedAs<T>::value || HasFields<T>> {};

// Loading it calls the author's code, which may fail: SavedAs::load, or the order of a map or a set.
template <class T>
struct HasOwnLoading : IsOwnSavedAs<T> {};
template <class T>
requires(is_a<T, std::map> || is_a<T, std::set>) struct HasOwnLoading<T> {
    using Order = typename T::key_compare;
    static constexpr bool value = Adapted<T> || !(is_a<Order, std::less> || is_a<Order, std::greater>) ||
                                  holds<IsOwnType, typename T::key_type>();
};

// FNV-1a, which is short enough to run in the compiler.
class ShapeHash {
public:
    constexpr void add(std::uint64_t number) {
        for (int shift = 0; shift < 64; shift += 8) value_ = (value_ ^ ((number >> shift) & 0xFFU)) * 0x100000001B3U;
    }
    constexpr void add(std::string_view text) {
        add(text.size());
        for (const char letter : text) add(static_cast<unsigned char>(letter));
    }
    [[nodiscard]] constexpr std::uint64_t value() const { return value_; }

private:
    std::uint64_t value_ = 0xCBF29CE484222325U;
};

// Zero if the batch has no enumerator. A variable, so that the compiler works it out only once.
template <class Enum, std::size_t Batch>
inline constexpr std::uint64_t shape_of_batch = [] {
    ShapeHash hash;
    for_each_enumerator_in_batch<Enum, Batch>([&](std::string_view name, std::int64_t number) {
        hash.add(name);
        hash.add(static_cast<std::uint64_t>(number));
    });
    return hash.value() ^ ShapeHash().value();
}();

// Calls `visit(batch)`, with a std::integral_constant, for each batch that has an enumerator.
template <class Enum, class Visitor, std::size_t... Batch>
constexpr void for_each_batch(Visitor&& visit, std::index_sequence<Batch...> /*batches*/) {
    const auto visit_if_named = [&](auto batch) {
        if constexpr (shape_of_batch<Enum, batch()> != 0) visit(batch);
    };
    (visit_if_named(std::integral_constant<std::size_t, Batch>()), ...);
}

// Alike for two types that have the same fields, in the same order, with the same units and enumerators.
template <class T, class... Enclosing>
constexpr std::uint64_t shape_of() {
    ShapeHash hash;
    if constexpr (Adapted<T> && !Calendar<T>) {
        return shape_of<Saved<T>, Enclosing...>();
    } else if constexpr ((std::is_same_v<T, Enclosing> || ...)) {  // A type that holds itself, such as a tree.
        (hash.add(std::is_same_v<T, Enclosing>), ...);
    } else {
        hash.add(static_cast<std::uint64_t>(kind_of<T>));
        hash.add(size_of<T>());
        if constexpr (Duration<T> || Time<T>) {
            for (const auto number : {T::period::num, T::period::den, std::intmax_t{Time<T>}}) {
                hash.add(static_cast<std::uint64_t>(number));
            }
        }
        if constexpr (Calendar<T>) hash.add(SavedAs<T>::calendar_unit);
        if constexpr (std::is_enum_v<T>) {
            for_each_batch<T>([&](auto batch) { hash.add(shape_of_batch<T, batch()>); }, Batches());
        }
        for_each_part<T>([&]<class Part>(std::string_view name, Tag<Part>) {
            hash.add(name);
            hash.add(shape_of<Part, T, Enclosing...>());
        });
    }
    return hash.value();
}

template <class T>
constexpr std::uint32_t fingerprint() {
    static_assert(HasFields<T>, "A message must be a struct with TANDEM_FIELDS.");
    ShapeHash hash;
    // The node makes Tandem's own messages for modules of any age, so those keep the fingerprints of 0.4.0.
    for_each_scope<T>([&](std::string_view scope) {
        if (scope != "tandem") hash.add(scope);
    });
    if constexpr (HasFields<T>) hash.add(name_of<T>);
    hash.add(shape_of<T>());
    const auto folded = static_cast<std::uint32_t>(hash.value() ^ (hash.value() >> 32U));
    return folded == 0 ? 1 : folded;
}

}  // namespace tandem::detail

namespace tandem {

// The first four bytes of every message of this type. Never zero.
template <class T>
inline constexpr std::uint32_t fingerprint_of = detail::fingerprint<T>();

}  // namespace tandem
