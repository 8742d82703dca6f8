// A shard's figures for each type of process, for status and metrics.
#pragma once

#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

// The type's place in the shard's tallies, which is made if need be.
std::uint16_t tally_of(ShardState& shard, std::string_view type);

std::vector<Tally> take_census(ShardState& shard);

}  // namespace tandem::runtime
