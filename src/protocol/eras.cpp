#include "protocol/eras.hpp"

#include <algorithm>

namespace tandem {
namespace {

// An era is a count of restores, and below that the millisecond at which its term began.
constexpr Era one_restore = Era{1} << 43U;

}  // namespace

Era era_like(Era other, WallTime time) {
    const auto milliseconds = static_cast<Era>(time.time_since_epoch() / std::chrono::milliseconds(1));
    return other - other % one_restore + milliseconds % one_restore;
}

Era era_after(Era previous, WallTime now) {
    return std::max(previous + 1, era_like(previous, now));
}

Era era_after_restore(Era backed_up, WallTime now) {
    return era_after(backed_up - backed_up % one_restore + one_restore, now);
}

std::uint64_t restores_behind(Era era) {
    return era / one_restore;
}

std::optional<RecordNumber> find_fork(std::span<const EraStart> starts, RecordNumber latest, RecordNumber after,
                                      Era era) {
    if (era == 0) return std::nullopt;
    const auto later = std::ranges::upper_bound(starts, era, {}, &EraStart::era);
    const RecordNumber end = later == starts.end() ? latest : later->first - 1;
    // The reader has followed a restore that this history lacks, perhaps of a much older backup.
    if (after != 0 && later != starts.begin() && restores_behind(era) > restores_behind(std::prev(later)->era))
        return 0;
    if (after > end) return end;
    if (later == starts.begin() || std::prev(later)->era == era) return std::nullopt;
    // The reader's era is not one of this output's, and may have branched off anywhere in the one before it.
    const RecordNumber common = std::prev(later)->first - 1;
    return after > common ? std::optional(common) : std::nullopt;
}

}  // namespace tandem
