// Decides what a handler's failure on the primary means. Its process is parked if other copies fail at the same step.
// If one gets past that step, the fault lies with the primary's copy.
#pragma once

#include "replication/log/replicator.hpp"

namespace tandem {

enum class Verdict : std::uint8_t { undecided, park, own_copy_is_at_fault };

Verdict judge_fault(const LaneContext& lane, const Replica& replica, const Replicator& replicator);

}  // namespace tandem
