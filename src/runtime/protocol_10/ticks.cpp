#include "runtime/protocol_10/ticks.hpp"

#include "runtime/all/broadcast_mail.hpp"
#include "runtime/execute/run.hpp"
#include "runtime/protocol_10/tick_part.hpp"

namespace tandem::runtime::protocol_10 {
namespace {

constexpr WallTime never = WallTime::max();
constexpr std::uint32_t steps_of_quick = slice_time / slow_event;

WallTime when_ready(const Process* process, const ShardState& shard) {
    const WallTime now = shard.now;
    if (process == nullptr) return never;
    if (process->has_timer_to_fire(now) && !shard.holds_timers()) return now;
    const Ties* const ties = process->ties.get();
    if (ties == nullptr || !ties->has_backlog()) return never;
    return !ties->needs_tick_at_once() && ties->paced.has_used_slice() ? std::max(ties->paced.slice_ends, now) : now;
}

// A Tick shows that the node has caught up, and its steps show whether the primary has found the process quick.
void ease_hold(ShardState& shard, std::string_view name, std::int64_t most_steps) {
    Process* const process = shard.processes.find(name);
    if (process == nullptr || !process->ties) return;
    Ties& ties = *process->ties;
    ties.paced.inputs_since_tick = 0;
    if (ties.mail.empty() || most_steps >= steps_of_quick) ties.paced.on_trial = false;
    shard.processes.tidy(*process);
}

}  // namespace

void AffordableRuns::learn(TickCost cost) {
    constexpr Duration planned = std::chrono::milliseconds(50);
    if (cost.took > planned) {
        most_ = std::max<std::size_t>(1, cost.runs * planned.count() / cost.took.count());
    } else if (cost.runs != 0 && 2 * cost.took <= planned) {
        most_ = std::min(2 * most_, any_number);
    }
}

void Planner::learn(const EntryState& tick) {
    for (std::size_t work = 0; work < affordable_.size(); ++work) affordable_[work].learn(tick.tick_costs[work]);
    for (const TimedBacklog& timed : tick.timed_backlogs) {
        const std::int64_t in_a_slice = slice_time * timed.steps / std::max(timed.took, Duration{1});
        steps_[timed.process] =
            static_cast<std::uint32_t>(std::clamp<std::int64_t>(in_a_slice, 2, limits::steps_per_tick));
    }
}

std::uint32_t Planner::steps_for(const Process& process) const {
    const auto known = steps_.find(process.name());
    const std::uint32_t timed = known == steps_.end() ? limits::steps_per_event : known->second;
    if (!process.is_behind()) return timed;
    // A paced process may have slices to make up.
    constexpr std::uint32_t most_slices = 1 + slice_arrears / (2 * slice_period);
    return std::max(timed, std::min(most_slices * process.ties->paced.slice, steps_of_quick - 1));
}

void Planner::name_backlogs(ShardState& shard, Agenda& agenda) {
    constexpr std::size_t most_backlogs = 256;
    const std::size_t backlogs =
        std::clamp<std::size_t>(affordable(TickWork::backlogs), shard.waited_at.empty() ? 1 : 2, most_backlogs);
    Names& waiting = shard.awaiting_tick;
    std::size_t first_letters = 0;  // Each is sent whatever its size.
    const auto add_backlog = [&](const std::string& name, const Process& process) {
        if (process.ties) first_letters += process.ties->first_unsent_weight();
        agenda.backlogs.emplace_back(name);
    };
    // Up to half of the Tick is for those at which an input or a timer waits.
    for (auto name = shard.waited_at.begin(); name != shard.waited_at.end() && agenda.backlogs.size() < backlogs / 2 &&
                                              first_letters < limits::send_bytes_per_entry / 2;) {
        const Process* const process = shard.processes.find_to_read(*name);
        const bool is_waited_at = process != nullptr && has_broadcast_to_handle(*process);
        if (is_waited_at) add_backlog(*name, *process);
        name = is_waited_at ? std::next(name) : shard.waited_at.erase(name);
    }
    const std::size_t preferred = agenda.backlogs.size();
    auto name = waiting.upper_bound(last_named_);
    for (std::size_t left = waiting.size();
         left != 0 && agenda.backlogs.size() < backlogs && first_letters < limits::send_bytes_per_entry; --left) {
        if (name == waiting.end()) name = waiting.begin();
        const Process* const process = shard.processes.find(*name);
        if (when_ready(process, shard) == never) {
            name = waiting.erase(name);
            continue;
        }
        if (!std::ranges::binary_search(std::span(agenda.backlogs).first(preferred), ByteView(*name)))
            add_backlog(*name, *process);
        ++name;
    }
    if (agenda.backlogs.size() > preferred) last_named_ = agenda.backlogs.back();
    if (steps_.size() <= most_backlogs || steps_.size() > 2 * waiting.size())
        std::erase_if(steps_, [&](const auto& known) { return !waiting.contains(known.first); });
    for (const ByteView process : agenda.backlogs)
        agenda.bounds.most_steps.push_back(steps_for(*shard.processes.find(process)));
}

bool Planner::share_out_broadcasts(const ShardState& shard, WallTime at, std::size_t most, Agenda& agenda) const {
    const std::size_t runs = affordable(TickWork::broadcasts);
    if (!has_untried_broadcast(shard)) agenda.bounds.broadcasts.early.allowed = runs;
    return runtime::share_out_broadcasts(
        shard, at, [&](ByteView /*prefix*/) { return most; }, runs, agenda.bounds.broadcasts.shares);
}

WallTime next_backlog(ShardState& shard) {
    WallTime next = never;
    for (auto name = shard.awaiting_tick.begin(); name != shard.awaiting_tick.end() && next > shard.now;) {
        const WallTime ready = when_ready(shard.processes.find(*name), shard);
        next = std::min(next, ready);
        name = ready == never ? shard.awaiting_tick.erase(name) : std::next(name);
    }
    return next;
}

void run_backlogs(Turn& turn, const Agenda& agenda) {
    const std::vector<std::uint32_t>& bounds = agenda.bounds.most_steps;
    const Stopwatch& stopwatch = turn.workspace.old.stopwatch;
    TickPart part(turn, TickWork::backlogs);
    for (std::size_t place = 0; place < agenda.backlogs.size(); ++place) {
        if (part.ends_before([&] { return line::PlaceInTick{.minor = place}; })) {
            // The entry's later steps must have the same numbers wherever this ends, since a Park may name one.
            turn.logged_runs += static_cast<std::uint32_t>(agenda.backlogs.size() - place);
            return;
        }
        const ByteView process = agenda.backlogs[place];
        const std::int64_t most_steps = place < bounds.size() ? bounds[place] : limits::steps_per_tick;
        const std::uint32_t steps_before = turn.steps;
        const Instant started = stopwatch.start();
        run_backlog(turn, process, std::min(most_steps, limits::steps_per_tick / std::ssize(agenda.backlogs)),
                    limits::send_bytes_per_entry / agenda.backlogs.size());
        ease_hold(turn.shard, process, most_steps);
        if (turn.outputs == nullptr || turn.steps == steps_before) continue;
        turn.old.timed_backlogs.push_back({std::string(process), turn.steps - steps_before, stopwatch.since(started)});
    }
}

}  // namespace tandem::runtime::protocol_10
