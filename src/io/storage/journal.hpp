// The writing end of the journal. Entries gather into one block while the block before is on its way to the disk.
// A thread of its own writes each block and then the high-water mark, so a slow or stuck disk never blocks the lane,
// which is woken once for both (journal/one-sync.md).
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "io/storage/block.hpp"
#include "io/storage/disk_slack.hpp"
#include "io/storage/segment_files.hpp"
#include "io/storage/segment_index.hpp"
#include "io/storage/sync_times.hpp"

namespace tandem::storage {

class Journal {
public:
    struct Written {
        WriteNumber write = 0;
        Serial segment = 0;
        std::uint64_t end = 0;  // The segment is synced up to here.
        EntryPlaces places;
    };

    // It rings the doorbell of `completions` when a write has ended, and passes a failure on to them.
    Journal(std::uint64_t cluster, OpenSegment first, HighWater& high_water, Completions& completions,
            DiskSlack& slack);

    // The segment and the write that an entry appended now will go to.
    [[nodiscard]] Serial segment() const { return segment_.serial; }
    [[nodiscard]] WriteNumber next_write() const { return started_.write + 1; }
    // No earlier segment will be written to again.
    [[nodiscard]] Serial oldest_open_segment() const { return in_flight_.size() != 0 ? started_.segment : segment(); }

    // `highest` is the furthest of the entries, which are all of one shard.
    void append(ShardPosition highest, ByteView entries) {
        gathering_.append(entries);
        gathered_positions_.push_back(highest);
    }
    // Takes the shard's entries out of the next write, which still happens.
    void withdraw(ShardId shard);
    void supply(OpenSegment next) { next_ = std::move(next); }
    // Makes the next write the last of its segment.
    void leave_segment() { segment_.capacity = 0; }
    // The same, and that write happens even if it is empty. Does nothing while no other segment is ready.
    void move_on() {
        if (!next_) return;
        leave_segment();
        write_promised_ = true;
    }

    // Starts the next write if it can, and returns its size or 0. `segment` changes only here.
    std::size_t flush();
    // The write that has just reached the disk, or null. Valid until the next `flush`.
    const Written* reap();

    [[nodiscard]] bool is_writing() const { return in_flight_.size() != 0; }
    [[nodiscard]] SyncTimes recent_syncs() const;
    // Of the sync that is under way, the block's or the mark's. From any thread.
    [[nodiscard]] Duration unsynced_age(Instant now) const;

private:
    [[nodiscard]] std::size_t gathered() const { return gathering_.size() - sizeof(BlockHeader); }
    // On the journal's thread.
    void write(const OpenSegment& segment, std::uint64_t offset, std::size_t entry_bytes);

    const std::uint64_t cluster_;
    HighWater& high_water_;
    Completions& completions_;
    DiskSlack& slack_;
    OpenSegment segment_;
    std::optional<OpenSegment> next_;
    std::uint64_t offset_ = 0;
    Pages gathering_;
    std::vector<ShardPosition> gathered_positions_;
    bool write_promised_ = false;  // To entries that have since been withdrawn.
    Pages in_flight_;
    Written started_;
    Instant started_at_;
    std::array<Duration, 64> sync_times_{};
    std::atomic<Instant> syncing_since_ = Instant::max();
    std::atomic<bool> has_ended_ = false;
    os::Worker writer_{"journal", completions_.passing_on_failure()};
};

}  // namespace tandem::storage
