// Tells the data folder in which a box last ran from a copy of it, which may be old. The two can be equal bit for bit,
// so a file in the folder holds its own inode and time of birth, which no copy of that file has. An image of the whole
// file system keeps both, and so passes for the original.
#pragma once

#include <filesystem>

namespace tandem {

// False for a copy, and for a folder that has no stamp.
bool has_own_stamp(const std::filesystem::path& data);
// The box may have run in another folder while this one lay aside. Call it before anything is written there.
void unstamp_if_moved(const std::filesystem::path& data);
// Durable once this returns. Throws std::system_error.
void stamp_folder(const std::filesystem::path& data);

}  // namespace tandem
