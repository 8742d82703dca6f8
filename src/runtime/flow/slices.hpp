// Holds a slow process to the pace that the log has set for it. pacing.hpp says how that is chosen.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

void set_pace(Turn& turn, const Pace& pace);
// At a Tick, gives a new slice to each process that waits for one, unless the last began too recently.
void begin_slices(Turn& turn);
// A Tick comes once for each turn of the node at most, so on a slow node a paced process would fall ever further back.
void begin_overdue_slices(Turn& turn);

}  // namespace tandem::runtime
