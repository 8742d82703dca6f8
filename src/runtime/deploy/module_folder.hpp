// Loads modules from the folder in which a box keeps them, as module/stored_file.hpp describes it.
#pragma once

#include <filesystem>

#include "module/library.hpp"
#include "runtime/node_core.hpp"

namespace tandem {

// For a node. If a file is missing or damaged, it waits while its host fetches another.
ModuleSource modules_in(const std::filesystem::path& folder, const LibraryOpener& open = open_library);
// Keeps the debug information, and waits for no host.
ModuleSource modules_for_debugging_in(const std::filesystem::path& folder);

// Zero for empty text, which stands for no module. Throws std::runtime_error if the text is not a hash.
ModuleHash parse_module_hash(std::string_view digits);

}  // namespace tandem
