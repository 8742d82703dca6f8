// When a primary should hand its shard to a backup, and to which.
#pragma once

#include "replication/log/replicator.hpp"

namespace tandem {

bool can_lead(const LaneContext& lane, const Replica& replica, const Replicator::Follower& follower);

// Of equally fit members, the lowest leads next: the heir if the primary has named one (heirs.hpp), then the home box,
// and then the others in an order that spreads a dead box's shards.
using Rank = std::pair<bool, std::pair<bool, std::uint64_t>>;
Rank rank_as_successor(const LaneContext& lane, ShardId shard, BoxId box);
// The first of the executing members in that order, if none is named.
std::optional<BoxId> usual_heir(const Map& map, ShardId shard, BoxId primary);

// The backup that is fittest to lead, if any is.
std::optional<BoxId> best_successor(const LaneContext& lane, const Replica& replica, const Replicator& replicator);

// Empty if the primary does best to go on. It yields if its node is being loaded or lags, if its box is to stop
// leading, or if the shard's home box has kept up for `settle`. If its disk is stuck, or its node is silent, it
// yields to any backup that has kept up for that long. Moves for room are in relief.hpp.
std::optional<BoxId> due_successor(const LaneContext& lane, const Replica& replica, const Replicator& replicator,
                                   Duration settle);

}  // namespace tandem
