#include "runtime/all/deadlines.hpp"

#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {

void Deadlines::set(const std::string& process, std::optional<WallTime> time) {
    if (const auto known = by_name_.find(process); known != by_name_.end()) {
        if (known->second == time) return;
        in_order_.erase({known->second, known->first});
        by_name_.erase(known);
    }
    if (time) in_order_.emplace(*time, by_name_.emplace(process, *time).first->first);
}

Deadlines Deadlines::take(Range range) {
    Deadlines taken;
    for (auto next = in_order_.begin(); next != in_order_.end();) {
        const auto each = next++;
        if (range.contains(point_of(each->second)))
            taken.in_order_.insert(taken.in_order_.end(), in_order_.extract(each));
    }
    for (auto next = by_name_.begin(); next != by_name_.end();) {
        const auto each = next++;
        if (range.contains(point_of(each->first))) taken.by_name_.insert(taken.by_name_.end(), by_name_.extract(each));
    }
    return taken;
}

// While mail waits the deadline stays one, because an ordinary timer may overtake the mail of a slow process.
void tend_deadlines(ShardState& shard, Process& process) {
    if (!process.is_behind()) {
        process.timers->release_deadlines(ensure(shard.roll_call).logged.delivered_before);
        shard.timers.enqueue(process);
    }
    index_deadlines(shard, process);
}

void index_deadlines(ShardState& shard, const Process& process) {
    RollCall& roll_call = ensure(shard.roll_call);
    roll_call.deadlines.set(process.name, process.timers->deadline_after(roll_call.logged.delivered_before));
}

void forget_deadlines(ShardState& shard, const Process& process) {
    if (shard.roll_call) shard.roll_call->deadlines.set(process.name, std::nullopt);
}

void release_deadlines(ShardState& shard) {
    const RollCall& roll_call = *shard.roll_call;
    while (roll_call.deadlines.earliest() <= roll_call.logged.delivered_before) {
        const std::string name = roll_call.deadlines.earliest_process();
        shard.roll_call->deadlines.set(name, std::nullopt);
        Process* const process = shard.processes.find(name);
        if (process != nullptr && process->timers) tend_deadlines(shard, *process);
    }
}

}  // namespace tandem::runtime
