// A deposed primary has run entries that its successor drops. Loading its shard again would take seconds, so it keeps
// its state, and fetches from the new primary a patch with only what either of them has changed since their logs parted
// (runtime/snapshot/patch.hpp). Its disk has no part in that. If anything is in the way, it loads after all.
#pragma once

#include "replication/repair/transfer.hpp"

namespace tandem {

class Mender {
public:
    Mender(LaneContext& lane, Replica& replica) : lane_(lane), replica_(replica) {}

    // In each sweep, and once the node has listed its changes.
    void tend(std::optional<BoxId> primary);
    void on(BoxId from, const peer::Chunk& chunk);

private:
    // False if the copy awaits no patch. What was fetched for an earlier mend is dropped.
    bool follow_replica();
    void apply_if_committed();

    LaneContext& lane_;
    Replica& replica_;
    Generation generation_ = 0;
    std::optional<Download> download_;
    std::optional<ShardSnapshot> patch_;
};

}  // namespace tandem
