// Raises an alert if more disks have gone back in time at once than the cluster is sure to survive, as when every data
// folder is restored from a copy of its own moment. Each shard's log may then be whole, though the shards disagree.
#pragma once

#include <map>

#include "replication/context.hpp"

namespace tandem {

class OldDisks {
public:
    // For each heartbeat of a lane that shares a shard with this one.
    void check(LaneContext& lane, BoxId box, DiskAge age);
    // Kept apart from the lane's latest alerts, or those of the shards that stop would push it out. Empty if none.
    [[nodiscard]] const std::string& alert() const { return alert_; }

private:
    std::map<BoxId, Instant> noticed_;
    std::string alert_;
};

}  // namespace tandem
