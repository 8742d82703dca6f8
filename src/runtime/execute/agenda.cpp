#include "runtime/execute/agenda.hpp"

#include "base/planted.hpp"
#include "runtime/all/broadcast_mail.hpp"
#include "runtime/execute/producer_deletion.hpp"
#include "runtime/execute/run.hpp"
#include "runtime/execute/tick_part.hpp"
#include "runtime/flow/putting_off.hpp"

namespace tandem::runtime {
namespace {

constexpr WallTime never = WallTime::max();
constexpr std::uint32_t steps_of_quick = limits::slice_time / slow_event;

// Timers go before inputs again once they are two seconds late, or inputs that set timers could outrun them for good.
constexpr Duration patience_of_timers = std::chrono::milliseconds(400);
constexpr Duration patience_of_broadcasts = std::chrono::seconds(4);

// Each of these parts is left out while it and those that follow have their defaults.
struct EarlyShare {
    std::uint32_t allowed = 0;  // As in EarlyBroadcasts.
    friend bool operator==(const EarlyShare&, const EarlyShare&) = default;
};

struct BroadcastShares {
    std::vector<Broadcasts::Share> shares;
    wire::Tail<EarlyShare> early;
    friend bool operator==(const BroadcastShares&, const BroadcastShares&) = default;
};

struct AgendaBounds {
    std::vector<std::uint32_t> most_steps;  // For each of the backlogs.
    wire::Tail<BroadcastShares> broadcasts;
    friend bool operator==(const AgendaBounds&, const AgendaBounds&) = default;
};

struct Agenda {
    std::optional<TimerKey> last_timer;  // A process whose earliest timer comes after this waits for a later Tick.
    std::vector<ByteView> backlogs;      // These processes share one Tick's steps and bytes.
    bool calls_roll = false;
    std::optional<WallTime> unused;
    wire::Tail<AgendaBounds> bounds;
};

// They are all chosen first, so that a timer which sets another cannot keep the Tick going.
void run_due_timers(Turn& turn, std::optional<TimerKey> last) {
    if (turn.shard.holds_timers()) return;
    const TimerKey all_due = TimerKey::last_at(turn.shard.now);
    Buffer& names = turn.workspace.due_names;
    names.clear();
    for (const Process* const process : turn.shard.timers.take_due(std::min(last.value_or(all_due), all_due))) {
        if (has_broadcast_to_handle(*process)) turn.shard.waited_at.emplace(process->name());
        // Whether one that cannot fire is still queued is in no snapshot, so it must not count. `reconsider` puts it
        // back.
        if (process->pressed || process->is_behind()) continue;
        const TimerKey key = process->timers.earliest().value_or(all_due);
        wire::put(names, line::PlaceInTick{key.due.time_since_epoch().count(), key.id, process->name()});
    }
    TickPart part(turn, TickWork::timers);
    bool has_ended = false;
    for (wire::Reader reader(names.view()); !reader.done();) {
        const auto next = reader.get<line::PlaceInTick>();
        has_ended = has_ended || part.ends_before([&] { return next; });
        if (!has_ended) {
            run_timers(turn, next.process);
        } else if (Process* const process = turn.shard.processes.find_to_read(next.process)) {
            turn.shard.timers.enqueue(*process);
        }
    }
}

WallTime when_ready(const Process* process, const ShardState& shard) {
    const WallTime now = shard.now;
    if (process == nullptr) return never;
    if (process->has_timer_to_fire(now) && !shard.holds_timers()) return now;
    const Ties* const ties = process->ties.get();
    if (ties == nullptr || !ties->has_backlog()) return never;
    return !ties->needs_tick_at_once() && ties->has_used_slice() ? std::max(ties->slice_ends, now) : now;
}

// A Tick shows that the node has caught up, and its steps show whether the primary has found the process quick.
void ease_hold(ShardState& shard, std::string_view name, std::int64_t most_steps) {
    Process* const process = shard.processes.find(name);
    if (process == nullptr || !process->ties) return;
    Ties& ties = *process->ties;
    ties.inputs_since_tick = 0;
    if (ties.mail.empty() || most_steps >= steps_of_quick) ties.on_trial = false;
    shard.processes.tidy(*process);
}

void run_backlogs(Turn& turn, const Agenda& agenda) {
    const std::vector<std::uint32_t>& bounds = agenda.bounds.most_steps;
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
        const Instant started = turn.workspace.stopwatch.start();
        run_backlog(turn, process, std::min(most_steps, limits::steps_per_tick / std::ssize(agenda.backlogs)),
                    limits::send_bytes_per_entry / agenda.backlogs.size());
        ease_hold(turn.shard, process, most_steps);
        if (turn.outputs == nullptr || turn.steps == steps_before) continue;
        turn.timed_backlogs.push_back(
            {std::string(process), turn.steps - steps_before, turn.workspace.stopwatch.since(started)});
    }
}

}  // namespace

