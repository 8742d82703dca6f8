// What a box counts of its own work, always: where its time goes, which queue keeps something waiting, and its dear
// moves. Nothing here steers the cluster. The names in the status are those of the enumerators (docs/work.md).
#pragma once

#include <algorithm>
#include <array>
#include <boost/describe/enum.hpp>
#include <boost/describe/enumerators.hpp>
#include <boost/mp11/algorithm.hpp>
#include <cstdint>
#include <numeric>
#include <optional>

#include "base/ids.hpp"

namespace tandem::work {

// What a node is doing. A copy is `replaying` from its load until it is near its log's end.
enum class Task : std::uint8_t { leading, following, replaying, loading, saving };
BOOST_DESCRIBE_ENUM(Task, leading, following, replaying, loading, saving)

// The places where something can wait, in the order of a reading's way.
enum class Queue : std::uint8_t {
    credit,           // An input, in its gateway's line.
    retry,            // An input that was turned away, until the gateway sends it again.
    answer,           // A request that the gateway has sent. It lies in one of the queues below, or is lost.
    link,             // Bytes that the other box's kernel has yet to acknowledge.
    lane,             // Everything, while a lane takes no turn.
    admission,        // An input, at its primary.
    inbox,            // Letters, until the primary has room. Requests too, until it serves.
    node,             // An entry, for its primary's node.
    disk,             // A write to the journal.
    commit,           // An entry, for three disks.
    transcript,       // A committed entry's outputs, for its transcript's commit.
    acknowledgement,  // For three complete copies.
    letters,          // Until their receiver has confirmed them.
    stream,           // Records, while their subscription is being made or is catching up.
    reader,           // Records, for a client that does not read.
    backup,           // A committed entry, for a backup's node.
    load,             // A copy, until it is loaded and has caught up.
};
BOOST_DESCRIBE_ENUM(Queue, credit, retry, answer, link, lane, admission, inbox, node, disk, commit, transcript,
                    acknowledgement, letters, stream, reader, backup, load)

// Why a copy's state is loaded into a node.
enum class LoadCause : std::uint8_t {
    started,         // Its host has.
    woken,           // It was a spare.
    fetched,         // From another box.
    log_cut,         // It had run entries that a later primary dropped.
    transcript,      // It had run ahead of the transcripts, and differs from them.
    late_node,       // The log in memory no longer reached back to it.
    handler_failed,  // Here, or on another copy.
    node_restarted,
    split,
};
BOOST_DESCRIBE_ENUM(LoadCause, started, woken, fetched, log_cut, transcript, late_node, handler_failed, node_restarted,
                    split)

// How a box came to lead a shard.
enum class Succession : std::uint8_t { first, hand_over, take_over };
BOOST_DESCRIBE_ENUM(Succession, first, hand_over, take_over)

// A copy is `loading` until its node has caught up, and `empty` while it needs a snapshot from another box.
enum class Role : std::uint8_t { primary, backup, spare, loading, empty };
BOOST_DESCRIBE_ENUM(Role, primary, backup, spare, loading, empty)

template <class Kind, class Value = std::uint64_t>
struct By {
    std::array<Value, boost::mp11::mp_size<boost::describe::describe_enumerators<Kind>>::value> values{};

    Value& operator[](Kind kind) { return values[static_cast<std::size_t>(kind)]; }
    const Value& operator[](Kind kind) const { return values[static_cast<std::size_t>(kind)]; }
    [[nodiscard]] Value sum() const { return std::reduce(values.begin(), values.end()); }
    By& operator+=(const By& other) {
        for (std::size_t place = 0; place < values.size(); ++place) values[place] += other.values[place];
        return *this;
    }
};

// The oldest item in all of a box's queues of one kind.
struct Oldest {
    static constexpr Duration long_wait = std::chrono::milliseconds(100);

    Duration age{};
    std::optional<ShardId> shard;
    std::optional<BoxId> awaited;  // The box whose turn it is.
    std::uint32_t long_waits = 0;  // So many of the queues have an item that has waited for `long_wait`.

    Oldest& operator+=(const Oldest& other) {
        const std::uint32_t all = long_waits + other.long_waits;
        if (other.age > age) *this = other;
        long_waits = all;
        return *this;
    }
};

// One look at some queues.
struct Waits {
    static constexpr Duration interval = std::chrono::milliseconds(100);

    Instant at;
    By<Queue, Oldest> oldest;

    // Does nothing for a queue that is empty.
    void note(Queue queue, std::optional<Instant> since, std::optional<ShardId> shard = std::nullopt,
              std::optional<BoxId> awaited = std::nullopt) {
        if (since) oldest[queue] += {at - *since, shard, awaited, at - *since >= Oldest::long_wait ? 1U : 0U};
    }
};

// Of one lane, since the host's start.
struct Counts {
    struct Sent {
        std::uint64_t frames = 0;
        std::uint64_t bytes = 0;
    };

    std::array<Sent, 64> sent{};  // To other lanes, by the frame's place in peer::Any.
    By<LoadCause> loads;
    std::uint64_t mends = 0;  // Of copies that were patched from their primaries, and so not loaded.
    By<Succession> successions;
    std::uint64_t inputs = 0;  // That its primaries have logged.
};

// What a lane tells its host at each look.
struct OfLane {
    Counts counts;
    std::uint64_t letters = 0;  // That its primaries have logged.
    By<Role> copies;
    Waits waits;
    // The host fills in the rest.
    std::uint64_t packets = 0;
    std::uint64_t packet_bytes = 0;
    By<Task> node_us;  // Processor time.
};

}  // namespace tandem::work
