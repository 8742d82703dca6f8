// Finds out whether a module can take over all that a shard holds, by converting it on trial.
#pragma once

#include <functional>

#include "runtime/deploy/rehearsal.hpp"

namespace tandem::runtime {

// Whether every message that the shard has sent, and that may not have arrived yet, is one that the running module
// accepts as it is. No deploy may begin before that: `switch_if_sender_has` could take an older message for a newer.
[[nodiscard]] bool has_settled(ShardState& shard);

// Returns the work that it did (walk.hpp). `slice` is as for `convert_state`.
using TryProcess = std::function<std::int64_t(const Process& process, RehearsalSlice* slice)>;
// Tries all but the processes, which `walk` is given to try. A problem with the types alone spares that.
[[nodiscard]] schema::Problem try_module(Turn& turn, const request::Check& check,
                                         const std::function<void(const TryProcess&)>& walk);
// Tries only the processes: their states, timers, mail and output.
[[nodiscard]] schema::Problem try_processes(Turn& turn, const request::Check& check,
                                            const std::function<void(const TryProcess&)>& walk);

// Whether each coming deploy would have passed its check, with no loss, had this input been in the mail.
[[nodiscard]] bool may_wait_through_deploys(Turn& turn, const request::Input& input);
// Whether each coming deploy would have passed its check with this consumer.
[[nodiscard]] schema::Problem check_new_consumer(Turn& turn, const ConsumerSpec& spec);

}  // namespace tandem::runtime
