#include "replication/context.hpp"

namespace tandem {

void LaneContext::adopt(MapPtr next) {
    epochs_changed |= !map || map->epoch_version != next->epoch_version;
    map = std::move(next);
    primaries.resize(map->shards.size());
    for (ShardId shard = 0; shard < primaries.size(); ++shard) {
        const ShardPlan& plan = map->shards[shard];
        primaries[shard] = plan.has_primary() ? Endpoint{plan.primary(), map->lane_of(shard)} : nowhere;
    }
}

void LaneContext::alert(std::string text) {
    constexpr std::size_t kept = 8;
    if (figures.alerts.size() == kept) figures.alerts.erase(figures.alerts.begin());
    figures.alerts.push_back(std::move(text));
}

}  // namespace tandem
