// The time that a shard logs: the cluster's, except that it never goes back. While the cluster's time is behind the
// log's, this runs on a tenth slower than real time, so timers keep firing and the gap closes by itself.
#pragma once

#include <algorithm>

#include "base/ids.hpp"

namespace tandem {

class ShardClock {
public:
    // `now` is when the lane's turn began. If the lane has stalled since, another box's `time` may be of a later
    // moment, up to `heard_at`. Running on from `now` would count that stall twice, and fire timers early.
    void advance_to(WallTime time, Instant now, Instant heard_at) {
        const WallTime own = own_time(now);
        time_ = std::max(time, own);
        since_ = std::max({since_, now, time > own ? heard_at : now});
    }

    [[nodiscard]] WallTime read(WallTime cluster_time, Instant now) const {
        return std::max(cluster_time, own_time(now));
    }

    // The cluster's time has just been stepped forward. This moves less, or not at all, if it was ahead.
    void note_step(Duration step, WallTime cluster_time, Instant now) {
        stepped_to_ = read(cluster_time, now);
        unlogged_step_ += stepped_to_ - read(cluster_time - step, now);
    }
    // An entry of that time is in the log, so its primary has dealt with the steps before it.
    void note_logged(WallTime time) { unlogged_step_ = std::clamp(stepped_to_ - time, Duration{}, unlogged_step_); }
    Duration take_unlogged_step() { return std::exchange(unlogged_step_, {}); }

private:
    [[nodiscard]] WallTime own_time(Instant now) const { return time_ + std::max(now - since_, Duration{}) * 9 / 10; }

    WallTime time_;
    Instant since_;
    WallTime stepped_to_;
    Duration unlogged_step_{};
};

}  // namespace tandem
