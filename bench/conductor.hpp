// The course of one run: warm up, measure, strike at the right times, stop.
#pragma once

#include "bench/results.hpp"
#include "bench/testbed.hpp"

namespace tandem::bench {

// `testbed` is null for a cluster that is not the benchmark's own. Throws if an answer is wrong or a wait is too long.
Results conduct(const Options& options, const ClusterFile& cluster, Testbed* testbed);

}  // namespace tandem::bench
