// The pipelined binary protocol that a client speaks on a box's client port, inside TLS wherever HTTP is.
//
// The client opens with `client_preamble`. From then on each side sends batches: a BatchHeader, then whole frames. The
// client's first frame is Hello, and it need not wait for Welcome before it sends more. Inputs to one process are taken
// in the order sent; answers about different processes come in any order. A batch that is too large, fails its checksum
// or holds a malformed frame ends the connection with Goodbye.
//
// A "message" is a type's 4-byte fingerprint and then its fields by position, as the SDK encodes them. Each side
// describes a type once on a connection, before its first message of that type. Fields are matched by name, so the two
// sides may be built from different versions of a struct.
#pragma once

#include <cstdint>
#include <cstring>
#include <optional>
#include <variant>
#include <vector>

#include "base/hash.hpp"
#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tandem {

// No HTTP request starts with a zero byte. The last byte is the protocol's version.
constexpr ByteView client_preamble{"\0TANDEM\1", 8};

// A gateway that is in touch with the cluster sends a batch at least this often, so silence means "move on".
constexpr Duration client_heartbeat_interval = std::chrono::milliseconds(20);
// It speaks less often on a connection that has no subscription, and has asked for nothing in the last second.
constexpr Duration idle_client_heartbeat_interval = std::chrono::milliseconds(100);

// What a client may send in one batch. A gateway's batches can be larger, because a process's state can.
constexpr std::size_t max_client_batch_bytes = std::size_t{4} << 20U;

struct BatchHeader {
    std::uint32_t size = 0;  // Of the frames that follow. Both fields are little-endian.
    std::uint32_t checksum = 0;
};

inline std::uint32_t batch_checksum(ByteView frames) {
    return static_cast<std::uint32_t>(hash64(frames));
}

inline void put_batch(Buffer& out, ByteView frames) {
    const BatchHeader header{static_cast<std::uint32_t>(frames.size()), batch_checksum(frames)};
    std::memcpy(out.reserve(sizeof header), &header, sizeof header);
    out.grow(sizeof header);
    out.append(frames);
}

struct NextBatch {
    enum class State : std::uint8_t { whole, incomplete, too_large, damaged };
    State state = State::incomplete;
    ByteView frames;

    [[nodiscard]] std::size_t bytes_taken() const { return sizeof(BatchHeader) + frames.size(); }
};

// The batch at the front of `input`.
inline NextBatch next_batch(ByteView input, std::size_t max_bytes) {
    BatchHeader header;
    if (input.size() < sizeof header) return {};
    std::memcpy(&header, input.data(), sizeof header);
    if (header.size > max_bytes) return {NextBatch::State::too_large};
    if (input.size() - sizeof header < header.size) return {};
    const ByteView frames = input.substr(sizeof header, header.size);
    if (batch_checksum(frames) != header.checksum) return {NextBatch::State::damaged};
    return {NextBatch::State::whole, frames};
}

// Chosen by the client and only echoed by the gateway. Those of open subscriptions must differ from each other.
using CallId = std::uint64_t;

// What a client can read beyond the frames of 0.6.1. A box of that release would take a new frame for damage, so the
// client says so with an Unsubscribe whose id is `more` plus these bits. No call has such an id.
namespace client_knows {
constexpr CallId more = CallId{0x7a} << 56U;
constexpr CallId bits = (CallId{1} << 56U) - 1;
constexpr CallId outlook = 1;
constexpr CallId even_if_held = 2;  // No frame, but a wish: a held cluster is to save its inputs, as an admin's.
}  // namespace client_knows

namespace from_client {

struct Hello {
    ByteView token;
    ByteView producer;  // Of the inputs on this connection. May be empty if there will be none.
};

struct Describe {
    ByteView schema;  // An encoded description::Module that lists the type among its messages.
};

// Answered once: by Saved, Gap, Expired or Failed.
struct Input {
    CallId id = 0;
    ByteView to;
    std::uint64_t seq = 0;  // From 1, for each producer and process.
    ByteView message;       // If empty, the number is used up and nothing is applied.
};

// Answered by Subscribed and then by Records, Missed and Reset, or ended by Failed.
struct Subscribe {
    CallId id = 0;
    ByteView process;
    std::optional<std::uint64_t> after;  // Empty to start now.
};

// Records that were already on their way may still arrive.
struct Unsubscribe {
    CallId id = 0;
};

// Answered once: by State or Failed.
struct Read {
    CallId id = 0;
    ByteView process;
};

// Never answered. The client has the replies to its inputs through `seq`, so the cluster need not keep them.
struct Received {
    ByteView to;
    std::uint64_t seq = 0;
};

// Answered at once by a Heartbeat. An idle connection stays idle.
struct Ping {};

// The latest `Map::history` that the client has seen. Answered by History, or by Goodbye if the box's is earlier.
// Each further one has the highest Mark that the client has seen, or zero, and asks for Marks from then on.
struct History {
    std::uint64_t seen = 0;
};

// As Subscribe, for a reader that keeps its era (eras.hpp). It is answered by NewEra too.
struct SubscribeInEra {
    Subscribe subscribe;
    std::uint64_t era = 0;
};

// As PUT /v1/consumers/NAME. Answered once: by Done or Failed. It fails as `busy` until it has been repeated on the
// same connection, so a copy that arrives after its client has left does nothing.
struct PutConsumer {
    CallId id = 0;
    ByteView consumer;
    ByteView prefix;
    std::vector<ByteView> types;
};

// Answered by Consuming and then by Consumed, or ended by Failed. Unsubscribe ends it too. If records after `after`
// have been acknowledged, a Missed with no numbers comes before the first Consumed.
struct Consume {
    CallId id = 0;
    ByteView consumer;
    ByteView after;  // The id of a record, as over HTTP. Empty to start at the last acknowledgement.
};

// Answered once: by Done or Failed.
struct Acknowledge {
    CallId id = 0;
    ByteView consumer;
    ByteView through;
};

// Replaces the Hello's producer for the Input and Received frames that follow. Send it only once Expired has come, on
// any connection, since a box that cannot send that does not know this frame.
struct Producer {
    ByteView name;
};

// An input under an idempotency key, which is the same as that key over HTTP. Answered once: by Saved or Failed. It is
// in no order with other inputs, so a client sends it only while it has no other open for that process.
struct KeyedInput {
    CallId id = 0;
    ByteView to;
    ByteView key;
    ByteView message;
};

using Any = std::variant<Hello, Describe, Input, Subscribe, Unsubscribe, Read, Received, Ping, History, SubscribeInEra,
                         PutConsumer, Consume, Acknowledge, Producer, KeyedInput>;

}  // namespace from_client

