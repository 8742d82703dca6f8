// TANDEM_FIELDS(Type, member...) lists a struct's members, which lets Tandem save it, send it and show it as JSON.
// Leaving a member out is a compile error, so no state can be lost unnoticed.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <tuple>
#include <type_traits>

// Makes argument-dependent lookup search the global namespace too, so that TANDEM_FIELDS may stand either there or
// in the struct's own namespace.
struct TandemGlobalLookup {};

namespace tandem::detail {

template <class T>
struct Tag : TandemGlobalLookup {};

template <class Owner, class Value>
struct Field {
    using Type = Value;
    std::string_view name;
    Value Owner::*member;
};
template <class Owner, class Value>
Field(const char*, Value Owner::*) -> Field<Owner, Value>;

template <class... Fields>
struct FieldList {
    std::string_view type_name;
    std::tuple<Fields...> fields;
};

template <class... Fields>
constexpr FieldList<Fields...> list_fields(std::string_view qualified_name, Fields... fields) {
    const std::size_t colon = qualified_name.rfind(':');
    return {colon == std::string_view::npos ? qualified_name : qualified_name.substr(colon + 1), {fields...}};
}

}  // namespace tandem::detail

namespace tandem {

template <class T>
concept HasFields = requires {
    tandem_fields(detail::Tag<T>{});
};

// The name by which clients know a message: the struct's, without its namespace.
template <HasFields T>
inline constexpr std::string_view name_of = tandem_fields(detail::Tag<T>{}).type_name;

namespace detail {

template <HasFields T>
inline constexpr auto fields_of = tandem_fields(Tag<T>{}).fields;

template <HasFields T, class Visitor>
constexpr void for_each_field(Visitor&& visit) {
    std::apply([&](const auto&... field) { (visit(field), ...); }, fields_of<T>);
}

}  // namespace detail
}  // namespace tandem

// The preprocessor has no loops, so it is made to rescan: enough times for 256 members.
#define TANDEM_DETAIL_PARENTHESES ()
#define TANDEM_DETAIL_SCAN_4(...) TANDEM_DETAIL_SCAN_1(TANDEM_DETAIL_SCAN_1(TANDEM_DETAIL_SCAN_1(__VA_ARGS__)))
#define TANDEM_DETAIL_SCAN_1(...) __VA_ARGS__
#define TANDEM_DETAIL_SCAN_16(...) \
    TANDEM_DETAIL_SCAN_4(TANDEM_DETAIL_SCAN_4(TANDEM_DETAIL_SCAN_4(TANDEM_DETAIL_SCAN_4(__VA_ARGS__))))
#define TANDEM_DETAIL_SCAN_64(...) \
    TANDEM_DETAIL_SCAN_16(TANDEM_DETAIL_SCAN_16(TANDEM_DETAIL_SCAN_16(TANDEM_DETAIL_SCAN_16(__VA_ARGS__))))
#define TANDEM_DETAIL_SCAN(...) \
    TANDEM_DETAIL_SCAN_64(TANDEM_DETAIL_SCAN_64(TANDEM_DETAIL_SCAN_64(TANDEM_DETAIL_SCAN_64(__VA_ARGS__))))
#define TANDEM_DETAIL_EACH_AGAIN() TANDEM_DETAIL_EACH
#define TANDEM_DETAIL_EACH(Type, member, ...) \
    ::tandem::detail::Field{                  \
        #member, &Type::member} __VA_OPT__(, TANDEM_DETAIL_EACH_AGAIN TANDEM_DETAIL_PARENTHESES(Type, __VA_ARGS__))

// A structured binding compiles only if it names every member once. The compiler's error then names this function.
// clang-format off
#define TANDEM_FIELDS(Type, ...)                                                               \
    [[maybe_unused]] inline void tandem_fields_must_list_every_member(                                       \
        [[maybe_unused]] std::add_lvalue_reference_t<Type> tandem_value) {                                   \
        __VA_OPT__([[maybe_unused]] auto& [__VA_ARGS__] = tandem_value;)                                     \
        static_assert(std::is_empty_v<Type> __VA_OPT__(|| true), "TANDEM_FIELDS must list every member");    \
    }                                                                                                        \
    [[maybe_unused]] constexpr auto tandem_fields(::tandem::detail::Tag<Type>) {                             \
        return ::tandem::detail::list_fields(                                                                \
            #Type __VA_OPT__(, TANDEM_DETAIL_SCAN(TANDEM_DETAIL_EACH(Type, __VA_ARGS__))));                  \
    }
// clang-format on

namespace tandem {

// Names a timer for `Context::cancel`. Empty by default.
struct TimerId {
    std::uint64_t id = 0;
    explicit operator bool() const { return id != 0; }
    friend bool operator==(TimerId, TimerId) = default;
};
TANDEM_FIELDS(TimerId, id)

// What `Context::watch` delivers.
struct Exited {
    std::string name;
};
TANDEM_FIELDS(Exited, name)

}  // namespace tandem
