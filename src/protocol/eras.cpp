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

Era with_restores(Era era, std::uint64_t restores, WallTime now) {
    return restores <= restores_behind(era) ? era : era_like(restores * one_restore, now);
}

std::optional<RecordNumber> find_fork(std::span<const EraStart> starts, RecordNumber latest, RecordNumber after,
                                      Era era) {
    if (era == 0 || after == 0) return std::nullopt;
    const auto later = std::ranges::upper_bound(starts, era, {}, &EraStart::era);
    const RecordNumber end = later == starts.end() ? latest : later->first - 1;
    if (later != starts.begin() && std::prev(later)->era == era) return after > end ? std::optional(end) : std::nullopt;
    // The output has forgotten the eras of its oldest records, and those records too.
    if (later == starts.begin() && after <= end) return std::nullopt;
    // Eras are in the order of time and not of descent, so one that is not listed may have branched off anywhere.
    return 0;
}

}  // namespace tandem
