// Has the scrubber check every file that a shard needs, one at a time and round after round, and asks for the snapshots
// that replace a damaged one. Damage is found again in every round, until no shard needs that file.
// It belongs to the lane's thread.
#pragma once

#include "io/storage/completions.hpp"
#include "io/storage/retention.hpp"
#include "io/storage/scrubber.hpp"
#include "io/storage/snapshot_tips.hpp"

namespace tandem::storage {

class ScrubRounds {
public:
    // The last two are touched only by jobs of `keeper`.
    struct Parts {
        const Folder& folder;
        const std::map<Serial, Lease>& segments;
        const Retention& retention;
        SnapshotTips& tips;
        std::function<void(Serial)> on_damaged_segment;
        Completions& completions;
        Scrubber& scrubber;
        os::Worker& keeper;
        SnapshotFiles& snapshots;
        PastFiles& past;
    };
    explicit ScrubRounds(Parts parts) : parts_(std::move(parts)) {}

    // Once the inherited files are known.
    void start() { scrub_next(); }

private:
    void scrub_next();
    void scrub_snapshot(ShardId shard);
    void scrub_segment(Serial serial);
    Scrubber::Answer after_scrubbing(const Completions::Completion& on_damage);

    Parts parts_;
    std::vector<ShardId> snapshots_to_scrub_;  // In this round.
    std::vector<Serial> segments_to_scrub_;
};

}  // namespace tandem::storage
