// When a primary should hand its shard to a backup, and to which.
#pragma once

#include "replication/log/replicator.hpp"

namespace tandem {

// Of equally fit members, the lowest leads next. The home box comes first, and the others in an order that spreads a
// dead box's shards.
std::pair<bool, std::uint64_t> rank_as_successor(const Map& map, ShardId shard, BoxId box);

// The backup that is fittest to lead, if any is.
std::optional<BoxId> best_successor(const LaneContext& lane, const Replica& replica, const Replicator& replicator);

// Empty if the primary does best to go on. It yields if its node is being loaded or lags, if its box is to stop
// leading, or if the shard's home box has kept up for `settle`. If it is short of processor time or of room on its
// links, it yields to any backup that has had room for that long. So it does if its disk is stuck, or its node is
// silent.
std::optional<BoxId> due_successor(const LaneContext& lane, const Replica& replica, const Replicator& replicator,
                                   Duration settle, bool is_short);

}  // namespace tandem
