// Small files that are read and replaced whole. Both calls throw an error that names the file.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace tandem {

std::string read_whole_file(const std::filesystem::path& file);

// Without the byte-order mark that some editors put first.
std::string read_text_file(const std::filesystem::path& file);

// Only its owner can read the file, at every moment. A crash leaves the old text or the new.
void write_secret_file(const std::filesystem::path& file, std::string_view text);

}  // namespace tandem
