#include "runtime/execute/delivery.hpp"

#include "base/protocol_12.hpp"
#include "runtime/execute/mail_notes.hpp"
#include "runtime/execute/replies.hpp"
#include "runtime/execute/routine.hpp"
#include "runtime/execute/watches.hpp"
#include "runtime/flow/turn_order.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

// For an event that has been accepted, and so cannot be turned down any more.
void run_or_park(Turn& turn, Process& process, const Event& event) {
    if (!run_event(turn, process, event)) park_on_malformed(turn, process, event);
}

// For a timer or a piece of mail.
void run_kept(Turn& turn, Process& process, const Event& event) {
    turn.workspace.transcriber.begin_event(turn, process);
    run_or_park(turn, process, event);
    end_event(turn, process, event, /*has_run=*/true);
}

[[gnu::cold]] void rebuild_state(Turn& turn, Process& process, const Event& event, const EarlierRun& earlier) {
    const auto kept = std::make_unique<EarlierRun>(earlier);  // An exit forgets the original.
    turn.rerun = kept.get();
    run_kept(turn, process, event);
    turn.rerun = nullptr;
    turn.workspace.reply.clear();
    const bool has_failed = process.is_parked() && process.ties->parked->why == Parked::Why::event;
    if (!has_failed) forget_earlier_run(turn.shard, process.name());
}

// Runs an input ahead of whatever mail the process has.
void overtake_mail(Turn& turn, Process& process, const auto& run) {
    const bool was_running = static_cast<bool>(process.instance);
    const bool precedes_start = !was_running && process.is_behind();
    if (precedes_start) set_coming_watch_aside(turn, process);
    run();
    if (precedes_start) apply_first_notes(turn, process);
    if (was_running && !process.instance) end_overtaken_watches(turn, process);
}

// False if it is malformed, and then it has no effect.
bool run_input(Turn& turn, Process& process, const Event& input) {
    const bool was_running = static_cast<bool>(process.instance);
    bool is_well_formed = false;
    overtake_mail(turn, process, [&] {
        is_well_formed = run_event(turn, process, input);
        // It is sent again, for the new module to read.
        if (is_well_formed && process.awaits_deploy()) take_mail(process);
    });
    if (!is_well_formed && !was_running) undo_start(turn, process);
    return is_well_formed;
}

// Mail can outlast the life that it was kept for. False if this piece ended with that life.
bool admit_mail(Turn& turn, Process& process, Mail& mail) {
    if (mail.cause == Cause::input || mail.cause == Cause::message) return true;
    if (mail.cause == Cause::exit && mail.seq != 0) {
        return accept_exit(turn, process, mail.sender, std::exchange(mail.seq, 0));
    }
    return static_cast<bool>(process.instance);
}

std::string take_earliest_timer(ShardState& shard, Process& process) {
    TimerSet& timers = process.timers;
    const TimerKey key = timers.earliest().value_or(TimerKey{});
    std::string message = timers.take(key);
    const std::optional<Envelope> repeat = envelope_in(message, Envelope::Kind::repeat);
    if (repeat) {  // Before the handler runs, which may cancel it.
        const std::uint64_t last_id = timers.last_id();
        const WallTime next = key.due + ((shard.now - key.due) / repeat->time + 1) * repeat->time;
        timers.add({next, key.id}, message);
        shard.timers.note_delay(next, repeat->time);
        timers.skip_ids_to(last_id);
    }
    return message;
}

}  // namespace

bool deliver(Turn& turn, Process& process, const Event& event) {
    bool is_well_formed = true;
    run_or_keep(turn, process, event, [&] {
        if (event.cause != Cause::input) return run_or_park(turn, process, event);
        is_well_formed = run_input(turn, process, event);
    });
    return is_well_formed;
}

void deliver_taken_input(Turn& turn, Process& process, const Event& input, bool must_wait) {
    turn.workspace.transcriber.begin_event(turn, process);
    if (must_keep(turn, process, input) || must_wait) {
        turn.shard.hold ? keep_held_input(turn, process, input) : keep_mail(turn, process, input, MailEnd::back);
        return end_event(turn, process, input, /*has_run=*/false);
    }
    overtake_mail(turn, process, [&] { run_or_park(turn, process, input); });
    end_event(turn, process, input, /*has_run=*/true);
}

