// An input overtakes a busy process's mail, and so does a late timer, but neither may overtake a broadcast. So the
// broadcasts first move to the front, each behind the earlier mail of its own sender. Whatever has to wait is
// remembered, so that its repeat does not wait for later broadcasts too.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// A parked process keeps its inputs behind the broadcasts.
[[nodiscard]] inline bool has_broadcast_to_handle(const Process& process) {
    return process.ties && process.ties->broadcasts_in_mail != 0 && !process.ties->parked;
}

[[nodiscard]] inline wire::Fixed64 waiter_id_of(const request::Input& input) {
    return wire::Fixed64{hash64(wire::encode(input.producer), input.seq) | 1U};
}

// These four are for such a process.
void move_broadcasts_forward(Turn& turn, Process& process);
// Null unless it has had to wait.
[[nodiscard]] const Waiter* find_waiter(const Process& process, wire::Fixed64 id);
void add_waiter(ShardState& shard, Process& process, wire::Fixed64 id);
// For its earliest timer, which is late. It begins the wait if need be.
bool must_timer_wait(Turn& turn, Process& process);

[[nodiscard]] inline bool must_input_wait(const Process& process, const request::Input& input) {
    if (!has_broadcast_to_handle(process)) return false;
    const Waiter* const waiter = find_waiter(process, waiter_id_of(input));
    return waiter == nullptr || waiter->broadcasts_ahead != 0;
}

void forget_waiter(Ties& ties, wire::Fixed64 id);
void expire_waiters(Ties& ties, WallTime now);

}  // namespace tandem::runtime
