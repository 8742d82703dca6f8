// The part of a shard that goes to its child, from the parent's split until the child's copy on the same node takes it.
// Its processes are the parent's own objects. No state is saved or copied, and no code of the user's is called.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

struct Half {
    ShardId child = 0;
    std::string estate;  // Every table that is not below.
    ProcessTable processes;
    std::vector<std::uint64_t> counts;   // Of the running processes, for each tally.
    std::vector<std::uint32_t> unusual;  // The places of those that are awake and have ties, in order.
    Deadlines deadlines;
    bool must_purge = false;  // As Residency::must_purge.
    Names parked;
    Names awaiting_tick;
    Subscriptions subscriptions;
    Keys keys;
    std::unique_ptr<Consumers> consumers;
};

// Takes the child's processes out of the parent, whose layout has the child already.
std::shared_ptr<Half> set_aside_half(Turn& turn, ShardId child);
// Into a shard that has run nothing. Throws as `load_snapshot` does.
void take_half(Turn& turn, Half& half);

}  // namespace tandem::runtime
