// Names that only the compiler knows: a type's namespace, and an enum's enumerators. They are read from the way in
// which it spells a template's arguments, so users need not list them.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <limits>
#include <string_view>
#include <type_traits>
#include <utility>

namespace tandem::detail {

// Such as "sold::Reading". g++ writes "... [with T = sold::Reading]", and Clang "... [T = sold::Reading]".
template <class T>
constexpr auto qualified_name() {
    const std::string_view signature = __PRETTY_FUNCTION__;
    const std::size_t start = signature.find("T = ") + 4;
    return signature.substr(start, signature.size() - 1 - start);
}

// Calls `visit(name)` for each named namespace or class around T, outermost first.
template <class T, class Visitor>
constexpr void for_each_scope(Visitor&& visit) {
    std::string_view rest = qualified_name<T>();
    rest = rest.substr(0, rest.find('<'));
    for (std::size_t end = rest.find("::"); end != std::string_view::npos; end = rest.find("::")) {
        const bool is_anonymous = rest.front() == '{' || rest.front() == '(';
        if (!is_anonymous) visit(rest.substr(0, end));
        rest.remove_prefix(end + 2);
    }
}

// Enumerators are looked for among these numbers, and among the single bits above them.
inline constexpr std::int64_t lowest_enumerator = -128;
inline constexpr std::int64_t highest_enumerator = 1023;

// The numbers are tried in batches, so that no constant expression is too long for a compiler.
inline constexpr std::int64_t batch_size = 128;
inline constexpr std::size_t range_batches = (highest_enumerator + 1 - lowest_enumerator) / batch_size;

template <class Enum, std::size_t Batch>
constexpr auto numbers_in_batch() {
    using Number = std::underlying_type_t<Enum>;
    using Limits = std::numeric_limits<Number>;
    constexpr std::int64_t first = lowest_enumerator + batch_size * static_cast<std::int64_t>(Batch);
    constexpr int bits_in_range = std::bit_width(std::uint64_t{highest_enumerator});
    if constexpr (Batch == range_batches && Limits::digits > bits_in_range) {
        std::array<Number, static_cast<std::size_t>(Limits::digits - bits_in_range)> bits{};
        for (std::size_t place = 0; place < bits.size(); ++place) {
            bits[place] = static_cast<Number>(std::uint64_t{1} << (place + bits_in_range));
        }
        return bits;
    } else if constexpr (Batch < range_batches && std::cmp_equal(+static_cast<Number>(first), first)) {
        std::array<Number, batch_size> numbers{};
        std::int64_t next = first;
        for (Number& number : numbers) number = static_cast<Number>(next++);
        return numbers;
    } else {
        return std::array<Number, 0>{};
    }
}

// Such as "Mode::off, Mode::on, (Mode)2", and the bracket that closes the list.
template <auto... Values>
constexpr auto spell_values() {
    const std::string_view signature(__PRETTY_FUNCTION__, sizeof __PRETTY_FUNCTION__ - 2);
    return signature.substr(signature.find("Values = ") + 10);
}

// Calls `visit(name, number)` for each of the batch's numbers that has a name.
template <class Enum, std::size_t Batch, class Visitor>
constexpr void for_each_enumerator_in_batch(Visitor&& visit) {
    constexpr auto numbers = numbers_in_batch<Enum, Batch>();
    if constexpr (!numbers.empty()) {
        constexpr std::string_view list = []<std::size_t... Place>(std::index_sequence<Place...>) {
            constexpr auto tried = numbers_in_batch<Enum, Batch>();
            return spell_values<std::bit_cast<Enum>(tried[Place])...>();
        }
        (std::make_index_sequence<numbers.size()>());
        const char* at = list.data();
        for (const auto number : numbers) {
            const char* word = at;
            for (int depth = 0; depth > 0 || (*at != ',' && *at != '}' && *at != '>'); ++at) {
                if (*at == ':' || *at == ')' || *at == ' ') word = at + 1;
                if (*at == '<' || *at == '{') ++depth;
                if (*at == '>' || *at == '}') --depth;
            }
            const bool is_number = *word == '-' || (*word >= '0' && *word <= '9');
            if (!is_number) visit(std::string_view(word, at), static_cast<std::int64_t>(+number));
            ++at;
        }
    }
}

using Batches = std::make_index_sequence<range_batches + 1>;

}  // namespace tandem::detail