void run_agenda(Turn& turn, ByteView encoded) {
    const std::optional<Agenda> agenda = encoded.empty() ? Agenda{} : wire::decode<Agenda>(encoded);
    if (!agenda) throw std::runtime_error("a Tick is malformed");
    ++turn.logged_runs;
    if (turn.shard.expects_deploy()) count_down_leases(turn);
    if (turn.shard.respite.on_tick(turn.shard.now)) release_put_off(turn);
    if (turn.outputs != nullptr || !TANDEM_PLANTED("timer-not-logged")) run_due_timers(turn, agenda->last_timer);
    if (turn.shard.broadcasts) step_broadcasts(turn, agenda->bounds.broadcasts.shares);
    if (turn.shard.broadcasts) {
        const std::uint32_t allowed = agenda->bounds.broadcasts.early.allowed;
        turn.shard.early_broadcasts = {has_untried_broadcast(turn.shard) ? 0 : allowed};
    }
    if (turn.shard.roll_call) spread_table(turn);
    if (agenda->calls_roll) begin_roll_call_if_allowed(turn);
    run_backlogs(turn, *agenda);
    go_on_deleting_producers(turn);
}

void Planner::learn(const TimedBacklog& timed) {
    const std::int64_t in_a_slice = limits::slice_time * timed.steps / std::max(timed.took, Duration{1});
    steps_[timed.process] = static_cast<std::uint32_t>(std::clamp<std::int64_t>(in_a_slice, 2, limits::steps_per_tick));
}

std::uint32_t Planner::steps_for(const Process& process) const {
    const auto known = steps_.find(process.name());
    const std::uint32_t timed = known == steps_.end() ? limits::steps_per_event : known->second;
    if (!process.is_behind()) return timed;
    // A paced process may have slices to make up.
    constexpr std::uint32_t most_slices = 1 + limits::slice_arrears / (2 * limits::slice_period);
    return std::max(timed, std::min(most_slices * process.ties->slice, steps_of_quick - 1));
}

WallTime Planner::next_backlog(ShardState& shard) {
    WallTime next = never;
    for (auto name = shard.awaiting_tick.begin(); name != shard.awaiting_tick.end() && next > shard.now;) {
        const WallTime ready = when_ready(shard.processes.find(*name), shard);
        next = std::min(next, ready);
        name = ready == never ? shard.awaiting_tick.erase(name) : std::next(name);
    }
    return next;
}

void Planner::plan(ShardState& shard, WallTime at, Buffer& out) {
    constexpr Duration usual_lateness = std::chrono::milliseconds(20);
    constexpr std::size_t most_backlogs = 256;
    insertions_ = shard.timers.insertions();
    at = std::max(at, shard.now);
    bool is_behind = shard.timers.next_due() <= shard.now;
    const std::size_t timers =
        pace_.runs(is_behind ? shard.now - shard.timers.next_due() : Duration{}, patience_of_timers);
    Agenda agenda{shard.timers.cut(std::min({timers, limits::timer_runs_per_tick, affordable(TickWork::timers)}),
                                   at + usual_lateness)};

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
    agenda.calls_roll = shard.roll_call && next_roll_call(shard) <= at;
    std::vector<Broadcasts::Share>& shares = agenda.bounds.broadcasts.shares;
    if (shard.broadcasts) {
        const Duration age = shard.now - shard.broadcasts->pending.front().arrived;
        is_behind |= share_out_broadcasts(shard, at, pace_.runs(age, patience_of_broadcasts),
                                          affordable(TickWork::broadcasts), shares);
        if (!has_untried_broadcast(shard)) agenda.bounds.broadcasts.early.allowed = affordable(TickWork::broadcasts);
    }
    pace_.on_asked(at, shard.now, is_behind);
    if (agenda.last_timer || !agenda.backlogs.empty() || agenda.calls_roll ||
        agenda.bounds.broadcasts.added() != BroadcastShares{})
        wire::put(out, agenda);
}

void forget_finished_backlogs(ShardState& shard) {
    shard.waited_at.clear();
    std::erase_if(shard.awaiting_tick,
                  [&](const std::string& name) { return when_ready(shard.processes.find(name), shard) == never; });
}

}  // namespace tandem::runtime
