// A module's file as a shared library of this program.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "module/rehearsing.hpp"

namespace tandem {

// Runs all that a module does as it loads: the constructors of its globals, and then TANDEM_MODULE. Returns dlopen's
// handle, or throws std::runtime_error.
void* load_library(const std::filesystem::path& file);

abi::Entry entry_of(void* handle);
// Null unless the module has TypeScript, and was built with 0.6.1 or later.
const abi::Rehearsing* rehearsing_of(void* handle);

// The loader knows a library by its path, and may keep one that has been closed.
bool is_loaded(const std::filesystem::path& file);

// What to add to a symbol's address in the file.
char* base_of(void* handle);

// A handle that unloads its library in the end.
using Library = std::shared_ptr<void>;
using LibraryOpener = std::function<Library(const std::filesystem::path&)>;

Library open_library(const std::filesystem::path& file);

// Gives this program the same language and time zone on every box, and no other variables. A module cannot call
// getenv, but the standard library does so for it. Call this before loading one, while there is only one thread.
void forget_environment();

}  // namespace tandem
