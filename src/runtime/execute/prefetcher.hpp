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
    void on_waking();
    // For short entries, before any of them runs: notes whom the events of each are for, and then fetches all those.
    void aim(const ShardState& shard, ByteView events);
    void fetch_all() { fetch_first(targets_.size(), targets_.size()); }

    // For the entry that is about to run. Then call `advance` before each letter and request.
    void begin(const ShardState& shard, ByteView events);
    void advance(const ProcessTable& processes);

private:
    struct Target {
        const ProcessTable* table = nullptr;
        std::uint64_t hash = 0;
        std::size_t slot = 0;  // Not the record, which an earlier event may free.
    };

    void fetch_first(std::size_t records, std::size_t states);

    std::vector<Target> targets_;
    std::size_t next_ = 0;    // To run.
    std::bitset<4096> warm_;  // By slot: the states that have been searched for vectors since the node woke.
};

}  // namespace tandem::runtime
