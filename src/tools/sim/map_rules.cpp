#include "tools/sim/map_rules.hpp"

#include "tools/sim/describe.hpp"

namespace tandem::sim {
namespace {

// Whether `after` still makes a claim ask the boxes that `before` did for each epoch from `from` on.
bool keeps_line_ups(const ShardPlan& before, const ShardPlan& after, Epoch from) {
    const auto boxes_in = [](const ShardPlan& plan, Epoch epoch) {
        std::set<BoxId> boxes;
        for (const LineUp& line_up : plan.line_ups) {
            if (line_up.since > epoch) break;
            boxes.clear();
            for (const Member& member : line_up.members) boxes.insert(member.box);
        }
        return boxes;
    };
    for (Epoch epoch = from; epoch <= before.epoch; epoch = next(epoch)) {
        if (boxes_in(before, epoch) != boxes_in(after, epoch)) return false;
    }
    return true;
}

const char* breach_of(const Map& old_map, const Map& new_map, const ShardPlan& before, const ShardPlan& after) {
    if (after.epoch < before.epoch) return "the epoch fell";
    if (after.led < before.led) return "the term fell";
    if (after.is_placed() && after.members().size() < copies_per_shard) return "it has too few members";
    if (!after.is_placed()) return before.is_placed() ? "it lost its line-ups" : nullptr;
    const Epoch first = after.line_ups.front().since;
    if (before.is_placed() && first > std::max(before.line_ups.front().since, epoch_of(after.led)))
        return "a line-up went before a later term had committed";
    if (before.is_placed() && !keeps_line_ups(before, after, first)) return "the members of an epoch changed";
    for (const Member& member : after.members()) {
        const Box& box = new_map.boxes[member.box];
        const bool restarted =
            member.box >= old_map.boxes.size() || old_map.boxes[member.box].incarnation != box.incarnation;
        if (restarted && after.epoch == before.epoch) return "a member restarted within an epoch";
        if (before.find(member.box) == nullptr && !box.serves()) return "a box that is down joined";
    }
    return nullptr;
}

}  // namespace

std::vector<std::string> breaches_of_rules(const Map& before, const Map& after) {
    std::vector<std::string> breaches;
    if (after.version != before.version + 1) breaches.emplace_back("the version did not rise by one");
    if (after.splits.size() < before.splits.size() ||
        !std::equal(before.splits.begin(), before.splits.end(), after.splits.begin()))
        breaches.emplace_back("a split was undone");
    const ShardPlan unborn;
    for (ShardId shard = 0; shard < after.shards.size(); ++shard) {
        const ShardPlan& old_plan = shard < before.shards.size() ? before.shards[shard] : unborn;
        const ShardPlan& new_plan = after.shards[shard];
        if (const char* breach = breach_of(before, after, old_plan, new_plan)) {
            breaches.push_back(fmt::format("shard {} went from ({}) to ({}): {}", shard, describe_plan(old_plan),
                                           describe_plan(new_plan), breach));
        }
    }
    return breaches;
}

std::set<BoxId> boxes_replaced(const Map& before, const Map& after) {
    std::set<BoxId> replaced;
    for (ShardId shard = 0; shard < before.shards.size(); ++shard) {
        const auto is_new = [&](Member member) { return !before.shards[shard].names(member.box); };
        if (std::ranges::none_of(after.shards[shard].members(), is_new)) continue;
        for (const BoxId box : after.shards[shard].former) {
            if (after.boxes[box].state == BoxState::down) replaced.insert(box);
        }
    }
    return replaced;
}

}  // namespace tandem::sim
