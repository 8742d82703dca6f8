// Lets a type that cannot have TANDEM_FIELDS, such as a library's, be a field all the same.
#pragma once

#include <chrono>
#include <cstdint>
#include <string_view>
#include <type_traits>
#include <utility>

namespace tandem {

// Specialise this before any TANDEM_FIELDS that has a T:
//
//     template <>
//     struct tandem::SavedAs<Decimal> {
//         static std::string save(const Decimal& value) { return value.str(); }
//         static Decimal load(const std::string& text) { return Decimal(text); }
//     };
//
// To clients and deploys the field then has the type that `save` returns. `load` must give back exactly what was saved.
// An input is refused if `load` throws, or if `save` then gives another value than was sent. Where `load` is meant to
// change what it is given, add `static constexpr bool normalizes = true;`.
template <class T>
struct SavedAs {};

namespace detail {

template <class T>
concept Adapted = requires(const T& value) {
    SavedAs<T>::save(value);
};
template <Adapted T>
using Saved = std::remove_cvref_t<decltype(SavedAs<T>::save(std::declval<const T&>()))>;

// The unit tells a part of the calendar from a plain number, so that JSON spells it and a deploy does not confuse them.
template <class T>
concept Calendar = requires {
    SavedAs<T>::calendar_unit;
};

template <class T, class Number, class Wide>
struct SavedAsNumber {
    static constexpr Number save(T value) { return static_cast<Number>(static_cast<Wide>(value)); }
    static constexpr T load(Number number) { return T(number); }
};

}  // namespace detail

template <>
struct SavedAs<std::chrono::year> : detail::SavedAsNumber<std::chrono::year, std::int16_t, int> {
    static constexpr std::string_view calendar_unit = "year";
};

template <>
struct SavedAs<std::chrono::month> : detail::SavedAsNumber<std::chrono::month, std::uint8_t, unsigned> {
    static constexpr std::string_view calendar_unit = "month";
};

template <>
struct SavedAs<std::chrono::day> : detail::SavedAsNumber<std::chrono::day, std::uint8_t, unsigned> {
    static constexpr std::string_view calendar_unit = "day";
};

template <>
struct SavedAs<std::chrono::weekday> {
    static constexpr std::string_view calendar_unit = "weekday";
    static constexpr std::uint8_t save(std::chrono::weekday day) { return static_cast<std::uint8_t>(day.c_encoding()); }
    static constexpr std::chrono::weekday load(std::uint8_t number) { return std::chrono::weekday(number); }
};

// The parts are packed and not counted, so that a date which does not exist, such as January 31 plus a month, comes
// back as it was.
template <>
struct SavedAs<std::chrono::year_month_day> {
    static constexpr std::string_view calendar_unit = "year_month_day";
    static constexpr std::int32_t save(std::chrono::year_month_day date) {
        const unsigned in_year = static_cast<unsigned>(date.month()) << 8U | static_cast<unsigned>(date.day());
        return static_cast<int>(date.year()) * 0x10000 + static_cast<int>(in_year);
    }
    static constexpr std::chrono::year_month_day load(std::int32_t packed) {
        const auto bits = static_cast<std::uint32_t>(packed);
        return {std::chrono::year(static_cast<std::int16_t>(bits >> 16U)), std::chrono::month(bits >> 8U & 0xFFU),
                std::chrono::day(bits & 0xFFU)};
    }
};

template <>
struct SavedAs<std::chrono::year_month> {
    using Date = SavedAs<std::chrono::year_month_day>;
    static constexpr std::string_view calendar_unit = "year_month";
    static constexpr std::int32_t save(std::chrono::year_month month) { return Date::save(month / 0); }
    static constexpr std::chrono::year_month load(std::int32_t packed) {
        return Date::load(packed).year() / Date::load(packed).month();
    }
};

template <>
struct SavedAs<std::chrono::month_day> {
    using Date = SavedAs<std::chrono::year_month_day>;
    static constexpr std::string_view calendar_unit = "month_day";
    static constexpr std::int32_t save(std::chrono::month_day day) { return Date::save(0 / day); }
    static constexpr std::chrono::month_day load(std::int32_t packed) {
        return Date::load(packed).month() / Date::load(packed).day();
    }
};

}  // namespace tandem
