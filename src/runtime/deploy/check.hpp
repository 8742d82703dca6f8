// Finds out whether a module can take over all that a shard holds, by converting it on trial.
// Nothing changes but its memory of the latest check.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Whether every message that the shard has sent, and that may not have arrived yet, is one that the running module
// accepts as it is. No deploy may begin before that: `switch_if_sender_has` could take an older message for a newer.
[[nodiscard]] bool has_settled(const ShardState& shard);

// Of states, timers, mail, and messages on their way.
[[nodiscard]] schema::Problem check_deploy(Turn& turn, Subscriber client, const request::Check& check);

}  // namespace tandem::runtime
