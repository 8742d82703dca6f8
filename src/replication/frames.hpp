// What lanes say to each other. Any frame may be lost. Whoever is owed an answer sends a small probe and sends data
// again only once the reply shows that it is missing, so that a slow link is never made slower.
// A frame with a `term` waits at its receiver until that one's map has the term's epoch.
#pragma once

#include <optional>
#include <variant>

#include "cluster/room.hpp"
#include "protocol/entry.hpp"
#include "protocol/gateway_frames.hpp"
#include "protocol/node_frames.hpp"
#include "protocol/store.hpp"

namespace tandem::peer {

// One for each pair of lanes serves all their shards.
struct Heartbeat {
    Instant stamp;
    Instant echo;    // The receiver's latest stamp, which shows that the link works both ways.
    Duration gap{};  // The sender's next packet follows within this time. Zero in an answer to a heartbeat.
    std::uint64_t map_version = 0;
    DiskAge disk;
};

// Makes a heartbeat's packet large. A link that loses only large packets does not show which of its ends is at fault,
// so each end then tries its other links.
struct Padding {
    ByteView bytes;
};

// From a lane that has yet to tell the receiver its disk's age in this run. Answered by AgeSeen. From protocol 8 on.
struct AskAgeSeen {};

// The greatest age that the sender has seen of the receiver's disk.
struct AgeSeen {
    std::uint64_t age = 0;
};

// Primary to backup.
struct Append {
    ShardId shard = 0;
    Term term{};
    LogIndex committed{};
    std::uint64_t kept = 0;       // So many committed entries stay in memory, because some member may yet need them.
    std::uint64_t held_back = 0;  // So many are not to be replayed yet, because no copy has survived them.
    ByteView entries;
};

// Backup to primary: my log equals yours through `held`, and is on disk.
struct Ack {
    ShardId shard = 0;
    Term term{};
    LogIndex held{};
    bool unbroken = false;  // It reaches back to a snapshot on the same disk.
};

// Primary to backup, answered by Status. It carries the commit point when no Append does.
struct Probe {
    ShardId shard = 0;
    Term term{};
    LogIndex committed{};
    std::uint64_t kept = 0;
    std::uint64_t held_back = 0;
    Position sent;
    bool skips = false;  // `sent` is committed, and what leads to it is gone. Log on from there, and fetch a snapshot.
    std::optional<Step> ran_well;     // The backup has failed at this step, and the primary has not.
    std::optional<LogIndex> repairs;  // The backup's Difference has this index, and it is its turn to fetch a snapshot.
    Instant stamp;
};

enum class Readiness : std::uint8_t {
    opening,  // It is reading its disk, to find where its log ends.
    unready,  // Its node has no state, or is being loaded.
    behind,   // Its node lags.
    ready,
    logging,  // It is a spare, and has nothing in its node. From protocol 9 on.
};

// Backup to primary: after a probe, and unasked when its readiness changes or its node has failed or differs.
struct Status {
    ShardId shard = 0;
    Term term{};
    LogIndex held{};
    bool unbroken = false;
    Position candidate;  // The last entry of its log that may still equal the primary's.
    LogIndex committed{};
    LogIndex executed{};
    Readiness readiness = Readiness::opening;
    bool lacks_room = false;  // Its lane is loading copies, or its node is short of processor time.
    std::optional<Step> fault;
    std::optional<Difference> difference;
    std::optional<Instant> missed;  // The stamp of a probe that told of an entry which it lacks.
};

// In place of a Status, from a backup that has run ahead of the transcripts and left out events for lack of time. That
// it came through an entry then clears no event. From protocol 10 on.
struct HurriedStatus {
    ShardId shard = 0;
    Status status;
};

// From a primary to the members, for as long as acknowledgements wait for a slow member whose place a joiner could take
// if it had its copy. From `since::awaited_copies` on.
struct CopiesAwaited {
    ShardId shard = 0;
};

// Asks every box of the shard's line-ups for a Promise. It is repeated until the claim ends.
struct Claim {
    ShardId shard = 0;
    Term term{};
    Position last;
    bool has_state = false;
};

// In place of a Claim, from a primary that will begin `term` with every entry that it logs in `leads`. So a member that
// follows `leads` goes on doing so after its promise. From `since::renewals` on.
struct Renewal {
    ShardId shard = 0;
    Term term{};
    Position last;
    Term leads{};
};

// "I take nothing more from a lower term, other than one that is being renewed."
struct Promise {
    ShardId shard = 0;
    Term term{};
    Epoch first_epoch{};            // It cannot vouch for earlier ones: it has restarted since, or was not there.
    Position reach;                 // The furthest entry that it holds, synced or not, with or without a way to it.
    bool has_lost_entries = false;  // Its disk may lack some that a line-up has committed.
    ByteView entries;               // Those of its log that follow the claimant's last.
};

// Answers a Claim, an Append or a Probe. Either it has promised a higher term, or its log is a better one to lead with.
struct Refusal {
    ShardId shard = 0;
    Term term{};  // The highest that it has promised or claimed.
    Term refused{};
};

// A primary or a claimant gives up its term.
struct Resign {
    ShardId shard = 0;
    Term term{};
    std::optional<BoxId> successor;
};

// From a new primary to every lane of the cluster, and from any to those that may have missed its frames.
struct Leads {
    ShardId shard = 0;
    Term by{};
    bool is_new = false;  // What was sent to the shard and left unanswered must be sent again.
};

// Primary to primary. It is taken only if previous <= highest taken < number.
struct Message {
    ShardId from = 0;
    ShardId to = 0;
    SendNumber number = 0;
    SendNumber since_previous = 0;  // number - previous, or 0 if every earlier send on this channel is confirmed.
    ByteView payload;
};

// The channel's sends through `number` are committed at `to`.
struct Confirm {
    ShardId from = 0;
    ShardId to = 0;
    SendNumber number = 0;
};

// Answered by Confirm or Resend.
struct ChannelProbe {
    ShardId from = 0;
    ShardId to = 0;
    SendNumber last_sent = 0;
    Instant stamp;
};

struct Resend {
    ShardId from = 0;
    ShardId to = 0;
    Instant stamp;
};

// A gateway's request travels to the primary, and what comes back to the gateway, unchanged.
using from_gateway::Request;
using to_gateway::Answer;
using to_gateway::Answers;
using to_gateway::Busy;
using to_gateway::Committed;
using to_gateway::Credit;
using to_gateway::RateLevel;

// In place of several Requests that are inputs (channels/bundles.hpp). From `since::bundles` on.
struct Inputs {
    ShardId shard = 0;
    RequestKind kind = RequestKind::input;
    Edition edition = 0;
    ByteView events;  // Frames of event::Request.
};

struct SnapshotFrom {
    LogIndex index{};  // It must stand at or after this entry.
    Position extends;  // Of a snapshot that the asking box has, if an increment to that will do.
    friend bool operator==(const SnapshotFrom&, const SnapshotFrom&) = default;
};

// Asks only for the snapshot of the checkpoint that has the Fetch's ticket. No log ever reaches that entry.
constexpr SnapshotFrom only_the_checkpoint{LogIndex{~std::uint64_t{0}}};

// Asks for one chunk of a copy. With no length, it asks only whether the earlier chunks have been sent.
struct Fetch {
    ShardId shard = 0;
    wire::Fixed64 ticket{};  // Drawn at random for each copy.
    // With none, it is all that the box holds of the shard.
    std::optional<SnapshotFrom> snapshot_from;
    std::uint64_t offset = 0;
    std::uint64_t length = 0;
    Instant stamp;
};

// In place of the first Fetch: the copy is to be a patch (repair/mender.hpp). From `since::mended_copies` on.
struct FetchPatch {
    Fetch fetch;
    ByteView changes;  // As in from_node::Changes.
};

struct Chunk {
    ShardId shard = 0;
    wire::Fixed64 ticket{};
    wire::Fixed64 upload{};  // Drawn at random for the whole, so that chunks of two are never mixed. Zero: not yet.
    Position position;       // Of the snapshot, or else the sender's reach.
    Position extends;        // {0, 0} unless it is an increment.
    std::uint64_t total = 0;
    std::uint64_t offset = 0;
    Instant stamp;             // Of the Fetch.
    wire::Fixed64 checksum{};  // Of this chunk, so that damage costs a few chunks, and a large copy still ends.
    ByteView bytes;
};

struct Fetched {
    ShardId shard = 0;
    wire::Fixed64 ticket{};
};

// The next four are for spares (replication/spares), from protocol 9 on.

// Primary to backup: whether it is to execute, or may only log.
struct Duty {
    ShardId shard = 0;
    Term term{};
    bool executes = false;
    LogIndex overdue_before{};  // A replay from an earlier snapshot would take too long.
};

// Spare to primary.
struct AskForCheckpoint {
    ShardId shard = 0;
    Term term{};
    Position extends;       // As in SnapshotFrom.
    std::uint8_t pair = 0;  // Which two of the executing members are to take it, counted from the usual two.
};

// Primary to two executing members: take a snapshot at the end of that entry.
struct Checkpoint {
    struct Spare {
        BoxId box = 0;
        BoxId source = 0;
    };
    ShardId shard = 0;
    Term term{};
    wire::Fixed64 ticket{};
    LogIndex at{};
    Position extends;
    std::vector<Spare> spares;
};

// From each of those to each spare.
struct CheckpointTaken {
    ShardId shard = 0;
    wire::Fixed64 ticket{};
    Position position;
    Position extends;
    wire::Fixed64 digest{};
    bool is_source = false;  // It keeps the snapshot for a Fetch with that ticket.
};

// From a member of a split's child to its primary, repeated until the child is whole: my disk can replay the log
// through that committed entry without the parent's files. From protocol 9 on, as is the next.
struct SelfContained {
    ShardId shard = 0;
    Position through;
};

// From that primary to the parent's, once at least three members have said so of the entry that brought the half.
struct Weaned {
    ShardId shard = 0;
    ShardId child = 0;
};

// Carries one frame of the kinds that any lane may send to any other.
struct Relayed {
    Endpoint from;
    Endpoint to;
    std::uint32_t run = 0;     // Drawn at random when `from` starts.
    std::uint64_t number = 0;  // It rises with each frame of that run.
    std::uint8_t relays = 0;   // How many it has passed.
    ByteView frame;
};

template <class Frame>
constexpr bool may_be_relayed =
    boost::mp11::mp_contains<std::variant<Message, Confirm, ChannelProbe, Resend, Request, Answer, Busy, Leads,
                                          Committed, Credit, RateLevel, Inputs, Answers>,
                             Frame>::value;

// To every lane (beat_vote.hpp). It counts the commits that were watched in the round
// before.
struct BeatReport {
    std::uint64_t round = 0;
    Duration beat{};
    std::uint32_t commits = 0;
    std::uint32_t late_commits = 0;
    std::uint64_t grows_from = 0;  // The round from which a longer beat may be tried again.
};

// To every lane, in a cluster with several zones (long_beat.hpp). From `since::one_beat` on.
struct LongBeatReport {
    Instant clock;  // Its beats fall on multiples of this.
    Duration beat{};
    Duration round_trip{};  // To the furthest zone.
    Duration commit_time{};
    bool is_busy = false;
    bool is_pressed = false;  // Inputs have lately waited for its nodes.
};

// Frames for another lane of the receiver's box, to which it passes this on as it is (channels/shared_packets.hpp).
// From `since::one_beat` on.
struct Handed {
    Endpoint from;
    LaneId to = 0;
    ByteView frames;
};

// Follows each heartbeat while most of the sender's links are bad (own_links.hpp). From protocol 9 on.
struct BadLinks {};

// Follows each heartbeat to a partner while the sender's disk has only its reserve left. From protocol 9 on.
struct DiskIsFull {};

// Other frames of this family, in the compact form (channels/packet_packer.hpp). Never within another frame. From
// `since::packed_frames` on.
struct Packed {
    ByteView frames;
};

// An Append whose entries are one LZ4 block, for a member that has missed many short ones. Each of those was too short
// to gain by being compressed alone. From `since::packed_frames` on.
struct PackedAppend {
    static constexpr std::size_t most_plain_bytes = 256U << 10U;  // More would hold up a turn.

    Append append;
    std::uint64_t plain_bytes = 0;
};

// The backup that is to take over a shard, where that is not the usual one (election/heirs.hpp).
struct Heir {
    ShardId shard = 0;
    BoxId box = 0;
};

// Follows a heartbeat to each partner after each look, from `since::reported_room` on.
struct RoomReport {
    Room room;
    std::uint64_t inherited = 0;  // The load that the sender would take over if the receiver's zone were lost.
    std::vector<Heir> heirs;      // Of the sender's primaries.
};

using Any =
    std::variant<Heartbeat, Append, Ack, Probe, Status, Message, Confirm, ChannelProbe, Resend, Request, Answer, Busy,
                 Claim, Promise, Refusal, Resign, Leads, Fetch, Chunk, Fetched, Relayed, Padding, AskAgeSeen, AgeSeen,
                 Committed, Duty, AskForCheckpoint, Checkpoint, CheckpointTaken, SelfContained, Weaned, Credit,
                 BeatReport, BadLinks, DiskIsFull, HurriedStatus, Packed, RoomReport, LongBeatReport, FetchPatch,
                 Handed, RateLevel, PackedAppend, CopiesAwaited, Inputs, Answers, Renewal>;

}  // namespace tandem::peer
