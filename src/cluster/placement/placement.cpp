#include "cluster/placement/placement.hpp"

#include <tuple>

#include "base/box_ids.hpp"
#include "cluster/liveness/ring.hpp"

namespace tandem {
namespace {

constexpr std::size_t pairs_per_call = 250'000;  // Of a shard and a box.

}  // namespace

Placement::Placement(std::size_t scatter_width)
    : ring_count_(std::max<std::size_t>(1, scatter_width / (2 * (most_members - 1)))) {}

bool Placement::follow(const Map& map) {
    std::vector<BoxId> boxes;
    for (const BoxId id : box_ids(map.boxes.size())) {
        if (map.boxes[id].incarnation != 0 && map.boxes[id].state != BoxState::removed) boxes.push_back(id);
    }
    if (boxes == homes_.boxes || boxes.empty()) return true;
    if (!next_ || next_->homes.boxes != boxes) next_ = begin(boxes, map);
    for (std::size_t pairs = 0; next_->homes.starts.size() < map.shards.size(); pairs += boxes.size()) {
        if (pairs >= pairs_per_call) return false;
        assign_next_home(*next_, map);
    }
    homes_ = std::move(next_->homes);
    next_.reset();
    return true;
}

Placement::Unfinished Placement::begin(std::vector<BoxId> boxes, const Map& map) const {
    Unfinished next{.load = std::vector<std::size_t>(map.boxes.size())};
    next.group_loads.assign(ring_count_ * map.lanes, next.load);
    for (std::size_t ring = 0; ring < ring_count_; ++ring) next.homes.rings.push_back(ring_of(boxes, ring));
    next.homes.boxes = std::move(boxes);
    return next;
}

// Rendezvous hashing with bounded loads. Sharing out each lane's part of each ring evenly balances the backups too.
void Placement::assign_next_home(Unfinished& next, const Map& map) {
    Homes& homes = next.homes;
    const std::size_t shard = homes.starts.size();
    const std::size_t group = shard % next.group_loads.size();
    const std::size_t share = std::max<std::size_t>(1, map.shards.size() / homes.boxes.size());
    const std::size_t group_share = std::max<std::size_t>(1, share / next.group_loads.size());
    std::vector<std::size_t>& group_load = next.group_loads[group];
    const BoxId home = std::ranges::min(homes.boxes, {}, [&](BoxId box) {
        return std::tuple(std::max(next.load[box] + 1, share), std::max(group_load[box] + 1, group_share),
                          mix(shard, box));
    });
    ++next.load[home];
    ++group_load[home];
    const std::vector<BoxId>& ring = homes.rings[group / map.lanes];
    const auto place = static_cast<std::size_t>(std::ranges::find(ring, home) - ring.begin());
    homes.starts.push_back({group / map.lanes, place, (group_load[home] + group) % 2 == 0});
}

}  // namespace tandem
