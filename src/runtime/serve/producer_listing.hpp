// What clients and operators see of a shard's producers. Nothing here changes the shard.
#pragma once

#include <map>

#include "base/layout.hpp"
#include "runtime/state/process.hpp"

namespace tandem::runtime {

struct ShardState;

answer::Numbers find_numbers(ShardState& shard, const request::FindNumbers& query);
answer::Producers list_producers(const ShardState& shard);

// A list whose processes at rest are still being read.
class ProducerListing {
public:
    explicit ProducerListing(const ShardState& shard);

    // True once all have been read.
    bool read_slice(const ShardState& shard);
    [[nodiscard]] answer::Producers result(const ShardState& shard) const;

private:
    void count(ProducerId producer, std::size_t bytes);
    void count(const Process& process);

    std::map<ProducerId, ProducerSummary> by_id_;
    std::vector<std::uint64_t> unread_;  // The hashes of their names, since places change.
};

// Those of a node's primaries. One that is lost begins again.
class ProducerListings {
public:
    // Empty if the listing is unfinished.
    std::optional<answer::Producers> go_on(const ShardState& shard, Subscriber lister);

private:
    struct UnderWay {
        ProducerListing listing;
        WallTime asked_at;
    };

    std::map<std::pair<ShardId, Subscriber>, UnderWay> under_way_;
};

}  // namespace tandem::runtime
