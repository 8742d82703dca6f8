// Carries out the map's erasures in one lane, in rounds: each copy that one concerns saves a new base and forgets its
// log so far, and then the store purges its files. Every box does so by itself, whenever it comes to see the map.
#pragma once

#include <functional>

#include "replication/repair/transfer.hpp"

namespace tandem {

class Eraser {
public:
    // `find` gives null for a shard of which this lane has no copy.
    Eraser(LaneContext& lane, Uploads& uploads, std::function<Replica*(ShardId)> find)
        : lane_(lane), uploads_(uploads), find_(std::move(find)) {}

    // Only once the lane has a map.
    void sweep();
    // Once the lane has the copies that the new map names.
    void on_map();
    // As in LaneFigures.
    [[nodiscard]] ErasureNumber erased_through() const { return is_taken_back() ? lane_.store.purged() : done_; }

private:
    void begin_round();
    [[nodiscard]] bool is_taken_back() const { return lane_.store.purged() < purged_before_round_; }

    LaneContext& lane_;
    Uploads& uploads_;
    std::function<Replica*(ShardId)> find_;
    std::vector<Erasure> round_;  // It stays as it is, so that a run of erasures cannot keep it from ending.
    ErasureNumber round_number_ = 0;
    ErasureNumber purged_before_round_ = 0;
    ErasureNumber done_ = 0;
};

}  // namespace tandem
