#include "cluster/map/shard_edits.hpp"

#include "base/check.hpp"
#include "base/rare.hpp"

namespace tandem {

void dismiss(ShardPlan& plan, BoxId box) {
    const auto member = std::ranges::find(plan.members, box, &Member::box);
    if (member == plan.members.end()) return;
    const bool was_complete = member->complete;
    plan.members.erase(member);
    if (plan.phase == Phase::unborn) return;
    // Whoever was complete last comes first, since its disk is the best place to recover on.
    if (was_complete) {
        std::erase(plan.keepers, box);
        plan.keepers.insert(plan.keepers.begin(), box);
    } else if (!plan.is_keeper(box)) {
        plan.keepers.push_back(box);
    }
}

void make_primary(ShardPlan& plan, BoxId box) {
    const auto member = std::ranges::find(plan.members, box, &Member::box);
    TANDEM_CHECK(member != plan.members.end() && member->complete);
    std::iter_swap(plan.members.begin(), member);
}

void settle(ShardPlan& plan) {
    if (plan.phase != Phase::running) return;
    const auto complete = std::ranges::find(plan.members, true, &Member::complete);
    if (complete != plan.members.end()) return make_primary(plan, complete->box);
    TANDEM_RARE("map: no complete member is left");
    while (!plan.members.empty()) dismiss(plan, plan.members.front().box);
    plan.phase = Phase::recovering;
}

void release_keepers(ShardPlan& plan) {
    if (plan.complete_count() < copies_per_shard) return;
    plan.keepers.clear();
    plan.forced = false;
}

void open_epoch(Map& map, ShardId shard, ShardPlan plan) {
    const ShardPlan& before = map.shards[shard];
    const bool same_reign =
        before.phase == Phase::running && plan.phase == Phase::running && before.primary() == plan.primary();
    plan.epoch = next(before.epoch);
    if (!same_reign) plan.reign = plan.epoch;
    release_keepers(plan);
    map.shards[shard] = std::move(plan);
    map.epoch_version = map.version;
    std::erase(map.lost, shard);
}

}  // namespace tandem
