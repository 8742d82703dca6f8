// For tests of one part of a lane while a shard splits.
#pragma once

#include "replication/stepped_shard.hpp"

namespace tandem::stepped {

// Shard 1 is the child of shard 0. Each has all four boxes as members, and no member is complete.
inline Map map_with_child(Birth birth) {
    Map map;
    map.protocol = newest_protocol;
    map.boxes.assign(4, {.state = BoxState::up});
    map.shards.resize(2);
    for (ShardPlan& plan : map.shards) open_epoch(plan, {Member{0}, Member{1}, Member{2}, Member{3}}, {});
    map.shards[1].birth = birth;
    map.splits = {{.parent = 0, .at = 1}};
    map.later.since_9.children = {{.parent = 0}};
    return map;
}

inline void give_map(LaneContext& lane, const Map& map) {
    lane.map = std::make_shared<const Map>(map);
    lane.routes.follow(map);
}

}  // namespace tandem::stepped
