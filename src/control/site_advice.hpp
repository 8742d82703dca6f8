// The sentences of the status that name trouble around the cluster, and not in it.
#pragma once

#include "control/status.hpp"

namespace tandem {

std::vector<std::string> site_advice(const ClusterView& view, const std::map<BoxId, BoxFigures>& figures);

// Why the operator's etcd fails this box, or else the coordinator, which is the one that writes there. Otherwise empty.
std::string site_etcd_trouble(const ClusterView& view, const std::map<BoxId, BoxFigures>& figures);

}  // namespace tandem
