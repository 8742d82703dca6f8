#include "tools/sim/map_rules.hpp"

#include "tools/sim/describe.hpp"

namespace tandem::sim {
namespace {

struct Step {
    const Map& old_map;
    const Map& new_map;
    const ShardPlan& before;
    const ShardPlan& after;

    [[nodiscard]] bool raised() const { return after.epoch > before.epoch; }
    [[nodiscard]] bool restarted(BoxId box) const {
        return box >= old_map.boxes.size() || old_map.boxes[box].incarnation != new_map.boxes[box].incarnation;
    }
    [[nodiscard]] bool stayed_complete(BoxId box) const {
        return before.find(box) != nullptr && before.find(box)->complete && !restarted(box);
    }
    [[nodiscard]] bool may_forget(BoxId box) const {
        return after.is_keeper(box) || before.phase == Phase::unborn || after.complete_count() >= copies_per_shard ||
               new_map.boxes[box].state == BoxState::removed;
    }
};

const char* breach_by_members(const Step& step) {
    const auto& [old_map, new_map, before, after] = step;
    for (const Member& member : before.members) {
        const bool left = after.find(member.box) == nullptr || step.restarted(member.box);
        if (left && !step.raised()) return "a member left or restarted within an epoch";
        if (left && !step.may_forget(member.box)) return "a member left without keeping its files";
    }
    for (const Member& member : after.members) {
        const bool recovered =
            before.phase == Phase::recovering && before.find(member.box) != nullptr && !step.restarted(member.box);
        if (member.complete && step.raised() && !step.stayed_complete(member.box) && !recovered) {
            return "a copy entered an epoch as complete without having been so";
        }
        if (before.find(member.box) == nullptr && !new_map.boxes[member.box].serves())
            return "a box that is down joined";
    }
    const bool keepers_kept = std::ranges::all_of(before.keepers, [&](BoxId box) { return step.may_forget(box); });
    return keepers_kept ? nullptr : "a keeper was let go before three members were complete";
}

const char* breach_of(const Step& step) {
    const auto& [old_map, new_map, before, after] = step;
    if (after.epoch < before.epoch) return "the epoch fell";
    if (step.raised() && new_map.epoch_version != new_map.version) return "epoch_version did not follow";
    if (before.phase != Phase::unborn && after.phase == Phase::unborn) return "a born shard became unborn";
    const bool birth = before.phase == Phase::unborn && after.phase == Phase::running;
    const bool same_members = std::ranges::equal(before.members, after.members, {}, &Member::box, &Member::box);
    if (!step.raised() && (!same_members || (before.phase != after.phase && !birth)))
        return "it changed within an epoch";
    const bool new_primary = after.has_primary() && (!before.has_primary() || before.primary() != after.primary());
    if (new_primary && after.reign != after.epoch) return "a new primary has no new reign";
    return breach_by_members(step);
}

}  // namespace

std::vector<std::string> breaches_of_rules(const Map& before, const Map& after) {
    std::vector<std::string> breaches;
    if (after.version != before.version + 1) breaches.emplace_back("the version did not rise by one");
    for (ShardId shard = 0; shard < after.shards.size(); ++shard) {
        const Step step{before, after, before.shards[shard], after.shards[shard]};
        if (const char* breach = breach_of(step)) {
            breaches.push_back(fmt::format("shard {} went from ({}) to ({}): {}", shard, describe_plan(step.before),
                                           describe_plan(step.after), breach));
        }
    }
    return breaches;
}

}  // namespace tandem::sim
