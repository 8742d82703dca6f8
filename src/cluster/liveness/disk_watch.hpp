// Notices when this box's syncs are slow one after another. Each may be too short to count, or be excused by the very
// copying that it drags out.
#pragma once

#include <algorithm>

#include "cluster/frames.hpp"
#include "cluster/post.hpp"
#include "cluster/tuning.hpp"

namespace tandem {

class DiskWatch {
public:
    // `stall` is the age of the oldest unsynced write. One slow sync alone gives nothing.
    agent_frame::SlowSyncs observe(Duration stall, const ClusterTuning& tuning, Instant now) {
        if (now - last_seen_ > tuning.stall * 3 / 4) *this = {};
        if (stall >= tuning.stall / 2) {
            first_began_ = std::min(first_began_, now - stall);
            is_repeated_ = is_repeated_ || now - stall > first_began_ + tuning.stall / 2;
            longest_ = std::max(longest_, stall);
            last_seen_ = now;
        }
        return is_repeated_ ? agent_frame::SlowSyncs{longest_, last_seen_ - first_began_} : agent_frame::SlowSyncs{};
    }

private:
    Instant first_began_ = far_ahead;
    Instant last_seen_ = long_ago;
    Duration longest_{};
    bool is_repeated_ = false;
};

}  // namespace tandem
