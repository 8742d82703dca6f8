// Finds shards' entries. What an earlier run of the host left is read once and then kept in memory, each shard's part
// until its next snapshot, because after a blackout every shard asks for its own.
#pragma once

#include <map>

#include "storage/scan.hpp"
#include "storage/snapshot_files.hpp"

namespace tandem::storage {

// For each segment, each shard's highest entry in it that its snapshot does not cover.
using Survey = std::map<Serial, ByShard<Position>>;

class EntryFinder {
public:
    explicit EntryFinder(Folder folder) : folder_(std::move(folder)) {}

    // The first call. Blocks.
    Survey inherit(const std::set<Serial>& segments, const std::vector<SnapshotSummary>& snapshots);
    // Adds each shard's entries after its snapshot: the inherited ones, and those in `extents`. Blocks.
    void find(std::map<ShardId, Holdings>& holdings, std::span<const Extent> extents, Selection selection) const;

    void note_snapshot(ShardId shard, Position position);
    void drop(ShardId shard) { inherited_.erase(shard); }
    void drop_all() { inherited_ = {}; }

private:
    const Folder folder_;
    ByShard<std::vector<Found>> inherited_;
};

}  // namespace tandem::storage
