#include "runtime/execute/delivery.hpp"

#include <fmt/format.h>

#include <tandem/asking.hpp>
#include <tandem/encoding.hpp>

#include "base/rare.hpp"
#include "protocol/parcel.hpp"
#include "runtime/all/broadcasts.hpp"
#include "runtime/deploy/coming.hpp"
#include "runtime/deploy/deploy.hpp"
#include "runtime/deploy/versions.hpp"
#include "runtime/execute/handler.hpp"
#include "runtime/execute/replies.hpp"
#include "runtime/execute/run.hpp"
#include "runtime/execute/step.hpp"
#include "runtime/execute/watches.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/serve/census.hpp"
#include "runtime/snapshot/audit.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

[[gnu::cold]] void park_on(Turn& turn, Process& process, const Event& event, std::string reason) {
    TANDEM_RARE("parked on an event");
    if (!turn.workspace.transcriber.pass(turn, process, line::Failure{reason})) {
        note_earlier_run(turn.shard, process);
        reason += event_has_run;
    }
    park(turn, process, Parked::Why::event, std::move(reason));
    keep_mail(turn, process, event, MailEnd::front);
    raise_caution(turn.shard, *process.ties);
    if (turn.shard.in_format_2) return;
    // So that a process which parks on some copies only is the one that is found to differ.
    turn.shard.digests.record(hash64("parked"), process.name, schema::fingerprint_in(opened(event.message)),
                              turn.shard.position.index);
    turn.shard.digests.keep_name(process.name);
}

void undo_start(Turn& turn, Process& process) {
    --turn.shard.tallies[process.tally].processes;
    process.instance.reset();
}

[[gnu::cold]] void put_off_until_deploy(Turn& turn, Process& process, const Event& event) {
    TANDEM_RARE("an event waits for a deploy");
    if (process.events == 0) undo_start(turn, process);
    park(turn, process, Parked::Why::deploy, "it waits for a deploy to switch, and then goes on by itself");
    keep_mail(turn, process, event, MailEnd::front);
}

// A reply, or word of a message that was turned down, is for a life that has ended.
bool may_start(Turn& turn, Process& process, const ProcessType& type, const Event& event) {
    if (is_sealed(event.message) && !envelope_in(event.message, Envelope::Kind::question)) return false;
    if (starts_on(turn, type, opened(event.message))) return true;
    TANDEM_RARE("a message does not start its process");
    turn_down(turn, process, event, cannot_start);
    if (process.ties) reconsider(turn, process);
    return false;
}

// Starting is a step of its own, so a process whose first event fails parks with a state that can be shown.
[[gnu::noinline]] bool start(Turn& turn, Process& process, const Event& event) {
    const ProcessType* const type = turn.shard.type_of(process.name);
    if (type == nullptr) {  // The sender ran another version.
        park_on(turn, process, event, explain_bad_name(turn.shard.program, process.name));
        return false;
    }
    if (!may_start(turn, process, *type, event)) return false;
    if (const event::Park* const park = turn.take_park()) {
        park_on(turn, process, event, park->reason);
        return false;
    }
    const RunningStep step(turn, process.name, "starting");
    if (const schema::Problem problem = process.instance.start(*type)) {
        if (turn.shard.in_format_2 || turn.workspace.transcriber.has_run_well()) step.fail("threw: " + *problem);
        park_on(turn, process, event, step.explain("threw: " + *problem));  // There is nothing to undo.
        return false;
    }
    process.tally = tally_of(turn.shard, type->name);
    ++turn.shard.tallies[process.tally].processes;
    return true;
}

[[gnu::noinline]] void forget_instance(Turn& turn, Process& process) {
    turn.shard.digests.keep_name(process.name);
    turn.shard.timers.remove(process);
    forget_deadlines(turn.shard, process);
    forget_earlier_run(turn.shard, process.name);
    process.timers.reset();
    turn.shard.has_expiring |= process.output != nullptr || process.has_log();
    if (turn.shard.protocol < protocol_of_true_answers) process.producers.drop_replies(/*keeps_notices=*/true);
    process.events = 0;
    ++turn.lives_ended;
    process.rate = {};
    process.audited_size = 0;
    process.audit_shift = 0;
    if (process.ties) {
        process.ties->slice = process.ties->slice_used = 0;
        process.ties->claims.clear();
    }
    end_watches(turn, process);
}

