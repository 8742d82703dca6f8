// Crowded virtual machines, as `tandem bench` has them with --stall-every and --short-boxes. None of it is a fault.
#pragma once

#include "tools/sim/cluster.hpp"

namespace tandem::sim {

struct Roughness {
    // Each box stands still for 30 to 300 ms once in this time, on average. Zero is never.
    Duration stall_gap{};
    // At any time so many boxes lose from an eighth to a half of their cores. That needs `Options::node_costs`.
    BoxId short_boxes = 0;
    Duration spell = std::chrono::seconds(20);  // Then they are drawn again.
};

// From now on, for so long.
void roughen(Cluster& cluster, const Roughness& roughness, Duration length);

}  // namespace tandem::sim
