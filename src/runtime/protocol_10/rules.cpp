#include "runtime/protocol_10/rules.hpp"

#include "base/rare.hpp"
#include "runtime/flow/pressure.hpp"

namespace tandem::runtime::protocol_10 {

void begin_entry(Turn& turn) {
    turn.is_watchful = true;
    turn.old.times_events = turn.outputs != nullptr;
    turn.old.handler_time_before = turn.workspace.handler_time.total();
}

void set_pace(Turn& turn, const Pace& pace) {
    Process* const process = turn.shard.processes.find(pace.process);
    if (!turn.has_old_rules || process == nullptr || !process->instance) return;
    Ties& ties = ensure(process->ties);
    ties.paced.slice = pace.slice;
    ties.paced.slow_inputs = 0;
    // The quick events that lift a pace may be inputs, which say nothing of the mail that they overtook.
    ties.paced.on_trial = pace.slice == 0 && !ties.mail.empty();
    ties.paced.begin_slice(turn.shard.now);
    reconsider(turn, *process);
    turn.shard.processes.tidy(*process);
}

void begin_trial(Turn& turn, Process& process) {
    if (process.ties && process.ties->paced.is_held_back()) return;
    ensure(process.ties).paced.on_trial = true;
    reconsider(turn, process);
}

void hold_back(Turn& turn, Process& process) {
    if (!process.instance) return;
    TANDEM_RARE("a process that overruns is held back");
    Paced& paced = ensure(process.ties).paced;
    paced.slice = paced.slice_used = 0;
    paced.on_trial = true;
    turn.budget = 0;
    turn.old.held_back.emplace_back(process.name());
    reconsider(turn, process);
}

void limit_slow_inputs(Turn& turn, Process& process, std::uint32_t per_tick) {
    if (!process.instance) return;
    Paced& paced = ensure(process.ties).paced;
    paced.slow_inputs = paced.inputs_since_tick = per_tick;
    reconsider(turn, process);
}

void fill_entry(Turn& turn) {
    turn.old.is_full = true;
    turn.budget = 0;
}

bool must_keep(Turn& turn, Process& process, Cause cause) {
    if (process.rate.begins_surge(turn.shard.now)) begin_trial(turn, process);
    if (!process.ties) return false;
    // An input overtakes waiting messages, since its answer must tell what its handler did.
    if (cause == Cause::input) return process.is_parked();
    const Paced& paced = process.ties->paced;
    return process.is_behind() || (paced.slice == 0 ? paced.on_trial : paced.has_used_slice());
}

bool may_handle_mail(Turn& turn, Process& process, bool in_tick) {
    Paced& paced = process.ties->paced;
    if (paced.on_trial && !in_tick) return false;
    if (std::ranges::count(turn.old.held_back, process.name()) != 0) return false;
    return !paced.has_used_slice() || paced.try_next_slice(turn.shard.now, in_tick);
}

bool leaves_mail_to_ticks(const Turn& turn, const Process& process) {
    return (process.ties->paced.on_trial && process.ties->mail.front().cause == Cause::broadcast) ||
           std::ranges::count(turn.old.held_back, process.name()) != 0;
}

bool is_to_be_timed(const Turn& turn, const Process& process) {
    return turn.old.times_events && turn.workspace.old.stopwatch.is_due(process, turn.shard.now);
}

void charge_time(Turn& turn, Process& process, Cause cause, Duration sample) {
    Transcriber& transcriber = turn.workspace.transcriber;
    Overruns& overruns = turn.workspace.old.overruns;
    if (transcriber.bytes_so_far() > limits::transcript_bytes && !turn.old.is_full) {
        transcriber.pass(turn, process, line::FilledEntry{});
        fill_entry(turn);
    }
    if (!process.instance || process.is_parked()) return;
    if (cause == Cause::input) {  // It cannot wait as mail.
        // A backup that limits them before its primary does is loaded again.
        const bool is_patient = process.has_slow_inputs() || turn.outputs == nullptr;
        const auto per_tick = overruns.charge_inputs(turn.shard.id, turn.shard.now, sample, is_patient);
        if (!per_tick) return;
        // Each such line can have the backups loaded again.
        if (process.has_slow_inputs() && 2 * *per_tick > process.ties->paced.slow_inputs) return;
        transcriber.pass(turn, process, line::SlowInputs{*per_tick});
        transcriber.note_went_by_clock();
        return limit_slow_inputs(turn, process, *per_tick);
    }
    if (!overruns.charge(process.name(), turn.shard.now, sample)) return;
    transcriber.pass(turn, process, line::Overran{});
    transcriber.note_went_by_clock();
    hold_back(turn, process);
}

void count_input(ShardState& shard, Process& process, ByteView message, bool had_slow_inputs) {
    if (!had_slow_inputs && process.has_slow_inputs()) shard.respite.on_slow_input(process.name(), message, shard.now);
    Ties& ties = *process.ties;
    if (!ties.paced.limits_inputs() || ties.parked || shard.hold) return;
    ++ties.paced.inputs_since_tick;
    if (ties.needs_tick_at_once()) shard.awaiting_tick.emplace(process.name());
}

void allow_early_broadcasts(ShardState& shard, std::uint32_t allowed) {
    if (shard.broadcasts) shard.early_broadcasts = {has_untried_broadcast(shard) ? 0 : allowed};
}

bool has_untried_broadcast(const ShardState& shard) {
    const std::deque<Broadcasts::Pending>& pending = shard.broadcasts->pending;
    return std::ranges::any_of(pending, [&](const Broadcasts::Pending& broadcast) {
        const auto shows_its_cost = [&](const Broadcasts::Pending& other) {
            return other.passed != 0 &&
                   schema::fingerprint_in(other.message) == schema::fingerprint_in(broadcast.message);
        };
        return !broadcast.is_small() && std::ranges::none_of(pending, shows_its_cost);
    });
}

// It counts by the names alone, since who has had a broadcast depends on handlers (execute/run.hpp).
bool may_run_broadcasts_early(ShardState& shard, ByteView process, std::uint32_t EarlyBroadcasts::*count) {
    EarlyBroadcasts& early = shard.early_broadcasts;
    const auto runs = std::ranges::count_if(shard.broadcasts->pending, [&](const Broadcasts::Pending& each) {
        return !each.is_small() && has_prefix(process, each.prefix);
    });
    const bool has_room = runs == 0 || early.*count < std::max(early.allowed, EarlyBroadcasts::least_allowed);
    if (has_room) early.*count += runs;
    return has_room;
}

}  // namespace tandem::runtime::protocol_10