bool will_keep(Turn& turn, Process& process, const Event& event) {
    if (turn.has_old_rules) return protocol_10::must_keep(turn, process, event.cause);
    return process.is_behind() || must_wait(turn, process, event);
}

void keep_event(Turn& turn, Process& process, const Event& event) {
    keep_mail(turn, process, event, MailEnd::back);
    end_event(turn, process, event, /*has_run=*/false);
}

void fire_earliest_timer(Turn& turn, Process& process) {
    const std::string message = take_earliest_timer(turn.shard, process);
    run_kept(turn, process, {Cause::timer, process.name(), event_of_timer(message)});
    if (!process.instance) end_overtaken_watches(turn, process);
    turn.shard.timers.enqueue(process);
}

void keep_earliest_timer(Turn& turn, Process& process) {
    const std::string message = take_earliest_timer(turn.shard, process);
    keep_mail(turn, process, {Cause::timer, process.name(), event_of_timer(message)}, MailEnd::back);
}

void handle_first_mail(Turn& turn, Process& process) {
    const Ties& ties = *process.ties;
    const auto caller = ties.inputs_in_mail != 0 && ties.mail.front().cause == Cause::input
                            ? ties.waiting_inputs.caller_of(ties.mail.front().input_id())
                            : std::nullopt;
    const bool was_acknowledged = !ties.saves_queued_inputs || ties.queued_inputs < ties.inputs_in_mail;
    Mail mail = take_mail(process);
    // A broadcast takes its sender's earlier mail forward with it.
    const bool may_have_passed_watches = mail.cause == Cause::broadcast || ties.broadcasts_in_mail != 0 ||
                                         (mail.cause == Cause::input && turn.shard.is_settling);
    const bool was_running = static_cast<bool>(process.instance);
    turn.workspace.reply.clear();
    const EarlierRun* const earlier = find_earlier_run(turn.shard, process.name());
    const bool had_run = earlier != nullptr;
    if (had_run) [[unlikely]] {
        rebuild_state(turn, process, mail.view(), *earlier);
    } else if (admit_mail(turn, process, mail)) {
        run_kept(turn, process, mail.view());
    }
    // A repeat can now get the reply.
    const ByteView reply = turn.workspace.reply.view();
    if (mail.cause == Cause::input && !reply.empty()) keep_reply(turn, process, mail.view(), reply);
    if (mail.cause == Cause::input && was_acknowledged) log_if_refused(turn, process, mail.view(), reply);
    if (caller) answer_queued_input(turn, process, *caller, had_run ? std::nullopt : std::optional(reply));
    if (may_have_passed_watches && was_running && turn.shard.protocol >= since::turn_order)
        end_overtaken_watches(turn, process);
    apply_first_notes(turn, process);
    reconsider(turn, process);
}

void skip_first_mail(Turn& turn, Process& process) {
    note_dropped(turn, process, take_mail(process).view());
    if (process.instance && process.events == 0) {
        apply_first_notes_of_this_life(turn, process);
        undo_start(turn, process);
        end_watches(turn, process);
        turn.killed = true;
    }
    apply_first_notes(turn, process);
}

void end_process(Turn& turn, Process& process) {
    if (process.instance) --turn.shard.tallies[process.tally].processes;
    process.instance.reset();
    turn.killed = true;
    forget_instance(turn, process);
}

void forget_instance(Turn& turn, Process& process) {
    turn.shard.timers.remove(process);
    forget_deadlines(turn.shard, process);
    forget_earlier_run(turn.shard, process.name());
    process.timers = {};
    turn.shard.has_expiring |= process.output != nullptr || process.has_log();
    process.events = 0;
    process.rate = {};
    if (turn.shard.has_full_disks) turn.shard.killed_bytes += process.audited_size;
    process.audited_size = 0;
    process.audit_shift = 0;
    if (process.ties) {
        protocol_10::Paced& paced = process.ties->paced;
        paced.slice = paced.slice_used = paced.slow_inputs = 0;
        process.ties->timers_turn = {};
        process.ties->claims.clear();
        process.ties->waiters.clear();
    }
    end_watches(turn, process);
}

}  // namespace tandem::runtime
