// Decides each shard's members. One draft raises a shard's epoch at most once, and only when it must, because each
// raise makes the shard's joiners start again. Call its steps in the order in which they are declared.
#pragma once

#include <vector>

#include "cluster/lane_report.hpp"
#include "cluster/map/draft.hpp"
#include "cluster/placement/placement.hpp"

namespace tandem {

class ShardPlanner {
public:
    // `fit` says, by BoxId, which boxes are known to be alive and may be given new work.
    ShardPlanner(Draft& draft, const Placement& placement, std::vector<bool> fit);

    // Takes restarted and dead boxes out of their shards, promotes, and adds joiners. Shards that have never been
    // placed are left alone unless `place_new`.
    void mend_all(bool place_new);
    void grant(const Petition& petition);
    // One paced round of moves towards the placement. A move adds the new copy before it drops the old one.
    // Only a drain is urgent: any other move waits until the boxes at both its ends have `rested`.
    void move_some(std::size_t per_box, const std::vector<bool>& rested);

private:
    using Triple = boost::container::static_vector<BoxId, copies_per_shard>;

    [[nodiscard]] bool serves(BoxId box) const { return draft_.map().boxes[box].serves(); }
    [[nodiscard]] bool restarted(BoxId box) const;
    [[nodiscard]] bool untouched(ShardId shard) const;
    [[nodiscard]] bool is_drained_from(const ShardPlan& plan) const;
    [[nodiscard]] Triple target_of(ShardId shard) const;

    void mend(ShardId shard, ShardPlan plan, bool must_raise);
    void mend_unborn(ShardId shard, ShardPlan& plan) const;
    void mend_running(ShardId shard, ShardPlan& plan, bool lost_primary);
    void mend_recovering(ShardId shard, ShardPlan& plan) const;
    void add_joiners(ShardId shard, ShardPlan& plan, std::size_t wanted) const;
    void promote(ShardPlan& plan);
    void mark_complete(const Petition& petition);
    void reroute_copy(ShardId shard, BoxId joiner);
    void finish_move(ShardId shard, const Triple& target);

    Draft& draft_;
    const Placement& placement_;
    std::vector<bool> fit_;
    std::vector<std::size_t> primaries_;  // By BoxId.
};

}  // namespace tandem
