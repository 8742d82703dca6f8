#include "io/storage/entry_finder.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <future>

namespace tandem::storage {

std::vector<ByShard<Found>> EntryFinder::read_each(std::span<const Extent> extents,
                                                   const std::function<ByShard<Found>(Extent)>& read) {
    std::vector<ByShard<Found>> found(extents.size());
    std::atomic<std::size_t> next = 0;
    std::vector<std::future<void>> shares;
    for (os::Worker& scanner : scanners_) {
        const auto share = std::make_shared<std::packaged_task<void()>>([&] {
            for (std::size_t place = next++; place < extents.size(); place = next++) {
                found[place] = read(extents[place]);
            }
        });
        shares.push_back(share->get_future());
        scanner.post([share] { (*share)(); });
    }
    for (const auto& share : shares) share.wait();  // All of them, before one's failure ends what they use.
    for (auto& share : shares) share.get();
    return found;
}

Survey EntryFinder::inherit(std::span<const Extent> extents, const std::vector<SnapshotSummary>& snapshots) {
    for (const SnapshotSummary& snapshot : snapshots) unsaved_.shards[snapshot.shard].after = snapshot.position;
    Selection positions = unsaved_;
    positions.with_entries = false;
    const auto found = read_each(extents, [&](Extent extent) {
        // A host that was killed may have left a write that can be read but is not synced. Readers will rely on it.
        os::File(folder_.segment(extent.serial), O_RDONLY).sync();
        return scan_segment(folder_, extent, positions);
    });

    Survey survey;
    for (std::size_t place = 0; place < extents.size(); ++place) {
        const Extent& extent = extents[place];
        inherited_bytes_ += extent.bytes;
        SurveyedSegment& segment = survey[extent.serial] = {extent.bytes};
        for (const auto& [shard, of_shard] : found[place]) segment.highest[shard] = of_shard.highest;
        inherited_[extent.serial].highest = segment.highest;
    }
    return survey;
}

void EntryFinder::find(std::map<ShardId, Holdings>& holdings, std::span<const Extent> extents, Selection selection) {
    for (const auto& [shard, held] : holdings) selection.shards[shard].after = held.snapshot_position;
    auto found = read_each(extents, [&](Extent extent) { return find_in(extent, selection); });
    for (auto& [shard, held] : holdings) {
        std::size_t bytes = 0;
        for (ByShard<Found>& in_segment : found) bytes += in_segment[shard].entries.size();
        held.entries.reserve(bytes);
        for (ByShard<Found>& in_segment : found) {
            held.entries += in_segment[shard].entries;
            in_segment.erase(shard);
        }
    }
}

// On several threads at once, each with another extent.
ByShard<Found> EntryFinder::find_in(Extent extent, const Selection& selection) {
    if (extent.inherited) {
        auto& [highest, sorted] = inherited_.at(extent.serial);
        const auto is_here = [&highest = highest](const auto& wanted) {
            const auto found = highest.find(wanted.first);
            return found != highest.end() && wanted.second.admit(found->second, inherited_write);
        };
        if (std::ranges::none_of(selection.shards, is_here)) return {};
        try {
            if (!sorted && has_room_to_sort()) sorted.emplace(folder_, scan_segment(folder_, extent, unsaved_));
            if (auto found = sorted ? sorted->find(selection) : std::nullopt) return std::move(*found);
        } catch (const std::system_error& error) {
            spdlog::warn("{}; the old journal is read the slow way", error.what());
        }
        sorted.reset();
    }
    return scan_segment(folder_, extent, selection);
}

// Recovery writes the entries again, and a cache must not take the room for that.
bool EntryFinder::has_room_to_sort() const {
    return std::filesystem::space(folder_.path).available > 2 * inherited_bytes_;
}

}  // namespace tandem::storage