[[gnu::always_inline]] inline void account(Turn& turn, Process& process, const Event& event, const Handled& handled) {
    ShardState& shard = turn.shard;
    shard.digests.record(handled.digest, process.name, schema::fingerprint_in(event.message), shard.position.index);
    shard.last_active = process.place + 1;
    Tally& tally = shard.tallies[process.tally];
    tally.inputs += event.cause == Cause::input ? 1 : 0;
    tally.messages += event.cause == Cause::message ? 1 : 0;
    ++process.events;
    process.instance.note_run();
    process.rate.count(shard.now);
    if (handled.fed_congestion) [[unlikely]] {
        if (handled.filled_backlog) reconsider(turn, process);
        if (event.cause == Cause::message) press_feeder(turn, process, event.sender);
    }
    if (handled.exits) {
        --tally.processes;
        forget_instance(turn, process);
    } else if (is_audit_due(process)) {
        audit(turn, process);
    }
    // After an exit, its mail may have been waiting for a slice.
    if (process.ties && (handled.exits || !process.ties->unsent.empty())) reconsider(turn, process);
}

[[gnu::cold]] Handled run_timed(Turn& turn, Process& process, const Event& event, std::string_view message_type,
                                bool is_saved) {
    Stopwatch& stopwatch = turn.workspace.stopwatch;
    const Instant started = stopwatch.start();
    const Handled handled = run_handler(turn, process, event, message_type, is_saved);
    if (std::optional<Pace> pace = stopwatch.stop(process, started)) turn.new_pace = std::move(pace);
    return handled;
}

// Into the workspace. Always true.
[[gnu::cold]] bool save_to_undo(Turn& turn, const Process& process) {
    turn.workspace.state.clear();
    process.save_state(turn.workspace.state);
    return true;
}

// Only if the shard's caution covers this event.
[[gnu::cold]] bool save_in_case(Turn& turn, const Process& process, const Event& event) {
    const ProcessType& type = process.instance.type();
    if (!turn.shard.caution.admit(process, schema::fingerprint_in(event.message), turn.shard.now)) return false;
    if (type.chores->distrusts(type.saving(process.name))) return false;
    return save_to_undo(turn, process);
}

// Whether the latest deploy may discard this message, for which the process has no use any more.
[[gnu::cold]] bool may_discard(Turn& turn, const Event& event) {
    return turn.shard.protocol >= protocol_of_true_answers &&
           may_lose_message(turn, opened(event.message), turn.shard.losses.running);
}

bool is_part_of_ask(const Turn& turn, const ProcessType& type, const ProcessType::Accepted& accepted) {
    const Occasion* const occasion = turn.workspace.occasion;
    if (occasion == nullptr || !occasion->ending) return false;
    return occasion->ending->kind != abi::Ending::Kind::timeout || type.is_purpose(accepted);
}

// `event` is `original` in the version that the process accepts.
[[gnu::always_inline]] inline bool run_accepted(Turn& turn, Process& process, const Event& original, const Event& event,
                                                const ProcessType::Accepted& accepted) {
    if (accepted.is_only_for_asks) [[unlikely]] {
        if (!is_part_of_ask(turn, process.instance.type(), accepted) && may_discard(turn, original)) return true;
    }
    const BeforeDeploy admitted = turn.shard.expects_deploy() ? admit_before_deploy(turn, process) : BeforeDeploy::runs;
    if (admitted != BeforeDeploy::runs &&
        turn.workspace.transcriber.puts_off(turn, process, {.has_run = false}, admitted == BeforeDeploy::waits))
        [[unlikely]] {
        put_off_until_deploy(turn, process, original);
        return true;
    }
    if (const event::Park* const park = turn.take_park()) [[unlikely]] {
        park_on(turn, process, original, park->reason);
        return true;
    }
    const bool timed = turn.outputs != nullptr && turn.workspace.stopwatch.is_due(process, turn.shard.now);
    const bool is_saved = admitted != BeforeDeploy::runs
                              ? save_to_undo(turn, process)
                              : turn.shard.caution.is_raised(turn.shard.now) && save_in_case(turn, process, original);
    if (const auto failure = turn.workspace.transcriber.logged_failure()) [[unlikely]] {
        turn.take_step();
        park_on(turn, process, original, std::string(failure->reason));
        return true;
    }
    const Handled handled = timed ? run_timed(turn, process, event, accepted.name, is_saved)
                                  : run_handler(turn, process, event, accepted.name, is_saved);
    if (handled.is_put_off) [[unlikely]] {
        put_off_until_deploy(turn, process, original);
        return true;
    }
    if (handled.undone) [[unlikely]] {
        // The event's sends may have left, so one copy must not undo it by itself.
        if (turn.workspace.transcriber.has_run_well())
            throw Fault(turn.workspace.activity.step, process.name, turn.workspace.refusal);
        park_on(turn, process, original, std::move(turn.workspace.refusal));
        return true;
    }
    if (process.ties && process.ties->slice != 0 && event.cause != Cause::input) ++process.ties->slice_used;
    if (!handled.malformed) account(turn, process, event, handled);
    return !handled.malformed;
}

