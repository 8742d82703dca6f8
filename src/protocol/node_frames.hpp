// What a host and one of its nodes say to each other, over a reliable ordered pipe.
// A node takes each shard's orders in order, but may interleave shards as it likes.
#pragma once

#include "protocol/consumer_requests.hpp"
#include "protocol/cut_requests.hpp"
#include "protocol/entry.hpp"
#include "protocol/shelf.hpp"
#include "protocol/transcript.hpp"

namespace tandem {

// Raised by each Load and Lead, so that the host can ignore reports about what it has since replaced.
using Generation = std::uint32_t;

// How a copy has departed from the primary.
struct Difference {
    LogIndex index{};       // Of the digests that showed it, or of the step that failed.
    wire::Fixed64 total{};  // Equal on copies that agree with each other.
    std::string process;    // Empty unless the cause is known.
};

// The sends that a split's child must keep back, since its parent still has earlier ones of the same processes.
struct HeldSends {
    bool all = false;
    std::vector<ShardId> to;

    [[nodiscard]] bool is_empty() const { return !all && to.empty(); }
};

// How far a shard's log has come with the cluster's splits.
struct Ownership {
    std::uint32_t splits = 0;
    Edition edition = 0;
    bool is_unborn = false;  // A child that has yet to get its parent's half.
    HeldSends held;
    bool is_child_dependent = false;  // It has split in place, and logged no event::Release since.

