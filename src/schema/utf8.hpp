// Well-formed UTF-8: no overlong forms, no surrogates, nothing above U+10FFFF.
#pragma once

#include <boost/nowide/utf/utf.hpp>
#include <iterator>
#include <string>
#include <string_view>

namespace tandem::schema {

// The length of the character that opens `text`, or zero if it is malformed.
inline std::size_t utf8_character_size(std::string_view text) {
    namespace utf = boost::nowide::utf;
    const char* at = text.data();
    const utf::code_point point = utf::utf_traits<char>::decode(at, text.data() + text.size());
    return point == utf::illegal || point == utf::incomplete ? 0 : static_cast<std::size_t>(at - text.data());
}

inline void append_utf8(char32_t point, std::string& out) {
    boost::nowide::utf::utf_traits<char>::encode(point, std::back_inserter(out));
}

}  // namespace tandem::schema
