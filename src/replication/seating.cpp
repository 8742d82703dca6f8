#include "replication/seating.hpp"

#include <numeric>

namespace tandem {

NodeId choose_node(const Map& map, BoxId self, ShardId shard, std::span<const std::size_t> loads, std::size_t cores) {
    if (loads.size() == 1) return 0;
    if (loads.size() > std::max<std::size_t>(cores, 2)) {
        const std::size_t leading = std::max<std::size_t>(1, cores / 4);  // The lane itself takes as much as they do.
        const auto nodes = map.shards[shard].home == self ? loads.first(leading) : loads.subspan(leading);
        return static_cast<NodeId>(&*std::ranges::min_element(nodes) - loads.data());
    }
    const auto boxes = std::max<std::size_t>(1, std::ranges::count_if(map.boxes, &Box::serves));
    const std::size_t fair_share = map.executing_per_shard() * map.shards.size() / map.lanes / boxes;
    const std::size_t copies = std::max(fair_share, std::reduce(loads.begin(), loads.end()) + 1);
    const auto has_room = [&](std::size_t load) { return load * loads.size() < copies; };
    const auto place = map.shards[shard].home == self ? std::ranges::find_if(loads, has_room)
                                                      : std::find_if(loads.rbegin(), loads.rend(), has_room).base() - 1;
    return static_cast<NodeId>(place - loads.begin());
}

}  // namespace tandem
