// Loads into the cache what the next few events will touch. It changes nothing.
//
// A node shares its core with many others, so it wakes to cold caches, and an event is then a chain of misses: shard,
// index, record, state. Taking the next events through that chain together, a link at a time, overlaps the waits.
#pragma once

#include <boost/container/static_vector.hpp>

#include "runtime/shard_state.hpp"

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

inline constexpr std::size_t cache_line = 64;

// The address need not be valid.
inline void prefetch_line(std::uintptr_t address) {
    __builtin_prefetch(reinterpret_cast<const void*>(address), 1);
    asm volatile("");  // GCC takes a function that only prefetches for one without effects, and drops calls to it.
}

// Each cache line of these bytes.
inline void prefetch(const void* start, std::size_t size = 1) {
    const auto address = reinterpret_cast<std::uintptr_t>(start);
    for (std::uintptr_t at = address & ~(cache_line - 1); at < address + size; at += cache_line) prefetch_line(at);
}

}  // namespace tandem::runtime
