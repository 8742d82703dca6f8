// The order of one process's events, while more than one is waiting (docs/scheduling.md).
//
// Mail runs in the order of its arrival. A due timer lets the mail go first for a second, and then they take turns.
// Whose turn it is lies in the process's state, so neither can starve the other however a round ends. A timer stays a
// timer until its handler begins, so whatever runs before it can still cancel it.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

enum class Source : std::uint8_t { none, mail, timer };

// Where the process's next event comes from. A timer must have that asked before it fires.
Source choose_source(Turn& turn, Process& process);
// After an event of that source has run.
void pass_turn(Turn& turn, Process& process, Source served);
// For a due timer that has been told to wait. It leaves the shard's queue, where it would hold up all later ones.
void keep_turn_for_timer(Turn& turn, Process& process);

// Whether the first piece of mail is a timer that can be cancelled no more, such as one whose handler has failed.
// No input and no broadcast may pass that.
[[nodiscard]] bool has_spent_timer_first(const ShardState& shard, const Process& process);

// For an input that a held shard takes. It passes the mail that it would pass in a running shard.
void keep_held_input(Turn& turn, Process& process, const Event& input);

}  // namespace tandem::runtime
