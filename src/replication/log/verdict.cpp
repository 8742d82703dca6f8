#include "replication/log/verdict.hpp"

namespace tandem {

Verdict judge_faults(BoxId self, const Replica& replica, const Replicator& replicator, const ShardPlan& plan) {
    // Until then the log may hold an earlier primary's verdict that has yet to take effect here.
    if (!replicator.epoch_has_committed()) return {};
    const auto& own = replica.fault();
    // A fault reported by a copy that had yet to learn of some verdict may be the very one that it settled.
    const LogIndex past_all_verdicts = std::max(replica.latest_verdict(), replicator.first_of_epoch());
    Verdict verdict{.park = own.has_value()};
    for (const Replicator::Follower& follower : replicator.followers()) {
        if (follower.fault && follower.knows_committed >= past_all_verdicts) {
            const Step theirs = *follower.fault;
            if (replica.executed() >= theirs.index || (own && own->step > theirs)) return {.must_rejoin = follower.box};
        }
        if (!own || !plan.find(follower.box)->complete) continue;
        if (follower.executed >= own->step.index || follower.fault > own->step) return {.must_rejoin = self};
        verdict.park &= follower.fault == own->step;
    }
    return verdict;
}

}  // namespace tandem
