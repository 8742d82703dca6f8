// The steps from which every change to a shard's members is made. They keep the rules that safety rests on: a primary
// was already complete, whoever leaves keeps its files, and a shard with no complete member recovers from disk.
#pragma once

#include "cluster/map/map.hpp"

namespace tandem {

// The member leaves and, if the shard is born, becomes a keeper. Does nothing if the box is no member.
void dismiss(ShardPlan& plan, BoxId box);

// The box must be a complete member.
void make_primary(ShardPlan& plan, BoxId box);

// Restores the rules after members have left: a complete member leads, or else the shard is recovering.
void settle(ShardPlan& plan);

// Lets the keepers go once three members are complete.
void release_keepers(ShardPlan& plan);

// Stores `plan` as the shard's next epoch, in a map that will be stored as `map.version`.
void open_epoch(Map& map, ShardId shard, ShardPlan plan);

}  // namespace tandem
