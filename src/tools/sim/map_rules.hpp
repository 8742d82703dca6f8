// The rules that every change of the map must keep, stated apart from the code that makes those changes.
#pragma once

#include <string>
#include <vector>

#include "cluster/map/map.hpp"

namespace tandem::sim {

// In words. Empty if `after` may follow `before`.
std::vector<std::string> breaches_of_rules(const Map& before, const Map& after);

}  // namespace tandem::sim
