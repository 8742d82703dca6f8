// A lane's disk, as the protocol sees it. For each shard it holds at most one snapshot and a *set* of entries.
// Nothing is ever overwritten or cut: an entry names its predecessor, so a reader picks the chain that it wants.
// No call blocks. Snapshot saves, reads and drops take effect in the order of their calls, except that a read may pass
// the saves of other shards.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/check.hpp"
#include "base/version.hpp"
#include "protocol/entry.hpp"
#include "protocol/erasure.hpp"
#include "protocol/shelf.hpp"

namespace tandem {

// Counts journal writes from 1.
using WriteNumber = std::uint64_t;

// All that one disk has of one shard. Whatever fails its checksum is left out.
struct Holdings {
    Position snapshot_position;  // {0, 0} if there is no snapshot.
    ByteView snapshot;           // A base and then its increments, which only the runtime tells apart.
    std::string entries;         // Concatenated, in any order, perhaps with repeats, holes and abandoned branches.
    // The disk may have reported something as synced or saved that lay beyond all of the above, so it cannot vouch for
    // where the log ends. A loss before the furthest position does not set this: it shows as a hole. It lasts, through
    // restarts, until the disk holds what it lost or something of a later term, or the shard is dropped.
    bool may_lack_entries = false;
    // Where `snapshot` lies. A Store gives a bin that holds nothing else, so a node loads from it with no copy.
    BinPtr bin;
    Position committed;   // One that an earlier run gave to `note_committed`, or {0, 0}.
    Position high_water;  // The furthest that the disk may have reported, or that it was told to `doubt` until.
};

// Counts how often a lane's disk has recorded its progress. It falls only if the disk goes back in time.
struct DiskAge {
    std::uint64_t at_start = 0;  // Of this run. Zero for a new disk.
    std::uint64_t now = 0;
};

// How far a disk's bulk work gives way to its journal.
enum class Urgency : std::uint8_t {
    routine,  // It only trims the journal or shortens a replay.
    repair,   // A shard lacks a copy until it is done.
    awaited,  // Clients wait for it, so it does not give way.
};

class Store {
public:
    virtual ~Store() = default;

    // Adds an encoded entry to the next journal write, and returns that write's number.
    // The entry is kept until its shard has a snapshot at or beyond its position, or is dropped.
    virtual WriteNumber append(ShardId shard, Position position, ByteView entry) = 0;
    // Atomically replaces the shard's snapshot.
    virtual void save_snapshot(ShardId shard, Position position, BinPtr state) = 0;
    // Where the shard's snapshot stands, after every call so far, if it may take an increment. Otherwise {0, 0}.
    [[nodiscard]] virtual Position snapshot_to_extend(ShardId /*shard*/) const { return {}; }
    // Atomically appends to that snapshot what has changed since. It is reported as any other save is.
    virtual void extend_snapshot(ShardId /*shard*/, Position /*position*/, const BinPtr& /*increment*/) {
        TANDEM_CHECK(false);
    }
    // Replaying the shard's log would take long. The store asks for a snapshot when the disk has time for one.
    virtual void note_snapshot_due(ShardId /*shard*/) {}
    // Whether the store would soon ask for the shard's snapshot, so that one which is at hand anyway should be saved.
    [[nodiscard]] virtual bool is_worth_saving(ShardId /*shard*/) const { return true; }
    // For all saves that have yet to end. At first they count as awaited.
    virtual void set_urgency_of_saves(Urgency /*urgency*/) {}
    [[nodiscard]] virtual std::uint64_t unsaved_snapshot_bytes() const { return 0; }
    // Only a reserve is left. The store still takes whatever it is given.
    [[nodiscard]] virtual bool is_full() const { return false; }
    // The shard's log is committed and synced up to there. From protocol 9 on the disk remembers that, a little later.
    virtual void note_committed(ShardId /*shard*/, Position /*position*/) {}
    // The same, but only for the tools that read a disk, which must know the very end. No host loads by it.
    virtual void mark_for_replays(ShardId /*shard*/, Position /*committed*/) {}
    // The log goes on from elsewhere, if at all. Nothing beyond its last mark was committed before that time.
    virtual void end_for_replays(ShardId /*shard*/, WallTime /*complete_until*/) {}
    // Finds a snapshot and at least every entry after it that was synced before this call.
    virtual void read(ShardId shard, std::uint64_t ticket) = 0;
    // The furthest position that earlier runs left of the shard, which is known long before a slow disk has been read.
    // Empty until then, and if the disk has reported anything further as synced or saved.
    [[nodiscard]] virtual std::optional<Position> inherited_reach(ShardId /*shard*/) const { return std::nullopt; }
    // While nobody waits for the reads that are under way, they may go slowly and leave the disk to the commits.
    // Each new read ends that.
    virtual void read_at_leisure(bool /*at_leisure*/) {}
    // Gives up what has been stored for the shard so far. Some of it may reappear after a restart, which is harmless.
    virtual void drop(ShardId shard) = 0;

    [[nodiscard]] virtual DiskAge age() const { return {}; }
    // The greatest age that this disk may have told that box in its earlier runs. Starts in which it never heard from
    // the box do not raise that.
    [[nodiscard]] virtual std::uint64_t age_told_before(BoxId /*witness*/) const { return age().at_start; }
    // Names all the boxes that are to be told ages in this run. Returns the age from which the disk has recorded that.
    virtual std::uint64_t confide_in(const std::vector<BoxId>& /*witnesses*/) { return 0; }
    // Remembers the age of that box's disk, through restarts. True, once, if it has fallen but the disk is not new.
    virtual bool witness(BoxId /*box*/, DiskAge /*age*/) { return false; }
    [[nodiscard]] virtual std::uint64_t witnessed(BoxId /*box*/) const { return 0; }
    // For when another box has seen this disk further on. The first makes reads say `may_lack_entries` until the shard
    // has that position. It is on disk no later than the age that the second gives, which from the next run on also
    // counts as told to every box.
    virtual void doubt(ShardId /*shard*/, Position /*until*/) {}
    virtual void skip_age_to(std::uint64_t /*age*/) {}

    // Leaves no byte of those entries, or of those shards' earlier snapshots, in any file. Each of the shards must have
    // been given a whole snapshot at or beyond its position, or have been dropped. One at a time.
    virtual void purge(const std::vector<Erasure>& /*erasures*/, ErasureNumber /*number*/) {}
    [[nodiscard]] virtual bool is_purging() const { return false; }
    // The number of the last purge that this disk has finished.
    [[nodiscard]] virtual ErasureNumber purged() const { return 0; }
    // For a turn that stores something which that erasure covers, before any such save. `purged` falls below the
    // number, for a purge that is under way too, and the disk has that before it has the bytes.
    virtual void take_back_purge(ErasureNumber /*number*/) {}
};

// Completions, delivered later on the lane's thread and never from inside a call to Store.
class StoreListener {
public:
    virtual ~StoreListener() = default;

    virtual void on_synced(WriteNumber through) = 0;
    virtual void on_snapshot_saved(ShardId shard, Position position) = 0;
    virtual void on_read(ShardId shard, std::uint64_t ticket, Holdings holdings) = 0;
    // The shard pins old journal, a file of it is damaged, or one is due. If no snapshot comes, as for a stopped shard,
    // the store copies its entries forward.
    virtual void on_snapshot_wanted(ShardId shard) = 0;
};

}  // namespace tandem
