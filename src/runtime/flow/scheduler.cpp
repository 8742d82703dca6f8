#include "runtime/flow/scheduler.hpp"

#include "base/rare.hpp"
#include "runtime/execute/replies.hpp"
#include "runtime/execute/turn.hpp"
#include "runtime/protocol_10/rules.hpp"

namespace tandem::runtime {
namespace {

using namespace std::chrono_literals;

constexpr Duration round_time = 30ms;
// Events that run where they are logged may take three quarters of the time that passes. With this much more, the node
// begins to keep accounts, and with the second amount, slow events wait.
constexpr Duration debt_to_watch = 20ms;
constexpr Duration debt_to_act = 50ms;
constexpr Duration most_debt = 1s;
constexpr std::uint64_t flood_of_mail = 2048;  // Between two rounds.
// Beyond these, events run however slow they are, so that their senders wait and memory does not grow.
constexpr std::size_t most_bytes_of_mailboxes = 256 * limits::mib;
constexpr std::size_t most_waiting_beside_inputs = 4096;  // Their gateways ask again each second.
// Of the inputs that wait behind others, in a whole shard. It lasts until a distant gateway has sent more.
constexpr Duration most_queued_work = 250ms;

Instant read_clock(const Scheduler& scheduler) {
    return scheduler.clock == nullptr ? Instant{} : scheduler.clock();
}

// Its transcript is held and copied whole.
bool is_entry_full(const Turn& turn) {
    return turn.workspace.transcriber.bytes_so_far() > limits::transcript_bytes;
}

bool is_short_of_time(const Scheduler& scheduler, Duration debt) {
    return scheduler.debt > debt || scheduler.now < scheduler.yields_until;
}

bool is_rationing(const Scheduler& scheduler) {
    return scheduler.now < scheduler.rations_until;
}

// While the node is watchful, every event is asked about and counted. Otherwise it pays nothing. A copy that follows
// counts only where events wait, so that it knows the slow ones if it takes over.
void choose_watchfulness(Turn& turn) {
    const Transcriber& transcriber = turn.workspace.transcriber;
    turn.is_watchful = transcriber.is_writing() ? is_short_of_time(turn.workspace.scheduler, debt_to_watch) ||
                                                      is_rationing(turn.workspace.scheduler) ||
                                                      turn.round.phase != Round::Phase::none || is_entry_full(turn)
                                                : transcriber.has_waits();
    if (turn.is_watchful) turn.workspace.handler_time.ask_for_sample();
}

// An input that would overtake mail cannot be kept. It must sometimes run in place, or it never would.
bool should_wait(const Turn& turn, std::string_view name, const Event& event, bool may_be_kept = true) {
    const Round& round = turn.round;
    const Scheduler& scheduler = turn.workspace.scheduler;
    if (is_entry_full(turn) || (round.phase == Round::Phase::serving && round.is_out_of_time())) return true;
    // Its reply might be withheld, and then be pushed out by those of the inputs behind it.
    if (event.cause == Cause::input && round.phase == Round::Phase::serving && round.events != 0 &&
        turn.outputs != nullptr && turn.outputs->size() > limits::burst_bytes)
        return true;
    // A Tick that has a round keeps its time for that.
    const bool has_time =
        round.phase == Round::Phase::serving
            ? round.used_in_turn * round.members < round_time && scheduler.now >= scheduler.yields_until
            : round.phase == Round::Phase::none && !is_short_of_time(scheduler, debt_to_act);
    if (!has_time) return scheduler.accounts.is_slow(Payers::of(name, event));
    return round.phase == Round::Phase::none && may_be_kept && is_rationing(scheduler) &&
           scheduler.accounts.has_slow_process(Payers::of(name, event));
}

void advance(Scheduler& scheduler, WallTime time) {
    if (time <= scheduler.now) return;
    const Duration free = time - std::clamp(scheduler.taken_until, scheduler.now, time);
    scheduler.debt = std::max(scheduler.debt - free * 3 / 4, Duration{});
    scheduler.accounts.age(time - scheduler.now);
    scheduler.now = time;
}

bool has_room_for_mailbox(const ShardState& shard, const Event& event, std::size_t more = 1) {
    return (shard.awaiting_tick.size() + more) * (sizeof(Ties) + event.message.size()) <= most_bytes_of_mailboxes;
}

// Only such an input waits behind other events. Those may end the process, and any other should then be not found.
bool would_start(Turn& turn, std::string_view name, const Event& input) {
    const ProcessType* const type = turn.shard.type_of(name);
    return type != nullptr && starts_on(turn, *type, input.message);
}

bool has_room_behind_inputs(Turn& turn, const Process& process, const Event& input) {
    const ShardState& shard = turn.shard;
    if (!would_start(turn, process.name(), input)) return false;
    // Its timers fire only once those inputs have run.
    if (const std::optional<TimerKey> timer = process.timers.earliest(); timer && timer->due <= shard.now) return false;
    const Duration cost = turn.workspace.scheduler.accounts.cost(Payers::of(process.name(), input));
    const auto queued = static_cast<std::int64_t>(process.ties->inputs_in_mail);
    return cost != Duration{} && cost * queued * std::ssize(shard.awaiting_tick) <= most_queued_work;
}

// For the event at the transcriber's present place.
bool waits(Turn& turn, const Process& process, const Event& event) {
    Transcriber& transcriber = turn.workspace.transcriber;
    if (!transcriber.is_writing()) return transcriber.find_wait() != nullptr;
    if (!should_wait(turn, process.name(), event)) return false;
    if (!process.is_behind() && !has_room_for_mailbox(turn.shard, event)) return false;
    TANDEM_RARE("an event waits for its turn");
    turn.round.has_told_to_wait = true;
    transcriber.note_wait(/*is_turned_away=*/false);
    return true;
}

}  // namespace

bool Round::is_out_of_time() const {
    return used >= round_time;
}

void begin_scheduling(Turn& turn, WallTime entry_time) {
    constexpr Duration most_skew_of_shards = 10s;
    turn.workspace.handler_time.take_sample();
    if (turn.has_old_rules) return protocol_10::begin_entry(turn);
    Scheduler& scheduler = turn.workspace.scheduler;
    advance(scheduler, entry_time);
    if (turn.outputs != nullptr) {
        if (entry_time < scheduler.now - most_skew_of_shards)
            scheduler.now = scheduler.taken_until = scheduler.rations_until = scheduler.yields_until = entry_time;
        // Until a round, since the first entries that it leads may have been logged long before it could.
        scheduler.has_taken_over = scheduler.has_taken_over && scheduler.accounts.has_long_events();
        if (scheduler.has_taken_over) scheduler.yields_until = scheduler.now + round_time;
    }
    // An entry that has failed should come to that event again, or its Park would miss it.
    const auto is_here = [&](const event::Park& park) { return park.step.index == turn.shard.position.index; };
    if (std::ranges::any_of(turn.parks, is_here)) {
        scheduler.debt = {};
        scheduler.rations_until = {};
    }
    choose_watchfulness(turn);
}

void expect_round(Turn& turn, std::size_t members) {
    if (!turn.workspace.transcriber.is_writing()) return;
    turn.round.phase = Round::Phase::coming;
    turn.round.members = members;
    turn.round.began = read_clock(turn.workspace.scheduler);
    choose_watchfulness(turn);
}

void begin_turn(Turn& turn) {
    turn.round.phase = Round::Phase::serving;
    turn.round.used_in_turn = {};
    turn.round.served += turn.round.is_out_of_time() ? 0 : 1;
}

// A Tick is logged only once the node has run the one before, so it shows that the node has caught up.
void end_round(Turn& turn) {
    turn.round.phase = Round::Phase::none;
    if (!turn.workspace.transcriber.is_writing()) return;
    Scheduler& scheduler = turn.workspace.scheduler;
    if (Round& round = turn.round; round.is_out_of_time()) {
        // Slow work takes at most three quarters of the time, so that a copy which has fallen behind can catch up.
        const Duration took = read_clock(scheduler) - round.began;
        round.rest = (took + std::min(scheduler.debt, took)) * 4 / 3;
        // A flood is arriving, and others' messages wait behind it in the channels. It is soonest over if it is let in.
        if (scheduler.kept_since_round > flood_of_mail + 8 * round.events) round.rest = 4 * took;
        scheduler.taken_until = scheduler.now + 3 * took;
    }
    const bool leaves_work = turn.round.is_out_of_time() && turn.round.has_told_to_wait;
    scheduler.rations_until = leaves_work ? scheduler.now + turn.round.rest + round_time : WallTime{};
    if (scheduler.now < scheduler.yields_until) {
        scheduler.has_taken_over = false;
        turn.round.rest = std::max(turn.round.rest, round_time);
        scheduler.yields_until = std::min(scheduler.yields_until, turn.shard.now + round_time);
    }
    scheduler.debt = {};
    scheduler.kept_since_round = 0;
    choose_watchfulness(turn);
}

std::size_t room_for_waiting_timers(const ShardState& shard) {
    constexpr std::size_t most = most_bytes_of_mailboxes / 2 / sizeof(Ties);
    return most - std::min(shard.awaiting_tick.size(), most - 1);
}

bool must_keep(Turn& turn, Process& process, const Event& event) {
    if (turn.has_old_rules) return protocol_10::must_keep(turn, process, event.cause);
    if (process.ties) process.ties->paced = {};
    // An input overtakes the mail, and `schedule_input` has been asked about it.
    if (event.cause == Cause::input) return process.is_parked();
    return process.is_behind() || (turn.is_watchful && waits(turn, process, event));
}

bool must_wait(Turn& turn, const Process& process, const Event& event) {
    turn.workspace.transcriber.take_place();
    return waits(turn, process, event);
}

bool must_broadcast_wait(Turn& turn, std::string_view prefix, const Event& event, std::size_t receivers,
                         bool is_tried) {
    Transcriber& transcriber = turn.workspace.transcriber;
    transcriber.take_place();
    if (!transcriber.is_writing()) return transcriber.find_wait() != nullptr;
    if (has_room_for_mailbox(turn.shard, event, receivers)) return false;
    if (is_tried && !turn.workspace.scheduler.accounts.is_slow(Payers::of(prefix, event))) return false;
    transcriber.note_wait(/*is_turned_away=*/false);
    return true;
}

InputFate schedule_input(Turn& turn, std::string_view name, const Process* process, const Event& input) {
    if (turn.has_old_rules || turn.shard.hold || (process != nullptr && process->is_parked())) return InputFate::runs;
    Transcriber& transcriber = turn.workspace.transcriber;
    const bool is_behind_inputs = process != nullptr && process->is_working_off_inputs();
    if (!transcriber.is_writing()) {
        const line::Waits* const logged = transcriber.find_wait();
        if (logged == nullptr) return is_behind_inputs ? InputFate::is_turned_away : InputFate::runs;
        return logged->is_turned_away ? InputFate::is_turned_away : InputFate::waits;
    }
    const bool has_mail =
        process != nullptr && (process->is_behind() || (process->is_timers_turn() && !would_start(turn, name, input)));
    if (!is_behind_inputs && !should_wait(turn, name, input, /*may_be_kept=*/!has_mail)) return InputFate::runs;
    // Behind other mail it would wait for all of that, whereas its repeat can overtake it.
    const bool is_turned_away = (is_behind_inputs ? !has_room_behind_inputs(turn, *process, input) : has_mail) ||
                                turn.shard.awaiting_tick.size() >= most_waiting_beside_inputs ||
                                !has_room_for_mailbox(turn.shard, input);
    TANDEM_RARE("an input waits for its turn");
    transcriber.note_wait(is_turned_away);
    return is_turned_away ? InputFate::is_turned_away : InputFate::waits;
}

void charge_time(Turn& turn, Process& process, const Event& event, bool has_run) {
    const Duration sample = turn.workspace.handler_time.take_sample();
    const bool decides = turn.workspace.transcriber.is_writing();
    if (turn.has_old_rules) {
        if (decides) protocol_10::charge_time(turn, process, event.cause, sample);
        return;
    }
    Scheduler& scheduler = turn.workspace.scheduler;
    if (turn.round.phase == Round::Phase::serving) {
        turn.round.events += has_run ? 1 : 0;
        turn.round.used += sample;
        turn.round.used_in_turn += sample;
    } else if (decides) {
        scheduler.debt = std::min(scheduler.debt + sample, most_debt);
    }
    choose_watchfulness(turn);
    if (turn.is_watchful && has_run) scheduler.accounts.charge(Payers::of(process.name(), event), sample);
}

}  // namespace tandem::runtime
