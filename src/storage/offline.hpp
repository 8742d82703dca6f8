// Reads a box's data folder without changing or locking it, so it is safe beside a running host.
#pragma once

#include <filesystem>
#include <vector>

#include "protocol/store.hpp"

namespace tandem::storage {

// The shards that have a snapshot or an entry in any lane, ascending. Throws if `data` is not a box's data folder.
std::vector<ShardId> stored_shards(const std::filesystem::path& data);

// The shard's snapshot and the entries after it, perhaps with repeats. Both are empty if the box has nothing of the
// shard.
Holdings read_holdings(const std::filesystem::path& data, ShardId shard);

}  // namespace tandem::storage
