// Times each client interface by itself, with small and large payloads, and checks that all that was sent arrived.
#pragma once

#include <boost/json/array.hpp>

#include "bench/options.hpp"
#include "io/config/cluster_file.hpp"

namespace tandem::bench {

// One object for each interface and payload. The cluster must run the relay module.
boost::json::array time_interfaces(const Options& options, const ClusterFile& cluster);

}  // namespace tandem::bench
