// Reads a file that a person may have edited.
#pragma once

#include "base/os/file.hpp"

namespace tandem {

// Without the byte-order mark that some editors put first.
inline std::string read_text_file(const std::filesystem::path& file) {
    constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
    std::string text = os::read_file(file);
    if (text.starts_with(byte_order_mark)) text.erase(0, byte_order_mark.size());
    return text;
}

}  // namespace tandem
