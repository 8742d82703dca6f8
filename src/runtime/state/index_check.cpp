#include "runtime/state/index_check.hpp"

#include "base/check.hpp"

namespace tandem::runtime {

void check_indexes(const ShardState& shard) {
    constexpr std::size_t processes_for_each_entry = 32;
    const ProcessTable& processes = shard.processes;
    const std::size_t one_in = 1 + processes.size() / processes_for_each_entry;
    if (static_cast<std::uint64_t>(shard.position.index) % one_in != 0) return;
    processes.check_indexes();

    std::vector<std::uint64_t> running(shard.tallies.size());
    std::size_t parked = 0;
    for (std::size_t place = 0; place < processes.size(); ++place) {
        if (processes.type_at(place) != nullptr) ++running.at(processes.tally_at(place));
        if (processes.is_parked_at(place)) {
            TANDEM_CHECK(shard.parked.contains(processes.name_at(place)));
            ++parked;
        }
        const Process* const process = processes.record_at(place);
        if (process != nullptr && process->are_timers_queued()) TANDEM_CHECK(TimerQueue::comes_up_in_time(*process));
    }
    TANDEM_CHECK(parked == shard.parked.size());
    TANDEM_CHECK(std::ranges::equal(running, shard.tallies, {}, {}, &Tally::processes));
}

}  // namespace tandem::runtime
