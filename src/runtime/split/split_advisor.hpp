// Says where a shard should be split, once it has grown large or keeps its node busy. This depends on timing, and never
// affects execution.
#pragma once

#include "runtime/node_core.hpp"
#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

class SplitAdvisor {
public:
    // After each entry, with how long that took. It seldom does more than add that up. Backups keep count too, since an
    // overloaded primary hands over every few seconds, but only a primary gets advice.
    std::optional<SplitWish> advise(const ShardState& shard, Duration work, bool leads, const SplitOptions& options) {
        // While processes wait for their turns, the shard rests for a third as long as it works (flow/scheduler.hpp).
        work_ += shard.awaiting_tick.empty() ? work : work * 4 / 3;
        const Edition edition = shard.splitting ? shard.splitting->layout.edition_of(shard.id) : 0;
        if (shard.now < due_ && edition == edition_) return std::nullopt;
        review(shard, edition, options);
        return leads ? choose_cut(shard, options) : std::nullopt;
    }

private:
    void review(const ShardState& shard, Edition edition, const SplitOptions& options);
    [[nodiscard]] std::optional<SplitWish> choose_cut(const ShardState& shard, const SplitOptions& options) const;

    Edition edition_ = 0;
    bool is_busy_ = false;  // In the last whole period.
    WallTime due_;
    WallTime period_began_;
    Duration cpu_time_{};  // At that moment.
    Duration work_{};      // Since then.
};

}  // namespace tandem::runtime
