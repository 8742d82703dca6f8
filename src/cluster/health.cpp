#include "cluster/health.hpp"

#include <fmt/format.h>

#include <array>
#include <set>

namespace tandem {
namespace {

constexpr std::size_t store_seats = 5;

void count_shard(const Map& map, ShardId shard, Health& health, std::set<BoxId>& awaited) {
    const ShardPlan& plan = map.shards[shard];
    std::size_t serving = 0;
    std::size_t complete = 0;
    for (const Member& member : plan.members) {
        const bool leads = plan.has_primary() && plan.primary() == member.box;
        ++(leads ? health.boxes[member.box].primaries : health.boxes[member.box].backups);
        if (!map.boxes[member.box].serves()) {
            awaited.insert(member.box);
            continue;
        }
        ++serving;
        complete += member.complete ? 1 : 0;
    }
    if (plan.phase == Phase::recovering) {
        for (const BoxId keeper : plan.keepers) {
            if (!map.boxes[keeper].serves()) awaited.insert(keeper);
        }
    }
    health.moving += plan.members.size() > copies_per_shard ? 1 : 0;
    health.spare_boxes = std::min<std::uint32_t>(health.spare_boxes, std::max<std::size_t>(complete, 1) - 1);
    if (complete >= copies_per_shard) {
        ++health.safe;
    } else if (complete > 0 && serving >= copies_per_shard) {
        ++health.degraded;
    } else {
        ++(std::ranges::binary_search(map.lost, shard) ? health.lost : health.stopped);
        health.halted.push_back(shard);
    }
}

// Commits need three boxes, and failovers a majority of the boxes and of the map store's seats.
std::size_t spare_by_numbers(std::size_t serving, std::size_t listed) {
    const std::size_t needed = std::max(copies_per_shard, listed / 2 + 1);
    return std::min(std::max(serving, needed) - needed, store_seats / 2);
}

void advise(const Map& map, std::size_t serving, Health& health) {
    std::vector<std::string>& advice = health.advice;
    if (serving < copies_per_shard)
        advice.emplace_back("Fewer than three boxes are up, so nothing commits. Start more.");
    if (health.lost > 0) {
        advice.push_back(fmt::format(
            "The disks of {} shards leave a hole in their logs. Bring back a newer disk, or run `tandem recover` to go "
            "on from the best that is left, which can lose acknowledged inputs.",
            health.lost));
    }
    if (!health.awaited.empty()) {
        std::vector<std::string_view> names;
        names.reserve(health.awaited.size());
        for (const BoxId box : health.awaited) names.emplace_back(map.boxes[box].name);
        advice.push_back(fmt::format(
            "{} shards are stopped and wait for {}. Start those boxes. If a disk is gone for good, name its box to "
            "`tandem recover`, which can lose acknowledged inputs.",
            health.stopped, fmt::join(names, ", ")));
    } else if (health.stopped > 0 && serving >= copies_per_shard) {
        advice.push_back(fmt::format("{} shards are starting or recovering. They need no help.", health.stopped));
    }
    if (health.degraded > 0) {
        advice.push_back(
            fmt::format("{} shards are being copied. Their acknowledgements wait for that.", health.degraded));
    }
    for (const Box& box : map.boxes) {
        if (box.state != BoxState::down) continue;
        advice.push_back(
            fmt::format("Box {} is down ({}). It rejoins by itself once it runs well; `tandem box remove` forgets it.",
                        box.name, box.incarnation == 0 ? "never started" : word_for(box.fault)));
    }
}

}  // namespace

Health health_of(const Map& map) {
    const auto serving = static_cast<std::size_t>(std::ranges::count_if(map.boxes, &Box::serves));
    const auto removed = static_cast<std::size_t>(std::ranges::count(map.boxes, BoxState::removed, &Box::state));
    Health health;
    health.boxes.resize(map.boxes.size());
    health.spare_boxes = static_cast<std::uint32_t>(spare_by_numbers(serving, map.boxes.size() - removed));
    std::set<BoxId> awaited;
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) count_shard(map, shard, health, awaited);
    health.awaited.assign(awaited.begin(), awaited.end());
    health.healthy = health.safe == map.shards.size();
    advise(map, serving, health);
    return health;
}

std::string_view word_for(BoxState state) {
    constexpr std::array names{"down", "up", "draining", "drained", "removed"};
    return names.at(static_cast<std::size_t>(state));
}

std::string_view word_for(BoxFault fault) {
    constexpr std::array names{"none", "silent", "restarted", "stuck disk", "stuck lane", "unreachable"};
    return names.at(static_cast<std::size_t>(fault));
}

}  // namespace tandem
