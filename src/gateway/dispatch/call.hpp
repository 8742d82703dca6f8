// What a gateway keeps of each pending request, and of each shard that it sends them to. Only Calls uses these.
#pragma once

#include <boost/container/small_vector.hpp>

#include "gateway/dispatch/attempts.hpp"
#include "gateway/dispatch/byte_window.hpp"
#include "gateway/dispatch/call_table.hpp"
#include "gateway/dispatch/erasure_guard.hpp"
#include "gateway/dispatch/fair_line.hpp"
#include "gateway/dispatch/shard_credit.hpp"

namespace tandem::dispatch {

struct Links {
    CallSlot earlier = no_slot;
    CallSlot later = no_slot;
};

enum class Stage : std::uint8_t {
    unplaced,  // Only within a function of Calls.
    in_line,   // For its shard's credit.
    sent,
    queued,    // In its process's mail. The shard answers once it has run.
    deferred,  // Until its shard's next round of retries.
};

// One producer's inputs to one process form a series. An input that overtook another of its series would only be
// answered with a gap, so whenever one is deferred, all the later ones are too.
struct alignas(64) Call {
    using Payload = boost::container::small_vector<char, 72>;
    static constexpr std::uint16_t first_burst = 256;

    std::uint64_t number = 0;
    Links in_shard;
    Links in_series;
    std::uint64_t series = 0;  // Zero unless it is an input.
    std::uint64_t seq = 0;
    ShardId shard = 0;
    Attempts attempts;  // Only an input's have ids of their own.
    ShardCredit::Mark mark;
    Stage stage = Stage::unplaced;
    RequestKind kind = RequestKind::other;  // An input's, as it was last sent.
    bool was_withheld = false;
    bool has_key = false;
    bool is_line = false;  // It has a place in its caller's batch.
    std::uint16_t ticket_issue = 0;
    // A deferred series is sent again in bursts, which shrink while its process turns them away and double otherwise.
    std::uint16_t burst = first_burst;
    std::uint16_t left_of_burst = first_burst;  // Zero if it is to wait for one more round.
    Clearance clearance;
    Instant made;
    Instant sent;
    std::shared_ptr<Caller> caller;
    std::uint64_t tag = 0;
    Payload payload;  // A numbered input's ends in input_note::Follows, which is sent only if it is true.
    boost::local_shared_ptr<const std::string> unsent_producer;

    [[nodiscard]] bool is_input() const { return series != 0; }
    [[nodiscard]] bool can_have_had_effect() const { return stage == Stage::sent || attempts.has_open(); }
};

// The calls to one shard, in the order in which they were made.
struct alignas(64) Queue {
    CallSlot oldest = no_slot;
    CallSlot newest = no_slot;
    std::uint32_t calls = 0;
    std::uint32_t deferred = 0;
    std::size_t bytes = 0;
    std::unique_ptr<FairLine> line;
    Instant answered;
    Instant advanced_at;    // When the oldest call was last answered, or known to be safe at the primary.
    Instant waiting_since;  // No pending call is older.
    std::optional<BoxId> primary;
    std::uint8_t timeouts = 0;  // Since the shard last answered.
    std::uint8_t retry_round = 0;
    bool listed = false;    // In `waiting_shards_`.
    bool credited = false;  // In `credited_shards_`.
    std::array<ShardCredit, kinds_of_input.size()> credits;
    ByteWindow window;
    Instant retry_at;
    std::uint32_t queued = 0;
    Instant next_look_at_queued;

    ShardCredit& credit(RequestKind kind) { return credits[place_of(kind)]; }
    [[nodiscard]] std::size_t bytes_on_link() const {
        std::size_t bytes_out = 0;
        for (const ShardCredit& each : credits) bytes_out += each.bytes_out();
        return bytes_out;
    }
    [[nodiscard]] bool has_line() const { return line && !line->empty(); }
    [[nodiscard]] bool has_line_of(RequestKind kind) const { return line && line->has_any(kind); }
};

}  // namespace tandem::dispatch
