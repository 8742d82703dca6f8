#include "control/load_meter.hpp"

#include <algorithm>
#include <utility>

#include "cluster/tuning.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t push_backs_of_overload = 10;
constexpr Duration overload_lingers = 3s;
constexpr Duration stuck_without_progress = 1s;

}  // namespace

void LoadMeter::look(const std::vector<LedShard>& led, Duration unsynced_for, Instant now) {
    looked_at_ = now;
    ++looks_;
    looks_at_rationing_ += std::ranges::any_of(led, &LedShard::rations) ? 1 : 0;
    unsynced_sum_ += unsynced_for;
    for (const LedShard& seen : led) {
        Shard& shard = shards_[seen.shard];
        shard.events += seen.events;
        shard.led_at = now;
        shard.ended_names_bytes = seen.ended_names_bytes;
        if (std::exchange(shard.done, seen.done) != seen.done) shard.advanced_at = now;
        if (!(seen.pushes_back || seen.rations) || now - shard.advanced_at >= stuck_without_progress) continue;
        ++shard.push_backs;
        shard.pushed_back_at = now;
    }
}

LoadFigures LoadMeter::take(Instant now) {
    const Duration period = std::max(now - std::exchange(taken_at_, now).value_or(now - 1s), interval);
    // A box is taken down once each sync takes half of `stall`, and a look finds such a sync half done on average.
    const Duration unsynced_at_limit = ClusterTuning().stall / 4;
    const std::int64_t looks = std::max<std::int64_t>(std::exchange(looks_, 0), 1);
    const Duration unsynced = std::exchange(unsynced_sum_, {}) / looks;
    const std::int64_t of_disk = 100 * unsynced / unsynced_at_limit;
    // Slow work may have only three quarters of a node's time, so that is its limit.
    const std::int64_t of_slow_work = 100 * std::exchange(looks_at_rationing_, 0) * 4 / (3 * looks);
    LoadFigures load{static_cast<std::uint32_t>(std::min<std::int64_t>(std::max(of_disk, of_slow_work), 100))};
    for (auto& [id, shard] : shards_) {
        if (now - shard.pushed_back_at >= overload_lingers) shard.push_backs = 0;
        const bool is_led = shard.led_at == looked_at_;
        load.shards.push_back({.shard = id,
                               .is_led = is_led,
                               .is_overloaded = shard.push_backs >= push_backs_of_overload,
                               .events_per_second = std::exchange(shard.events, 0) * 1s / period,
                               .ended_names_bytes = is_led ? shard.ended_names_bytes : std::nullopt});
    }
    std::erase_if(shards_,
                  [&](const auto& each) { return each.second.led_at != looked_at_ && each.second.push_backs == 0; });
    return load;
}

}  // namespace tandem
