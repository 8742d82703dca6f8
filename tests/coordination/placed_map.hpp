// A map whose shards are placed and born, and the steps that a coordinator would take on it.
#pragma once

#include <fmt/core.h>

#include "cluster/coordinator/changes.hpp"
#include "cluster/placement/shard_planner.hpp"

namespace tandem {

// Makes `edit`, then mends the shards, grants the petitions and, at a later time, moves some, all in one swap.
template <class Edit>
Map after(const Map& map, Edit&& edit, const std::vector<Petition>& petitions = {}, std::size_t scatter_width = 24,
          std::optional<Duration> moves_at = std::nullopt) {
    Draft draft(map);
    edit(draft.edit());
    std::vector<bool> fit;
    for (const Box& box : draft.map().boxes) fit.push_back(box.serves());
    Placement placement(scatter_width);
    for (bool done = false; !done;) done = placement.follow(draft.map());
    const ClusterTuning tuning;
    ShardPlanner planner(draft, placement, fit, tuning, WallTime(moves_at.value_or(Duration{})));
    planner.mend_all(true);
    for (const Petition& petition : petitions) planner.grant(petition);
    if (moves_at) planner.move_some();
    return draft.map();
}

inline Map after_petitions(const Map& map, const std::vector<Petition>& petitions) {
    return after(
        map, [](Map& /*unchanged*/) {}, petitions);
}

// Each shard's home, or else its first member, has won a term of the present epoch, and every member is complete.
inline Map after_settling(const Map& map) {
    std::vector<Petition> petitions;
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
        const ShardPlan& plan = map.shards[shard];
        const BoxId primary = plan.find(plan.home) != nullptr ? plan.home : plan.members().front().box;
        Petition& petition =
            petitions.emplace_back(Petition{shard, term_of(plan.epoch, 1, primary), false, false, true});
        for (const Member& member : plan.members()) petition.complete.push_back(member.box);
    }
    return after_petitions(map, petitions);
}

inline Map after_moves(const Map& map, Duration time) {
    return after(
        map, [](Map& /*unchanged*/) {}, {}, 24, time);
}

inline Map after_deaths(const Map& map, const std::vector<BoxId>& boxes) {
    return after(map, [&](Map& next) {
        for (const BoxId box : boxes) next.boxes[box].state = BoxState::down;
    });
}

inline Map after_restart(const Map& map, BoxId box) {
    return after(map, [&](Map& next) {
        ++next.boxes[box].incarnation;
        next.boxes[box].state = BoxState::up;
    });
}

inline Map placed_map(BoxId boxes, std::uint32_t shards, LaneId lanes = 1, std::size_t scatter_width = 24,
                      BoxId zones = 0) {
    std::vector<Box> founders;
    for (BoxId box = 0; box < boxes; ++box) {
        founders.push_back(
            {fmt::format("b{}", box), "10.0.0.1", static_cast<std::uint16_t>(7000 + 4 * box), 1, BoxState::up});
        if (zones > 0) founders.back().zone = fmt::format("z{}", box % zones);
    }
    const Map unborn = after(
        first_map(founders, shards, lanes, "first"), [](Map& /*unchanged*/) {}, {}, scatter_width);
    return after_settling(unborn);
}

}  // namespace tandem
