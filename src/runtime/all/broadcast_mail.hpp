// An input overtakes a busy process's mail, and so does a late timer, but neither may overtake a broadcast. So the
// broadcasts first move to the front, each behind the earlier mail of its own sender. From protocol 10 on.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// A parked process keeps its inputs behind the broadcasts.
[[nodiscard]] inline bool has_broadcast_to_handle(const ShardState& shard, const Process& process) {
    return process.ties && process.ties->broadcasts_in_mail != 0 && !process.ties->parked &&
           shard.protocol >= protocol_of_0_6_1;
}

// These two are for such a process.
void move_broadcasts_forward(Turn& turn, Process& process);
// An input or a timer waits for them. Whoever sends it another is pressed, or the wait might never end.
void await_broadcasts(Turn& turn, Process& process);

}  // namespace tandem::runtime
