// Times one durable consumer of all meters, which emit by their timers at the options' rate.
#pragma once

#include <boost/json/array.hpp>

#include "bench/options.hpp"
#include "io/config/cluster_file.hpp"

namespace tandem::bench {

// One trial over HTTP and one with the C++ client. Throws WrongAnswer if a record is lost, repeated or out of order.
boost::json::array time_consumers(const Options& options, const ClusterFile& cluster);

}  // namespace tandem::bench
