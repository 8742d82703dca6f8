// A state that a client reads goes into the entry's transcript, as a record does. A copy whose handlers have left
// another state takes the logged one, so a failover or a blackout cannot take a read back.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Every copy calls this for a read of the process's state, before the primary answers it.
void settle_shown_state(Turn& turn, std::string_view process);

}  // namespace tandem::runtime
