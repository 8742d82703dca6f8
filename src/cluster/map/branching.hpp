// How the map's list of branches grows (protocol/branches.hpp). None of these edits a map of protocol 10.
#pragma once

#include "cluster/map/map.hpp"

namespace tandem {

// No box of the last run is left, so every disk may have gone back.
void branch_at_cold_start(Map& map, std::uint64_t random);
// A shard goes on without a part of its log, or a minority without the rest.
void branch_at_loss(Map& map);
// For a map that has just been upgraded. It takes over the timeline and the marks that clients have.
void begin_first_branch(Map& map);

// The present one. Under protocol 10 it is made of what changes with a restore, a recovery or a founding.
Branch present_branch(const Map& map);
// Changes with each recovery that lets a shard go on without a part of its log. Only what 0.6 gave out names it.
std::uint64_t accepted_losses_in(const Map& map);

}  // namespace tandem
