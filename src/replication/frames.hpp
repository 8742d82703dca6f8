// What lanes say to each other. Any frame may be lost. Whoever is owed an answer sends a small probe and sends data
// again only once the reply shows that it is missing, so that a slow link is never made slower.
#pragma once

#include <optional>
#include <variant>

#include "protocol/entry.hpp"
#include "protocol/gateway_frames.hpp"

namespace tandem::peer {

// The frames after this one assume a map with at least this epoch_version. The receiver holds them until it has one,
// so no handler ever meets a frame from the future.
struct AfterMap {
    std::uint64_t epoch_version = 0;
};

// Primary to backup.
struct Append {
    ShardId shard = 0;
    Epoch epoch{};
    LogIndex committed{};
    ByteView entries;
};

// Backup to primary: my log equals yours through `held`, and is on disk.
struct Ack {
    ShardId shard = 0;
    Epoch epoch{};
    LogIndex held{};
};

// Primary to backup, answered by Standing. It also carries the commit point when no Append follows to do so.
struct Probe {
    ShardId shard = 0;
    Epoch epoch{};
    LogIndex committed{};
    LogIndex sent{};
    Instant stamp;
};

// Backup to primary: after a probe, and unasked while its node is behind or has failed.
struct Standing {
    ShardId shard = 0;
    Epoch epoch{};
    LogIndex held{};
    LogIndex matched{};
    LogIndex committed{};
    LogIndex executed{};
    bool behind = false;
    std::optional<Step> fault;
    std::optional<Instant> missed;  // The stamp of a probe that told of entries which never came.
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
using to_gateway::Busy;
using to_gateway::Reloaded;

// Asks for the next chunk: of a snapshot if the shard is running, of all that a disk holds if it is recovering.
struct Fetch {
    ShardId shard = 0;
    Epoch epoch{};
    std::uint64_t offset = 0;
    std::uint64_t length = 0;
};

struct Chunk {
    ShardId shard = 0;
    Epoch epoch{};
    Position position;
    std::uint64_t total = 0;
    wire::Fixed64 upload{};  // Drawn at random for the whole, so that chunks of two are never mixed.
    std::uint64_t offset = 0;
    wire::Fixed64 checksum{};  // Of this chunk, so that damage costs one chunk, and a large copy still ends.
    ByteView bytes;
};

// Sent now and then while a Fetch waits for a snapshot or a disk, to show that the link is not to blame.
struct Preparing {};

struct Fetched {
    ShardId shard = 0;
    Epoch epoch{};
};

// Between any two lanes that have traffic, to show that it gets through.
struct Ping {};
struct Pong {};

using Any = std::variant<AfterMap, Append, Ack, Probe, Standing, Message, Confirm, ChannelProbe, Resend, Request,
                         Answer, Busy, Fetch, Chunk, Fetched, Ping, Pong, Reloaded, Preparing>;

}  // namespace tandem::peer
