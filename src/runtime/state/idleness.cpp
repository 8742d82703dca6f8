#include "runtime/state/idleness.hpp"

namespace tandem::runtime {

void rest_idle_processes(ShardState& shard, std::size_t first_place) {
    constexpr std::size_t fewest_worth_it = 64;
    // About 5 ms of work. The rest of a huge shard that falls idle all at once waits for later sweeps.
    constexpr std::size_t most_at_once = 16'384;
    if (shard.processes.size() < fewest_worth_it) return;
    std::size_t rested = 0;
    for (std::size_t place = first_place; place < shard.processes.size() && rested < most_at_once; ++place) {
        const Process* const process = shard.processes.awake_at(place);
        if (process == nullptr) continue;
        if (process->events != 1 && process->rate.quiet_for(shard.now) < limits::sweep_interval) continue;
        shard.processes.rest(place, [&](const Process& leaving) {
            shard.digests.keep_name(leaving.name);
            ++rested;
        });
    }
}

}  // namespace tandem::runtime
