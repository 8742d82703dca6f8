// Runs the letters and requests of an entry, each as one run (execute/run.hpp). This is where a node spends its time
// (journal/the-flat-loop.md).
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// Runs the next stretch of them. False if the events do not begin with one.
bool run_letters_and_requests(Turn& turn, wire::Reader& events);

}  // namespace tandem::runtime
