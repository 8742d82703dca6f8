// Decides each shard's members. Call its steps in the order in which they are declared.
#pragma once

#include <vector>

#include "cluster/map/draft.hpp"
#include "cluster/placement/placement.hpp"
#include "cluster/tuning.hpp"

namespace tandem {

class ShardPlanner {
public:
    // `fit` says, by BoxId, which boxes are known to be alive and may be given new work.
    ShardPlanner(Draft& draft, const Placement& placement, std::vector<bool> fit, const ClusterTuning& tuning,
                 WallTime time);

    // That box is to get no copy in place of one that is down, unless a shard would have fewer than three without it.
    void note_lack_of_room(BoxId id) { lacks_room_[id] = true; }
    // All that is urgent: opens an epoch for each restart, drops boxes that are down, takes back those that have
    // returned, and adds joiners where fewer than three are left. Shards that have never been placed are left alone
    // unless `place_new`.
    void mend_all(bool place_new);
    void grant(const Petition& petition);
    // For a shard that cannot commit. It gets a joiner at once, and does not wait for a lost member to return.
    void reinforce(ShardId shard);
    // One paced round of moves towards the placement. Three complete copies stay throughout each.
    void move_some();

private:
    [[nodiscard]] const Box& box(BoxId id) const { return draft_.map().boxes[id]; }
    [[nodiscard]] bool restarted(BoxId id) const { return box(id).incarnation != draft_.base().boxes[id].incarnation; }
    [[nodiscard]] Duration age_of(WallTime time) const { return std::chrono::abs(time_ - time); }
    [[nodiscard]] std::size_t member_limit() const { return draft_.map().member_limit(); }
    [[nodiscard]] BoxId home_of(ShardId shard) const;
    [[nodiscard]] Members target_of(ShardId shard) const;
    [[nodiscard]] Members mended(ShardId shard, const ShardPlan& plan) const;
    [[nodiscard]] bool is_its_zone_returning(BoxId id) const;
    [[nodiscard]] bool awaits_a_return(const ShardPlan& plan) const;
    [[nodiscard]] bool is_slow_to_repair(const ShardPlan& plan) const;
    [[nodiscard]] bool slow_repairs_share_a_box() const;
    template <class Suits>
    void take_in_order(ShardId shard, Members& members, std::size_t wanted, Suits&& suits) const;
    [[nodiscard]] Members usual_members(ShardId shard, std::size_t wanted) const;
    template <class Suits>
    void fill(ShardId shard, Members& members, std::size_t wanted, Suits&& suits) const;
    [[nodiscard]] std::size_t in_zone_of(BoxId id, const Members& members) const;
    void take_back(ShardId shard, BoxId id, Members& members) const;

    void add_joiners(ShardId shard, Members& members, std::size_t wanted) const;
    void rank_members(ShardId shard, ShardPlan& plan) const;
    void mend(ShardId shard);
    [[nodiscard]] Members::const_iterator next_to_join(const Members& target, const Members& members) const;
    void move(ShardId shard, std::vector<std::size_t>& copying);
    void store(ShardId shard, ShardPlan plan);

    Draft& draft_;
    const Placement& placement_;
    std::vector<bool> fit_;
    std::vector<bool> lacks_room_;
    const ClusterTuning& tuning_;
    WallTime time_;
    bool has_bottleneck_ = false;
};

}  // namespace tandem
