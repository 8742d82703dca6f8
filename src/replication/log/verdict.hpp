// Decides what a failed handler means. A process is parked only if every complete copy failed at the same step;
// otherwise the fault lies with the copy that failed, and that copy joins again.
#pragma once

#include "replication/log/replicator.hpp"

namespace tandem {

struct Verdict {
    bool park = false;
    std::optional<BoxId> must_rejoin;
};

Verdict judge_faults(BoxId self, const Replica& replica, const Replicator& replicator, const ShardPlan& plan);

}  // namespace tandem
