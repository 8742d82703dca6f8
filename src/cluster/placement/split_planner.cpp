#include "cluster/placement/split_planner.hpp"

#include <fmt/core.h>

#include <numeric>
#include <utility>

namespace tandem {
namespace {

// Shards keep pace with the nodes, a quarter more at a time, and up to what a new cluster of that size would get.
void follow_growth(Draft& draft) {
    const Map& map = draft.map();
    std::size_t boxes = 0;
    std::uint32_t nodes = 0;
    for (const Box& box : map.boxes) {
        if (!box.counts()) continue;
        if (box.equipment.nodes == 0) return;  // It has yet to say.
        ++boxes;
        nodes += box.equipment.nodes;
    }
    if (nodes == 0 || 4 * nodes < 5 * map.nodes_planned_for) return;
    Map& next = draft.edit();
    if (const std::uint64_t before = std::exchange(next.nodes_planned_for, nodes); before != 0) {
        const std::uint64_t in_proportion =
            std::max(next.shards_wanted, next.shard_count()) * std::uint64_t{nodes} / before;
        const std::uint64_t usual = usual_shard_count((nodes + boxes - 1) / boxes, boxes);
        next.shards_wanted = std::max(next.shards_wanted, static_cast<std::uint32_t>(std::min(in_proportion, usual)));
    }
}

// Each member that executes will find a half on its node, and three disks will have the files of both.
bool is_beside_its_parent(const Map& map, ShardId child) {
    const ShardId parent = map.parent_of(child);
    std::size_t shared = 0;
    for (const Member& member : map.shards[child].members()) {
        if (map.executes(child, member.box) && !map.executes(parent, member.box)) return false;
        const Member* const of_parent = map.shards[parent].find(member.box);
        shared += member.complete && of_parent != nullptr && of_parent->complete ? 1 : 0;
    }
    return shared >= copies_per_shard;
}

// A founding may have lost the map that made the splits. A parent that has logged its own then gives no snapshot until
// its child has saved, and so might never become sound.
bool may_have_split_already(const Map& map) {
    const auto last = static_cast<ShardId>(map.shards.size() - 1);
    return map.standbys != 0 && map.is_born_in_place(last) && map.child(last).founding != map.founding;
}

bool is_ready_for_a_round(const Map& map) {
    if (map.later.since_9.restore == RestoreStage::loading) return false;
    const auto is_sound = [&](const ShardPlan& plan) {
        return plan.primary() && map.boxes[*plan.primary()].serves() && plan.complete_count() >= copies_per_shard;
    };
    const auto is_whole = [](const ShardPlan& plan) { return plan.birth == Birth::whole; };
    for (ShardId standby = map.shard_count(); standby < map.shards.size(); ++standby) {
        if (map.is_born_in_place(standby) && !is_beside_its_parent(map, standby)) return false;
    }
    return map.later.set_back.empty() && !map.is_held() && std::ranges::all_of(map.shards, is_sound) &&
           std::ranges::all_of(map.owning_shards(), is_whole);
}

std::optional<Point> wish_of(const Map& map, const Layout& layout, ShardId shard) {
    const std::optional<SplitWish>& wish = map.shards[shard].wish;
    const Range range = layout.range_of(shard);
    if (!wish || wish->edition != layout.edition_of(shard) || wish->at == range.from || !range.contains(wish->at))
        return std::nullopt;
    return wish->at;
}

// Gives each standby its point. Shards that have asked go first, and then the widest, which are halved.
std::vector<ShardId> choose_parents(Map& map) {
    const Layout layout = map.layout();
    std::vector<ShardId> parents(layout.size());
    std::iota(parents.begin(), parents.end(), 0);
    std::ranges::stable_sort(parents, std::greater(), [&](ShardId shard) {
        return std::pair(wish_of(map, layout, shard).has_value(), layout.range_of(shard).width());
    });
    for (std::uint32_t place = 0; place < map.standbys; ++place) {
        const Range range = layout.range_of(parents[place]);
        const Point at = wish_of(map, layout, parents[place]).value_or(range.from + range.width() / 2);
        map.shards[layout.size() + place].wish = SplitWish{.at = at};
    }
    parents.resize(map.standbys);
    return parents;
}

// A split can be in the logs while one disk has its map, and a founding without that disk must make the same split
// again. So the choice is made here: the round goes on only once the standbys' members have this map on their disks.
void add_standbys(Draft& draft) {
    const Map& map = draft.map();
    const std::uint32_t count = map.shard_count();
    std::uint32_t wishes = 0;
    if (std::ranges::any_of(map.shards, [](const ShardPlan& plan) { return plan.wish.has_value(); })) {
        const Layout layout = map.layout();
        for (ShardId shard = 0; shard < count; ++shard) wishes += wish_of(map, layout, shard) ? 1 : 0;
    }
    const std::uint32_t wanted = std::min(std::max(map.shards_wanted, count + wishes), most_shards);
    // Few at a time: each child saves its state at once, and then moves.
    const auto boxes = static_cast<std::uint32_t>(std::ranges::count_if(map.boxes, &Box::serves));
    const std::uint32_t children = std::min({wanted - count, count, boxes, std::max(6U, boxes / 16)});
    if (children == 0) return;
    std::vector<LaneId> lanes;
    for (ShardId shard = 0; shard < count; ++shard) lanes.push_back(map.lane_of(shard));
    Map& next = draft.edit();
    next.standbys = children;
    next.shards.resize(count + children, {.birth = Birth::awaited});
    const std::vector<ShardId> parents = choose_parents(next);
    for (const ShardId parent : parents) next.later.since_9.children.push_back({parent, lanes[parent], next.founding});
}

void split_onto_standbys(Draft& draft) {
    Map& map = draft.edit();
    if (!map.shards.back().wish) choose_parents(map);  // Version 0.5.0 added these standbys.
    const Layout layout = map.layout();
    const std::uint32_t children = std::exchange(map.standbys, 0);
    for (ShardPlan& child : std::span(map.shards).last(children)) {
        const Point at = std::exchange(child.wish, std::nullopt).value_or(SplitWish{}).at;
        const ShardId parent = layout.shard_at(at);
        if (map.is_set_back(parent))
            map.later.set_back.push_back({layout.first_count() + static_cast<ShardId>(map.splits.size()), map.version});
        map.splits.push_back({parent, at});
        map.shards[parent].wish.reset();
    }
    draft.note(fmt::format("{} shards split, which makes {}", children, map.shard_count()));
}

}  // namespace

std::uint32_t usual_shard_count(std::size_t nodes_of_each_box, std::size_t boxes) {
    constexpr std::size_t fewest = 40;
    constexpr std::size_t nodes_per_shard = 4;
    const std::size_t for_each_box =
        std::max((nodes_of_each_box + nodes_per_shard - 1) / nodes_per_shard, (fewest + boxes - 1) / boxes);
    return static_cast<std::uint32_t>(std::min<std::size_t>(for_each_box * boxes, most_shards));
}

void plan_splits(Draft& draft) {
    follow_growth(draft);
    if (!is_ready_for_a_round(draft.map()) && !may_have_split_already(draft.map())) return;
    draft.map().standbys == 0 ? add_standbys(draft) : split_onto_standbys(draft);
}

}  // namespace tandem
