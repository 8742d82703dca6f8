// Divides a shard's state. A seed is a snapshot of the parent in which the processes that stay are only names. So every
// table goes to both halves, and each then sheds the processes that it does not own.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

std::string make_seed(Turn& turn, Range of_child);
// Into a shard that has run nothing. Throws as `load_snapshot` does.
void plant_seed(Turn& turn, const std::string& seed);
void shed(Turn& turn);

}  // namespace tandem::runtime
