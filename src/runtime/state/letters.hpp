// What one process says to another: in a Parcel between shards, and the same within a shard.
// All kinds share one exactly-once channel, so they keep their order.
#pragma once

#include <variant>

#include "base/wire.hpp"

namespace tandem::runtime {

// What a congested process asks of those that feed it.
struct Signal {
    std::uint8_t hops = 0;  // 1 at the congestion itself. Zero lifts the request.
    bool halt = false;      // Stop running altogether, and not only taking inputs and timers.
    friend bool operator==(const Signal&, const Signal&) = default;
};

namespace letter {

struct Message {
    ByteView to;
    ByteView from;
    ByteView message;
};

struct Watch {
    ByteView to;
    ByteView from;
    bool begins = true;
};

struct Exited {
    ByteView to;
    ByteView from;
};

struct Pressure {
    ByteView to;
    ByteView from;
    Signal signal;
};

using Any = std::variant<Message, Watch, Exited, Pressure>;

}  // namespace letter

// Reads one letter, and returns the process that is answerable for its bytes. Empty for the runtime's own letters.
inline ByteView read_author(wire::Reader& letters) {
    ByteView author;
    wire::read_frame<letter::Any>(
        letters, wire::Overloaded{[&](const letter::Message& message) { author = message.from; }, [](const auto&) {}});
    return author;
}

}  // namespace tandem::runtime
