// Shares out the primaries of boxes that are down, by load. A take-over goes by the members' order, which shares them
// out by number only, so one box can get all the busy ones. Such a shard is then given a *stand-in* as its home, until
// its own is up again. Its primary hands over as it would to any home, and no state is copied.
#pragma once

#include <span>

#include "cluster/placement/shard_planner.hpp"

namespace tandem {

// Only then do the boxes report their rates.
inline bool may_need_stand_ins(const Map& map) {
    return std::ranges::count(map.boxes, BoxState::down, &Box::state) > 0;
}

// `rates` has each shard's events a second.
void choose_stand_ins(Draft& draft, const ShardPlanner& planner, std::span<const std::uint64_t> rates,
                      const ClusterTuning& tuning);

}  // namespace tandem
