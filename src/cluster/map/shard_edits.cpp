#include "cluster/map/shard_edits.hpp"

#include "base/planted.hpp"
#include "cluster/map/branching.hpp"

namespace tandem {

void open_epoch(ShardPlan& plan, const Members& members, WallTime time) {
    plan.epoch = next(plan.epoch);
    LineUp line_up{plan.epoch, members};
    if (std::ranges::is_permutation(members, plan.members(), {}, &Member::box, &Member::box)) return;
    for (const Member& member : plan.members()) {
        if (member.has_held) plan.former.push_back(member.box);
    }
    std::erase_if(plan.former, [&](BoxId box) { return line_up.find(box) != nullptr; });
    plan.line_ups.push_back(std::move(line_up));
    plan.changed = time;
}

void record(ShardPlan& plan, const Petition& petition) {
    const Epoch epoch = epoch_of(petition.term);
    if (!plan.is_placed() || petition.term < plan.led || epoch > plan.epoch || epoch < plan.forked) return;
    plan.led = petition.term;
    if (petition.is_whole) plan.birth = Birth::whole;
    if (petition.wish && (!plan.wish || plan.wish->edition < petition.wish->edition)) plan.wish = petition.wish;
    if (epoch == plan.epoch) {
        for (Member& member : plan.line_ups.back().members) {
            member.complete = std::ranges::count(petition.complete, member.box) > 0;
            member.has_held = member.has_held || member.complete;
        }
    }
    if (!petition.is_settled) return;
    if (TANDEM_PLANTED("late-removal-keeps-newest"))
        plan.line_ups.erase(plan.line_ups.begin(), plan.line_ups.end() - 1);
    while (plan.line_ups.size() > 1 && plan.line_ups[1].since <= epoch) plan.line_ups.erase(plan.line_ups.begin());
    plan.line_ups.front().since = std::max(plan.line_ups.front().since, epoch);
}

std::vector<BoxId> last_holders(const Map& map, const ShardPlan& plan) {
    const auto has_copy = [&](Member member) { return member.has_held && map.boxes[member.box].serves(); };
    if (std::ranges::any_of(plan.members(), has_copy)) return {};
    std::vector<BoxId> holders = plan.former;
    std::erase_if(holders, [&](BoxId box) { return map.boxes[box].state != BoxState::down; });
    return holders;
}

void fork_history(Map& map, ShardId shard) {
    ShardPlan& plan = map.shards[shard];
    plan.forked = plan.epoch = next(plan.epoch);
    plan.may_lose = false;
    const bool is_reseeded = plan.birth == Birth::awaited;
    if (shard >= map.first_shard_count() && shard < map.shard_count() && !is_reseeded) plan.birth = Birth::orphaned;
    std::erase(map.lost, shard);
    if (shard >= map.shard_count()) return;
    branch_at_loss(map);
    const auto set_back = [&](ShardId id) {
        std::erase_if(map.later.set_back, [&](const SetBack& earlier) { return earlier.shard == id; });
        map.later.set_back.push_back({id, map.version});
    };
    set_back(shard);
    // The shard may have lost its switch, so a deploy ends only when a gateway has asked every shard again.
    if (!map.modules.deploying.empty()) map.modules.began = map.version;
    // Its child may get its half before this shard has caught up.
    const ShardId child = map.layout().edition_of(shard);
    if (child > shard && map.shards[child].birth == Birth::awaited) set_back(child);
}

}  // namespace tandem
