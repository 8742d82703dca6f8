// Gathers all that several boxes hold of a shard, for a claimant whose own log does not lead to the furthest entry.
// Those boxes have promised the claim's term, so no earlier primary can add to what they hold.
#pragma once

#include <list>

#include "replication/election/quorum.hpp"
#include "replication/repair/chain.hpp"
#include "replication/repair/transfer.hpp"

namespace tandem {

class Recovery {
public:
    struct Result {
        Chain chain;  // Valid until the next call.
        Position furthest;
    };

    Recovery(LaneContext& lane, ShardId shard) : lane_(lane), shard_(shard) {}

    // Fetches from each box that has voted. Gives a result once, each time that all of them have been heard.
    std::optional<Result> advance(std::span<const Vote> votes);
    void on(BoxId from, const peer::Chunk& chunk);
    [[nodiscard]] bool is_abandoned() const { return std::ranges::any_of(downloads_, &Download::is_abandoned); }

private:
    LaneContext& lane_;
    ShardId shard_;
    std::size_t asked_ = 0;
    std::size_t spliced_ = 0;
    std::list<Download> downloads_;
    std::vector<Holdings> disks_;
    Position furthest_reach_;
};

}  // namespace tandem
