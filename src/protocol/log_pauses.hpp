// The stretches of time in which a shard's log has no entry, and its primary changed. The request and the answer belong
// to the families in requests.hpp, from `protocol_of_0_6` on.
#pragma once

#include <vector>

#include "base/ids.hpp"

namespace tandem {

// The log has entries at both times, and none between.
struct LogPause {
    WallTime from;
    WallTime to;
    friend bool operator==(const LogPause&, const LogPause&) = default;
};

// Keeps the latest of those that are long enough for every box to have restarted.
inline void note_pause(std::vector<LogPause>& pauses, LogPause pause) {
    constexpr std::size_t most_kept = 32;
    if (pause.to - pause.from < std::chrono::milliseconds(250)) return;
    if (pauses.size() >= most_kept) pauses.erase(pauses.begin());
    pauses.push_back(pause);
}

namespace request {

// For every shard. Answered by Pauses.
struct ListPauses {};

}  // namespace request

namespace answer {

struct Pauses {
    std::vector<LogPause> pauses;  // Oldest first.
};

}  // namespace answer
}  // namespace tandem
