// Paces the snapshots that nodes say are due. Those only shorten a replay, and under load every shard's falls due at
// about the same time, so they go one at a time and leave the disk to the journal. No I/O.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <random>

#include "base/ids.hpp"

namespace tandem::storage {

class DueSnapshots {
public:
    explicit DueSnapshots(std::uint32_t seed) : random_(seed) {}

    void add(ShardId shard, Instant now);
    // For every save, whoever asked for it.
    void on_saved(ShardId shard, std::uint64_t bytes, Instant now);

    [[nodiscard]] bool empty() const { return waiting_.empty(); }
    [[nodiscard]] bool has(ShardId shard) const { return std::ranges::count(waiting_, shard) != 0; }
    [[nodiscard]] bool is_turn(Instant now) const { return !empty() && now >= next_turn_; }
    // The shard to ask, if a turn has come.
    std::optional<ShardId> take_turn(Instant now);

private:
    Duration up_to(Duration longest);

    std::minstd_rand random_;
    std::deque<ShardId> waiting_;
    std::optional<ShardId> asked_;
    Instant asked_at_;
    Instant next_turn_;
};

}  // namespace tandem::storage
