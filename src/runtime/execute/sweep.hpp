// Every half minute a shard *sweeps* away what has expired: keys, leases, replies, records and the numbers of
// producers. A large shard visits its processes a few with each entry. One at rest is woken only if
// the visit would change it.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Before the events of an entry, which came so long after the last. It rides on whatever entries come, so that an idle
// shard wakes for it only while something is to expire.
void sweep(Turn& turn, Duration silence);

[[nodiscard]] inline bool is_sweeping(const ShardState& shard) {
    return shard.sweep_walk.left != 0;
}

}  // namespace tandem::runtime
