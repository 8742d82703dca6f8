// The parts of the map that clients may see. Unlike the status, these ask no other box, so they are cheap to poll.
#pragma once

#include <string>

#include "cluster/map/map.hpp"

namespace tandem::gateway {

std::string map_summary_json(const Map& map);
std::string shards_json(const Map& map);

}  // namespace tandem::gateway
