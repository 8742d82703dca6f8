#include "replication/verdict.hpp"

namespace tandem {

Verdict judge_faults(BoxId self, const Replica& replica, const Replicator& replicator, const ShardPlan& plan) {
    // Until then the log may hold an earlier primary's verdict that has yet to take effect here.
    if (!replicator.epoch_has_committed()) return {};
    const auto& own = replica.fault();
    Verdict verdict{.park = own.has_value()};
    for (const Replicator::Follower& follower : replicator.followers()) {
        if (follower.fault && !replica.has_verdict_on(*follower.fault)) {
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
