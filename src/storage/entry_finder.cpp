#include "storage/entry_finder.hpp"

#include <fcntl.h>

namespace tandem::storage {

Survey EntryFinder::inherit(const std::set<Serial>& segments, const std::vector<SnapshotSummary>& snapshots) {
    std::vector<Extent> extents;
    for (const Serial serial : segments) {
        // A host that was killed may have left a write that can be read but is not synced. Readers will rely on it.
        os::File(folder_.segment(serial), O_RDONLY).sync();
        extents.push_back({serial});
    }
    Selection selection{.other_shards = true};
    for (const SnapshotSummary& snapshot : snapshots) selection.shards[snapshot.shard].after = snapshot.position;

    Survey survey;
    auto extent = extents.begin();
    for (ByShard<Found>& in_segment : scan_segments(folder_, extents, selection)) {
        ByShard<Position>& highest = survey[extent++->serial];
        for (auto& [shard, found] : in_segment) {
            highest[shard] = found.highest;
            found.entries.shrink_to_fit();
            inherited_[shard].push_back(std::move(found));
        }
    }
    return survey;
}

void EntryFinder::find(std::map<ShardId, Holdings>& holdings, std::span<const Extent> extents,
                       Selection selection) const {
    for (auto& [shard, held] : holdings) {
        selection.shards[shard].after = held.snapshot_position;
        if (!inherited_.contains(shard)) continue;
        for (const Found& found : inherited_.at(shard)) held.entries += found.entries;
    }
    for (const ByShard<Found>& in_segment : scan_segments(folder_, extents, selection)) {
        for (const auto& [shard, found] : in_segment) holdings.at(shard).entries += found.entries;
    }
}

void EntryFinder::note_snapshot(ShardId shard, Position position) {
    if (!inherited_.contains(shard)) return;
    std::erase_if(inherited_.at(shard), [&](const Found& found) { return found.highest <= position; });
}

}  // namespace tandem::storage
