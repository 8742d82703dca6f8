// `tandem new`: writes a small project, with a failover test, that builds against this installation.
#pragma once

#include <filesystem>

namespace tandem {

enum class Language : bool { cpp, typescript };

// Where an installation has what `tandem build` needs. Throws std::runtime_error if it was built without that.
std::filesystem::path typescript_folder(const std::filesystem::path& installation);

// The project takes its name from the folder, which must be missing or empty: nothing is ever overwritten.
// Throws std::runtime_error with a message for the user.
void write_new_project(const std::filesystem::path& folder, const std::filesystem::path& installation,
                       Language language = Language::cpp);

}  // namespace tandem
