#include "io/storage/entry_finder.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <thread>

#include "io/storage/free_space.hpp"
#include "io/storage/pages.hpp"

namespace tandem::storage {

void EntryFinder::read_each(std::size_t count, const std::function<void(std::size_t)>& read) {
    std::atomic<std::size_t> next = 0;
    std::vector<std::future<void>> shares;
    for (os::Worker& scanner : scanners_) {
        const auto share = std::make_shared<std::packaged_task<void()>>([&] {
            for (std::size_t place = next++; place < count; place = next++) read(place);
        });
        shares.push_back(share->get_future());
        scanner.post([share] { (*share)(); });
    }
    for (const auto& share : shares) share.wait();  // All of them, before one's failure ends what they use.
    for (auto& share : shares) share.get();
}

Survey EntryFinder::inherit(std::span<const Extent> extents, const std::vector<SnapshotOutline>& snapshots) {
    Selection unsaved{.other_shards = true};
    for (const SnapshotOutline& snapshot : snapshots) unsaved.shards[snapshot.shard].after = snapshot.position;
    std::uint64_t bytes = 0;
    for (const Extent& extent : extents) bytes += extent.bytes;
    // A cache must not take the room that the journal needs.
    unsaved.with_entries = std::filesystem::space(folder_.path).available > 2 * bytes;

    Survey survey;
    std::vector<std::filesystem::path> paths;
    for (const Extent& extent : extents) {
        survey.try_emplace(extent.serial);
        inherited_.try_emplace(extent.serial);
        paths.push_back(folder_.segment(extent.serial));
    }
    // A host that was killed may have left a write that can be read but is not synced. Readers will rely on it.
    sync_stored(paths);
    read_each(extents.size(),
              [&](std::size_t place) { survey.at(extents[place].serial) = inherit_segment(extents[place], unsaved); });
    return survey;
}

// On several threads at once, each with another extent.
SurveyedSegment EntryFinder::inherit_segment(Extent extent, const Selection& unsaved) {
    const Scan scan = scan_segment(folder_, extent, unsaved, [this](std::size_t bytes) {
        if (is_at_leisure_) guest_.await_turn(bytes);
    });
    auto& [highest, sorted] = inherited_.at(extent.serial);
    for (const auto& [shard, found] : scan.found) highest[shard] = found.highest;
    // After a blackout, all the lanes that share the disk sort at once.
    const bool may_fill_the_disk =
        extent.bytes > 4 * transfer_bytes && free_space_of(folder_.path) >= FreeSpace::scarce;
    if (!unsaved.with_entries || may_fill_the_disk) has_sorted_all_ = false;
    try {
        if (has_sorted_all_ && !highest.empty()) sorted.emplace(folder_, scan.found);
    } catch (const std::system_error& error) {
        spdlog::warn("{}; the old journal is read the slow way", error.what());
    }
    return {scan.condition, highest};
}

ByShard<Position> EntryFinder::find(std::map<ShardId, Holdings>& holdings, std::span<const Source> sources,
                                    Selection selection) {
    for (const auto& [shard, held] : holdings) selection.shards[shard].after = held.snapshot_position;
    std::vector<ByShard<Found>> found(sources.size());
    read_each(sources.size(), [&](std::size_t place) { found[place] = find_in(sources[place], selection); });
    ByShard<Position> furthest;
    for (auto& [shard, held] : holdings) {
        std::size_t bytes = 0;
        for (ByShard<Found>& in_segment : found) bytes += in_segment[shard].entries.size();
        held.entries.reserve(bytes);
        furthest[shard] = held.snapshot_position;
        for (ByShard<Found>& in_segment : found) {
            held.entries += in_segment[shard].entries;
            furthest[shard] = std::max(furthest[shard], in_segment[shard].highest);
            in_segment.erase(shard);
        }
    }
    return furthest;
}

// The scanners rest one after another, so all of them together keep to the rate. However much slack the disk has,
// they go no faster than this, since a scan also takes the processor.
void EntryFinder::rest_before_reading(std::size_t bytes) {
    constexpr std::size_t bytes_per_microsecond = 64;
    if (!is_at_leisure_) return;
    const std::lock_guard lock(resting_);
    // A shard's entries are thousands of short reads, and on a crowded machine even the shortest sleep is long.
    unrested_bytes_ += bytes;
    if (unrested_bytes_ < transfer_bytes) return;
    bytes = std::exchange(unrested_bytes_, 0);
    for (Duration rest(transfer_bytes / bytes_per_microsecond); is_at_leisure_;) {
        std::this_thread::sleep_for(rest);
        rest = slack_.rest_before_piece(Urgency::repair, steady_now());
        if (rest == Duration{}) return slack_.note_piece(bytes);
    }
}

// On several threads at once, each with another extent.
ByShard<Found> EntryFinder::find_in(const Source& source, const Selection& selection) {
    const Extent extent = source.extent;
    const auto rest = [this](std::size_t bytes) { rest_before_reading(bytes); };
    if (source.places) {
        if (auto found = read_entries(folder_, extent.serial, *source.places, selection, rest))
            return std::move(*found);
    }
    if (extent.inherited) {
        auto& [highest, sorted] = inherited_.at(extent.serial);
        const auto is_here = [&highest = highest](const auto& wanted) {
            const auto found = highest.find(wanted.first);
            return found != highest.end() && wanted.second.admit(found->second, inherited_write);
        };
        if (std::ranges::none_of(selection.shards, is_here)) return {};
        try {
            if (auto found = sorted ? sorted->find(selection) : std::nullopt) return std::move(*found);
        } catch (const std::system_error& error) {
            spdlog::warn("{}; the old journal is read the slow way", error.what());
        }
        sorted.reset();
    }
    return scan_segment(folder_, extent, selection, rest).found;
}

}  // namespace tandem::storage
