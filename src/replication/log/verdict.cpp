#include "replication/log/verdict.hpp"

namespace tandem {

Verdict judge_fault(const LaneContext& lane, const Replica& replica, const Replicator& replicator) {
    // Until then the log may hold an earlier primary's verdict that has yet to take effect here.
    if (!replica.fault() || !replicator.term_has_committed()) return Verdict::undecided;
    const Step step = replica.fault()->step;
    std::size_t agreeing = 0;
    std::size_t awaited = 0;
    for (const Replicator::Follower& follower : replicator.followers()) {
        if (!follower.unbroken || lane.peers.misses(follower.box, lane.now)) continue;
        if (follower.executed >= step.index || follower.fault > step) return Verdict::own_copy_is_at_fault;
        ++(follower.fault == step ? agreeing : awaited);
    }
    return awaited == 0 || agreeing + 1 >= copies_per_shard ? Verdict::park : Verdict::undecided;
}

}  // namespace tandem
