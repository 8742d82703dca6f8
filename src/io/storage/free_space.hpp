// How much room a disk has left. It goes by the share of the whole disk, since other lanes' journals grow there too.
// The last part is a *reserve*, which is for the snapshots that trim the journals, and not for new inputs.
#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>

namespace tandem::storage {

enum class FreeSpace : std::uint8_t { ample, tight, scarce, nearly_gone, near_reserve, in_reserve, deep_in_reserve };

// It blocks. A disk that cannot be examined counts as having room.
inline std::filesystem::space_info measure_space(const std::filesystem::path& folder) {
    std::error_code unknown;
    return std::filesystem::space(folder, unknown);
}

inline FreeSpace judge_space(const std::filesystem::space_info& space, std::uint64_t largest_snapshot_bytes = 0) {
    const auto reserve =
        std::min<std::uint64_t>(space.capacity / 10, (std::uint64_t{1} << 30U) + 2 * largest_snapshot_bytes);
    if (space.available < reserve / 2) return FreeSpace::deep_in_reserve;
    if (space.available < reserve) return FreeSpace::in_reserve;
    if (space.available < 2 * reserve) return FreeSpace::near_reserve;
    if (space.available < space.capacity / 50) return FreeSpace::nearly_gone;
    if (space.available < space.capacity / 20) return FreeSpace::scarce;
    return space.available < space.capacity / 5 ? FreeSpace::tight : FreeSpace::ample;
}

inline FreeSpace free_space_of(const std::filesystem::path& folder) {
    return judge_space(measure_space(folder));
}

}  // namespace tandem::storage
