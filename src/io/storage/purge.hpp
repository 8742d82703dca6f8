// Takes some shards' early entries and snapshots out of all of a lane's files, as Store::purge promises. Files are used
// again and again, so any that was made before the purge is *tainted*, and may hold such bytes anywhere.
//
//   1. Recycling stops, and the journal moves on to a new file.
//   2. The store copies forward what tainted segments hold and is still needed, which retires them.
//   3. Each snapshot is cut off at its end, and each past file is written again or removed, unless an earlier
//      purge has shown that it has nothing of those shards.
//   4. The reader and the scrubber close what they still have of the files that are gone.
//
// It belongs to the lane's thread. After a crash it starts again from the beginning.
#pragma once

#include <boost/container/flat_set.hpp>

#include "io/storage/journal.hpp"
#include "io/storage/scrubber.hpp"
#include "io/storage/snapshot_files.hpp"

namespace tandem::storage {

class Purge {
public:
    // The last three are touched only by jobs of `keeper`.
    struct Parts {
        const Folder& folder;
        Journal& journal;
        Completions& completions;
        os::Worker& keeper;
        os::Worker& reader;
        Scrubber& scrubber;
        SegmentFiles& segments;
        SnapshotFiles& snapshots;
        PastFiles& past;
    };
    explicit Purge(Parts parts);

    // A shard that was never stored here costs a purge nothing, so the disk remembers which were.
    void note_stored(ShardId shard) { has_new_shards_ |= stored_.insert(shard).second; }
    // Before the files that would show it go.
    void save_stored_shards();

    void ask_for(std::vector<Erasure> erasures, ErasureNumber number);
    // `may_begin` once the inherited files are known, and while no entries are being copied forward.
    void advance(bool may_begin, Serial oldest_segment);
    // As Store::take_back_purge. No entry may be written until the note says so.
    void take_back(ErasureNumber number);
    [[nodiscard]] bool holds_back_journal() const { return awaited_notes_ != 0; }

    [[nodiscard]] bool is_active() const { return phase_ != Phase::idle; }
    [[nodiscard]] ErasureNumber finished() const { return finished_; }
    // Whether that segment should be retired now.
    [[nodiscard]] bool awaits(Serial segment) const { return phase_ == Phase::retiring && segment <= last_tainted_; }
    // The shard's entries through this position must not be copied forward.
    [[nodiscard]] Position unwanted_through(ShardId shard) const;

private:
    enum class Phase : std::uint8_t { idle, asked_for, stopping_recycling, retiring, cleansing };

    void begin();
    void cleanse();
    void cleanse_files(std::deque<PastFiles::File> files);  // On the keeper.
    void end_step();                                        // On the keeper or the reader.
    void finish();
    void save_note(ErasureNumber number);

    Parts parts_;
    Phase phase_ = Phase::idle;
    std::vector<Erasure> erasures_;
    ErasureNumber number_ = 0;
    ErasureNumber noted_ = 0;  // In the last note that the keeper was given.
    ErasureNumber finished_ = 0;
    unsigned awaited_notes_ = 0;
    unsigned open_steps_ = 0;  // Of the cleansing.
    Serial last_tainted_ = 0;
    boost::container::flat_set<ShardId> stored_;
    bool has_new_shards_ = false;
    bool has_lost_count_ = false;  // Of the shards, since the note was once damaged.
};

}  // namespace tandem::storage
