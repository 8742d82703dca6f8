// `tandem resume --skip`.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Drops the event on which the process has parked. Whatever waits for it is told, so that nothing waits for good.
void skip_failed_event(Turn& turn, Process& process);
// As if it had fired, failed and been skipped.
void skip_timer(Turn& turn, Process& process, TimerKey timer);

}  // namespace tandem::runtime
