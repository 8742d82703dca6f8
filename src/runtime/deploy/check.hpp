// Finds out whether a module can take over all that a shard holds, by converting it on trial.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Whether every message that the shard has sent, and that may not have arrived yet, is one that the running module
// accepts as it is. No deploy may begin before that: `switch_if_sender_has` could take an older message for a newer.
[[nodiscard]] bool has_settled(const ShardState& shard);

// A check that passes binds the shard (coming.hpp), unless it is only for the answer.
enum class CheckFor : bool { answer, deploy };

// Of states, timers, mail, and messages on their way.
[[nodiscard]] schema::Problem check_deploy(Turn& turn, Subscriber client, const request::Check& check,
                                           CheckFor purpose);

// Whether each coming deploy would have passed its check with this consumer.
[[nodiscard]] schema::Problem check_new_consumer(Turn& turn, const ConsumerSpec& spec);

}  // namespace tandem::runtime
