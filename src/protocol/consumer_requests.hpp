// The requests and answers for consumers. Each request is for every shard. journal/durable-consumers.md has the design.
#pragma once

#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/layout.hpp"
#include "base/wire.hpp"
#include "protocol/branches.hpp"
#include "protocol/eras.hpp"

namespace tandem {

// A place in a consumer's stream, which has the records of all shards in this order. It names no shard, so it stays
// good however they are split or restored.
struct StreamPosition {
    Stamp stamp = 0;
    Point point = 0;  // Of the process's name. It orders the records of two shards that have one stamp.

    static StreamPosition last_at(Stamp stamp) { return {stamp, std::numeric_limits<Point>::max()}; }
    friend auto operator<=>(const StreamPosition&, const StreamPosition&) = default;
};

struct KeptRecord {
    wire::Fixed64 stamp{};
    ByteView process;
    RecordNumber number = 0;
    ByteView message;
    IdOffset id_offset = 0;
    bool is_perhaps_repeated = false;  // A reader may have had it already, under other ids.

    [[nodiscard]] StreamPosition position() const { return {static_cast<Stamp>(stamp), point_of(process)}; }
};

// A record with no offset is encoded as it was before there were any. Otherwise a zero, which is no record's number,
// and the offset come before the number. One more zero comes first if it is perhaps repeated, which needs an offset.
template <class Sink>
void spell(Sink& sink, const KeptRecord& record) {
    sink.fixed(record.stamp);
    wire::spell(sink, record.process);
    if (record.id_offset != 0) {
        if (record.is_perhaps_repeated) sink.varint(0);
        sink.varint(0);
        sink.varint(record.id_offset);
    }
    sink.varint(record.number);
    wire::spell(sink, record.message);
}

template <>
inline void wire::Reader::read(KeptRecord& value) {
    read(value.stamp);
    read(value.process);
    read(value.number);
    if (value.number == 0) {
        read(value.id_offset);
        value.is_perhaps_repeated = value.id_offset == 0;
        if (value.is_perhaps_repeated) read(value.id_offset);
        read(value.number);
    }
    read(value.message);
}

struct ConsumerSpec {
    std::string name;
    std::string prefix;
    std::vector<std::string> types;  // Of messages, sorted. Empty for all.
    // Of the whole cluster, of which a shard has its range's share. Zero in a request leaves it as it is.
    std::uint64_t quota_bytes = 0;
    // It serves one connection. Reading acknowledges, and it is dropped when it is left unread or falls far behind.
    bool is_transient = false;
};

// How far the readers of a consumer's parts have acknowledged. A part is a range of points.
struct AcknowledgedParts {
    struct Piece {
        std::uint64_t from = 0;  // A point. The piece ends where the next begins, and the first begins at zero.
        StreamPosition through;
        friend bool operator==(const Piece&, const Piece&) = default;
    };
    std::string consumer;
    std::vector<Piece> pieces;
    friend bool operator==(const AcknowledgedParts&, const AcknowledgedParts&) = default;
};

// Only for the ids of 0.6. How far a shard had answered readers before a recovery made its cluster a new one. The
// former cluster may have served on, so its later ids say nothing of this one's records.
struct SharedPast {
    std::uint64_t former_origin = 0;
    Stamp through = 0;  // Without its count of restores.

    void narrow_to(const SharedPast& other) {
        through = other.former_origin == former_origin ? std::min(through, other.through) : 0;
    }
    friend bool operator==(const SharedPast&, const SharedPast&) = default;
};

// A shard's part of a consumer's backlog.
struct BacklogSummary {
    ConsumerSpec spec;
    std::uint64_t records = 0;
    std::uint64_t bytes = 0;
    std::uint64_t share_bytes = 0;  // Of the quota.
    std::optional<WallTime> oldest;
};

namespace request {

// Answered by Done, or by Refused if that name keeps other records. The quota may differ.
struct PutConsumer {
    ConsumerSpec spec;
};

// The next three are answered by NotFound unless there is such a consumer, with a prefix that starts with `reach`.

// Answered by Backlog.
struct ReadBacklog {
    ByteView consumer;
    ByteView reach;
    StreamPosition after;
    StreamPosition delivered;  // A transient consumer drops its records up to here.
    Stamp latest = 0;          // That any shard has told. This one catches up, or its slow clock would delay them all.
    std::uint32_t page_bytes = 0;
};

// Answered by Done, or by Refused if the stream has not come so far.
struct Acknowledge {
    ByteView consumer;
    ByteView reach;
    StreamPosition through;
};

// Answered by Done.
struct DeleteConsumer {
    ByteView consumer;
    ByteView reach;
};

// In place of ReadBacklog. Answered by Followed, or NotFound as above. The shard
// keeps records for the stream until it has delivered them, even if another reader acknowledges them.
struct FollowBacklog {
    ReadBacklog read;
    std::optional<std::uint64_t> stream;  // Differs among those of one gateway. Empty to ask for no records.
};

// These two are from protocol 9 on. They are as FollowBacklog and Acknowledge, for the records of a part's processes.
// No record is kept for a part's stream once it is acknowledged.
struct FollowPart {
    ReadBacklog read;
    Range part;
};

struct AcknowledgePart {
    Acknowledge acknowledge;
    Range part;
};

// Answered by Backlogs, without those of transient consumers.
struct ListConsumers {};

}  // namespace request

namespace answer {

struct Backlog {
    ByteView records;                    // KeptRecords, in order.
    std::optional<StreamPosition> stop;  // The last of them, if more follow.
    Stamp latest = 0;                    // Every record that the shard keeps from now on has a higher one.
    Stamp restored_from = 0;             // As in runtime::Consumer.
};

struct Followed {
    Backlog page;
    StreamPosition from;  // The records up to here are no longer kept for the stream.
    Stamp birth = 0;      // These two are as in runtime::ConsumerLife.
    Stamp restored_birth = 0;
};

// In place of Followed, if the shard has more to say.
struct FollowedWithNotes {
    Followed followed;
    // The furthest acknowledgement beyond `from` of a part in which some of the stream's processes lie. The stream goes
    // on from `from` all the same, for the sake of the others.
    StreamPosition furthest;
    std::optional<std::uint16_t> restored_recoveries;  // As in item::Recoveries.
    SharedPast shared_past;
};

// In place of both, once the shard has logged a branch.
struct FollowedOnBranch {
    FollowedWithNotes noted;
    BranchId branch{};
    LoggedBranches branches;  // Only for a question whose `latest` is zero.
};

struct Backlogs {
    std::vector<BacklogSummary> backlogs;
};

}  // namespace answer
}  // namespace tandem
