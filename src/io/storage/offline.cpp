#include "io/storage/offline.hpp"

#include <fmt/core.h>

#include <stdexcept>

#include "io/storage/commit_marks.hpp"
#include "io/storage/disk_store.hpp"
#include "io/storage/scan.hpp"
#include "io/storage/snapshot_files.hpp"
#include "protocol/heap_shelf.hpp"

namespace tandem::storage {
namespace {

namespace fs = std::filesystem;

// Looks for newer segments at the end, because what a vanished one held may have been copied forward into them.
template <class Handler>
void scan_journal(const Folder& folder, const Selection& selection, Handler&& handle) {
    Serial last = 0;
    for (int pass = 0; pass < 2; ++pass) {
        // The last two may have been open, so they are read again.
        const Serial first = last - std::min<Serial>(last, 1);
        for (const Serial serial : folder.list().segments) {
            if (serial < first) continue;
            handle(scan_segment(folder, {serial}, selection).found);
            last = serial;
        }
    }
}

Serial newest_snapshot(const Folder& folder, ShardId shard) {
    const Listing listing = folder.list();
    return listing.snapshots.contains(shard) ? *listing.snapshots.at(shard).rbegin() : 0;
}

Holdings read_snapshot(const Folder& folder, ShardId shard) {
    HeapShelf shelf;
    std::optional<Holdings> holdings;
    // A failure means damage only if the file has not been replaced meanwhile.
    for (Serial tried = 0, serial = 0; !holdings && (serial = newest_snapshot(folder, shard)) > tried; tried = serial) {
        holdings = load_snapshot(folder, shard, serial, shelf);
    }
    return std::move(holdings).value_or(Holdings{});
}

// The journal first: whatever a running host trims meanwhile is then covered by the snapshot.
Holdings read_lane(const Folder& folder, ShardId shard) {
    std::string entries;
    scan_journal(folder, {.shards = {{shard, {}}}}, [&](ByShard<Found> found) { entries += found[shard].entries; });
    Holdings holdings = read_snapshot(folder, shard);
    for_each_entry(entries, [&](const Entry& entry, ByteView bytes) {
        if (entry.position > holdings.snapshot_position) holdings.entries += bytes;
    });
    return holdings;
}

}  // namespace

std::vector<Folder> lanes_of(const fs::path& data) {
    std::vector<Folder> lanes;
    for (LaneId lane = 0; fs::is_directory(lane_folder(data, lane)); ++lane) {
        const fs::path path = lane_folder(data, lane);
        const auto cluster = cluster_of(path);
        if (!cluster) throw std::runtime_error(fmt::format("{}/identity is missing or damaged", path.native()));
        lanes.push_back({path, *cluster});
    }
    if (lanes.empty()) throw std::runtime_error(fmt::format("{} is not the data folder of a box", data.native()));
    return lanes;
}

Holdings read_holdings(const fs::path& data, ShardId shard) {
    for (const Folder& lane : lanes_of(data)) {
        Holdings holdings = read_lane(lane, shard);
        if (holdings.snapshot_position != Position{} || !holdings.entries.empty()) return holdings;
    }
    return {};
}

void for_each_logged_entry(const fs::path& data, const std::function<void(const Entry&)>& visit) {
    for (const Folder& lane : lanes_of(data)) {
        scan_journal(lane, {.other_shards = true}, [&](const ByShard<Found>& found) {
            for (const auto& [shard, of_shard] : found) {
                for_each_entry(of_shard.entries, [&](const Entry& entry, ByteView /*bytes*/) { visit(entry); });
            }
        });
    }
}

// A running host moves files only into the past, so that is read last.
Past read_past(const fs::path& data, ShardId shard, LaneId lane) {
    const std::vector<Folder> lanes = lanes_of(data);
    Past past{lanes[lane % lanes.size()], shard};
    for (const Folder& folder : {past.lane, past.lane.past()}) {
        scan_journal(folder, {.shards = {{shard, {}}}},
                     [&](ByShard<Found> found) { past.entries += found[shard].entries; });
        for (Listing listing = folder.list(); const Serial serial : listing.snapshots[shard]) {
            for (const Position position : list_positions(folder, shard, serial)) past.snapshots[position] = serial;
        }
    }
    for (CommitMarks marks = read_commit_marks(past.lane); const CommitMark& mark : marks[shard])
        past.committed[mark.position] = std::max(past.committed[mark.position], mark.complete_until);
    return past;
}

Holdings Past::read_snapshot(Position position) const {
    if (position == Position{}) return {};
    HeapShelf shelf;
    for (const Folder& folder : {lane, lane.past()}) {
        auto holdings = load_snapshot(folder, shard, snapshots.at(position), shelf, position);
        if (holdings && holdings->snapshot_position == position) return std::move(*holdings);
    }
    throw std::runtime_error(fmt::format("a snapshot in {} is damaged, or has just expired", lane.path.native()));
}

}  // namespace tandem::storage
