// Says where a shard should be split, once it has grown large or keeps its node busy. This depends on timing, and never
// affects execution.
#pragma once

#include "runtime/node_core.hpp"
#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

class SplitAdvisor {
public:
    // After each entry that a primary runs, with how long that took. It seldom does more than add that up.
    std::optional<SplitWish> advise(const ShardState& shard, Duration work, const SplitOptions& options) {
        work_ += work;
        const Edition edition = shard.splitting ? shard.splitting->layout.edition_of(shard.id) : 0;
        return shard.now < due_ && edition == edition_ ? std::nullopt : review(shard, edition, options);
    }

private:
    std::optional<SplitWish> review(const ShardState& shard, Edition edition, const SplitOptions& options);

    Edition edition_ = 0;
    WallTime due_;
    WallTime reviewed_;
    Duration work_{};  // Since then.
    Duration busy_for_{};
};

}  // namespace tandem::runtime
