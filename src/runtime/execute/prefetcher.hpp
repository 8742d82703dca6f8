// Loads into the cache what the next few events will touch. It changes nothing.
//
// A node shares its core with many others, so it wakes to cold caches, and an event is then a chain of misses: shard,
// index, record, state. Taking the next events through that chain together, a link at a time, overlaps the waits.
#pragma once

#include <boost/container/static_vector.hpp>

#include "base/prefetch.hpp"
#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

class Prefetcher {
public:
    [[nodiscard]] bool is_full() const { return targets_.size() == capacity || entries_.size() == capacity; }

    // Notes as many of the events as there is room for, and returns those. It must not be full.
    ByteView add(const ShardState& shard, ByteView events);
    // The shards must not have changed since they were added.
    void run() const;

private:
    static constexpr std::size_t capacity = 32;

    struct Events {
        const ShardState* shard = nullptr;
        std::size_t bytes = 0;
    };
    struct Target {
        const ProcessTable* table = nullptr;
        std::uint64_t hash = 0;
    };

    boost::container::static_vector<Events, capacity> entries_;
    boost::container::static_vector<Target, capacity> targets_;
};

}  // namespace tandem::runtime
