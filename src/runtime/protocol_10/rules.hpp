// How protocol 10 dealt with slow and busy handlers, before flow/scheduler.hpp. These rules decide what a log of 0.6.1
// yields, so they must not change. A cluster runs them until `tandem upgrade`. The release that drops protocol 10
// deletes this folder, and each use of `protocol_10` and of Turn::has_old_rules.
#pragma once

#include "runtime/protocol_10/overruns.hpp"
#include "runtime/protocol_10/pacing.hpp"

namespace tandem::runtime {

struct ShardState;
struct Turn;

namespace protocol_10 {

// What a node's shards share.
struct Timing {
    Stopwatch stopwatch;
    Overruns overruns;
    WallTime wary_of_ticks_until;  // See tick_part.hpp.
};

// Of the running entry.
struct EntryState {
    bool times_events = false;
    bool is_full = false;  // See line::FilledEntry.
    Duration handler_time_before{};
    std::optional<Pace> new_pace;              // For the primary to propose.
    std::vector<TimedBacklog> timed_backlogs;  // For its Planner.
    std::array<TickCost, 4> tick_costs{};      // Likewise. By TickWork.
    // These have overrun, and get no more mail in this entry. A Park counts steps, and would name another event
    // if the entry were run again and they overran elsewhere.
    std::vector<std::string> held_back;
};

void begin_entry(Turn& turn);

// Holds a slow process to the pace that the log has set for it. pacing.hpp says how that is chosen.
void set_pace(Turn& turn, const Pace& pace);
// For a process that has a surge of events. It does nothing if that is paced.
[[gnu::cold]] void begin_trial(Turn& turn, Process& process);
// For one that has overrun (overruns.hpp). Its run ends, and it is on trial whatever pace it had.
void hold_back(Turn& turn, Process& process);
// For one whose inputs have overrun. It takes no more until the next Tick, and then only a few for each.
// A further overrun at least halves that number.
void limit_slow_inputs(Turn& turn, Process& process, std::uint32_t per_tick);
void fill_entry(Turn& turn);

// Whether the next event is kept as mail. It begins the trial, if that event would.
bool must_keep(Turn& turn, Process& process, Cause cause);
bool may_handle_mail(Turn& turn, Process& process, bool in_tick);
// For a process with a broadcast in its mail: there was no time for it when it became mail.
[[nodiscard]] bool leaves_mail_to_ticks(const Turn& turn, const Process& process);
[[nodiscard]] bool is_to_be_timed(const Turn& turn, const Process& process);
// After an event, on the copy that writes the transcript.
void charge_time(Turn& turn, Process& process, Cause cause, Duration sample);
// For an input that has been taken.
void count_input(ShardState& shard, Process& process, ByteView message, bool had_slow_inputs);

// These three are for a shard that has Broadcasts, or may have.
void allow_early_broadcasts(ShardState& shard, std::uint32_t allowed);
// Whether a large one has yet to show what its handlers cost.
[[nodiscard]] bool has_untried_broadcast(const ShardState& shard);
// Counts a letter or input that brings the process's broadcasts forward. If false, they become mail.
bool may_run_broadcasts_early(ShardState& shard, ByteView process, std::uint32_t EarlyBroadcasts::*count);

}  // namespace protocol_10
}  // namespace tandem::runtime