// Brings a part of the event to the version that the process accepts. Empty if the event is dropped or parked instead.
std::optional<std::string> accepted_version(Turn& turn, Process& process, const Event& original, ByteView message) {
    const ProcessType& type = process.instance.type();
    const bool is_accepted = type.find_accepted(message) != nullptr;
    schema::Problem problem = is_accepted ? std::nullopt : convert_to_deliver(turn, type, message);
    if (!problem) {
        std::string accepted(is_accepted ? message : turn.workspace.converted.view());
        problem = vet_delivery(turn, type, message, accepted);
        if (!problem) return accepted;
        if (leaves_to_prepared_module(turn, process)) {
            put_off_until_deploy(turn, process, original);
            return std::nullopt;
        }
    }
    if (!may_lose_message(turn, message, turn.shard.losses.running))
        park_on(turn, process, original, std::move(*problem));
    return std::nullopt;
}

[[gnu::noinline]] bool run_converted(Turn& turn, Process& process, const Event& original, ByteView message) {
    const std::optional<std::string> accepted = accepted_version(turn, process, original, message);
    if (!accepted) return true;
    Event event = original;
    event.message = *accepted;
    return run_accepted(turn, process, original, event, *process.instance.type().find_accepted(event.message));
}

// A deploy has dropped the ask's purpose. The reply goes to its plain handler, or else counts as late.
[[gnu::cold]] abi::Ending ending_without_purpose(Turn& turn, const ProcessType& type, const Envelope& reply) {
    const std::string name =
        name_of_message(turn.shard, turn.workspace.programs, schema::fingerprint_in(reply.message));
    const auto accepted = std::ranges::find(type.accepts, name, &ProcessType::Accepted::name);
    const bool is_late = accepted != type.accepts.end() && accepted->is_only_for_asks;
    return {.kind = is_late ? abi::Ending::Kind::late : abi::Ending::Kind::reply, .sent_us = reply.time.count()};
}

// A reply is matched with its ask only now, when it is handled, so that no timeout can come between.
[[gnu::noinline]] bool run_sealed(Turn& turn, Process& process, const Event& original) {
    using Kind = Envelope::Kind;
    const std::optional<Envelope> envelope = unseal<Envelope>(original.message);
    if (!envelope) return false;
    Occasion occasion;
    std::optional<std::string> purpose;
    if (envelope->kind == Kind::question) {
        occasion.question = envelope->ask;
    } else if (envelope->kind == Kind::timeout) {
        occasion.ending = {.kind = abi::Ending::Kind::timeout};
    } else if (envelope->kind == Kind::reply) {
        const ByteView timer = process.timers ? process.timers->message_of(envelope->ask) : ByteView{};
        if (const std::optional<Envelope> ask = envelope_in(timer, Kind::timeout)) {
            purpose = accepted_version(turn, process, original, ask->message);
            if (!purpose && (process.is_parked() || turn.shard.protocol < protocol_of_true_answers)) return true;
            occasion.answered = envelope->ask;
            occasion.ending = purpose ? abi::Ending{.kind = abi::Ending::Kind::reply, .purpose = to_abi(*purpose)}
                                      : ending_without_purpose(turn, process.instance.type(), *envelope);
        } else {
            TANDEM_RARE("a reply is late");
            occasion.ending = {.kind = abi::Ending::Kind::late, .sent_us = envelope->time.count()};
        }
    } else if (process.instance.type().find_accepted(envelope->message) == nullptr) {
        const auto [name, type, why] = decode_message<Undelivered>(envelope->message).value_or(Undelivered{});
        ensure(process.ties).log.add(turn.shard.now, fmt::format("{} to {} was not delivered: {}", type, name, why));
        return true;
    }
    const auto forget = [](Workspace* workspace) { workspace->occasion = nullptr; };
    const std::unique_ptr<Workspace, decltype(forget)> even_after_a_fault(&turn.workspace, forget);
    turn.workspace.occasion = &occasion;
    return run_converted(turn, process, original, envelope->message);
}

