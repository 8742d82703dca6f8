// The text inside JSON strings. Well-formed UTF-8 has no overlong forms, no surrogates, nothing above U+10FFFF.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <boost/nowide/utf/utf.hpp>
#include <cstdint>
#include <cstring>
#include <iterator>
#include <string>
#include <string_view>

#include "base/short_bytes.hpp"

namespace tandem::schema {

// How many of the first bytes are printable ASCII that needs no escape. Long texts are tested eight bytes at a time.
inline std::size_t plain_ascii_size(std::string_view text) {
    constexpr std::uint64_t each = 0x0101010101010101U;
    std::size_t size = 0;
    for (std::uint64_t word = 0; size + sizeof word <= text.size(); size += sizeof word) {
        std::memcpy(&word, text.data() + size, sizeof word);
        // Each term sets a byte's top bit for one cause: a control, a quote, a backslash, DEL, or not ASCII.
        const std::uint64_t special =
            (word - 0x20 * each) | ((word ^ '"' * each) - each) | ((word ^ '\\' * each) - each) | (word + each) | word;
        if ((special & 0x80 * each) != 0) break;
    }
    const auto is_plain = [](unsigned char byte) { return byte >= 0x20 && byte < 0x7F && byte != '"' && byte != '\\'; };
    while (size < text.size() && is_plain(static_cast<unsigned char>(text[size]))) ++size;
    return size;
}

// The length of the character that opens `text`, or zero if it is malformed.
inline std::size_t utf8_character_size(std::string_view text) {
    namespace utf = boost::nowide::utf;
    const char* at = text.data();
    const utf::code_point point = utf::utf_traits<char>::decode(at, text.data() + text.size());
    return point == utf::illegal || point == utf::incomplete ? 0 : static_cast<std::size_t>(at - text.data());
}

inline bool is_utf8(std::string_view text) {
    constexpr std::size_t step = sizeof(std::uint64_t);
    if (text.size() >= step) {  // Most text is ASCII throughout.
        auto bits = word_at<std::uint64_t>(text.data() + text.size() - step);
        for (std::size_t at = 0; at + step < text.size(); at += step) bits |= word_at<std::uint64_t>(text.data() + at);
        if ((bits & 0x8080808080808080U) == 0) [[likely]]
            return true;
    }
    while (!text.empty()) {
        const std::size_t size = utf8_character_size(text);
        if (size == 0) return false;
        text.remove_prefix(size);
    }
    return true;
}

// For quoting text that came from outside, or was cut short. One byte that is not UTF-8 would spoil what holds it.
inline std::string with_stray_bytes_escaped(std::string_view bytes) {
    std::string text;
    while (!bytes.empty()) {
        const std::size_t size = utf8_character_size(bytes);
        text += size == 0 ? fmt::format("%{:02X}", static_cast<unsigned char>(bytes.front()))
                          : std::string(bytes.substr(0, size));
        bytes.remove_prefix(std::max<std::size_t>(size, 1));
    }
    return text;
}

inline void append_utf8(char32_t point, std::string& out) {
    boost::nowide::utf::utf_traits<char>::encode(point, std::back_inserter(out));
}

}  // namespace tandem::schema
