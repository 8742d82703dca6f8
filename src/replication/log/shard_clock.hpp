// The time that a shard logs: the cluster's, except that it never goes back. While the cluster's time is behind the
// log's, this runs on a tenth slower than real time, so timers keep firing and the gap closes by itself.
#pragma once

#include <algorithm>

#include "base/ids.hpp"

namespace tandem {

class ShardClock {
public:
    void advance_to(WallTime time, Instant now) {
        time_ = read(time, now);
        since_ = now;
    }

    [[nodiscard]] WallTime read(WallTime cluster_time, Instant now) const {
        return std::max(cluster_time, time_ + (now - since_) * 9 / 10);
    }

private:
    WallTime time_;
    Instant since_;
};

}  // namespace tandem
