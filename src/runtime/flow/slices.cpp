#include "runtime/flow/slices.hpp"

#include <algorithm>

#include "runtime/flow/pressure.hpp"

namespace tandem::runtime {

void set_pace(Turn& turn, const Pace& pace) {
    Process* const process = turn.shard.processes.find(pace.process);
    if (process == nullptr || !process->instance) return;
    Ties& ties = ensure(process->ties);
    ties.slice = pace.slice;
    ties.slice_used = 0;
    reconsider(turn, *process);
    turn.shard.processes.tidy(*process);
}

void begin_slices(Turn& turn) {
    if (turn.shard.now < turn.shard.next_slices) return;
    turn.shard.next_slices = turn.shard.now + limits::slice_period;
    for (const std::string& name : std::exchange(turn.shard.awaiting_tick, {})) {
        Process* const process = turn.shard.processes.find(name);
        if (process == nullptr || !process->ties || !process->ties->awaits_tick()) continue;
        process->ties->slice_used = 0;
        reconsider(turn, *process);
    }
}

void begin_overdue_slices(Turn& turn) {
    ShardState& shard = turn.shard;
    if (shard.awaiting_tick.empty()) shard.next_slices = std::max(shard.next_slices, shard.now);
    if (shard.now - shard.next_slices >= limits::slice_period) begin_slices(turn);
}

}  // namespace tandem::runtime
