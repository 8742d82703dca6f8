#include "runtime/execute/delivery.hpp"

#include "base/rare.hpp"
#include "runtime/deploy/deploy.hpp"
#include "runtime/deploy/versions.hpp"
#include "runtime/execute/handler.hpp"
#include "runtime/execute/step.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/serve/census.hpp"
#include "runtime/snapshot/audit.hpp"

namespace tandem::runtime {
namespace {

[[gnu::cold]] void park_on(Turn& turn, Process& process, const Event& event, std::string reason) {
    TANDEM_RARE("parked on an event");
    park(turn, process, Parked::Why::event, std::move(reason));
    keep_mail(turn, process, event, MailEnd::front);
}

// Starting is a step of its own, so a process whose first event fails parks with a state that can be shown.
[[gnu::noinline]] bool start(Turn& turn, Process& process, const Event& event) {
    const ProcessType* const type = turn.shard.type_of(process.name);
    if (type == nullptr) {  // The sender ran another version.
        park_on(turn, process, event, explain_bad_name(turn.shard.program, process.name));
        return false;
    }
    if (const event::Park* const park = turn.take_park()) {
        park_on(turn, process, event, park->reason);
        return false;
    }
    const RunningStep step(turn, process.name, "starting");
    if (const schema::Problem problem = process.instance.start(*type)) step.fail("threw: " + *problem);
    process.tally = tally_of(turn.shard, type->name);
    ++turn.shard.tallies[process.tally].processes;
    return true;
}

[[gnu::noinline]] void forget_instance(Turn& turn, Process& process) {
    turn.shard.digests.keep_name(process.name);
    turn.shard.timers.remove(process);
    process.timers.reset();
    process.events = 0;
    ++turn.lives_ended;
    process.rate = {};
    process.audited_size = 0;
    process.audit_shift = 0;
    if (!process.ties) return;
    process.ties->slice = process.ties->slice_used = 0;
    for (const std::string& watcher : std::exchange(process.ties->watchers, {})) {
        turn.post(letter::Exited{watcher, process.name});
    }
    for (const std::string& watched : std::exchange(process.ties->watching, {})) {
        turn.post(letter::Watch{watched, process.name, false});
    }
}

[[gnu::always_inline]] inline void account(Turn& turn, Process& process, const Event& event, const Handled& handled) {
    ShardState& shard = turn.shard;
    shard.digests.record(handled.digest, process.name, schema::fingerprint_in(event.message), shard.position.index);
    shard.last_active = process.place + 1;
    Tally& tally = shard.tallies[process.tally];
    tally.inputs += event.cause == Cause::input ? 1 : 0;
    tally.messages += event.cause == Cause::message ? 1 : 0;
    ++process.events;
    process.rate.count(shard.now);
    if (handled.fed_congestion && event.cause == Cause::message) press_feeder(turn, process, event.sender);
    if (handled.exits) {
        --tally.processes;
        forget_instance(turn, process);
        if (process.ties) reconsider(turn, process);  // Its mail may have been waiting for a slice.
    } else if (is_audit_due(process)) {
        audit(turn, process);
    }
}

[[gnu::cold]] Handled run_timed(Turn& turn, Process& process, const Event& event, std::string_view message_type) {
    Stopwatch& stopwatch = turn.workspace.stopwatch;
    const Instant started = stopwatch.start();
    const Handled handled = run_handler(turn, process, event, message_type);
    if (std::optional<Pace> pace = stopwatch.stop(process, started)) turn.new_pace = std::move(pace);
    return handled;
}

// `event` is `original` in the version that the process accepts.
[[gnu::always_inline]] inline bool run_accepted(Turn& turn, Process& process, const Event& original, const Event& event,
                                                const ProcessType::Accepted& accepted) {
    if (const event::Park* const park = turn.take_park()) [[unlikely]] {
        park_on(turn, process, original, park->reason);
        return true;
    }
    if (process.ties && process.ties->slice != 0 && event.cause != Cause::input) ++process.ties->slice_used;
    const bool timed = turn.outputs != nullptr && turn.workspace.stopwatch.is_due(process, turn.shard.now);
    const Handled handled =
        timed ? run_timed(turn, process, event, accepted.name) : run_handler(turn, process, event, accepted.name);
    if (!handled.malformed) account(turn, process, event, handled);
    return !handled.malformed;
}

[[gnu::cold]] bool run_converted(Turn& turn, Process& process, const Event& original) {
    const ProcessType& type = process.instance.type();
    if (schema::Problem problem = convert_message(turn, type, original.message)) {
        park_on(turn, process, original, std::move(*problem));
        return true;
    }
    Event event = original;
    event.message = turn.workspace.converted.view();
    return run_accepted(turn, process, original, event, *type.find_accepted(event.message));
}

// False if the message is malformed. The process must not be parked.
bool run(Turn& turn, Process& process, const Event& event) {
    if (!process.instance && !start(turn, process, event)) return true;
    const ProcessType::Accepted* const accepted = process.instance.type().find_accepted(event.message);
    return accepted == nullptr ? run_converted(turn, process, event)
                               : run_accepted(turn, process, event, event, *accepted);
}

// For an event that has been accepted, and so cannot be turned down any more.
void run_or_park(Turn& turn, Process& process, const Event& event) {
    if (!run(turn, process, event)) park_on(turn, process, event, "the message cannot be decoded");
}

void on_message(Turn& turn, const letter::Message& letter) {
    if (turn.shard.prepared != nullptr) switch_if_sender_has(turn, letter);
    Process& process = turn.shard.processes.find_or_add(letter.to);
    deliver(turn, process, {Cause::message, letter.from, letter.message});
    turn.shard.processes.tidy(process);
}

void on_watch(Turn& turn, const letter::Watch& letter) {
    Process& process = turn.shard.processes.find_or_add(letter.to);
    Names& watchers = ensure(process.ties).watchers;
    if (letter.begins) {
        watchers.emplace(letter.from);
    } else {
        watchers.erase(std::string(letter.from));
    }
    turn.shard.processes.tidy(process);
}

// The watcher may have exited while the news was on its way, and must not be started again by it.
void on_exited(Turn& turn, const letter::Exited& letter) {
    Process* const watcher = turn.shard.processes.find(letter.to);
    if (watcher == nullptr || !watcher->ties || watcher->ties->watching.erase(std::string(letter.from)) == 0) return;
    deliver(turn, *watcher, {Cause::exit, letter.from, exited_message(letter.from)});
    turn.shard.processes.tidy(*watcher);
}

// The usual case, in which the letter need not be copied out of the way of its handler's sends, nor read twice.
bool receive_lone_message(Turn& turn) {
    LocalLetters& local = turn.shard.local;
    wire::Reader reader(local.letters.view());
    if (local.charged != 0 || reader.varint() != wire::tag_of<letter::Any, letter::Message>) return false;
    const auto message = reader.get<letter::Message>();
    if (!reader.ok() || !reader.done()) return false;
    turn.workspace.letter.swap(local.letters);
    local.letters.clear();
    on_message(turn, message);
    return true;
}

void receive_local_letter(Turn& turn) {
    if (receive_lone_message(turn)) return;
    LocalLetters& local = turn.shard.local;
    wire::Reader reader(local.letters.view());
    read_author(reader);
    const std::size_t size = local.letters.size() - reader.rest().size();
    Buffer& letter = turn.workspace.letter;
    letter.clear();
    letter.append(local.letters.view().substr(0, size));
    local.letters.consume(size);
    if (local.charged != 0) {
        local.charged -= size;
        DebtChanges changes;
        charge_authors(changes, letter.view(), {-1, 0});
        apply_debts(turn, changes);
    }
    reader = wire::Reader(letter.view());
    receive_letter(turn, reader);
}

// The client was told "saved" when its input was kept. A repeat can now get the reply as well.
void remember_late_reply(Turn& turn, Process& process, const Mail& input) {
    const ByteView reply = turn.workspace.reply.view();
    if (input.seq != 0) {
        const bool is_latest = process.producers.latest(input.producer).seq == input.seq;
        if (is_latest) process.producers.record(input.producer, input.seq, reply);
    } else if (std::string* const kept = turn.shard.keys.find(process.name, input.producer)) {
        *kept = reply;
    }
}

void work_off_mail(Turn& turn) {
    Process& process = *turn.shard.draining.front();
    turn.shard.draining.pop_front();
    process.ties->draining = false;
    if (!process.is_parked() && !process.ties->mail.empty()) {
        const Mail mail = take_mail(process);
        turn.workspace.reply.clear();
        run_or_park(turn, process, {mail.cause, mail.sender, mail.message, mail.producer, mail.seq});
        if (mail.cause == Cause::input) remember_late_reply(turn, process, mail);
    }
    reconsider(turn, process);
    turn.shard.processes.tidy(process);
}

}  // namespace

bool deliver(Turn& turn, Process& process, const Event& event) {
    if (process.must_keep(event.cause)) [[unlikely]] {
        keep_mail(turn, process, event, MailEnd::back);
    } else if (event.cause == Cause::input) {
        return run(turn, process, event);
    } else {
        run_or_park(turn, process, event);
    }
    return true;
}

void receive_letter(Turn& turn, wire::Reader& letters) {
    wire::read_frame<letter::Any>(letters, wire::Overloaded{
                                               [&](const letter::Message& message) { on_message(turn, message); },
                                               [&](const letter::Watch& watch) { on_watch(turn, watch); },
                                               [&](const letter::Exited& exited) { on_exited(turn, exited); },
                                               [&](const letter::Pressure& pressure) { on_pressure(turn, pressure); },
                                           });
}

void fire_timers(Turn& turn) {
    while (turn.budget > 0) {
        Process* const process = turn.shard.timers.take_due(turn.shard.now);
        if (process == nullptr) return;
        const std::optional<TimerKey> due = process->timers->earliest();
        if (!due || process->pressed || process->is_behind()) continue;  // `reconsider` queues it again.
        --turn.budget;
        const std::string message = process->timers->take(*due);
        run_or_park(turn, *process, {Cause::timer, process->name, message});
        turn.shard.timers.enqueue(*process);
        turn.shard.processes.tidy(*process);
    }
}

void do_leftover_work(Turn& turn) {
    for (; turn.budget > 0 && turn.shard.has_leftover_work(); --turn.budget) {
        if (!turn.shard.local.letters.empty()) receive_local_letter(turn);
        if (!turn.shard.draining.empty()) work_off_mail(turn);
    }
}

void charge_leftovers(Turn& turn) {
    LocalLetters& local = turn.shard.local;
    DebtChanges changes;
    charge_authors(changes, local.letters.view().substr(local.charged), {1, 0});
    local.charged = local.letters.size();
    apply_debts(turn, changes);
}

void end_process(Turn& turn, Process& process) {
    if (process.instance) --turn.shard.tallies[process.tally].processes;
    process.instance.reset();
    turn.killed = true;
    forget_instance(turn, process);
}

}  // namespace tandem::runtime