// False if the message is malformed. The process must not be parked.
bool run(Turn& turn, Process& process, const Event& event) {
    if (!process.instance && !start(turn, process, event)) return true;
    const ProcessType::Accepted* const accepted = process.instance.type().find_accepted(event.message);
    if (accepted == nullptr || vets_on_delivery(turn.shard, *accepted)) [[unlikely]] {
        return is_sealed(event.message) ? run_sealed(turn, process, event)
                                        : run_converted(turn, process, event, event.message);
    }
    return run_accepted(turn, process, event, event, *accepted);
}

// For an event that has been accepted, and so cannot be turned down any more.
void run_or_park(Turn& turn, Process& process, const Event& event) {
    if (!run(turn, process, event) && !may_discard(turn, event))
        park_on(turn, process, event, "the message cannot be decoded");
}

// For a timer or a piece of mail.
void run_kept(Turn& turn, Process& process, const Event& event) {
    turn.workspace.transcriber.begin_event(turn, process);
    run_or_park(turn, process, event);
    turn.workspace.transcriber.end_event(turn, process, event.cause);
}

[[gnu::cold]] void rebuild_state(Turn& turn, Process& process, const Event& event, const EarlierRun& earlier) {
    const auto kept = std::make_unique<EarlierRun>(earlier);  // An exit forgets the original.
    turn.rerun = kept.get();
    run_kept(turn, process, event);
    turn.rerun = nullptr;
    turn.workspace.reply.clear();
    const bool has_failed = process.is_parked() && process.ties->parked->why == Parked::Why::event;
    if (!has_failed) forget_earlier_run(turn.shard, process.name);
}

// False if it is malformed, and then it has no effect.
bool run_input(Turn& turn, Process& process, const Event& input) {
    const bool was_running = static_cast<bool>(process.instance);
    if (run(turn, process, input)) {
        if (process.awaits_deploy()) take_mail(process);  // It is sent again, for the new module to read.
        return true;
    }
    if (!was_running && turn.shard.protocol >= protocol_of_true_answers) undo_start(turn, process);
    return false;
}

// Mail can outlast the life that it was kept for. False if this piece ended with that life.
bool admit_mail(Turn& turn, Process& process, Mail& mail) {
    if (mail.cause == Cause::input || mail.cause == Cause::message) return true;
    if (mail.cause == Cause::exit && mail.seq != 0) {
        return accept_exit(turn, process, mail.sender, std::exchange(mail.seq, 0));
    }
    if (mail.cause == Cause::broadcast) mail.cause = Cause::message;
    return process.instance || turn.shard.protocol < protocol_of_true_answers;
}

[[gnu::always_inline]] inline Process& receiver_of(Turn& turn, const letter::Message& letter) {
    if (turn.shard.prepared != nullptr) switch_if_sender_has(turn, letter);
    return turn.shard.processes.find_or_add(letter.to);
}

[[gnu::always_inline]] inline void receive(Turn& turn, const letter::Message& letter) {
    Process& process = receiver_of(turn, letter);
    deliver(turn, process, {Cause::message, letter.from, letter.message});
    turn.shard.processes.tidy(process);
}

void receive(Turn& turn, const letter::Broadcast& letter) {
    on_broadcast(turn, letter);
}

void receive(Turn& turn, const letter::RollCall& letter) {
    on_roll_call(turn, letter);
}

void receive(Turn& turn, const letter::Present& letter) {
    on_present(turn, letter);
}

void receive(Turn& turn, const letter::Table& letter) {
    on_table(turn, letter);
}

void receive(Turn& turn, const letter::TableSwitch& letter) {
    on_table_switch(turn, letter);
}

void receive(Turn& turn, const letter::Watch& letter) {
    on_watch(turn, letter);
}

void receive(Turn& turn, const letter::Exited& letter) {
    on_exited(turn, letter);
}

void receive(Turn& turn, const letter::Pressure& letter) {
    on_pressure(turn, letter);
}

void receive(Turn& turn, const letter::HoldQuery& letter) {
    on_hold_query(turn, letter);
}

void receive(Turn& turn, const letter::Seed& letter) {
    on_seed(turn, letter);
}

void receive(Turn& turn, const letter::Handover& letter) {
    on_handover(turn, letter);
}

void receive(Turn& turn, const letter::WatchFormat2& letter) {
    on_watch(turn,
             {letter.to, letter.from, 0, letter.begins ? letter::Watch::Life::coming : letter::Watch::Life::none});
}

void receive(Turn& turn, const letter::ExitedFormat2& letter) {
    on_exited(turn, {letter.to, letter.from, 0});
}

