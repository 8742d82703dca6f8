// Carries out Store::read. Reads of different shards go in batches, which bound the memory that they take, and share
// the scan of any segment that has no index. It belongs to the lane's thread.
#pragma once

#include <deque>

#include "io/storage/entry_finder.hpp"
#include "io/storage/high_water.hpp"
#include "io/storage/journal.hpp"
#include "io/storage/retention.hpp"
#include "io/storage/snapshot_tips.hpp"
#include "protocol/held_snapshots.hpp"

namespace tandem::storage {

class ShardReads {
public:
    struct Parts {
        const std::map<Serial, Lease>& segments;
        const Retention& retention;
        const SnapshotTips& tips;
        HighWater& high_water;
        Shelf& shelf;
        Completions& completions;
        os::Worker& keeper;
        SnapshotFiles& snapshots;  // The keeper's.
        os::Worker& reader;
        EntryFinder& finder;  // The reader's.
    };
    explicit ShardReads(Parts parts);

    // It leaves out what was appended before `first_write`.
    void add(ShardId shard, std::uint64_t ticket, WriteNumber first_write);
    // So that it does not see what the caller is about to do.
    void dispatch_read_of(ShardId shard);
    // The inherited files are known from now on.
    void on_surveyed() { surveyed_ = true; }
    void on_written(const Journal::Written& written) { indexes_[written.segment].add(written.places, written.end); }
    void on_retired(Serial segment) { indexes_.erase(segment); }
    void advance();
    void forget_sorted_copy();

private:
    struct Read {
        ShardId shard = 0;
        std::uint64_t ticket = 0;
        WriteNumber first_write = inherited_write;
        Position high_water;
        std::vector<Lease> leases;
    };

    // Reads of different shards, which share one scan.
    struct ReadBatch {
        std::vector<Read> reads;
        Selection selection;
        std::vector<EntryFinder::Source> sources;
        std::map<ShardId, Holdings> holdings;
        ByShard<Position> furthest;
    };

    [[nodiscard]] std::uint64_t bytes_of_a_batch() const;
    [[nodiscard]] bool has_room_for_reads() const;
    void dispatch_reads_if_there_is_room();
    void dispatch_reads(std::uint64_t most_bytes);
    void finish_reads(ReadBatch& batch, StoreListener& listener);

    Parts parts_;
    std::map<Serial, SegmentIndex> indexes_;
    bool surveyed_ = false;
    bool has_sorted_copy_ = true;  // Of the inherited segments.
    Instant sorted_until_;
    std::deque<Read> reads_;  // Not yet dispatched. No two are of one shard.
    unsigned batches_in_flight_ = 0;
    HeldSnapshots handed_out_;
    bool awaits_room_ = false;
};

}  // namespace tandem::storage
