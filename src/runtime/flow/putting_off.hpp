// Two reasons, beside a coming deploy, for which an event waits as its process's first mail: the shard takes a respite
// from events like it (state/respite.hpp), or its disks are full.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Call it once for each event that is about to run.
bool must_put_off(Turn& turn, const Process& process, const Event& event);
// Lets the processes whose events were put off go on, unless the shard still has a reason for that.
void release_put_off(Turn& turn);

void set_full_disks(Turn& turn, bool are_full);

}  // namespace tandem::runtime
