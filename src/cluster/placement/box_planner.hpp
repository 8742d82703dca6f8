// Decides each box's state: records restarts, takes down boxes at fault, and readmits them ever more slowly.
#pragma once

#include "cluster/liveness/diagnosis.hpp"
#include "cluster/map/draft.hpp"

namespace tandem {

// The shards must be mended in the same draft, since the swap that records a restart must open their epochs.
void plan_boxes(Draft& draft, const std::vector<Condition>& conditions, const ClusterTuning& tuning, WallTime time);

}  // namespace tandem
