// A deploy, as one shard sees it. Preparing converts every state on trial and changes nothing. Switching converts them
// for good, at one event, so old entries always replay under old code. Messages, mail and timers stay as they are, and
// are converted when they are delivered.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

[[nodiscard]] schema::Problem prepare_module(Turn& turn, const request::Prepare& prepare);
// A process that cannot be converted after all parks, and keeps its state in the old version.
[[nodiscard]] schema::Problem switch_module(Turn& turn, const request::Switch& next);

// A message that only the prepared module could have sent shows that the deploy has gone ahead. The shard then switches
// at once, since the old code would lose the message's new fields.
void switch_if_sender_has(Turn& turn, const letter::Message& letter);

// Brings a running process that a switch left behind to the running module.
[[nodiscard]] schema::Problem upgrade(Turn& turn, Process& process);

}  // namespace tandem::runtime
