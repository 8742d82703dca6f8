// Chooses which processes are put to rest. Most that will be idle are so from the start, so one that has had a single
// event rests at once; any other rests after a whole sweep's interval without one. A small shard's stay awake.
#pragma once

#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

// Looks at the processes from this place in the table on.
void rest_idle_processes(ShardState& shard, std::size_t first_place);

}  // namespace tandem::runtime