namespace to_client {

enum class Fault : std::uint8_t {
    refused,       // Invalid. An input uses up no number, and sending it again cannot help.
    unauthorized,  // The token is unknown or does not allow this.
    not_found,     // The process is not running.
    busy,          // Not taken. Send it again, a little later.
    unknown,       // It may or may not have been taken. Send it again, to any box.
    // Not taken, because a different input has that number. Nor is any later input to that process on this connection,
    // until that number is sent again.
    reused,
    declined,  // For good: by the handler, which uses up its number, or by a shard that keeps that under its key.
};

struct Welcome {
    ByteView box;
    std::uint32_t shards = 0;
};

struct Heartbeat {};

// The last frame of a connection. Unanswered inputs are unknown. After `busy` or `unknown`, try another box.
struct Goodbye {
    Fault fault = Fault::unknown;
    ByteView detail;
};

// The latest on a connection is of the module that was running when it was sent.
struct Describe {
    ByteView schema;  // A deployed module's whole description.
};

struct Saved {
    CallId id = 0;
    bool duplicate = false;
    ByteView reply;  // A message, a sealed Notice, or empty if the handler did not reply.
};

// Not applied: send again from `expected`.
struct Gap {
    CallId id = 0;
    std::uint64_t expected = 0;
};

struct Failed {
    CallId id = 0;
    Fault fault = Fault::refused;
    ByteView detail;
};

// Records follow from `after` + 1.
struct Subscribed {
    CallId id = 0;
    std::uint64_t after = 0;
};

struct Record {
    CallId id = 0;
    std::uint64_t number = 0;
    ByteView message;
};

// The records from `first` through `last` are no longer kept. The stream carries on after them.
struct Missed {
    CallId id = 0;
    std::uint64_t first = 0;
    std::uint64_t last = 0;
};

struct State {
    CallId id = 0;
    std::uint32_t described = 0;  // Which of this connection's Describe frames, from 0, has the process's type.
    ByteView state;               // With no fingerprint.
};

// The reader's position is not part of this history, as after a restore. Records follow from `after` + 1.
struct Reset {
    CallId id = 0;
    std::uint64_t after = 0;
};

struct History {
    std::uint64_t history = 0;
};

struct NewEra {
    CallId id = 0;
    std::uint64_t era = 0;
};

struct Done {
    CallId id = 0;
};

struct Consuming {
    CallId id = 0;
    ByteView after;
    bool is_reset = false;  // The reader may have seen records that are not part of this history.
};

struct Consumed {
    CallId id = 0;
    ByteView process;
    std::uint64_t number = 0;
    ByteView message;
    ByteView record_id;
};

// As the HTTP header Tandem-History. It covers the other frames of its batch.
struct Mark {
    std::uint64_t mark = 0;
};

// These three are sent only if the producer is one that expires (expiring_producer.hpp).

// It comes before an input's answer, if the shard could not compare the input with the one that used its number.
struct Uncompared {
    CallId id = 0;
    std::uint64_t next = 0;  // The producer's next number for that process.
};

// An input's answer: the producer has expired, and none of its inputs will be applied from now on.
struct Expired {
    CallId id = 0;
    WallTime now;
    bool is_forgotten = false;  // A copy that was sent over a day ago may have been applied.
};

// The shard that owns these names is short of time. From the first such frame on, the client may send it only as many
// inputs as the frames add up to, until one has no number. Inputs beyond that wait in the gateway or fail as `busy`.
struct Credit {
    std::uint64_t from = 0;  // The points of the names (base/layout.hpp). Ranges that are in force never overlap.
    std::uint64_t to = 0;
    std::optional<std::uint32_t> inputs;
};

// Only for a client that knows it. It comes at once, and again when it has changed.
struct Outlook {
    ByteView zone;                 // Empty if the box names none.
    bool is_robbed = false;        // Others take so many of its cores that the client would do better elsewhere.
    bool has_room = false;         // For clients that leave such a box.
    std::vector<ByteView> missed;  // The names of boxes that are down, or that it does not hear.
};

using Any = std::variant<Welcome, Heartbeat, Goodbye, Describe, Saved, Gap, Failed, Subscribed, Record, Missed, State,
                         Reset, History, NewEra, Done, Consuming, Consumed, Mark, Uncompared, Expired, Credit, Outlook>;

}  // namespace to_client
}  // namespace tandem
