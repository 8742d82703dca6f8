#include "runtime/flow/agenda.hpp"

#include "base/planted.hpp"
#include "runtime/all/broadcast_mail.hpp"
#include "runtime/deploy/coming.hpp"
#include "runtime/execute/producer_deletion.hpp"
#include "runtime/execute/run.hpp"
#include "runtime/flow/putting_off.hpp"
#include "runtime/protocol_10/tick_part.hpp"
#include "runtime/protocol_10/ticks.hpp"

namespace tandem::runtime {
namespace {

constexpr std::size_t fetched_at_once = 32;

void fetch_next_processes(ShardState& shard, wire::Reader names) {
    shard.residency.settle_stirred();
    std::array<std::uint64_t, fetched_at_once> hashes{};
    std::size_t count = 0;
    while (count < hashes.size() && !names.done()) hashes[count++] = hash64(names.get<line::PlaceInTick>().process);
    shard.processes.prefetch_all(std::span(hashes).first(count));
}

// They are all chosen first, so that a timer which sets another cannot keep the Tick going.
void run_due_timers(Turn& turn, std::optional<TimerKey> last) {
    if (turn.shard.holds_timers()) return;
    const TimerKey all_due = TimerKey::last_at(turn.shard.now);
    Buffer& names = turn.workspace.due_names;
    names.clear();
    for (const Process* const process : turn.shard.timers.take_due(std::min(last.value_or(all_due), all_due))) {
        if (has_broadcast_to_handle(*process)) turn.shard.waited_at.emplace(process->name());
        // Whether such a one was still in the queue is in no snapshot, so it must not count.
        if (!process->are_timers_queued()) continue;
        const TimerKey key = process->timers.earliest().value_or(all_due);
        wire::put(names, line::PlaceInTick{key.due.time_since_epoch().count(), key.id, process->name()});
    }
    protocol_10::TickPart part(turn, TickWork::timers);
    bool has_ended = false;
    std::size_t nth = 0;
    for (wire::Reader reader(names.view()); !reader.done(); ++nth) {
        if (nth % fetched_at_once == 0) fetch_next_processes(turn.shard, reader);
        const auto next = reader.get<line::PlaceInTick>();
        has_ended = has_ended || part.ends_before([&] { return next; });
        if (!has_ended) {
            run_timers(turn, next.process);
        } else if (Process* const process = turn.shard.processes.find_to_read(next.process)) {
            turn.shard.timers.enqueue(*process);
        }
    }
}

void run_round(Turn& turn, std::span<const ByteView> members) {
    if (members.empty()) return;
    for (const ByteView process : members) run_turn(turn, process, std::ssize(members));
    end_round(turn);
}

}  // namespace

void run_agenda(Turn& turn, ByteView encoded) {
    const std::optional<Agenda> agenda = encoded.empty() ? Agenda{} : wire::decode<Agenda>(encoded);
    if (!agenda) throw std::runtime_error("a Tick is malformed");
    ++turn.logged_runs;
    if (!turn.has_old_rules && !agenda->backlogs.empty()) expect_round(turn, agenda->backlogs.size());
    if (turn.shard.expects_deploy()) count_down_leases(turn);
    if (turn.shard.respite.on_tick(turn.shard.now)) release_put_off(turn);
    if (turn.outputs != nullptr || !TANDEM_PLANTED("timer-not-logged")) run_due_timers(turn, agenda->last_timer);
    if (turn.shard.broadcasts) step_broadcasts(turn, agenda->bounds.broadcasts.shares);
    if (turn.has_old_rules) protocol_10::allow_early_broadcasts(turn.shard, agenda->bounds.broadcasts.early.allowed);
    if (turn.shard.roll_call) spread_table(turn);
    if (agenda->calls_roll) begin_roll_call_if_allowed(turn);
    turn.has_old_rules ? protocol_10::run_backlogs(turn, *agenda) : run_round(turn, agenda->backlogs);
    go_on_deleting_producers(turn);
}

}  // namespace tandem::runtime
