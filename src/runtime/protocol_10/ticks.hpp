// How protocol 10 planned and ran a Tick's backlogs (rules.hpp).
#pragma once

#include <map>

#include "runtime/flow/agenda.hpp"

namespace tandem::runtime::protocol_10 {

// How many runs one part of a Tick has time for, by what the last ones cost. No lateness overrides this.
class AffordableRuns {
public:
    [[nodiscard]] std::size_t most() const { return most_; }
    void learn(TickCost cost);

private:
    static constexpr std::size_t any_number = 1U << 20U;

    std::size_t most_ = any_number;
};

class Planner {
public:
    void learn(const EntryState& tick);
    void name_backlogs(ShardState& shard, Agenda& agenda);
    // As the function of that name in all/broadcasts.hpp.
    bool share_out_broadcasts(const ShardState& shard, WallTime at, std::size_t most, Agenda& agenda) const;
    [[nodiscard]] std::size_t affordable(TickWork work) const {
        return affordable_[static_cast<std::size_t>(work)].most();
    }

private:
    [[nodiscard]] std::uint32_t steps_for(const Process& process) const;

    std::array<AffordableRuns, 3> affordable_;
    std::string last_named_;                                   // Those that await a Tick take turns.
    std::map<std::string, std::uint32_t, std::less<>> steps_;  // How many each of them can run in a slice's time.
};

[[nodiscard]] WallTime next_backlog(ShardState& shard);
void run_backlogs(Turn& turn, const Agenda& agenda);

}  // namespace tandem::runtime::protocol_10
