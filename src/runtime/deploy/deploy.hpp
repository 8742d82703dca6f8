// A deploy that has passed its check, as one shard sees it. Preparing tells the shard that it will happen. Switching
// converts the states, at one event, so old entries always replay under old code. Messages, mail and timers stay as
// they are, and are converted when they are delivered.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

[[nodiscard]] schema::Problem prepare_module(Turn& turn, const request::Prepare& prepare);
// Also checks the module, but only against the states, and lets removed fields be lost.
[[nodiscard]] schema::Problem prepare_module(Turn& turn, const request::PrepareFormat2& prepare);
// A process that cannot be converted after all parks, and keeps its state in the old version.
[[nodiscard]] schema::Problem switch_module(Turn& turn, const request::Switch& next);

// A message that only the prepared module could have sent shows that every shard is prepared. The shard then switches
// at once, since the old code would lose the message's new fields.
void switch_if_sender_has(Turn& turn, const letter::Message& letter);

// Brings a running process that a switch left behind to the running module.
[[nodiscard]] schema::Problem upgrade(Turn& turn, Process& process);

// Fills an empty Instance. A step, because an upgrade hook can crash or loop like any handler.
[[nodiscard]] schema::Problem convert_state(Turn& turn, const Process& process, const Program& program,
                                            const AllowedLoss& loss, Instance& converted);

// Only once some shard is known to have switched.
void switch_to_prepared(Turn& turn);

}  // namespace tandem::runtime
