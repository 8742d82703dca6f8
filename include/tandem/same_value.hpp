// Whether a SavedAs has kept what a client sent. Libraries' types often drop what does not fit, or read text only as
// far as they understand it, so a value is loaded and saved again, and the two are compared.
#pragma once

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>

#include "tandem/kinds.hpp"

namespace tandem {

template <class T>
std::string encode_value(const T& value);

namespace detail {

// Spells both "1250.40" and "+1.2504e3" as "12504e-1". Empty unless the text is a decimal number.
inline std::string as_decimal_number(std::string_view text) {
    const std::string sign = text.starts_with('-') ? "-" : "";
    if (text.starts_with('-') || text.starts_with('+')) text.remove_prefix(1);
    std::string digits(text.substr(0, text.find('e')));
    std::int32_t written_exponent = 0;
    if (digits.size() < text.size()) {
        text.remove_prefix(digits.size() + 1);
        if (text.starts_with('+')) text.remove_prefix(1);
        const auto [end, error] = std::from_chars(text.begin(), text.end(), written_exponent);
        if (error != std::errc{} || end != text.end()) return {};
    }
    std::int64_t exponent = written_exponent;
    if (const std::size_t point = digits.find('.'); point != std::string::npos) {
        exponent -= static_cast<std::int64_t>(digits.erase(point, 1).size() - point);
    }
    if (digits.empty() || digits.find_first_not_of("0123456789") != std::string::npos) return {};
    digits.erase(0, digits.find_first_not_of('0'));
    for (; digits.ends_with('0'); ++exponent) digits.pop_back();
    return digits.empty() ? "0" : sign + digits + 'e' + std::to_string(exponent);
}

// Blanks and the case of letters do not count, and nor does the way in which a number is written.
inline std::string plainest_spelling(std::string_view text) {
    std::string spelt;
    for (const char letter : text) {
        if (std::string_view(" \t\r\n").find(letter) != std::string_view::npos) continue;
        spelt += letter >= 'A' && letter <= 'Z' ? static_cast<char>(letter - 'A' + 'a') : letter;
    }
    const std::string number = as_decimal_number(spelt);
    return number.empty() ? spelt : number;
}

template <class List>
std::multiset<std::string> encoded_items(const List& items) {
    std::multiset<std::string> encoded;
    for (const auto& item : items) encoded.insert(encode_value<typename List::value_type>(item));
    return encoded;
}

// A change of units scales a number, or shifts it by some hundreds, as from Celsius to Kelvin. The error of a shift
// does not shrink with the number. A type may also keep a double in a float.
template <std::floating_point Floating>
bool is_only_rounded(Floating sent, Floating kept) {
    constexpr Floating largest_shift = 1024;
    const Floating scale = 4 * std::min(std::abs(sent), std::abs(kept)) + largest_shift;
    return std::abs(sent - kept) < std::numeric_limits<Floating>::epsilon() * scale ||
           (std::isnormal(static_cast<float>(sent)) && kept == Floating{static_cast<float>(sent)});
}

// A list may come back in another order, and a floating number with a rounding error.
template <class T>
bool is_same_value(const T& sent, const T& kept) {
    constexpr Kind kind = kind_of<T>;
    if (encode_value(sent) == encode_value(kept)) return true;
    [[maybe_unused]] const auto same = []<class Part>(const Part& one, const Part& other) {
        return detail::is_same_value(one, other);
    };
    bool is_same = false;
    if constexpr (Adapted<T>) {
        is_same = same(SavedAs<T>::save(sent), SavedAs<T>::save(kept));
    } else if constexpr (kind == Kind::text) {
        is_same = plainest_spelling(sent) == plainest_spelling(kept);
    } else if constexpr (kind == Kind::floating) {
        is_same = is_only_rounded(plain(sent), plain(kept));
    } else if constexpr (kind == Kind::optional) {
        is_same = sent && kept && same(*sent, *kept);
    } else if constexpr (kind == Kind::structure) {
        is_same = true;
        for_each_field<T>([&](const auto& field) { is_same &= same(sent.*field.member, kept.*field.member); });
    } else if constexpr (kind == Kind::tuple) {
        const auto against_kept = [&](const auto&... ones) {
            return std::apply([&](const auto&... others) { return (same(ones, others) && ...); }, kept);
        };
        is_same = std::apply(against_kept, sent);
    } else if constexpr (kind == Kind::variant) {
        const auto against_kept = [&]<class Part>(const Part& one) { return same(one, std::get<Part>(kept)); };
        is_same = sent.index() == kept.index() && std::visit(against_kept, sent);
    } else if constexpr (kind == Kind::map) {
        is_same = std::ranges::equal(sent, kept, [&](const auto& one, const auto& other) {
            return same(one.first, other.first) && same(one.second, other.second);
        });
    } else if constexpr (kind == Kind::array || kind == Kind::set) {
        is_same = std::ranges::equal(sent, kept, same);
    } else if constexpr (kind == Kind::list) {
        is_same = std::ranges::equal(sent, kept, same) || encoded_items(sent) == encoded_items(kept);
    }
    return is_same;
}

template <class T>
concept Normalized = SavedAs<T>::normalizes;

}  // namespace detail
}  // namespace tandem
