// A shard's part of each consumer. Every record that a consumer asks for stays in its backlog until it is acknowledged.
// A process that adds to a full backlog is held as if the consumer were a congested receiver (flow/pressure.hpp).
#pragma once

#include "protocol/entry.hpp"
#include "protocol/requests.hpp"
#include "runtime/consume/backlog.hpp"
#include "runtime/state/process.hpp"

namespace tandem::runtime {

struct ShardState;
struct Turn;
struct Workspace;

// The part of a consumer that a snapshot has in its tail.
struct ConsumerLife {
    struct Stream {
        Subscriber reader;
        StreamPosition delivered;
        WallTime last_read;  // A served time.
        friend bool operator==(const Stream&, const Stream&) = default;
    };

    // Tells it from others of its name: the time at which this shard made or restored it. Ids have that of shard 0.
    Stamp birth = 0;
    Stamp restored_birth = 0;  // Shard 0's, in the cluster that was backed up.
    // Records up to here are kept only for open streams that lack them, while the quota has room.
    StreamPosition acknowledged;
    std::vector<Stream> streams;
    friend bool operator==(const ConsumerLife&, const ConsumerLife&) = default;
};

// How the queues of calls to services (outside/call_queues.hpp) begin their names and prefixes. No client can give a
// consumer such a name, and no process has such a prefix.
inline constexpr std::string_view call_queue_name = "service ";
inline constexpr std::string_view call_queue_prefix = "#";

struct Consumer {
    ConsumerSpec spec;
    Stamp latest = 0;         // No later record gets this stamp or a lower one.
    Stamp restored_from = 0;  // A reader that was no further than this has seen only what the last restore brought.
    WallTime last_read;       // A served time.
    Names held;               // Has every process that waits for room, and perhaps some that have left in a split.
    Backlog backlog;
    ConsumerLife life;

    [[nodiscard]] bool is_call_queue() const { return spec.name.starts_with(call_queue_name); }
    // A queue of calls or of refusals (refusal_queues.hpp).
    [[nodiscard]] bool is_hidden() const { return spec.prefix.starts_with(call_queue_prefix); }
};

struct Consumers {
    std::map<std::string, Consumer, std::less<>> by_name;  // Never empty.
};

// These two are only for a shard that has consumers.

// For each record that is emitted. True if it went into a full backlog: `reconsider` the process after its handler.
bool keep_for_consumers(Turn& turn, Process& process, RecordNumber number, ByteView message);
// Holding processes one by one would not stop an endless run of new ones.
bool has_full_backlog_for(const Turn& turn, std::string_view process);

// Takes the records of all other processes out of every backlog, and lets go of those held if that makes room.
void keep_only_records_of(Turn& turn, const ProcessFilter& is_kept);
// The shard's consumers with only those records. Null if it has none.
std::unique_ptr<Consumers> consumers_with_records_of(Turn& turn, const ProcessFilter& is_kept);
// The same with all records, whose blocks are not copied.
std::unique_ptr<Consumers> share_consumers(const ShardState& shard);

void serve_consumer(Turn& turn, Subscriber client, const request::PutConsumer& put);
void serve_consumer(Turn& turn, Subscriber client, const request::ReadBacklog& read);
void serve_consumer(Turn& turn, Subscriber client, const request::FollowBacklog& follow);
void serve_consumer(Turn& turn, Subscriber client, const request::Acknowledge& acknowledge);
void serve_consumer(Turn& turn, Subscriber client, const request::DeleteConsumer& deletion);
void serve_consumer(Turn& turn, Subscriber client, const request::FollowPart& follow);
void serve_consumer(Turn& turn, Subscriber client, const request::AcknowledgePart& of_part);
// Only the first call for each former cluster does anything.
void note_parting(ShardState& shard, const event::Parted& parted);
// Made if there are none.
AcknowledgedParts& acknowledged_parts_of(ShardState& shard, std::string_view consumer);

// Of all but the transient consumers.
std::vector<BacklogSummary> summarize_backlogs(const ShardState& shard, const Workspace& workspace);
// Drops the transient consumers that nobody has read for a lease.
void expire_consumers(ShardState& shard);
// Nobody could read while the shard logged nothing, or its clock stepped. For a silence that counts as served.
void excuse_readers(ShardState& shard, Duration silence);

// Null if there is none.
Consumer* find_consumer(ShardState& shard, std::string_view name);
BlockSite block_site(const Turn& turn);
// Whether a client has made any.
bool has_readers(const ShardState& shard);

Stamp stamp_at(const Consumer& consumer, WallTime now);
// Of the quota.
std::uint64_t share_of(const ConsumerSpec& spec, const Layout& layout, ShardId shard);
// For a process that has added to a backlog which is at so many times its share.
void hold_for_room(Consumer& consumer, Process& process, std::uint64_t quotas);
// Of all that are held so.
void let_go(Turn& turn, Consumer& consumer);

// How a consumer is named among a process's holds. No process has such a name.
inline constexpr std::string_view consumer_hold = "consumer ";

}  // namespace tandem::runtime
