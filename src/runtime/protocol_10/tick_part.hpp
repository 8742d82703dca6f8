// A Tick has three parts: timers, broadcasts and backlogs. Its agenda bounds each by a count of runs, which the primary
// chooses by what the last ones cost. That cannot foresee the first slow ones. So the primary also ends a part that has
// taken too long, and its transcript says where (line::OutOfTime). What is left waits for the next Tick.
// From protocol 11 on it ends nothing.
#pragma once

#include <bit>

#include "runtime/execute/turn.hpp"

namespace tandem::runtime::protocol_10 {

class TickPart {
public:
    TickPart(Turn& turn, TickWork work)
        : turn_(turn),
          transcriber_(turn.workspace.transcriber),
          tick_(turn.logged_runs),
          work_(work),
          logged_end_(transcriber_.find_end(tick_, work)),
          // One entry may bring any number of broadcasts.
          began_(work == TickWork::overdue_broadcasts ? turn.old.handler_time_before
                                                      : turn.workspace.handler_time.total()) {}
    TickPart(const TickPart&) = delete;
    TickPart& operator=(const TickPart&) = delete;
    ~TickPart() {
        turn_.old.tick_costs[static_cast<std::size_t>(work_)] = {runs_, elapsed()};
        if (elapsed() >= usual_bound) turn_.workspace.old.wary_of_ticks_until = turn_.shard.now + wary_for;
    }

    // Call before each run. `place()` gives a line::PlaceInTick, which rises from run to run.
    bool ends_before(const auto& place) {
        if (!turn_.has_old_rules) return false;
        if (logged_end_ != nullptr && place() >= *logged_end_) return true;
        if (is_out_of_time() && transcriber_.note_end({tick_, work_, place()})) return true;
        ++runs_;
        return false;
    }

private:
    // A backup that has run ahead of the transcript is loaded again if it ends elsewhere. So the bound is far above
    // what a Tick is planned to take. Just after a long one it is lower, since a storm comes to all of a node's shards.
    static constexpr Duration usual_bound = std::chrono::milliseconds(250);
    static constexpr Duration wary_bound = std::chrono::milliseconds(75);
    static constexpr Duration wary_for = std::chrono::seconds(1);

    [[nodiscard]] Duration elapsed() const { return turn_.workspace.handler_time.total() - began_; }

    // It prefers a round count, at which copies whose clocks differ a little mostly agree.
    [[nodiscard]] bool is_out_of_time() const {
        const Duration bound = turn_.shard.now < turn_.workspace.old.wary_of_ticks_until ? wary_bound : usual_bound;
        return turn_.old.is_full || elapsed() >= (std::has_single_bit(runs_) ? 1 : 3) * bound;
    }

    Turn& turn_;
    Transcriber& transcriber_;
    std::uint32_t tick_;
    TickWork work_;
    const line::PlaceInTick* logged_end_;
    Duration began_;
    std::size_t runs_ = 0;
};

}  // namespace tandem::runtime::protocol_10