// The usual case, in which the letter need not be copied out of the way of its handler's sends, nor read twice.
bool receive_lone_message(Turn& turn) {
    LocalLetters& local = turn.shard.local;
    wire::Reader reader(local.letters.view());
    if (reader.varint() != wire::tag_of<letter::Any, letter::Message>) return false;
    const auto message = reader.get<letter::Message>();
    if (!reader.ok() || !reader.done()) return false;
    turn.workspace.letter.swap(local.letters);
    local.letters.clear();
    receive(turn, message);
    return true;
}

}  // namespace

bool deliver(Turn& turn, Process& process, const Event& event) {
    if (process.rate.begins_surge(turn.shard.now)) [[unlikely]]
        begin_trial(turn, process);
    turn.workspace.transcriber.begin_event(turn, process);
    bool is_well_formed = true;
    if (process.must_keep(event.cause, turn.shard.protocol)) [[unlikely]] {
        keep_mail(turn, process, event, MailEnd::back);
    } else if (event.cause == Cause::input) {
        is_well_formed = run_input(turn, process, event);
    } else {
        run_or_park(turn, process, event);
    }
    turn.workspace.transcriber.end_event(turn, process, event.cause);
    return is_well_formed;
}

bool will_keep(Turn& turn, Process& process, Cause cause) {
    const Protocol protocol = turn.shard.protocol;
    if (protocol >= protocol_of_0_6 && process.rate.begins_surge(turn.shard.now)) begin_trial(turn, process);
    return process.must_keep(cause, protocol);
}

void receive_broadcast(Turn& turn, const letter::Message& message) {
    Process& process = receiver_of(turn, message);
    const bool is_marked =
        turn.shard.protocol >= protocol_of_true_answers && will_keep(turn, process, Cause::broadcast);
    deliver(turn, process, {is_marked ? Cause::broadcast : Cause::message, message.from, message.message});
    turn.shard.processes.tidy(process);
}

void receive_parcel(Turn& turn, ByteView parcel) {
    for (wire::Reader letters(Parcel::open(parcel).letters); !letters.done();) {
        read_letter(letters, [&](const auto& letter) {
            if (turn.shard.broadcasts) [[unlikely]]
                catch_up_on_broadcasts(turn, letter.from, letter.to);
            begin_logged_run(turn, letter.to, weight_of(letter));
            receive(turn, letter);
            finish_run(turn, letter.to);
        });
    }
}

void receive_local_letter(Turn& turn) {
    Buffer& letters = turn.shard.local.letters;
    wire::Reader reader(letters.view());
    read_author(reader);
    Buffer& first = turn.workspace.letter;
    first.clear();
    first.append(letters.view().substr(0, letters.size() - reader.rest().size()));
    letters.consume(first.size());
    wire::for_each_frame<letter::Any>(first.view(), [&](const auto& letter) { receive(turn, letter); });
}

void deliver_local_letters(Turn& turn) {
    while (!turn.shard.local.letters.empty()) {
        if (!receive_lone_message(turn)) receive_local_letter(turn);
    }
}

void fire_earliest_timer(Turn& turn, Process& process) {
    TimerSet& timers = *process.timers;
    const TimerKey key = timers.earliest().value_or(TimerKey{});
    const std::string message = timers.take(key);
    const std::optional<Envelope> repeat = envelope_in(message, Envelope::Kind::repeat);
    if (repeat) {  // Before the handler runs, which may cancel it.
        const std::uint64_t last_id = timers.last_id();
        timers.add({key.due + ((turn.shard.now - key.due) / repeat->time + 1) * repeat->time, key.id}, message);
        timers.skip_ids_to(last_id);
    }
    run_kept(turn, process, {Cause::timer, process.name, repeat ? repeat->message : message});
    turn.shard.timers.enqueue(process);
}

void handle_first_mail(Turn& turn, Process& process) {
    Mail mail = take_mail(process);
    turn.workspace.reply.clear();
    if (const EarlierRun* const earlier = find_earlier_run(turn.shard, process.name)) [[unlikely]] {
        rebuild_state(turn, process, mail.view(), *earlier);
    } else if (admit_mail(turn, process, mail)) {
        run_kept(turn, process, mail.view());
    }
    // The client was told "saved" when its input was kept. A repeat can now get the reply as well.
    const ByteView reply = turn.workspace.reply.view();
    if (mail.cause == Cause::input && !reply.empty()) keep_reply(turn, process, mail.producer, mail.seq, reply);
    reconsider(turn, process);
}

void end_process(Turn& turn, Process& process) {
    if (process.instance) --turn.shard.tallies[process.tally].processes;
    process.instance.reset();
    turn.killed = true;
    if (turn.shard.protocol < protocol_of_true_answers) process.producers.drop_replies();
    forget_instance(turn, process);
}

}  // namespace tandem::runtime
