#include "cluster/placement.hpp"

#include <tuple>

#include "base/box_ids.hpp"
#include "cluster/ring.hpp"

namespace tandem {

Placement::Placement(std::size_t scatter_width)
    : rings_(std::max<std::size_t>(1, scatter_width / (2 * (copies_per_shard - 1)))) {}

void Placement::follow(const Map& map) {
    std::vector<BoxId> boxes;
    for (const BoxId id : box_ids(map.boxes.size())) {
        if (map.boxes[id].incarnation != 0 && map.boxes[id].state != BoxState::removed) boxes.push_back(id);
    }
    if (boxes == boxes_) return;
    boxes_ = std::move(boxes);
    for (std::size_t ring = 0; ring < rings_.size(); ++ring) rings_[ring] = ring_of(boxes_, ring);
    if (!boxes_.empty()) assign_homes(map);
}

// Rendezvous hashing with bounded loads. Sharing out each lane's part of each ring evenly balances the backups too.
void Placement::assign_homes(const Map& map) {
    const std::size_t groups = rings_.size() * map.lanes;
    const std::size_t share = std::max<std::size_t>(1, map.shards.size() / boxes_.size());
    const std::size_t group_share = std::max<std::size_t>(1, share / groups);
    std::vector<std::size_t> load(map.boxes.size());
    std::vector<std::vector<std::size_t>> group_loads(groups, load);
    starts_.resize(map.shards.size());
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
        std::vector<std::size_t>& group_load = group_loads[shard % groups];
        const BoxId home = std::ranges::min(boxes_, {}, [&](BoxId box) {
            return std::tuple(std::max(load[box] + 1, share), std::max(group_load[box] + 1, group_share),
                              mix(shard, box));
        });
        ++load[home];
        ++group_load[home];
        const std::size_t ring = shard % groups / map.lanes;
        const auto place = static_cast<std::size_t>(std::ranges::find(rings_[ring], home) - rings_[ring].begin());
        starts_[shard] = {ring, place, (group_load[home] + shard % groups) % 2 == 0};
    }
}

}  // namespace tandem
