// A map whose shards are placed and born, and the steps that a coordinator would take on it.
#pragma once

#include <fmt/core.h>

#include "cluster/coordinator/changes.hpp"
#include "cluster/placement/shard_planner.hpp"

namespace tandem {

// Makes `edit`, then mends the shards and grants the petitions, all in one swap.
template <class Edit>
Map after(const Map& map, Edit&& edit, const std::vector<Petition>& petitions = {}, std::size_t scatter_width = 16) {
    Draft draft(map);
    edit(draft.edit());
    std::vector<bool> fit;
    for (const Box& box : draft.map().boxes) fit.push_back(box.serves());
    Placement placement(scatter_width);
    for (bool done = false; !done;) done = placement.follow(draft.map());
    ShardPlanner planner(draft, placement, fit);
    planner.mend_all(true);
    for (const Petition& petition : petitions) planner.grant(petition);
    return draft.map();
}

inline Map after_petitions(const Map& map, const std::vector<Petition>& petitions) {
    return after(
        map, [](Map& /*unchanged*/) {}, petitions);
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

inline Map placed_map(BoxId boxes, std::uint32_t shards, LaneId lanes = 1, std::size_t scatter_width = 16) {
    std::vector<Box> founders;
    for (BoxId box = 0; box < boxes; ++box) {
        founders.push_back(
            {fmt::format("b{}", box), "10.0.0.1", static_cast<std::uint16_t>(7000 + 4 * box), 1, BoxState::up});
    }
    std::vector<Petition> births;
    for (ShardId shard = 0; shard < shards; ++shard) births.push_back({Petition::Kind::born, shard, Epoch{1}});
    const Map unborn = after(
        first_map(founders, shards, lanes, "first"), [](Map& /*unchanged*/) {}, {}, scatter_width);
    return after_petitions(unborn, births);
}

}  // namespace tandem
