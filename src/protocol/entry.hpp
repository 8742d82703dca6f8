// A shard's log. An entry is the events that its primary ordered in one turn. It has the same bytes on the wire, in
// the journal and on its way to a node.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/layout.hpp"
#include "base/version.hpp"
#include "base/wire.hpp"
#include "protocol/branches.hpp"

namespace tandem {

// Rises from each send of one shard to the next that has the same receiver, and from entry to entry. It follows from
// the entry's place in the log, so sends to different receivers may share a number.
using SendNumber = std::uint64_t;

struct Entry {
    ShardId shard = 0;
    Position position;
    Term previous_term{};  // Of the entry before this one. These links let recovery splice logs from several disks.
    WallTime time;         // Never below the time of the entry before.
    // Frames of event::Any, as they are or as `pack_events` left them. A Preface (transcript.hpp) may come first.
    ByteView events;
};

// Calls `handle(entry, its_bytes)` for each of the concatenated entries. False if they end in a malformed one.
template <class Handler>
bool for_each_entry(ByteView entries, Handler&& handle) {
    wire::Reader reader(entries);
    while (!reader.done()) {
        const ByteView before = reader.rest();
        const auto entry = reader.get<Entry>();
        if (reader.ok()) handle(entry, before.substr(0, before.size() - reader.rest().size()));
    }
    return reader.ok();
}

// One call of user code: the entry, and a number that the runtime gives no other step of that entry.
struct Step {
    LogIndex index{};
    std::uint32_t ordinal = 0;
    friend auto operator<=>(const Step&, const Step&) = default;
};

namespace event {

// Opens each term.
struct Begin {
    wire::Fixed64 seed{};
};

// Holds a tag that no log of the present protocols has.
template <int Tag>
struct Unused {};

// A Parcel from another shard. The host has already dropped repeats and closed gaps.
struct Message {
    ShardId from = 0;
    SendNumber number = 0;
    ByteView payload;
};

// From a gateway: an input, a read or a command. Only the runtime looks into the payload.
struct Request {
    Endpoint origin;
    std::uint64_t id = 0;
    ByteView payload;
};

// Fires timers that are due, and carries on with work left over from earlier entries.
struct Tick {
    ByteView agenda;  // From the latest from_node::Wake. Only the runtime looks into it.
};

// Lets every copy trim its outbox. Sends up to `through` are confirmed, except those to a lagging shard from its
// `first_unconfirmed` on. Logged about ten times a second while anything is unconfirmed.
struct Confirmed {
    struct Lagging {
        ShardId to = 0;
        SendNumber first_unconfirmed = 0;
    };
    SendNumber through = 0;
    std::vector<Lagging> lagging;
};

// The primary and a backup failed at an earlier step. Once this is committed, each copy parks the process in place of
// running that step, and one that has come to it already is loaded again. Always alone in its entry, and does nothing
// when it is reached.
struct Park {
    Step step;
    std::string reason;
};

// Two backups have found that the process does not run as it does on the primary. It parks here.
struct Divergence {
    ByteView process;
    ByteView reason;
};

// Whatever the primary's runtime asked to have logged, such as its digests.
struct Note {
    ByteView payload;
};

// All the splits that the map has. Always alone in its entry.
struct Split {
    Splits splits;
    bool is_orphan = false;  // An operator has accepted a loss in this shard, so it waits for its parent no longer.
};

// A Split that leaves out the first `known`, which the shard has already.
struct NewSplits {
    std::uint32_t known = 0;
    Splits splits;
};

// The cluster's, as its primary knew it. What follows is replayed by the highest so far.
struct UseProtocol {
    Protocol protocol = 0;
};

// The primary has ceased to be able to commit, or is able again. A Begin ends an outage too.
struct Outage {
    bool lasts = false;
};

// Follows the first Begin after a recovery that may have lost a part of this shard's log, and under protocol 10 also
// after a start from copies.
struct Forked {};

// A NewSplits or Split that makes `child` out of this shard,
// on the same node. Always alone in its entry.
struct SplitInPlace {
    ShardId child = 0;
    std::uint32_t known = 0;
    Splits splits;
    bool is_orphan = false;
};

// This child takes the half that its parent set aside at that entry of its own log. Always alone in its entry.
struct Inherit {
    Position split;
};

// Three members of this shard's latest child have saved it, so this shard may take snapshots again.
struct Release {};

// Follows each UseProtocol. A shard keeps the first, unless a restore brings another.
struct OfferSalt {
    wire::Fixed64 salt{};  // For the keys of calls to services.
};

// The shard has begun to refuse inputs because its members' disks are full, or has room again. Its timers wait
// meanwhile. A Begin ends that too.
struct FullDisks {
    bool lasts = false;
};

// So much of the time since the last entry never passed: the clocks were stepped forward.
struct ClockStep {
    Duration by{};
};

// Under protocol 10, follows each Begin in a cluster that a recovery without a majority has made.
struct Parted {
    std::uint64_t former_origin = 0;
    std::optional<WallTime> first_in_doubt;  // The time of the first entry that is not known to have been committed.
};

// The rest are from `since::branches` on. This follows each Begin, and each change of the map's list.
struct Branches {
    std::vector<Branch> branches;
};

// So that a recovery knows which records are beyond doubt. It goes with other events, a few times a second.
struct CommittedBefore {
    WallTime time;
};

// Later plain ids exceed this. With zero they jump to the clock, as they must after a start from copies.
struct IdsAbove {
    std::uint64_t plain_id = 0;
};

using Any = std::variant<Unused<0>, Message, Request, Unused<3>, Confirmed, Park, Note, Unused<7>, Begin, Tick,
                         Divergence, Split, UseProtocol, NewSplits, Outage, Unused<15>, Forked, SplitInPlace, Inherit,
                         Release, OfferSalt, FullDisks, ClockStep, Parted, Branches, CommittedBefore, IdsAbove>;

}  // namespace event

// Compresses an entry's events, unless that gains little. The primary does it once, and every link, log and disk then
// carries about half the bytes. The result may lie in `scratch`.
ByteView pack_events(ByteView events, Buffer& scratch);
// Leaves out the preface. Empty if they are malformed.
std::optional<ByteView> unpack_events(ByteView events, Buffer& scratch);

// The lanes themselves read these, so they are never packed.
std::optional<event::Park> park_in(const Entry& entry);
std::optional<event::SplitInPlace> split_in(const Entry& entry);
std::optional<event::Inherit> inherit_in(const Entry& entry);

}  // namespace tandem
