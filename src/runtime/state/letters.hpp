// What one process says to another: in a Parcel, or within a group directly.
// All kinds share one exactly-once channel, so they keep their order.
#pragma once

#include <variant>

#include "protocol/node_frames.hpp"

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
    enum class Life : std::uint8_t {
        latest,  // The running one, or one that has just ended, or else the next.
        coming,  // The running one, or else the next.
        none,    // The watcher has ended.
    };
    ByteView to;
    ByteView from;
    std::uint64_t id = 0;
    Life life = Life::latest;
};

struct Exited {
    ByteView to;
    ByteView from;
    std::uint64_t id = 0;  // Of the latest Watch that came during that life.
};

// These two are the same with an id of zero.
struct WatchFormat2 {
    ByteView to;
    ByteView from;
    bool begins = true;
};

struct ExitedFormat2 {
    ByteView to;
    ByteView from;
};

struct Pressure {
    ByteView to;
    ByteView from;
    Signal signal;
};

// These two go from a shard to its child (split/splitting.hpp), and name no process.
struct Seed {
    ByteView to;
    ByteView from;
    wire::Fixed64 checksum{};  // Of the whole.
    std::uint64_t total = 0;
    std::uint64_t offset = 0;
    ByteView bytes;
};

struct Handover {
    ByteView to;
    ByteView from;
    ShardId shard = 0;
    HeldSends held;
};

using Any = std::variant<Message, WatchFormat2, ExitedFormat2, Pressure, Watch, Exited, Seed, Handover>;

}  // namespace letter

// About its encoded size, for the bounds on sending.
template <class Letter>
std::size_t weight_of(const Letter& letter) {
    constexpr std::size_t framing = 12;
    std::size_t weight = framing + letter.to.size() + letter.from.size();
    if constexpr (std::is_same_v<Letter, letter::Message>) weight += letter.message.size();
    return weight;
}

// A letter that waits with its author.
struct Unsent {
    ByteView frame;

    [[nodiscard]] letter::Any letter() const {
        letter::Any letter;
        wire::for_each_frame<letter::Any>(frame, [&](const auto& decoded) { letter = decoded; });
        return letter;
    }
};

// Every letter, and every request for one process, has that process's name right after its tag.
inline ByteView addressee_of(ByteView frame) {
    wire::Reader reader(frame);
    reader.varint();
    return reader.get<ByteView>();
}

// As wire::read_frame, but a message, which nearly every letter is, stays in registers.
template <class Handler>
[[gnu::always_inline]] inline void read_letter(wire::Reader& letters, Handler&& handle) {
    if (!letters.rest().starts_with(char{wire::tag_of<letter::Any, letter::Message>})) [[unlikely]] {
        wire::Reader other = letters;
        wire::read_frame<letter::Any>(other, handle);
        letters = other;
        return;
    }
    letters.bytes(1);
    const ByteView to = letters.bytes(letters.varint());
    const ByteView from = letters.bytes(letters.varint());
    const ByteView message = letters.bytes(letters.varint());
    if (letters.ok()) handle(letter::Message{to, from, message});
}

// Reads one letter, and returns the process that is answerable for its bytes. Empty for the runtime's own letters.
inline ByteView read_author(wire::Reader& letters) {
    ByteView author;
    read_letter(letters,
                wire::Overloaded{[&](const letter::Message& message) { author = message.from; }, [](const auto&) {}});
    return author;
}

}  // namespace tandem::runtime
