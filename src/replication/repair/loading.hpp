// Shares a lane's time, and its box's processors, among the copies that are being loaded. After a restart that is all
// of them, and at full tilt they would stall the lane and starve every node that has clients waiting.
#pragma once

#include <span>

#include "replication/membership.hpp"

namespace tandem {

// In each sweep. Spares that no client waits for wake a few at a time, so that each is soon of use.
void pace_waking(LaneContext& lane, std::span<Membership* const> memberships);

// Shards that have the fewest complete copies go first, and a new member waits until the lane's spares have woken.
void pace_fetching(LaneContext& lane, std::span<Membership* const> memberships);

// One turn's worth.
void pace_loading(LaneContext& lane, std::span<Membership* const> memberships);

Urgency urgency_of_saves(const LaneContext& lane, std::span<Membership* const> memberships);

}  // namespace tandem
