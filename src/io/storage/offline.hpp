// Reads a box's data folder without changing or locking it, so it is safe beside a running host.
#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "io/storage/folder.hpp"
#include "protocol/store.hpp"

namespace tandem::storage {

// Each of these throws if `data` is not a box's data folder.
std::vector<Folder> lanes_of(const std::filesystem::path& data);

// The shard's snapshot and the entries after it, perhaps with repeats. Both are empty if the box has nothing of the
// shard.
Holdings read_holdings(const std::filesystem::path& data, ShardId shard);

// All that the journals hold, also before the snapshots. They come in any order, perhaps with repeats.
void for_each_logged_entry(const std::filesystem::path& data, const std::function<void(const Entry&)>& visit);

// All that the box still has of a shard, with what it keeps only for replays.
struct Past {
    Folder lane;
    ShardId shard = 0;
    std::string entries;                     // As in Holdings.
    std::map<Position, Serial> snapshots;    // Each base and each increment, and the file that has it.
    std::map<Position, WallTime> committed;  // Each CommitMark, with its `complete_until`.

    // Empty for the shard's beginning. Throws if the file is damaged, or has gone meanwhile.
    [[nodiscard]] Holdings read_snapshot(Position position) const;
};
Past read_past(const std::filesystem::path& data, ShardId shard, LaneId lane = 0);

}  // namespace tandem::storage
