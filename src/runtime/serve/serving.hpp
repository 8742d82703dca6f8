// Answers the requests of gateways. A request that only reads costs a backup nothing.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

void serve(Turn& turn, const event::Request& request);

}  // namespace tandem::runtime
