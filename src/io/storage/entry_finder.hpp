// Finds shards' entries, and keeps none in memory. After a restart every shard asks for its own, a few at a time, so
// the segments of earlier runs of the host are sorted by shard as they are surveyed, and not scanned again.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <span>

#include "base/os/priority.hpp"
#include "base/os/worker.hpp"
#include "io/storage/disk_guest.hpp"
#include "io/storage/segment_index.hpp"
#include "io/storage/snapshot_files.hpp"
#include "io/storage/sorted_segment.hpp"

namespace tandem::storage {

// Every call but the constructor, `set_leisure` and `has_sorted_all` blocks.
class EntryFinder {
public:
    struct Source {
        Extent extent;
        std::optional<EntryPlaces> places;  // Of the selected shards' entries, if they are known.
    };

    EntryFinder(Folder folder, DiskSlack& slack) : folder_(std::move(folder)), slack_(slack) {
        for (os::Worker& scanner : scanners_) scanner.post(os::give_way);
    }

    // The first call.
    Survey inherit(std::span<const Extent> extents, const std::vector<SnapshotOutline>& snapshots);
    // Adds each shard's entries in `sources` after its snapshot. Returns the furthest position that each then has.
    ByShard<Position> find(std::map<ShardId, Holdings>& holdings, std::span<const Source> sources, Selection selection);
    // From any thread. It also affects the call of `inherit` or `find` that is under way.
    void set_leisure(bool at_leisure) { is_at_leisure_ = at_leisure; }
    // From any thread. False if the disk had no room for that.
    [[nodiscard]] bool has_sorted_all() const { return has_sorted_all_; }
    // No read will name that segment again.
    void forget(Serial segment) { inherited_.erase(segment); }
    // Further reads scan the segments themselves.
    void forget_sorted() {
        for (auto& [serial, segment] : inherited_) segment.sorted.reset();
    }

private:
    struct Inherited {
        ByShard<Position> highest;
        std::optional<SortedSegment> sorted;
    };

    // Calls `read` with each number below `count`, on several threads at once.
    void read_each(std::size_t count, const std::function<void(std::size_t)>& read);
    void rest_before_reading(std::size_t bytes);
    ByShard<Found> find_in(const Source& source, const Selection& selection);
    SurveyedSegment inherit_segment(Extent extent, const Selection& unsaved);

    const Folder folder_;
    DiskSlack& slack_;
    DiskGuest guest_{folder_.path};  // Until the old journal is read, the new one has no writes to go by.
    std::map<Serial, Inherited> inherited_;
    std::atomic<bool> is_at_leisure_ = false;
    std::atomic<bool> has_sorted_all_ = true;
    std::mutex resting_;
    std::size_t unrested_bytes_ = 0;  // Under that lock.
    // Several, so that the disk is never idle. They last, since each new thread may get another heap, whose top stays.
    std::array<os::Worker, 4> scanners_{os::Worker("scan"), os::Worker("scan"), os::Worker("scan"), os::Worker("scan")};
};

}  // namespace tandem::storage
