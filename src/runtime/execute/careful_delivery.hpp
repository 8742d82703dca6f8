// Gives an event to a process when that is no routine (execute/routine.hpp): starts the process, opens an envelope,
// converts a state or message of another version, times the handler, or saves the state so that it can be put back.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// False if the message is malformed. The process must not be parked.
bool run_with_care(Turn& turn, Process& process, const Event& event);
// For a malformed event that has been accepted, and so cannot be turned down any more.
void park_on_malformed(Turn& turn, Process& process, const Event& event);
// For a process that has only just been started, and has had no event.
void undo_start(Turn& turn, Process& process);

}  // namespace tandem::runtime
