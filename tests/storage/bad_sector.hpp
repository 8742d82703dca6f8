// Makes one page of one file give an error to every read of this program that includes it.
#pragma once

#include <cerrno>
#include <filesystem>

namespace tandem::storage {

// In place of any earlier one.
void spoil(const std::filesystem::path& path, std::size_t page, int error = EIO);
// The next read of that page waits, until `mend_sector`. Later ones go through.
void hold_next_read(const std::filesystem::path& path, std::size_t page);
bool is_read_held();
void mend_sector();

}  // namespace tandem::storage
