// A lane's disk, as the protocol sees it. For each shard it holds at most one snapshot and a *set* of entries.
// Nothing is ever overwritten or cut: an entry names its predecessor, so a reader picks the chain that it wants.
// No call blocks. Snapshot saves, reads and drops take effect in the order of their calls.
#pragma once

#include <cstdint>
#include <string>

#include "protocol/entry.hpp"
#include "protocol/shelf.hpp"

namespace tandem {

// Counts journal writes from 1.
using WriteNumber = std::uint64_t;

// All that one disk has of one shard. Whatever fails its checksum is left out.
struct Holdings {
    Position snapshot_position;  // {0, 0} if there is no snapshot.
    std::string snapshot;
    std::string entries;  // Concatenated, in any order, perhaps with repeats, holes and abandoned branches.
};

class Store {
public:
    virtual ~Store() = default;

    // Adds an encoded entry to the next journal write, and returns that write's number.
    // The entry is kept until its shard has a snapshot at or beyond its position, or is dropped.
    virtual WriteNumber append(ShardId shard, Position position, ByteView entry) = 0;
    // Atomically replaces the shard's snapshot.
    virtual void save_snapshot(ShardId shard, Position position, BinPtr state) = 0;
    // Finds a snapshot and at least every entry after it that was synced before this call.
    virtual void read(ShardId shard, std::uint64_t ticket) = 0;
    // Gives up what has been stored for the shard so far. Some of it may reappear after a restart, which is harmless.
    virtual void drop(ShardId shard) = 0;
};

// Completions, delivered later on the lane's thread and never from inside a call to Store.
class StoreListener {
public:
    virtual ~StoreListener() = default;

    virtual void on_synced(WriteNumber through) = 0;
    virtual void on_snapshot_saved(ShardId shard, Position position) = 0;
    virtual void on_read(ShardId shard, std::uint64_t ticket, Holdings holdings) = 0;
    // The shard pins old journal. If no snapshot comes, as for a stopped shard, the store copies its entries forward.
    virtual void on_snapshot_wanted(ShardId shard) = 0;
};

}  // namespace tandem
