// The stretches of time in which a shard's log has no entry, and its primary changed. Under protocol 10 they stand in
// for branches (branches.hpp), and this file goes with that protocol.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.hpp"

namespace tandem {

// The log has entries at both times, and none between.
struct LogPause {
    WallTime from;
    WallTime to;

    [[nodiscard]] Duration length() const { return to - from; }
    friend bool operator==(const LogPause&, const LogPause&) = default;
};

// Keeps the latest of those that are long enough for every box to have restarted. It also
// `keeps_longest` of the earlier ones: putting disks back takes far longer than a take-over.
inline void note_pause(std::vector<LogPause>& pauses, LogPause pause) {
    constexpr std::ptrdiff_t latest_kept = 32;
    constexpr std::ptrdiff_t longest_kept = 96;
    if (pause.length() < std::chrono::milliseconds(250)) return;
    if (std::ssize(pauses) >= latest_kept + longest_kept)
        pauses.erase(
            std::ranges::min_element(pauses.begin(), pauses.begin() + longest_kept + 1, {}, &LogPause::length));
    pauses.push_back(pause);
}

namespace answer {

struct Pauses {
    std::vector<LogPause> pauses;  // Oldest first.
};

}  // namespace answer
}  // namespace tandem
