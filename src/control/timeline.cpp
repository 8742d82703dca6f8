#include "control/timeline.hpp"

#include <spdlog/spdlog.h>

#include "cluster/health.hpp"

namespace tandem {

namespace {

// A box that is down stays a member if there is none to take its place.
bool is_whole(const Map& map) {
    const auto counts = [&](const Member& member) { return member.complete && map.boxes[member.box].serves(); };
    return std::ranges::all_of(map.owning_shards(), [&](const ShardPlan& shard) {
        return std::cmp_greater_equal(std::ranges::count_if(shard.members(), counts), copies_per_shard);
    });
}

}  // namespace

std::vector<Milestone> Timeline::on_map(const MapPtr& map, WallTime now) {
    if (last_) {
        if (map->modules.current != last_->modules.current) {
            add({.at = now, .kind = "deployed", .text = fmt::format("module {} is deployed", map->modules.current)});
        }
        compare_boxes(*map, now);
        compare_copies(*map, now);
        for (Milestone& milestone : found_) milestone.map_version = map->version;
        if (map->version > last_->version + 1) found_.clear();
        if (map->founding != last_->founding) {
            add({.at = now, .kind = "founded", .text = "etcd was founded afresh", .map_version = map->founding});
        }
    }
    last_ = map;
    return std::exchange(found_, {});
}

void Timeline::compare_boxes(const Map& map, WallTime now) {
    for (std::size_t id = 0; id < map.boxes.size(); ++id) {
        const Box& box = map.boxes[id];
        const Box before = id < last_->boxes.size() ? last_->boxes[id] : Box{};
        const bool restarted = box.incarnation != before.incarnation;
        // An operator's change, such as a drain, leaves the time of the state before it in the map.
        const WallTime at = box.since > before.since ? box.since : now;
        if (before.serves() && (box.state == BoxState::down || restarted)) {
            const std::string_view why = word_for(restarted ? BoxFault::restarted : box.fault);
            add({at, "failover", box.name, fmt::format("{} was taken out: {}", box.name, why)});
        }
        if (box.state != BoxState::down && (box.state != before.state || restarted)) {
            const std::string state(word_for(box.state));
            add({at, state, box.name, fmt::format("{} is {}", box.name, state)});
        }
    }
}

void Timeline::compare_copies(const Map& map, WallTime now) {
    const bool whole = is_whole(map);
    // With spares a failover may leave three copies of everything, and is then repaired at once.
    if ((!whole || map.failovers != last_->failovers) && is_whole(*last_)) short_since_ = now;
    if (!whole || !short_since_) return;
    add({.at = now, .kind = "repaired", .text = "every shard has three complete copies", .took = now - *short_since_});
    short_since_.reset();
}

void Timeline::add(Milestone milestone) {
    spdlog::info("{}", milestone.text);
    found_.push_back(std::move(milestone));
}

}  // namespace tandem
