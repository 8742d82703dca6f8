// A box that is down gets no entries, so it cannot make a state from after an erasure. Nor may it drop its copy, from
// which a recovery might go on. So it replaces that copy with a member's snapshot.
#pragma once

#include "replication/repair/transfer.hpp"

namespace tandem {

class CleanCopy {
public:
    CleanCopy(LaneContext& lane, Replica& replica) : lane_(lane), replica_(replica) {}

    void sweep();
    // Gives a snapshot once it is whole. It lies beyond the erasure, and beyond all that this box has.
    std::optional<ShardSnapshot> on(BoxId from, const peer::Chunk& chunk);

private:
    [[nodiscard]] bool is_needed() const;

    LaneContext& lane_;
    Replica& replica_;
    std::optional<Download> download_;
    std::size_t sources_tried_ = 0;
    Instant next_try_;
};

}  // namespace tandem
