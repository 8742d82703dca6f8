#include "runtime/execute/reruns.hpp"

#include <algorithm>

#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

const EarlierRun* find_earlier_run(const ShardState& shard, std::string_view process) {
    const std::vector<EarlierRun>& runs = shard.earlier_runs;
    const auto found = std::ranges::find(runs, process, &EarlierRun::process);
    return found == runs.end() ? nullptr : &*found;
}

void note_earlier_run(ShardState& shard, const Process& process) {
    forget_earlier_run(shard, process.name());
    shard.earlier_runs.push_back({.process = std::string(process.name()),
                                  .entry = shard.position.index,
                                  .began = shard.now,
                                  .sends = shard.outbox.closing_number()});
}

void forget_earlier_run(ShardState& shard, std::string_view process) {
    std::erase_if(shard.earlier_runs, [&](const EarlierRun& run) { return run.process == process; });
}

void update_earlier_runs(ShardState& shard, const event::Confirmed& confirmed) {
    for (EarlierRun& run : shard.earlier_runs) {
        const auto may_lack_it = [&](const auto& lagging) { return lagging.first_unconfirmed <= run.sends; };
        if (!run.ended && confirmed.through >= run.sends && std::ranges::none_of(confirmed.lagging, may_lack_it))
            run.is_delivered = true;
    }
}

void update_earlier_runs(ShardState& shard, const event::Park& park) {
    for (EarlierRun& run : shard.earlier_runs) {
        const Process* const process = shard.processes.find_to_read(run.process);
        if (run.ended || run.entry != park.step.index || process == nullptr || !process->is_parked()) continue;
        const std::optional<TimerKey> timer = process->timers.earliest();
        run.ended = shard.now;
        std::uint64_t events = 0;
        process->ties->mail.for_each([&](const Event& mail) { events += mail.is_note() ? 0 : 1; });
        run.went_further = events > 1 || !process->ties->unsent.empty() || process->has_deadlines() ||
                           (timer && timer->due <= shard.now);
    }
}

}  // namespace tandem::runtime
