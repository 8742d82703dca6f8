// Divides a shard's state. A seed is a snapshot of the parent in which the processes that stay are only names. So every
// table goes to both halves, and each then sheds the processes that it does not own.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

std::string make_seed(Turn& turn, Range of_child);
// Into a shard that has run nothing. Throws as `load_snapshot` does.
void plant_seed(Turn& turn, const std::string& seed);
void shed(Turn& turn);
// Tells nobody, since the process lives on in the other half, or has never run here.
void forget_process(ShardState& shard, const std::string& name);

}  // namespace tandem::runtime
