// What one gateway's clients are waiting for. It holds moments and not lengths, so a wait goes on climbing between two
// reports, and also if the gateway's own thread is stuck.
#pragma once

#include <map>
#include <optional>

#include "base/ids.hpp"

namespace tandem {

struct EndedWait {
    Instant made;
    Instant ended;
};

struct ClientWaits {
    std::optional<Instant> oldest_request;
    std::optional<Instant> refusing_since;        // It has sent every client away since then.
    std::map<ShardId, Instant> unanswered_since;  // Only the shards that have been slow enough to be probed.
    EndedWait longest_ended;                      // Since the last report.
    bool has_turned_away = false;  // Since then, an input has been refused as busy or has run out of time.
};

}  // namespace tandem
