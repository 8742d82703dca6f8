// What one copy's disk may have lost. A loss is dated by the epoch in which the box came back with it, and the disk
// keeps that date. It counts against the box only in line-ups that began before then, since the disk has all that it
// has acknowledged in later ones.
#pragma once

#include "replication/context.hpp"

namespace tandem {

class LostEntries {
public:
    // `first_epoch` is the voter's.
    LostEntries(LaneContext& lane, ShardId shard, Epoch first_epoch)
        : lane_(lane), shard_(shard), first_epoch_(first_epoch) {}

    // With what earlier runs have left.
    void examine(const Holdings& holdings);
    // The disk may lack anything that it held in an earlier run.
    void note_loss();
    // Whether some line-up may have committed an entry that this disk acknowledged, and has lost.
    [[nodiscard]] bool matter() const;

private:
    [[nodiscard]] bool has_held() const;

    LaneContext& lane_;
    ShardId shard_;
    Epoch first_epoch_;
    Epoch lost_before_{};
};

}  // namespace tandem
