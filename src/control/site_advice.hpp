// The sentences of the status that name trouble around the cluster, and not in it.
#pragma once

#include "control/status.hpp"

namespace tandem {

std::vector<std::string> site_advice(const ClusterView& view, const std::map<BoxId, BoxFigures>& figures);

}  // namespace tandem
