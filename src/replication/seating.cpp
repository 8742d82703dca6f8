#include "replication/seating.hpp"

#include <numeric>

namespace tandem {

NodeId choose_node(const Map& map, BoxId self, ShardId shard, std::span<const std::size_t> loads) {
    if (loads.size() == 1) return 0;
    const auto boxes = std::max<std::size_t>(1, std::ranges::count_if(map.boxes, &Box::serves));
    const std::size_t fair_share = map.members_per_shard() * map.shards.size() / map.lanes / boxes;
    const std::size_t copies = std::max(fair_share, std::reduce(loads.begin(), loads.end()) + 1);
    const auto has_room = [&](std::size_t load) { return load * loads.size() < copies; };
    const auto place = map.shards[shard].home == self ? std::ranges::find_if(loads, has_room)
                                                      : std::find_if(loads.rbegin(), loads.rend(), has_room).base() - 1;
    return static_cast<NodeId>(place - loads.begin());
}

}  // namespace tandem