    [[nodiscard]] bool is_whole() const { return !is_unborn && held.is_empty(); }
};

// What executing an entry wants to tell the world. Nothing here leaves the host before the gate opens.
namespace output {

struct Send {
    ShardId to = 0;  // May be the sending shard: only letters within a group stay in the runtime.
    SendNumber number = 0;
    ByteView payload;
};

// For a gateway. A request may be answered any number of times, as a subscription is.
struct Answer {
    Endpoint to;
    std::uint64_t id = 0;
    bool acknowledges = false;  // Tells a client that its input is saved, so it also waits for three complete copies.
    ByteView payload;
};

// That shard has split. Forget the sends to it so far: those that are unconfirmed follow, addressed to its halves.
struct Recall {
    ShardId to = 0;
};

using Any = std::variant<Send, Answer, Recall>;

}  // namespace output

namespace to_node {

// Replaces whatever the node has of the shard. It then follows: it executes, but reports no outputs.
struct Load {
    ShardId shard = 0;
    Generation generation = 0;
    Position position;
    Shelved snapshot;                // Empty for a shard's beginning.
    std::vector<event::Park> parks;  // Steps in the entries to come that must park in place of running.
    // If set, the snapshot is a patch for what the node has, which is right but for the entries after this one.
    std::optional<LogIndex> mends_after;
};

// Answered by Changes, once the node has run all that it has been given of the shard.
struct ListChanges {
    ShardId shard = 0;
    Generation generation = 0;
    LogIndex after{};
};

struct Execute {
    ByteView entry;                      // An encoded Entry: the next one of its shard.
    std::optional<ByteView> transcript;  // The lines to follow, if the log has them.
    bool is_replay = false;              // As in work::Task.
};

// From here on, report outputs. Answered by Leading, and then by Wake.
struct Lead {
    ShardId shard = 0;
    Generation generation = 0;
};

struct Follow {
    ShardId shard = 0;
};

// Of the state as it is now, though later entries may run before it is reported. One at a time for each shard.
// After a SnapshotWaits it is whole, and of a later state. So it is after a split, whose event::Release it waits for.
struct TakeSnapshot {
    ShardId shard = 0;
    BinNumber bin = 0;
    bool to_save = false;  // It is for this box's disk, so the next increment counts from it.
    Position extends;      // Of a snapshot on this box's disk or else on another's, if an increment to it will do.
    // In place of that, a Changes::list. An increment is then a *patch* for the copy that made the list.
    ByteView patches;
};

struct Drop {
    ShardId shard = 0;
};

// Adds to the parks of the Load. The node must not yet have been given the step's entry.
struct Park {
    ShardId shard = 0;
    event::Park park;
};

// Gives the half of a Divided to the child, or else frees it. It overtakes both shards' other orders.
struct Bequeath {
    ShardId shard = 0;
    ShardId child = 0;  // A parent that is replaying may have come to its next split meanwhile.
    bool is_wanted = false;
};

using Any = std::variant<Load, Execute, Lead, Follow, Park, TakeSnapshot, Drop, Bequeath, ListChanges>;

}  // namespace to_node

namespace from_node {

// All entries through `index` have run. One report may cover several entries.
struct Executed {
    ShardId shard = 0;
    Generation generation = 0;
    LogIndex index{};
    ByteView outputs;          // Frames of output::Any; empty unless leading.
    ByteView transcripts;      // A Transcript for each entry with events that had none to follow.
    LogIndex went_by_clock{};  // The latest of those in which the node left work undone for lack of time.
    Duration took{};           // The node's time in these entries, without their wait for it. It may be coarse.
};

struct Leading {
    struct Taken {
        ShardId from = 0;
        SendNumber highest = 0;
    };
    ShardId shard = 0;
    Generation generation = 0;
    std::vector<Taken> taken;
    ByteView outputs;  // Every send not known to be confirmed, in order, and a reminder for each subscriber.
    WallTime time;     // The shard's, which a snapshot may hold though no entry after it does.
    Ownership ownership;
    SendNumber last_sent = 0;
    std::vector<CutId> unsealed_cuts;
};

// Only while leading: that entry has changed which cuts are taken and not sealed. It comes before the entry's outputs.
struct UnsealedCuts {
    ShardId shard = 0;
    Generation generation = 0;
    LogIndex index{};
    std::vector<CutId> cuts;
};

// Only while leading: this child has its parent's half, or may send more than before.
struct Inherited {
    ShardId shard = 0;
    Generation generation = 0;
    std::vector<Leading::Taken> taken;
    Ownership ownership;
};

// Only while leading: a parent or a backup has brought a later time than the log's.
struct ClockMoved {
    ShardId shard = 0;
    Generation generation = 0;
    WallTime time;
};

// Only while leading. Repeated for as long as it holds.
struct WantsSplit {
    ShardId shard = 0;
    Generation generation = 0;
    SplitWish wish;
};

// Only while leading: log a Tick once the clock reaches `at`. It replaces the last Wake and is spent by any Tick, so
// the node repeats it after each Tick while it has timers.
struct Wake {
    ShardId shard = 0;
    Generation generation = 0;
    WallTime at;
    ByteView agenda;  // For the Tick.
    WallTime latest;  // Until then the Tick may wait for another event, so as to need no entry of its own.
};

// Only while leading: log this as an event::Note. The host may drop it.
struct Propose {
    ShardId shard = 0;
    Generation generation = 0;
    ByteView payload;
};

struct Snapshot {
    ShardId shard = 0;
    Generation generation = 0;
    Position position;
    Shelved state;
    Position extends;  // As in the order if it is an increment, and {0, 0} if it is whole.
    // Of its tables and records, in any order. Copies that agree, and take the same part at the same entry, have the
    // same.
    wire::Fixed64 digest{};
};

// Which processes and keys the copy has changed after the entry in the order.
struct Changes {
    ShardId shard = 0;
    Generation generation = 0;
    ByteView list;  // Empty if it cannot tell.
};

// Replaying the entries since the last saved snapshot would take long. Repeated until one is taken.
struct SnapshotDue {
    ShardId shard = 0;
    Generation generation = 0;
};

// The snapshot has met a state that cannot be loaded, or has begun again. In between, a request::TryLoading must be
// logged (runtime/snapshot/loadability.hpp).
struct SnapshotWaits {
    ShardId shard = 0;
    Generation generation = 0;
    bool waits = false;
    LogIndex since{};
};

// The last word on each order that names a bin, whatever came of it: the node will not touch the bin again.
struct BinReturned {
    BinNumber bin = 0;
};

// A handler threw, crashed or ran over a limit. The node ignores the shard until the next Load, or exits.
struct Faulted {
    ShardId shard = 0;
    Generation generation = 0;
    Step step;
    ByteView process;
    ByteView reason;
    bool in_saving =
        false;  // The handler itself ran well, as it may have before, and left a state that cannot be saved.
};

// The copy cannot go on: its snapshot or an entry cannot be read, or a module cannot be loaded.
struct Damaged {
    ShardId shard = 0;
    Generation generation = 0;
    ByteView detail;
};

// The copy has begun or ceased to differ from the logged digests, or still differs from those of a new primary.
// It carries on, since it is still right about every other process.
struct Differs {
    ShardId shard = 0;
    Generation generation = 0;
    LogIndex index{};
    std::optional<Difference> difference;
    ByteView detail;  // Names the process and the event. Empty unless it agreed until now.
};

// For status and metrics only: sent when the figures have changed, at most about once a second unless `parked` has.
struct Census {
    enum class Restore : std::uint8_t { none, held, unfinished };  // The worst comes last.
    struct OfType {
        std::string type;
        std::uint64_t processes = 0;
        std::uint64_t parked = 0;
        std::uint64_t inputs = 0;  // This and the next two count up for the shard's whole life.
        std::uint64_t messages = 0;
        std::uint64_t records = 0;
    };
    ShardId shard = 0;
    Generation generation = 0;
    std::vector<OfType> types;
    Restore restore = Restore::none;
    std::vector<BacklogSummary> backlogs;
};

// With each Census: what the shard keeps for good of the processes that have emitted records and ended.
struct EndedNames {
    ShardId shard = 0;
    Generation generation = 0;
    std::uint64_t bytes = 0;
};

// With each Census: whether the shard refuses new idempotency keys.
struct RoomForKeys {
    ShardId shard = 0;
    Generation generation = 0;
    bool is_lacking = false;
};

// The copy has run a SplitInPlace, and keeps its child's half until a Bequeath, a Load or a Drop.
struct Divided {
    ShardId shard = 0;
    Generation generation = 0;
    ShardId child = 0;
    Position at;
};

using Any = std::variant<Executed, Leading, Wake, Propose, Snapshot, SnapshotDue, BinReturned, Faulted, Damaged, Census,
                         Differs, Inherited, WantsSplit, ClockMoved, EndedNames, SnapshotWaits, Divided, UnsealedCuts,
                         Changes, RoomForKeys>;

}  // namespace from_node
}  // namespace tandem
