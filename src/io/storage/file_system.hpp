// Whether a folder's file system can keep what the journal promises.
#pragma once

#include <filesystem>

namespace tandem::storage {

// Creates the folder if it is missing. Throws std::runtime_error, saying what to do, if its sectors are larger than the
// journal's blocks, or if it lies in memory and that is not allowed.
void require_fit_file_system(const std::filesystem::path& data, bool allow_volatile);

}  // namespace tandem::storage
