// A Tick's *agenda* says whose waiting work it does. The primary's node chooses it so that the Tick is short, and the
// host logs it. A bound that each copy worked out from its state would let one handler move another's events.
#pragma once

#include "runtime/deploy/coming.hpp"
#include "runtime/execute/tick_pace.hpp"
#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// An empty agenda fires the due timers of all processes.
void run_agenda(Turn& turn, ByteView encoded);

// Frees the names of those that await a Tick no longer, which only a primary's Planner comes across.
void forget_finished_backlogs(ShardState& shard);

// The primary's side. Nothing here affects execution but through the log.
class Planner {
public:
    // When the shard next has work for a Tick.
    [[nodiscard]] static WallTime next_work(ShardState& shard) {
        if (shard.hold) return WallTime::max();
        if (shard.is_deleting_producers()) return shard.now;
        WallTime next = shard.holds_timers() ? WallTime::max() : shard.timers.next_due();
        if (shard.broadcasts) next = std::min(next, next_broadcast_step(shard));
        if (shard.roll_call) next = std::min(next, is_spreading_a_table(shard) ? shard.now : next_roll_call(shard));
        if (shard.expects_deploy()) next = std::min(next, next_count_of_leases(shard));
        if (shard.respite.lasts()) next = std::min(next, shard.respite.next_tick(shard.now));
        return shard.awaiting_tick.empty() ? next : std::min(next, next_backlog(shard));
    }
    // Whether so many timers have been set since the last plan that its Tick could be long.
    [[nodiscard]] bool is_outdated(const ShardState& shard) const {
        return shard.timers.insertions() - insertions_ >= limits::timer_runs_per_tick;
    }
    // Appends the agenda for a Tick at that time.
    void plan(ShardState& shard, WallTime at, Buffer& out);
    void learn(const TimedBacklog& timed);
    void note_entry(const Turn& turn) {
        pace_.on_entry(turn.shard.now, turn.ticked);
        for (std::size_t work = 0; turn.ticked && work < affordable_.size(); ++work)
            affordable_[work].learn(turn.tick_costs[work]);
    }

private:
    static WallTime next_backlog(ShardState& shard);
    [[nodiscard]] std::uint32_t steps_for(const Process& process) const;
    [[nodiscard]] std::size_t affordable(TickWork work) const {
        return affordable_[static_cast<std::size_t>(work)].most();
    }

    TickPace pace_;
    std::array<AffordableRuns, 3> affordable_;
    std::uint64_t insertions_ = 0;
    std::string last_named_;                                   // Those that await a Tick take turns.
    std::map<std::string, std::uint32_t, std::less<>> steps_;  // How many each of them can run in a slice's time.
};

}  // namespace tandem::runtime
