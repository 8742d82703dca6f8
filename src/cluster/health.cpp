#include "cluster/health.hpp"

#include <fmt/format.h>

#include <array>
#include <map>
#include <set>
#include <utility>

#include "cluster/map/offered_protocol.hpp"

#include "base/protocol_12.hpp"
#include "cluster/map/shard_edits.hpp"
#include "cluster/tuning.hpp"

namespace tandem {
namespace {

constexpr std::size_t store_seats = 5;

// How many more of its boxes can fail before no claim can hear enough of every line-up. Negative if that is so now.
// A box that has restarted does not count until a later term is safe, since its disk may be an old one.
int slack_of(const Map& map, const ShardPlan& plan) {
    int slack = static_cast<int>(faulty_at_once);
    for (const LineUp& line_up : plan.line_ups) {
        const auto missing = std::ranges::count_if(line_up.members, [&](const Member& member) {
            const bool may_have_restarted = member.has_held && !member.complete && line_up.since < plan.epoch;
            return !map.boxes[member.box].serves() || may_have_restarted;
        });
        slack = std::min(slack, static_cast<int>(faulty_at_once) - static_cast<int>(missing));
    }
    return slack;
}

// By BoxId. A box that returns with an empty or old disk records that before it can complete any copy. Until then, a
// claim after a blackout would take the loss for a new one (replication/repair/lost_entries.hpp).
std::vector<bool> find_proven_disks(const Map& map) {
    std::vector<bool> is_proven(map.boxes.size());
    if (map.protocol < since::voters_judge_their_disks) return is_proven;  // Each copy must then be complete itself.
    for (const ShardPlan& plan : map.shards) {
        for (const Member& member : plan.members()) is_proven[member.box] = is_proven[member.box] || member.complete;
    }
    return is_proven;
}

// How many disks a blackout may take before a claim counts three bad ones in some line-up, and stops its shard.
std::size_t spare_disks(const Map& map) {
    const std::vector<bool> is_proven = find_proven_disks(map);
    const auto may_be_bad = [&](Member member) {
        const Box& box = map.boxes[member.box];
        const bool has_returned = member.has_held || box.strikes > 0;  // A new box has had nothing to lose.
        return box.serves() && has_returned && !member.complete && !is_proven[member.box];
    };
    std::size_t most_bad = 0;
    for (const ShardPlan& plan : map.shards) {
        for (const LineUp& line_up : plan.line_ups)
            most_bad = std::max<std::size_t>(most_bad, std::ranges::count_if(line_up.members, may_be_bad));
    }
    return faulty_at_once - std::min(most_bad, faulty_at_once);
}

void count_shard(const Map& map, ShardId shard, std::size_t members_wanted, Health& health, std::set<BoxId>& awaited) {
    const ShardPlan& plan = map.shards[shard];
    std::size_t serving = 0;
    std::size_t complete = 0;
    for (const Member& member : plan.members()) {
        ++(plan.primary() == member.box ? health.boxes[member.box].primaries : health.boxes[member.box].backups);
        if (!map.boxes[member.box].serves()) continue;
        ++serving;
        complete += member.complete ? 1 : 0;
    }
    const int slack = std::min(slack_of(map, plan), static_cast<int>(complete) - 1);
    health.spare_boxes = std::min<std::uint32_t>(health.spare_boxes, std::max(slack, 0));
    health.moving += complete >= copies_per_shard && (complete < serving || serving > map.members_per_shard()) ? 1 : 0;
    const bool is_lost = std::ranges::binary_search(map.lost, shard);
    // A term of this epoch has committed, so the claim that the line-ups call for has been made.
    const bool can_be_led = slack >= 0 || (complete > 0 && epoch_of(plan.led) == plan.epoch);
    if (is_lost || map.is_set_back(shard) || !can_be_led || serving < copies_per_shard) {
        ++(is_lost ? health.lost : health.stopped);
        health.halted.push_back(shard);
        for (const BoxId box : last_holders(map, plan)) awaited.insert(box);
        for (const LineUp& line_up : plan.line_ups) {
            for (const Member& member : line_up.members) {
                if (map.boxes[member.box].state == BoxState::down) awaited.insert(member.box);
            }
        }
    } else {
        ++(std::cmp_equal(slack, faulty_at_once) ? health.safe : health.degraded);
    }
    health.without_spare += complete < members_wanted && members_wanted > copies_per_shard ? 1 : 0;
}

// For each shard, once every box is up.
std::size_t members_wanted_in(const Map& map) {
    std::map<std::string_view, std::size_t> taken;
    const auto uncrowded = static_cast<std::size_t>(std::ranges::count_if(map.boxes, [&](const Box& box) {
        return box.counts() && (box.zone.empty() || taken[box.zone]++ < faulty_at_once);
    }));
    const auto counted = static_cast<std::size_t>(std::ranges::count_if(map.boxes, &Box::counts));
    return std::min({map.members_per_shard(), counted, std::max(uncrowded, five_members)});
}

// A zone may hold two of a shard's members, and less than half of the boxes.
bool can_lose_a_zone(const Map& map) {
    std::map<std::string_view, std::size_t> sizes;
    for (const Box& box : map.boxes) {
        if (box.serves()) ++sizes[box.zone];
    }
    const auto counted = static_cast<std::size_t>(std::ranges::count_if(map.boxes, &Box::counts));
    const auto serving = static_cast<std::size_t>(std::ranges::count_if(map.boxes, &Box::serves));
    return !sizes.empty() && !sizes.contains("") && std::ranges::all_of(sizes, [&](const auto& zone) {
        const std::size_t left = serving - zone.second;
        const auto is_there = [&](const Member& member) { return map.boxes[member.box].zone == zone.first; };
        return left >= copies_per_shard && 2 * left > counted &&
               std::ranges::all_of(map.shards, [&](const ShardPlan& plan) {
                   return std::cmp_less_equal(std::ranges::count_if(plan.members(), is_there), faulty_at_once);
               });
    });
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
    if (map.is_held()) {
        advice.emplace_back(
            "A recovery has made this a new cluster. Nothing runs, and inputs get 503, until `tandem release`. First "
            "make sure that the boxes which it named are off.");
    }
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
    if (const auto [newest, behind] = survey_programs(map); newest > map.protocol) {
        advice.push_back(
            behind.empty()
                ? "Every box has the new program. Run `tandem upgrade` once you are sure that none need go back."
                : fmt::format("An upgrade is under way. Still to be restarted with the new program: {}.",
                              fmt::join(behind, ", ")));
    }
    std::map<std::string_view, std::size_t> zones;
    for (const Box& box : map.boxes) {
        if (box.serves() && !box.zone.empty()) ++zones[box.zone];
    }
    for (const auto& [zone, size] : zones) {
        if (2 * size >= serving && zones.size() > 1)
            advice.push_back(fmt::format("Zone {} has half the boxes or more, so losing it stops the cluster.", zone));
    }
    for (const Box& box : map.boxes) {
        if (box.state != BoxState::down) continue;
        advice.push_back(
            fmt::format("Box {} is down ({}). It rejoins by itself once it runs well; `tandem box remove` forgets it.",
                        box.name, box.incarnation == 0 ? "never started" : word_for(box.fault)));
    }
}

}  // namespace

ProgramSurvey survey_programs(const Map& map) {
    ProgramSurvey survey{map.protocol};
    for (const Box& box : map.boxes) {
        const Protocol newest = newest_protocol_of(box.equipment);
        if (box.counts() && can_run(newest, map.protocol)) survey.newest = std::max(survey.newest, newest);
    }
    for (const Box& box : map.boxes) {
        // A drained box may be started again, or be in the middle of its restart.
        const bool may_serve = box.counts() || (box.incarnation != 0 && box.state != BoxState::removed);
        if (may_serve && survey.newest > map.protocol && newest_protocol_of(box.equipment) != survey.newest)
            survey.behind.push_back(box.name);
    }
    return survey;
}

Health health_of(const Map& map) {
    const auto serving = static_cast<std::size_t>(std::ranges::count_if(map.boxes, &Box::serves));
    const auto counted = static_cast<std::size_t>(std::ranges::count_if(map.boxes, &Box::counts));
    Health health;
    health.boxes.resize(map.boxes.size());
    health.spare_boxes = static_cast<std::uint32_t>(std::min(spare_by_numbers(serving, counted), spare_disks(map)));
    std::set<BoxId> awaited;
    const std::size_t members_wanted = members_wanted_in(map);
    for (ShardId shard = 0; shard < map.shard_count(); ++shard)
        count_shard(map, shard, members_wanted, health, awaited);
    health.awaited.assign(awaited.begin(), awaited.end());
    health.healthy = health.safe == map.shard_count();
    health.can_lose_zone = health.healthy && can_lose_a_zone(map);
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
