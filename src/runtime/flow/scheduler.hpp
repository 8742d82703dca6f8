// Lets a slow or busy process cost only itself (docs/scheduling.md).
//
// An event runs where it is logged, unless its process has mail or the event is told to *wait*, and then it joins that
// mail. Ticks serve the mail in a *round*, in which each process that the agenda names has a turn. A turn ends when its
// next event is told to wait. The copy that writes the entry's transcript decides who waits, and logs a line::Waits for
// each. Every other copy obeys those lines and decides nothing. So the lines are part of the protocol, and the reasons
// for them are not.
#pragma once

#include "runtime/flow/time_accounts.hpp"
#include "runtime/state/process.hpp"

namespace tandem::runtime {

struct ShardState;
struct Turn;

// What a node knows of its time. Its shards share it.
struct Scheduler {
    Instant (*clock)() = nullptr;  // As NodeOptions::clock.
    TimeAccounts accounts;
    // By how much the events that ran where they were logged have overdrawn their share of the time. A round clears it.
    Duration debt{};
    WallTime now;
    std::uint64_t kept_since_round = 0;  // Events that have joined some mail.
    WallTime taken_until;                // By rounds. That time pays no debt.
    // The latest round left work. Until the next, a slow process must not jump the queue by running in place.
    WallTime rations_until;
    // Clients have waited for a take-over, so for a moment after one, every slow event waits for them.
    bool has_taken_over = false;
    WallTime yields_until;
};

// Of the running entry. Only the copy that decides has a use for it.
struct Round {
    enum class Phase : std::uint8_t { none, coming, serving };

    Phase phase = Phase::none;
    bool has_told_to_wait = false;
    Instant began;
    Duration used{};
    Duration used_in_turn{};
    Duration rest{};  // The next round should not begin until this long after this one began.
    std::size_t members = 0;
    std::uint64_t events = 0;  // That have run in it.
    std::size_t served = 0;    // So many had their turn while there was time.

    [[nodiscard]] bool is_out_of_time() const;
};

void begin_scheduling(Turn& turn, WallTime entry_time);
// Before a Tick that has a round does anything else, before each of its turns, and after the last.
void expect_round(Turn& turn, std::size_t members);
void begin_turn(Turn& turn);
void end_round(Turn& turn);

// So many more processes may have a timer told to wait. Further timers stay in their queue, where they cost nothing.
[[nodiscard]] std::size_t room_for_waiting_timers(const ShardState& shard);

// For an event that has just begun (Transcriber::begin_event): whether it joins the process's mail.
[[nodiscard]] bool must_keep(Turn& turn, Process& process, const Event& event);
// For one that has not: the first piece of mail, a timer that is due, or an exit.
[[nodiscard]] bool must_wait(Turn& turn, const Process& process, const Event& event);

// For a broadcast that is to reach so many more receivers at once. It waits if their mailboxes
// would not fit, unless it has been tried and found quick.
[[nodiscard]] bool must_broadcast_wait(Turn& turn, std::string_view prefix, const Event& event, std::size_t receivers,
                                       bool is_tried);

// For a new input, at most once in its run. Only a moment's work waits so at a process, and further inputs stay with
// their gateways. `process` is null if it has no record yet.
enum class InputFate : std::uint8_t { runs, waits, is_turned_away };
[[nodiscard]] InputFate schedule_input(Turn& turn, std::string_view name, const Process* process, const Event& input);

// After an event, if HandlerTime has a sample.
[[gnu::cold]] void charge_time(Turn& turn, Process& process, const Event& event, bool has_run);

}  // namespace tandem::runtime
