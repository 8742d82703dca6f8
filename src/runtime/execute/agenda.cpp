#include "runtime/execute/agenda.hpp"

#include "base/planted.hpp"
#include "runtime/execute/run.hpp"

namespace tandem::runtime {
namespace {

constexpr WallTime never = WallTime::max();

struct Agenda {
    std::optional<TimerKey> last_timer;  // A process whose earliest timer comes after this waits for a later Tick.
    std::vector<ByteView> backlogs;      // These processes share one Tick's steps and bytes.
    bool calls_roll = false;
    std::optional<WallTime> last_broadcast;  // Those that arrived by then are finished.
};

// They are all chosen first, so that a timer which sets another cannot keep the Tick going.
void run_due_timers(Turn& turn, std::optional<TimerKey> last) {
    const TimerKey all_due = TimerKey::last_at(turn.shard.now);
    Buffer& names = turn.workspace.due_names;
    names.clear();
    while (const Process* const process = turn.shard.timers.take_due(std::min(last.value_or(all_due), all_due))) {
        // Whether one that cannot fire is still queued is in no snapshot, so it must not count. `reconsider` puts it
        // back.
        if (!process->pressed && !process->is_behind()) wire::put(names, process->name);
    }
    for (wire::Reader reader(names.view()); !reader.done();) run_timers(turn, reader.get<ByteView>());
}

WallTime when_ready(const Process* process, WallTime now) {
    if (process == nullptr) return never;
    if (process->has_timer_to_fire(now)) return now;
    const Ties* const ties = process->ties.get();
    if (ties == nullptr || !ties->has_backlog()) return never;
    return ties->unsent.empty() && ties->has_used_slice() ? std::max(ties->slice_ends, now) : now;
}

}  // namespace

void run_agenda(Turn& turn, ByteView encoded) {
    const std::optional<Agenda> agenda = encoded.empty() ? Agenda{} : wire::decode<Agenda>(encoded);
    if (!agenda) throw std::runtime_error("a Tick is malformed");
    ++turn.logged_runs;
    if (turn.outputs != nullptr || !TANDEM_PLANTED("timer-not-logged")) run_due_timers(turn, agenda->last_timer);
    if (turn.shard.broadcasts) step_broadcasts(turn, agenda->last_broadcast);
    if (turn.shard.roll_call) spread_table(turn);
    if (agenda->calls_roll) begin_roll_call_if_allowed(turn);
    for (const ByteView process : agenda->backlogs) {
        run_backlog(turn, process, limits::steps_per_tick / std::ssize(agenda->backlogs),
                    limits::send_bytes_per_entry / agenda->backlogs.size());
    }
}

WallTime Planner::next_backlog(ShardState& shard) {
    WallTime next = never;
    for (auto name = shard.awaiting_tick.begin(); name != shard.awaiting_tick.end() && next > shard.now;) {
        const WallTime ready = when_ready(shard.processes.find(*name), shard.now);
        next = std::min(next, ready);
        name = ready == never ? shard.awaiting_tick.erase(name) : std::next(name);
    }
    return next;
}

void Planner::plan(ShardState& shard, WallTime at, Buffer& out) {
    constexpr Duration usual_lateness = std::chrono::milliseconds(20);
    constexpr std::size_t most_backlogs = 256;
    insertions_ = shard.timers.insertions();
    Agenda agenda{shard.timers.cut(limits::timer_runs_per_tick, std::max(at, shard.now) + usual_lateness)};

    Names& waiting = shard.awaiting_tick;
    auto name = waiting.upper_bound(last_named_);
    std::size_t first_letters = 0;  // Each is sent whatever its size.
    for (std::size_t left = waiting.size();
         left != 0 && agenda.backlogs.size() < most_backlogs && first_letters < limits::send_bytes_per_entry; --left) {
        if (name == waiting.end()) name = waiting.begin();
        const Process* const process = shard.processes.find(*name);
        if (when_ready(process, shard.now) == never) {
            name = waiting.erase(name);
            continue;
        }
        if (process->ties) first_letters += process->ties->first_unsent_weight();
        agenda.backlogs.emplace_back(*name++);
    }
    if (!agenda.backlogs.empty()) last_named_ = agenda.backlogs.back();
    agenda.calls_roll = shard.roll_call && next_roll_call(shard) <= std::max(at, shard.now);
    if (shard.broadcasts) agenda.last_broadcast = latest_small_broadcast(shard);
    if (agenda.last_timer || !agenda.backlogs.empty() || agenda.calls_roll || agenda.last_broadcast)
        wire::put(out, agenda);
}

void forget_finished_backlogs(ShardState& shard) {
    std::erase_if(shard.awaiting_tick,
                  [&](const std::string& name) { return when_ready(shard.processes.find(name), shard.now) == never; });
}

}  // namespace tandem::runtime
