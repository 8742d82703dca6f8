// How much room a disk has left. It goes by the share of the whole disk, since other lanes' journals grow there too.
#pragma once

#include <cstdint>
#include <filesystem>

namespace tandem::storage {

enum class FreeSpace : std::uint8_t { ample, tight, scarce, nearly_gone };

// It blocks. A disk that cannot be examined counts as having room.
inline FreeSpace free_space_of(const std::filesystem::path& folder) {
    std::error_code unknown;
    const std::filesystem::space_info space = std::filesystem::space(folder, unknown);
    if (space.available < space.capacity / 50) return FreeSpace::nearly_gone;
    if (space.available < space.capacity / 20) return FreeSpace::scarce;
    return space.available < space.capacity / 5 ? FreeSpace::tight : FreeSpace::ample;
}

}  // namespace tandem::storage
