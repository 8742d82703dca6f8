// Which boxes hold each shard, as the cluster tells any client that asks.
#pragma once

#include <string_view>
#include <vector>

#include "base/layout.hpp"

namespace tandem::bench {

struct Placement {
    using Holders = std::vector<std::size_t>;  // Places in the list of endpoints, the primary's first.
    std::vector<Holders> shards;
    Layout layout;

    [[nodiscard]] ShardId shard_of(std::string_view process) const { return layout.shard_of(process); }
    [[nodiscard]] const Holders& holders_of(std::string_view process) const { return shards[shard_of(process)]; }
};

}  // namespace tandem::bench
