// `tandem new`: writes a small project, with a failover test, that builds against this installation.
#pragma once

#include <filesystem>

namespace tandem {

// The project takes its name from the folder, which must be missing or empty: nothing is ever overwritten.
// Throws std::runtime_error with a message for the user.
void write_new_project(const std::filesystem::path& folder, const std::filesystem::path& installation);

}  // namespace tandem
