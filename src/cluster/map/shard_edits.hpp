// The steps from which every change to a shard's plan is made. They keep the rule that safety rests on: whoever may
// hold a committed entry stays in some line-up until a later term has that entry on three disks.
#pragma once

#include "cluster/map/map.hpp"

namespace tandem {

// Opens the next epoch with these members, who may be the same as before. Those who leave become former members.
void open_epoch(ShardPlan& plan, const Members& members, WallTime time);

// Takes in what a primary reports. Old reports and repeats change nothing.
void record(ShardPlan& plan, const Petition& petition);

// Whether a member has been dropped and not yet replaced, so that the log which it misses is worth keeping for it.
inline bool lacks_a_former_member(const Map& map, const ShardPlan& plan) {
    return !plan.former.empty() && plan.complete_count() < map.members_per_shard();
}

// Lets a lost shard go on from the best log that is left.
void fork_history(Map& map, ShardId shard);
// The former members that are down, if no member with a copy is left. The shard must not start empty without them.
std::vector<BoxId> last_holders(const Map& map, const ShardPlan& plan);

}  // namespace tandem
