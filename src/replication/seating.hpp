// Which of a lane's nodes gets a new copy. Shards that will be led here fill the nodes from one end, and the others
// from the other. Every node has as much to execute, but only a third of them must be woken for each entry, and no
// primary waits behind a backup's run.
#pragma once

#include <span>

#include "cluster/placement/placement.hpp"
#include "cluster/tuning.hpp"

namespace tandem {

class Seating {
public:
    // `loads` says how many copies each node has.
    NodeId choose(const Map& map, BoxId self, ShardId shard, std::span<const std::size_t> loads);

private:
    bool is_home(const Map& map, BoxId self, ShardId shard);

    Placement placement_{ClusterTuning{}.scatter_width};
};

}  // namespace tandem
