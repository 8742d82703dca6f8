// Decides each box's state: records restarts, takes down boxes at fault, and readmits them ever more slowly.
#pragma once

#include "cluster/liveness/jury.hpp"
#include "cluster/map/draft.hpp"

namespace tandem {

// The shards must be mended in the same draft, since a restarted box has to leave them in the swap that records it.
void plan_boxes(Draft& draft, const std::vector<Standing>& standings, const ClusterTuning& tuning, WallTime time);

}  // namespace tandem
