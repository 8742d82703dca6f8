// The parts of the map that clients may see. Unlike the status, these ask no other box, so they are cheap to poll.
#pragma once

#include <array>
#include <string>

#include "gateway/dispatch/calls.hpp"

namespace tandem::gateway {

std::string map_summary_json(const Map& map);
std::string shards_json(const Map& map, const Calls& calls);

// The names of a shard's members: the primary, two backups that are keeping up if there are, and the spares.
struct Holders {
    std::vector<std::string_view> boxes;
    std::array<std::optional<std::string_view>, most_spares> spares;
};
Holders holders_of(const Map& map, ShardId shard, std::optional<BoxId> primary);

}  // namespace tandem::gateway
