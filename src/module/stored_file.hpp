// Modules as a box keeps them: each in the file FOLDER/NAME.so, where NAME is the hash of its content. No file is used
// without a look at its hash.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "base/buffer.hpp"

namespace tandem {

inline std::filesystem::path stored_module_file(const std::filesystem::path& folder, const std::string& name) {
    return folder / (name + ".so");
}

// What can be made again lies beside the modules' folder, which holds nothing else.
inline std::filesystem::path module_notes_folder(const std::filesystem::path& folder) {
    return folder.parent_path() / "module-notes";
}

// A node that finds a file missing or damaged leaves its name here, for its host.
inline std::filesystem::path wanted_modules_folder(const std::filesystem::path& folder) {
    return module_notes_folder(folder) / "wanted";
}

// Empty if the file is missing, unreadable or damaged.
std::optional<std::string> read_stored_module(const std::filesystem::path& folder, const std::string& name);

// The path of a copy in memory, which lasts as long as this program. Code that is loaded from it runs even if the
// file's own mount forbids that, and stays the same whatever becomes of the file. The path is a link to
// "/memfd:NAME.so".
std::filesystem::path copy_to_memory(ByteView content);

enum class DebugInformation : bool { dropped, kept };  // It is most of a file, and a box has many nodes.

// The same for a stored file, which does not pass through the heap. Null if it is missing, unreadable or damaged.
// This copy ends with the pointer, unless a library is still loaded from it then.
using CopyInMemory = std::shared_ptr<const std::filesystem::path>;
CopyInMemory copy_stored_module_to_memory(const std::filesystem::path& folder, const std::string& name,
                                          DebugInformation debug);

}  // namespace tandem
