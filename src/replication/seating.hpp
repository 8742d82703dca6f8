// Which of a lane's nodes gets a new copy. Shards that will be led here fill the nodes from one end, and the others
// from the other. Every node has as much to execute, but only a third of them must be woken for each entry, and no
// primary waits behind a backup's run. More nodes than cores would run nothing sooner, so the primaries then keep to as
// many nodes as their share of the cores.
#pragma once

#include <span>

#include "cluster/map/map.hpp"

namespace tandem {

// `loads` says how many copies each node has.
NodeId choose_node(const Map& map, BoxId self, ShardId shard, std::span<const std::size_t> loads, std::size_t cores);

}  // namespace tandem
