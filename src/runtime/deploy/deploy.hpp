// A deploy that has passed its check, as one shard sees it. Preparing tells the shard that it will happen. It switches
// at one event, so old entries always replay under old code. A state is converted just before its next event, or when
// a walk gets to it. Messages, mail and timers stay as they are, and are converted when they are delivered.
#pragma once

#include "runtime/deploy/rehearsal.hpp"

namespace tandem::runtime {

[[nodiscard]] schema::Problem prepare_module(Turn& turn, const request::Prepare& prepare);
// Also checks the module, but only against the states, and lets removed fields be lost.
// A process that cannot be converted after all parks, and keeps its state in the old version.
[[nodiscard]] schema::Problem switch_module(Turn& turn, const request::Switch& next);

// Converts a slice of the states that the latest switch has left. True once there are none.
[[nodiscard]] bool convert_more_states(Turn& turn);

// A message that only the prepared module could have sent shows that every shard is prepared. The shard then switches
// at once, since the old code would lose the message's new fields.
void switch_if_sender_has(Turn& turn, const letter::Message& letter);

// Whether the process must be upgraded before its next event.
inline bool is_left_behind(const ShardState& shard, const Process& process) {
    return process.instance.type().program != shard.program;
}
// Brings a running process that a switch left behind to the running module.
[[nodiscard]] schema::Problem upgrade(Turn& turn, Process& process);

// Fills an empty Instance. A step, because an upgrade hook can crash or loop like any handler.
// If it leaves `slice` unfinished, the state is not yet known to fit.
[[nodiscard]] schema::Problem convert_state(Turn& turn, const Process& process, const Program& program,
                                            const AllowedLoss& loss, Instance& converted,
                                            RehearsalSlice* slice = nullptr);

// Only once some shard is known to have switched.
void switch_to_prepared(Turn& turn);

}  // namespace tandem::runtime
