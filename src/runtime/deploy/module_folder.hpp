// Modules as a box keeps them: each in the file FOLDER/<its hash as 16 hexadecimal digits>.so.
#pragma once

#include <filesystem>

#include "module/library.hpp"
#include "runtime/node_core.hpp"

namespace tandem {

ModuleSource modules_in(const std::filesystem::path& folder, const LibraryOpener& open = open_library);

// Zero for empty text, which stands for no module. Throws std::runtime_error if the text is not a hash.
ModuleHash parse_module_hash(std::string_view digits);

}  // namespace tandem
