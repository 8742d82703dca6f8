// The changes that add boxes, take them away, or go on without them.
#include <fmt/format.h>

#include <limits>
#include <utility>

#include "base/hash.hpp"
#include "base/protocol_11.hpp"
#include "cluster/coordinator/making.hpp"
#include "cluster/health.hpp"
#include "cluster/map/branching.hpp"
#include "cluster/map/shard_edits.hpp"

namespace tandem::change {
namespace {

constexpr int ports_per_box = 4;

std::string no_such_box(const std::string& name) {
    return fmt::format("there is no box named {}; `tandem status` lists them", name);
}

void part_from(Map& map, const std::vector<BoxId>& gone) {
    Parting& parting = map.later.since_9.parting;
    map.since_10().former_origin = map.latest_origin();
    // Every attempt gets an origin of its own, since that names the new cluster's keys in an operator's etcd.
    parting.origin = hash64(wire::encode(map.boxes) + wire::encode(map.version), map.latest_origin());
    parting.recovery = map.later.since_9.recoveries;
    parting.left.insert(parting.left.end(), gone.begin(), gone.end());
    // Fewer boxes can commit nothing until the operator adds some.
    const auto is_left = [](const Box& box) { return box.state != BoxState::removed; };
    parting.is_held = std::cmp_greater_equal(std::ranges::count_if(map.boxes, is_left), copies_per_shard);
    branch_at_loss(map);
    // The majority may go on with any shard, however whole that is here.
    for (ShardId shard = 0; shard < map.shard_count(); ++shard) {
        const ShardPlan& plan = map.shards[shard];
        if (plan.is_placed() && last_holders(map, plan).empty()) fork_history(map, shard);
    }
}

void mark_removed(Map& map, BoxId box) {
    map.boxes[box].state = BoxState::removed;
    if (map.protocol >= since::guarded_erasures) map.since_11().exposed_boxes.push_back({box});
}

}  // namespace

Refusal make(Map& map, const AddBox& add) {
    if (add.name.empty() || add.address.empty() || std::max(add.name.size(), add.address.size()) > longest_text) {
        return fmt::format("a box needs a name and an address of 1 to {} bytes", longest_text);
    }
    if (add.zone.size() > longest_text) return fmt::format("a zone's name has {} bytes at most", longest_text);
    if (const auto known = find_box(map, add.name)) {
        // A repeat is made like any change, so that it too is confirmed only once the map is saved.
        const Box& box = map.boxes[*known];
        if (box.address == add.address && box.port == add.port && box.zone == add.zone) return std::nullopt;
        return fmt::format("there is already a box named {}", add.name);
    }
    if (map.boxes.size() >= std::numeric_limits<BoxId>::max()) return "the cluster has used up its box numbers";
    for (const Box& box : map.boxes) {
        if (box.state != BoxState::removed && box.address == add.address &&
            std::abs(box.port - add.port) < ports_per_box) {
            return fmt::format("box {} uses ports {} to {} of that address", box.name, box.port,
                               box.port + ports_per_box - 1);
        }
    }
    map.boxes.push_back({.name = add.name, .address = add.address, .port = add.port, .zone = add.zone});
    return std::nullopt;
}

Refusal make(Map& map, const MoveBox& move) {
    if (move.box >= map.boxes.size() || map.has_removed(move.box)) return "there is no such box";
    if (move.zone.size() > longest_text) return fmt::format("a zone's name has {} bytes at most", longest_text);
    map.boxes[move.box].zone = move.zone;
    return std::nullopt;
}

Refusal make(Map& map, const DrainBox& drain) {
    const auto id = find_box(map, drain.name);
    if (!id) return no_such_box(drain.name);
    Box& box = map.boxes[*id];
    if (box.state == BoxState::down) return fmt::format("box {} is down, so there is nothing to drain", box.name);
    if (box.state != BoxState::up) return std::nullopt;
    if (std::cmp_less_equal(std::ranges::count(map.boxes, BoxState::up, &Box::state), copies_per_shard)) {
        return fmt::format("draining {} would leave fewer than three boxes up; add a box first", box.name);
    }
    box.state = BoxState::draining;
    return std::nullopt;
}

Refusal make(Map& map, const RemoveBox& remove) {
    const auto id = find_box(map, remove.name);
    if (!id) return no_such_box(remove.name);
    if (map.boxes[*id].serves()) return fmt::format("box {} still serves; drain it first", remove.name);
    if (std::ranges::any_of(map.shards, [&](const ShardPlan& plan) { return plan.lists(*id); })) {
        return fmt::format("shards may still need the disk of {}; wait for their repair, or use `tandem recover`",
                           remove.name);
    }
    mark_removed(map, *id);
    return std::nullopt;
}

Refusal make(Map& map, const Release& release) {
    if (release.recovery != map.parting().recovery) return "another recovery came in between";
    map.later.since_9.parting.is_held = false;
    return std::nullopt;
}

Refusal make(Map& map, const Recover& recover) {
    std::vector<BoxId> gone;
    for (const std::string& name : recover.gone) {
        const auto id = find_box(map, name);
        if (!id) return no_such_box(name);
        if (std::ranges::count(gone, *id) == 0) gone.push_back(*id);
    }
    if (gone.empty() && map.lost.empty()) return "no shard is lost, and no box was named as gone";
    const bool names_a_majority = is_a_majority(map, gone);
    for (const BoxId box : gone) mark_removed(map, box);
    if (!gone.empty()) map.history = map.version;
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
        ShardPlan& plan = map.shards[shard];
        const bool is_lost = std::ranges::binary_search(map.lost, shard);
        if (is_lost) fork_history(map, shard);
        plan.may_lose =
            !is_lost && (plan.may_lose || std::ranges::any_of(gone, [&](BoxId box) { return plan.lists(box); }));
    }
    if (gone.empty()) return std::nullopt;
    ++map.later.since_9.recoveries;
    if (names_a_majority) part_from(map, gone);
    return std::nullopt;
}

}  // namespace tandem::change
