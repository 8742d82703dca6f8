// What one process says to another: in a Parcel, or within a group directly.
// All kinds share one exactly-once channel, so they keep their order.
#pragma once

#include <variant>

#include "base/layout.hpp"
#include "protocol/node_frames.hpp"

namespace tandem::runtime {

// What a congested process asks of those that feed it.
struct Signal {
    // Who must stop running altogether, and not only taking inputs and timers.
    enum class Halt : std::uint8_t {
        nobody,
        all,
        unless_halting,  // One that halts its own feeders goes on, or processes in a cycle would wait for each other.
    };

    std::uint8_t hops = 0;  // 1 at the congestion itself. Zero lifts the request.
    Halt halt = Halt::nobody;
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

// These two are the same with an id of zero. Only 0.4.0 made them, but a stored process may still have one to send.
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

// These two go from a shard to its child (split/splitting.hpp), and name no process. Only older rules sent seeds.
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

// The letters from here on are for whichever shards own some points, and one that spans several is divided.
// The width is fixed, because a parcel that a split divides must not grow.
struct Points {
    wire::Fixed64 from{};
    wire::Fixed64 to{};

    static Points of(Range range) { return {wire::Fixed64{range.from}, wire::Fixed64{range.to}}; }
    [[nodiscard]] Range range() const { return {static_cast<std::uint64_t>(from), static_cast<std::uint64_t>(to)}; }
};

template <class Letter>
concept ForPoints = std::is_same_v<decltype(Letter::points), Points>;

// For the live processes under a prefix: either those of the sender's group, or all others at those points.
struct Broadcast {
    ByteView to;  // The sender's own name for its group, and otherwise empty.
    ByteView from;
    Points points;
    ByteView prefix;
    ByteView message;
    WallTime sent;

    [[nodiscard]] bool is_for_own_group() const { return !to.empty(); }
};

// These four go from shard to shard (all/roll_call.hpp and all/tables.hpp), and name no process.
struct RollCall {
    ByteView to;
    ByteView from;
    Points points;
    Points caller;
    std::uint64_t call = 0;
};

struct Present {
    ByteView to;
    ByteView from;
    Points points;
    std::uint64_t call = 0;
    WallTime now;
    std::uint64_t answering_points = 0;  // Zero in the answer of an author.
    std::uint32_t authors = 0;           // So many of the shard's processes answer later, behind their unsent letters.
};

struct Table {
    ByteView to;
    ByteView from;
    Points points;
    std::uint64_t change = 0;
    ByteView name;
    std::uint64_t version = 0;
    ByteView message;
};

struct TableSwitch {
    ByteView to;
    ByteView from;
    Points points;
    std::uint64_t change = 0;
};

// Asks for a Pressure that tells whether a hold still stands.
struct HoldQuery {
    ByteView to;
    ByteView from;
};

using Any = std::variant<Message, WatchFormat2, ExitedFormat2, Pressure, Watch, Exited, Seed, Handover, Broadcast,
                         RollCall, Present, Table, TableSwitch, HoldQuery>;

}  // namespace letter

// About its encoded size, for the bounds on sending.
template <class Letter>
std::size_t weight_of(const Letter& letter) {
    constexpr std::size_t framing = 12;
    std::size_t weight = framing + letter.to.size() + letter.from.size();
    if constexpr (std::is_same_v<Letter, letter::Message>) weight += letter.message.size();
    if constexpr (std::is_same_v<Letter, letter::Broadcast>)
        weight += sizeof letter.points + sizeof letter.sent + letter.prefix.size() + letter.message.size();
    return weight;
}

// As `starts_with`, without its call into the C library.
[[gnu::always_inline]] inline bool has_prefix(std::string_view name, std::string_view prefix) {
    return name.size() >= prefix.size() && same_bytes({name.data(), prefix.size()}, prefix);
}

// Quicker than a search, for a name of the usual length. Every byte from '{' up gets its top bit set.
[[gnu::always_inline]] inline bool may_have_braces(std::string_view name) {
    if (name.size() < sizeof(std::uint64_t) || name.size() > 2 * sizeof(std::uint64_t)) return true;
    const auto high_bytes = [](const char* at) {
        const auto word = word_at<std::uint64_t>(at);
        return (word | (word + 0x0505050505050505U)) & 0x8080808080808080U;
    };
    return (high_bytes(name.data()) | high_bytes(name.end() - sizeof(std::uint64_t))) != 0;
}

[[gnu::always_inline]] inline bool stays_in_group(std::string_view to, std::string_view from) {
    if (!may_have_braces(to)) return same_bytes(to, from);
    const std::string_view group = group_of(to);
    const bool has_braces = group.size() != to.size();
    return same_bytes(group, has_braces ? group_of(from) : from);
}

template <class Letter>
bool leaves_group(const Letter& letter) {
    return letter.to.empty() || !stays_in_group(letter.to, letter.from);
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

// A copy that GCC makes field by field. It would load the whole view at once from where it has just stored the two
// halves, and that load waits until every earlier store has reached the cache.
[[gnu::always_inline]] inline ByteView by_halves(const ByteView& view) {
    return {view.data(), view.size()};
}

// These two spell out the frame of a message, which then stays in registers. The first must be at one.
[[gnu::always_inline]] inline letter::Message read_message(wire::Reader& letters) {
    letters.bytes(1);
    const ByteView to = letters.bytes(letters.varint());
    const ByteView from = letters.bytes(letters.varint());
    return {to, from, letters.bytes(letters.varint())};
}

template <class Letter>
[[gnu::always_inline]] inline void put_letter(Buffer& out, const Letter& letter) {
    if constexpr (std::is_same_v<Letter, letter::Message>) {
        char* const start =
            out.reserve(4 * detail::longest_varint + letter.to.size() + letter.from.size() + letter.message.size());
        wire::Writer writer{start};
        writer.varint(wire::tag_of<letter::Any, Letter>);
        const auto put_text = [&](ByteView text) __attribute__((always_inline)) {
            writer.varint(text.size());
            writer.bytes(text);
        };
        put_text(letter.to);
        put_text(letter.from);
        put_text(letter.message);
        out.grow(static_cast<std::size_t>(writer.at - start));
    } else {
        wire::put_frame<letter::Any>(out, letter);
    }
}

// Zero if it is malformed.
[[gnu::noinline]] inline std::size_t size_of_first_letter(ByteView letters) {
    wire::Reader reader(letters);
    return wire::read_frame<letter::Any>(reader, [](const auto& /*letter*/) {}) ? letters.size() - reader.rest().size()
                                                                                : 0;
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
    const letter::Message message = read_message(letters);
    if (letters.ok()) handle(message);
}

// Reads one letter, and returns the process that is answerable for its bytes. Empty for the runtime's own letters.
[[gnu::always_inline]] inline ByteView read_author(wire::Reader& letters) {
    ByteView author;
    read_letter(letters, wire::Overloaded{[&](const letter::Message& message) { author = message.from; },
                                          [&](const letter::Broadcast& broadcast) { author = broadcast.from; },
                                          [](const auto&) {}});
    return author;
}

}  // namespace tandem::runtime
