// A shard's list of the branches that it has been through, and where it left each (protocol/branches.hpp).
#pragma once

#include <span>

#include "protocol/branches.hpp"

namespace tandem::runtime {

struct ShardState;

// Zero until the shard has logged one.
BranchId present_branch(const ShardState& shard);
// No reader has been given a later one by that time.
Stamp highest_stamp(const ShardState& shard, WallTime time);
// Enters those of the map's branches that are new to it. `last_entry` is the time of the entry before this one.
void follow_branches(ShardState& shard, std::span<const Branch> listed, WallTime last_entry);
// For a child that has just taken its parent's state, whose last entry had that time. `own` is the list that it had.
// True if a loss has been accepted since.
bool continue_branches(ShardState& shard, const LoggedBranches& own, WallTime last_entry);

// As they are for a cluster that is restored from this moment.
LoggedBranches branches_at_cut(const ShardState& shard);
// Called for each shard of the backup that has some of this one's processes.
void restore_branches(ShardState& shard, const LoggedBranches& saved);

}  // namespace tandem::runtime
