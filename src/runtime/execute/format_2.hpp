// How 0.4.0 scheduled timers, mail, slices and letters within a shard: from budgets that the whole shard shared. Its
// journals must yield what they did then, so these rules hold until the first Begin of a later version.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime::format_2 {

inline constexpr std::size_t parcel_bytes = 1 * limits::mib;

void begin_entry(Turn& turn);
void end_entry(Turn& turn);
// After each letter and request.
void follow_up(Turn& turn);
void tick(Turn& turn);
// Queues the process's mail to be worked off.
void schedule(ShardState& shard, Process& process);

// Hands what is waiting over to today's rules.
void leave(Turn& turn);

}  // namespace tandem::runtime::format_2
