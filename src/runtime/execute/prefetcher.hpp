// Loads into the cache what an entry's next few events will touch. It changes nothing.
//
// A node shares its core with many others, so it wakes to cold caches, and an event is then a chain of misses: index,
// record, state, and what the state points to. While one event runs, each of those is on its way for a later one.
#pragma once

#include <bitset>
#include <vector>

#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

class Prefetcher {
public:
    void on_waking() { warm_.reset(); }
    // Notes whom the events are for, and starts on the first few.
    void begin(const ShardState& shard, ByteView events);
    // Call before each letter and request.
    void advance(const ProcessTable& processes);

private:
    struct Target {
        std::uint64_t hash = 0;
        std::size_t slot = 0;  // Not the record, which an earlier event may free.
    };

    std::vector<Target> targets_;
    std::size_t next_ = 0;    // To run.
    std::bitset<4096> warm_;  // By slot: the states that have been searched for vectors since the node woke.
};

}  // namespace tandem::runtime
