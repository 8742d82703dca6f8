// Carries out the map's erasures in one lane, in rounds: each copy that one concerns saves a new base and forgets its
// log so far, and then the store purges its files. Every box does so by itself, whenever it comes to see the map.
#pragma once

#include <functional>
#include <set>

#include "replication/repair/transfer.hpp"

namespace tandem {

class Eraser {
public:
    // `find` gives null for a shard of which this lane has no copy.
    Eraser(LaneContext& lane, Uploads& uploads, std::function<Replica*(ShardId)> find)
        : lane_(lane), uploads_(uploads), find_(std::move(find)) {}

    // Only once the lane has a map. It keeps the lane's figures up to date.
    void sweep();
    // A copy may be sent erased entries after a purge, by a box that has yet to erase them. Only the copy knows that,
    // and its entries outlast it, so call this before one is dropped.
    void note_relapses();

private:
    void begin_round();

    LaneContext& lane_;
    Uploads& uploads_;
    std::function<Replica*(ShardId)> find_;
    std::vector<Erasure> round_;  // It stays as it is, so that a run of erasures cannot keep it from ending.
    ErasureNumber round_number_ = 0;
    std::set<ShardId> relapsed_;  // Their erasures need a purge, whatever the store has finished.
};

}  // namespace tandem
