#include "runtime/all/deadlines.hpp"

#include "base/protocol_12.hpp"
#include "runtime/all/broadcast_mail.hpp"
#include "runtime/state/shard_state.hpp"

namespace tandem::runtime {
namespace {

const HeldGroup* find_held(const ShardState& shard, std::string_view group) {
    const std::vector<HeldGroup>& held = shard.held_groups;
    const auto found = std::ranges::lower_bound(held, group, std::less(), &HeldGroup::name);
    return found != held.end() && found->name == group ? &*found : nullptr;
}

// Broadcasts may have come since the process's timers began to wait for theirs, and a deadline must follow those too.
void release_through(ShardState& shard, Process& process, WallTime time) {
    process.timers.follow_clock_steps(shard.clock_stepped);
    process.timers.release_deadlines(time);
    if (process.ties && shard.protocol >= since::own_broadcasts) forget_waiter(*process.ties, {});
    shard.timers.enqueue(process);
}

}  // namespace

void Deadlines::set(std::string_view process, std::optional<WallTime> time) {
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

std::vector<std::string> Deadlines::due_by(WallTime time) const {
    std::vector<std::string> names;
    for (auto next = in_order_.begin(); next != in_order_.end() && next->first <= time; ++next)
        names.emplace_back(next->second);
    return names;
}

WallTime delivered_before(const ShardState& shard, std::string_view group) {
    if (const HeldGroup* const held = find_held(shard, group)) return held->delivered_before;
    return shard.roll_call ? shard.roll_call->logged.delivered_before : WallTime{};
}

// A restore can bring a mark that this shard's roll calls have yet to reach.
void release_marked_deadlines(ShardState& shard, Process& process, WallTime mark) {
    if (!process.has_deadlines()) return;
    release_through(shard, process, std::min(mark, delivered_before(shard, group_of(process.name()))));
}

// While mail waits the deadline stays one, because an ordinary timer may overtake the mail of a slow process.
void tend_deadlines(ShardState& shard, Process& process) {
    if (!process.is_behind()) release_through(shard, process, delivered_before(shard, group_of(process.name())));
    index_deadlines(shard, process);
}

void index_deadlines(ShardState& shard, const Process& process) {
    const WallTime released = delivered_before(shard, group_of(process.name()));
    ensure(shard.roll_call).deadlines.set(process.name(), process.timers.deadline_after(released));
}

void index_held_deadlines(ShardState& shard) {
    if (shard.held_groups.empty()) return;
    const ProcessTable& processes = shard.processes;
    processes.peek_at_each(
        [&](std::size_t place) {
            return !processes.is_buried(place) && find_held(shard, group_of(processes.name_at(place))) != nullptr;
        },
        [&](const Process& process) {
            if (process.has_deadlines()) index_deadlines(shard, process);
        });
}

void forget_deadlines(ShardState& shard, const Process& process) {
    if (shard.roll_call) shard.roll_call->deadlines.set(process.name(), std::nullopt);
}

void release_deadlines(ShardState& shard) {
    const RollCall& roll_call = *shard.roll_call;
    for (const std::string& name : roll_call.deadlines.due_by(roll_call.logged.delivered_before)) {
        shard.roll_call->deadlines.set(name, std::nullopt);
        Process* const process = shard.processes.find(name);
        if (process != nullptr && !process->timers.empty()) tend_deadlines(shard, *process);
    }
}

}  // namespace tandem::runtime
