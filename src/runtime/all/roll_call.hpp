// A shard's *roll call* is a letter to every shard, which each answers with its clock, behind all that it has sent so
// far. Channels keep their order, so once every point of the hash range has answered, two things hold: every shard has
// taken what this one sent before the call, and this one has taken all that was sent to it before the earliest of those
// clocks. Both letters go by range, so a call carries on through splits (journal/roll-calls.md).
//
// Letters that still wait with their authors hold up no call. A shard answers with an earlier time while any that leave
// their group are unsent, and those within a group hold only that group's deadlines.
#pragma once

#include "runtime/all/deadlines.hpp"
#include "runtime/state/letters.hpp"

namespace tandem::runtime {

struct Turn;

// A shard has one from its first deadline or change of a table.
struct RollCall {
    struct Logged {
        std::uint64_t id = 0;  // Of the latest call.
        std::uint64_t missing_points = 0;
        std::int64_t missing_authors = 0;  // Before protocol 10, those that had unsent letters answered for themselves.
        WallTime earliest_answer;
        std::uint8_t unfinished = 0;  // Calls in a row, the latest included.
        WallTime allowed_at;          // For the next, if the latest has finished.
        WallTime delivered_before;
    };

    Logged logged;
    Deadlines deadlines;
};

// It replaces a call that is under way.
void begin_roll_call(Turn& turn);
// For a Tick. Only the primary chooses to call, since that depends on what handlers have done.
void begin_roll_call_if_allowed(Turn& turn);
// When the primary should do so. The shard must have a RollCall.
[[nodiscard]] WallTime next_roll_call(const ShardState& shard);

void on_roll_call(Turn& turn, const letter::RollCall& call);
void on_present(Turn& turn, const letter::Present& answer);

void save_roll_call(const ShardState& shard, Buffer& out);
void load_roll_call(ShardState& shard, wire::Reader& in);

}  // namespace tandem::runtime
