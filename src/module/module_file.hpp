// A module's file, and the check that it must pass to enter a cluster.
#pragma once

#include <filesystem>
#include <string>

#include "module/schema/schema.hpp"

namespace tandem {

// Names a module by its content: its hash64 in 16 hexadecimal digits.
std::string module_hash(ByteView file_content);

// Whether the file is a module that will behave alike on every box. The problem has a line for each offence, which
// names the symbol and what to use instead. Safe on any bytes.
[[nodiscard]] schema::Problem check_module(ByteView file_content);

// The rest of the check, for a file that passed and is now loaded at `base`: no static is left to be initialised from
// whichever process reaches it first.
[[nodiscard]] schema::Problem check_statics(ByteView file_content, const char* base);

// Throws std::runtime_error, naming the file, if it cannot be read.
std::string read_module_file(const std::filesystem::path& file);

}  // namespace tandem
