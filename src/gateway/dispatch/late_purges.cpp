#include "gateway/dispatch/late_purges.hpp"

#include <algorithm>

namespace tandem {

bool LatePurges::is_ordered(ShardId shard, Position through) const {
    if (!map_) return false;
    const auto order = std::ranges::find(map_->erasures, shard, &Erasure::shard);
    return order != map_->erasures.end() && order->through >= through;
}

void LatePurges::set_map(MapPtr map) {
    map_ = std::move(map);
    std::erase_if(owed_, [&](const auto& owed) { return is_ordered(owed.first, owed.second); });
}

void LatePurges::add(ShardId shard, Position through) {
    if (is_ordered(shard, through)) return;
    Position& owed = owed_[shard];
    owed = std::max(owed, through);
}

void LatePurges::tick(Instant now) {
    constexpr Duration shortest_pause = std::chrono::seconds(1);
    constexpr Duration longest_pause = std::chrono::minutes(10);
    const Duration passed = now - asked_at_;
    if (owed_.empty() || passed < pause_) return;
    pause_ = passed > 2 * longest_pause ? shortest_pause : std::clamp(2 * pause_, shortest_pause, longest_pause);
    asked_at_ = now;
    std::vector<Erasure> erasures;
    erasures.reserve(owed_.size());
    for (const auto& [shard, through] : owed_) erasures.push_back({shard, through});
    owed_.clear();
    ask_(erasures);
}

}  // namespace tandem
