#include "cluster/placement/stand_ins.hpp"

#include <numeric>

#include "base/rare.hpp"

namespace tandem {
namespace {

// The box that leads the shard, or is about to.
BoxId eventual_primary(const Map& map, ShardId shard) {
    const ShardPlan& plan = map.shards[shard];
    return plan.find(plan.home) != nullptr ? plan.home : plan.primary().value_or(plan.home);
}

}  // namespace

void choose_stand_ins(Draft& draft, const ShardPlanner& planner, std::span<const std::uint64_t> rates,
                      const ClusterTuning& tuning) {
    std::vector<ShardId> shards(std::min(rates.size(), draft.map().shards.size()));
    std::iota(shards.begin(), shards.end(), ShardId{0});
    std::vector<std::uint64_t> loads(draft.map().boxes.size());
    for (const ShardId shard : shards) loads[eventual_primary(draft.map(), shard)] += rates[shard];
    std::ranges::stable_sort(shards, std::greater(), [&](ShardId shard) { return rates[shard]; });
    for (const ShardId shard : shards) {
        const std::vector<BoxId> candidates = planner.possible_stand_ins(shard);
        if (candidates.empty() || rates[shard] == 0) continue;
        const BoxId from = eventual_primary(draft.map(), shard);
        const BoxId to = std::ranges::min(candidates, {}, [&](BoxId box) { return loads[box]; });
        // A hand-over costs a short pause, so a difference that may be noise is not worth one.
        const std::uint64_t after = loads[to] + rates[shard];
        if (loads[from] < after + std::max(after / 16, tuning.rate_worth_a_hand_over)) continue;
        TANDEM_RARE("map: a shard gets a stand-in for its home");
        loads[from] -= rates[shard];
        loads[to] = after;
        draft.edit().shards[shard].home = to;
    }
}

}  // namespace tandem
