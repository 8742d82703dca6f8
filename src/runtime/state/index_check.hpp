// For tests: works out afresh what a shard derives from its processes, and stops the program if that differs.
#pragma once

#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

// After an entry. A large shard is checked only after some, so that the cost of an entry stays bounded.
void check_indexes(const ShardState& shard);

}  // namespace tandem::runtime
