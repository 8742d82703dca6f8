// What a box depends on and cannot mend itself, for the status and the metrics to name.
#pragma once

#include <cstdint>
#include <string>

#include "base/ids.hpp"

namespace tandem {

struct Surroundings {
    Duration clock_error{};           // This box's clock, less the cluster's.
    Duration cluster_clock_behind{};  // How far the cluster's clock is before the latest time in the map.
    std::uint64_t log_lines_dropped = 0;
    std::string seat_trouble;  // Why this box cannot run etcd, as a whole clause. Empty if it can.
};

}  // namespace tandem
