// The handlers that wait, as an operator sees and cancels them. Each wait is one of its process's timers, so the node
// finds them without running any of the module's code. journal/waiting-handlers.md has the design.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

answer::Waiting list_waiting(const Turn& turn, const request::ListWaiting& list);

// No attempt at a service begins afterwards, even if the process is parked. The caller tidies the process.
schema::Problem cancel_waits(Turn& turn, Process& process);

}  // namespace tandem::runtime
