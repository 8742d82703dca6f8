#include "cluster/placement/placement.hpp"

#include <tuple>

#include "base/box_ids.hpp"
#include "cluster/liveness/ring.hpp"

namespace tandem {
namespace {

constexpr std::size_t pairs_per_call = 250'000;  // Of a shard and a box.

}  // namespace

Placement::Placement(std::size_t scatter_width)
    : ring_count_(std::max<std::size_t>(1, scatter_width / (2 * copies_per_shard))) {}

std::vector<Placement::Slot> Placement::slots_in(const Map& map) {
    constexpr unsigned most_slots = 8;
    const auto has_joined = [](const Box& box) { return box.incarnation != 0 && box.state != BoxState::removed; };
    unsigned fewest_nodes = std::numeric_limits<std::uint16_t>::max();
    for (const Box& box : map.boxes) {
        if (has_joined(box) && box.equipment.nodes != 0)
            fewest_nodes = std::min<unsigned>(fewest_nodes, box.equipment.nodes);
    }
    std::vector<Slot> slots;
    for (const BoxId id : box_ids(map.boxes.size())) {
        if (!has_joined(map.boxes[id])) continue;
        const unsigned count =
            std::clamp((map.boxes[id].equipment.nodes + fewest_nodes / 2) / fewest_nodes, 1U, most_slots);
        for (Slot nth = 0; nth < count; ++nth) slots.push_back(nth << 16U | id);
    }
    return slots;
}

bool Placement::follow(const Map& map) {
    members_ = map.member_limit();
    const std::vector<Slot> slots = slots_in(map);
    const auto zone_of = [&](Slot slot) -> const std::string& { return map.boxes[box_in(slot)].zone; };
    const auto fit = [&](const Homes& homes) {
        return homes.slots == slots && std::ranges::equal(homes.zones, slots, {}, {}, zone_of);
    };
    if (slots.empty() || (fit(homes_) && homes_.starts.size() == map.shards.size())) return true;
    if (!next_ || !fit(next_->homes)) next_ = begin(slots, map);
    for (std::size_t pairs = 0; next_->homes.starts.size() < map.shards.size(); pairs += slots.size()) {
        if (pairs >= pairs_per_call) return false;
        assign_next_home(*next_, map);
    }
    homes_ = std::move(next_->homes);
    next_.reset();
    return true;
}

Placement::Unfinished Placement::begin(std::vector<Slot> slots, const Map& map) const {
    Unfinished next{.load = std::vector<std::size_t>(slots.size())};
    next.group_loads.assign(ring_count_ * map.lanes, next.load);
    for (std::size_t ring = 0; ring < ring_count_; ++ring) next.homes.rings.push_back(ring_of(slots, ring));
    next.homes.columns = ZoneColumns(map, slots);
    for (const Slot slot : slots) next.homes.zones.push_back(map.boxes[box_in(slot)].zone);
    next.homes.slots = std::move(slots);
    return next;
}

// Rendezvous hashing with bounded loads. Sharing out each lane's part of each ring evenly balances the backups too.
void Placement::assign_next_home(Unfinished& next, const Map& map) {
    Homes& homes = next.homes;
    const std::size_t shard = homes.starts.size();
    const std::size_t group = shard % next.group_loads.size();
    // Later shards do not count, so that a split moves no other.
    const std::size_t shards = std::max<std::size_t>(map.first_shard_count(), shard + 1);
    const std::size_t share = std::max<std::size_t>(1, shards / homes.slots.size());
    const std::size_t group_share = std::max<std::size_t>(1, share / next.group_loads.size());
    std::vector<std::size_t>& group_load = next.group_loads[group];
    const auto rank = [&](std::size_t slot) {
        return std::tuple(std::max(next.load[slot] + 1, share), std::max(group_load[slot] + 1, group_share),
                          mix(shard, homes.slots[slot]));
    };
    std::size_t home = 0;
    for (std::size_t slot = 1; slot < homes.slots.size(); ++slot) home = rank(slot) < rank(home) ? slot : home;
    ++next.load[home];
    ++group_load[home];
    const std::vector<Slot>& ring = homes.rings[group / map.lanes];
    const auto place = static_cast<std::size_t>(std::ranges::find(ring, homes.slots[home]) - ring.begin());
    homes.starts.push_back({group / map.lanes, place, group_load[home] + group});
}

}  // namespace tandem
