// The rules that every change of the map must keep, stated apart from the code that makes those changes.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/map/map.hpp"

namespace tandem::sim {

// In words. Empty if `after` may follow `before`.
std::vector<std::string> breaches_of_rules(const Map& before, const Map& after);

// The boxes that are down, and whose places in some shard `after` gives to boxes that must copy it.
std::set<BoxId> boxes_replaced(const Map& before, const Map& after);

}  // namespace tandem::sim
