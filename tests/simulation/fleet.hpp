// The delays that 400 real machines showed at full load with no fault, and what they cost a simulated cluster.
// journal/fleet-delays.md says how the model was fitted.
#pragma once

#include "base/ids.hpp"

namespace tandem::sim {

// Runs so many boxes under those delays, first with no fault and then with a silent death. Prints what clients waited.
// False if a promise was broken.
bool measure_under_fleet_delays(BoxId boxes, std::uint64_t seed);

}  // namespace tandem::sim
