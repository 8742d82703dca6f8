#include "runtime/execute/run.hpp"

#include "base/protocol_12.hpp"
#include "base/rare.hpp"
#include "runtime/all/broadcast_mail.hpp"
#include "runtime/execute/delivery.hpp"
#include "runtime/execute/letters.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/flow/turn_order.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

// Each of these three does one piece of the process's waiting work, and returns false if it could do none.
bool send_unsent(Turn& turn, Process& process) {
    if (!process.ties || process.ties->unsent.empty()) return false;
    Ties& ties = *process.ties;
    const std::uint64_t waiting = ties.unsent.size();
    const auto send = [&](const auto& letter) {
        if (!send_within_run(turn, letter)) return false;
        ties.debt.bytes -= static_cast<std::int64_t>(weight_of(letter));
        ties.unsent_leaving -= leaves_group(letter) ? 1 : 0;
        return true;
    };
    while (!ties.unsent.empty() && std::visit(send, ties.unsent.front().letter())) ties.unsent.pop_front();
    ties.unsent_age.note_sent(waiting - ties.unsent.size(), ties.unsent.size(), turn.shard.now);
    reconsider(turn, process);
    return ties.unsent.size() != waiting;
}

// If the event is told to wait, the run does nothing more.
bool ends_run(Turn& turn, const Process& process, const Event& next) {
    if (!must_wait(turn, process, next)) return false;
    turn.budget = 0;
    turn.has_cut_run_short = true;
    return true;
}

bool handle_mail(Turn& turn, Process& process, bool in_tick) {
    if (turn.budget <= 0 || !process.ties || process.ties->mail.empty() || process.is_parked()) return false;
    if (turn.has_old_rules ? !protocol_10::may_handle_mail(turn, process, in_tick)
                           : ends_run(turn, process, process.ties->mail.front()))
        return false;
    --turn.budget;
    handle_first_mail(turn, process);
    return true;
}

// Before `since::turn_order`. A process whose mail never runs out would otherwise get no timer at all.
bool has_starved_timer(const ShardState& shard, const Process& process) {
    const std::optional<TimerKey> earliest = process.timers.earliest();
    if (!earliest || earliest->due > shard.now - limits::timer_overtakes_mail_after || process.pressed ||
        process.is_parked() || !process.ties)
        return false;
    const Ties& ties = *process.ties;
    if (!ties.paced.is_held_back() && (!ties.outlasts_turn || ties.mail.front().cause == Cause::timer)) return false;
    // It waits for its own reply, and for the inputs that the process saved while it was parked. Both waits end, since
    // later mail goes behind them, and new inputs are turned away meanwhile.
    return !(ties.replies_in_mail.has(earliest->id) || process.is_working_off_inputs());
}

[[gnu::noinline]] bool ends_run_before_timer(Turn& turn, Process& process, bool in_round) {
    const ByteView timer = process.timers.message_of(process.timers.earliest().value_or(TimerKey{}).id);
    if (!ends_run(turn, process, {Cause::timer, process.name(), event_of_timer(timer)})) return false;
    if (turn.shard.protocol >= since::turn_order) {
        keep_turn_for_timer(turn, process);
    } else if (!in_round && !process.is_behind()) {
        keep_earliest_timer(turn, process);
    }
    return true;
}

[[gnu::always_inline]] inline bool fire_unless_it_waits(Turn& turn, Process& process, bool in_round) {
    if (!turn.has_old_rules) {
        if (!turn.is_watchful) [[likely]] {
            turn.workspace.transcriber.take_place();
        } else if (ends_run_before_timer(turn, process, in_round)) {
            return false;
        }
    }
    --turn.budget;
    fire_earliest_timer(turn, process);
    return true;
}

bool fire_timer(Turn& turn, Process& process, bool in_round) {
    const WallTime now = turn.shard.now;
    if (!process.timers.empty()) process.timers.follow_clock_steps(turn.shard.clock_stepped);
    if (turn.budget <= 0 || turn.shard.holds_timers()) return false;
    if (!process.has_timer_to_fire(now) &&
        (turn.shard.protocol >= since::turn_order || !has_starved_timer(turn.shard, process)))
        return false;
    if (has_broadcast_to_handle(process) && must_timer_wait(turn, process)) return false;
    return fire_unless_it_waits(turn, process, in_round);
}

bool run_next_event(Turn& turn, Process& process) {
    const Source source = turn.budget > 0 ? choose_source(turn, process) : Source::none;
    const bool has_run = source == Source::timer
                             ? fire_unless_it_waits(turn, process, /*in_round=*/true)
                             : source == Source::mail && handle_mail(turn, process, /*in_tick=*/true);
    if (has_run) pass_turn(turn, process, source);
    return has_run;
}

// The process is looked up each time, since a letter within its group may end it.
void keep_at(Turn& turn, std::string_view name, const auto& work) {
    for (bool goes_on = true; goes_on;) {
        Process* const process = turn.shard.processes.find(name);
        if (process == nullptr) return;
        goes_on = work(*process);
        turn.shard.processes.tidy(*process);
        deliver_local_letters(turn);
    }
}

bool work_off_backlog(Turn& turn, Process& process, bool in_tick) {
    const bool sent = send_unsent(turn, process);
    return handle_mail(turn, process, in_tick) || sent;
}

}  // namespace

void keep_unsent(Turn& turn, Process& author, const letter::Any& letter) {
    TANDEM_RARE("a letter waits for a later run");
    Ties& ties = ensure(author.ties);
    // The letters that a restore brings were made earlier.
    const bool is_dated = !turn.shard.hold;
    if (is_dated && ties.unsent.empty()) ties.unsent_age = UnsentAge::beginning_at(turn.shard.now);
    Buffer frame;
    std::visit(
        [&](const auto& kept) {
            wire::put_frame<letter::Any>(frame, kept);
            ties.debt.bytes += static_cast<std::int64_t>(weight_of(kept));
            if (leaves_group(kept) && ties.unsent_leaving++ == 0 && is_dated)
                ties.unsent_age.leaving_since = turn.shard.now;
        },
        letter);
    ties.unsent.push_back(turn.workspace.spill, {frame.view()});
}

void drop_messages_to_itself(Turn& turn, Process& author) {
    Ties& ties = *author.ties;
    std::exchange(ties.unsent, {}).for_each([&](const Unsent& unsent) {
        const letter::Any letter = unsent.letter();
        if (const auto* message = std::get_if<letter::Message>(&letter);
            message != nullptr && message->to == author.name()) {
            ties.debt.bytes -= static_cast<std::int64_t>(weight_of(*message));
        } else {
            ties.unsent.push_back(turn.workspace.spill, unsent);
        }
    });
    if (ties.unsent.empty()) ties.unsent_age = {};
}

void finish_long_run(Turn& turn, std::string_view process, bool is_command) {
    deliver_local_letters(turn);
    if (turn.shard.awaiting_tick.empty() || turn.shard.hold || !turn.shard.awaiting_tick.contains(process)) return;
    keep_at(turn, process, [&](Process& found) {
        return is_command || turn.has_old_rules ? work_off_backlog(turn, found, false) : send_unsent(turn, found);
    });
}

void run_broadcasts_in_mail(Turn& turn, const request::Input& input) {
    const ByteView process = input.process;
    const Process* const behind = turn.shard.processes.find_to_read(process);
    if (behind == nullptr || !has_broadcast_to_handle(*behind) || behind->pressed || turn.shard.hold) return;
    const wire::Fixed64 id = waiter_id_of(input);
    if (find_waiter(*behind, id) != nullptr) {
        turn.shard.waited_at.emplace(behind->name());  // It is in no snapshot.
        return;
    }
    // There was no time for them when they became mail, or when an earlier input came.
    const Ties& ties = *behind->ties;
    const bool is_left_to_ticks = (!ties.waiters.empty() && ties.waiters.back().broadcasts_ahead != 0) ||
                                  (turn.has_old_rules && protocol_10::leaves_mail_to_ticks(turn, *behind));
    begin_run(turn, hash64(process, ~std::uint64_t{turn.logged_runs}), is_left_to_ticks ? 0 : limits::steps_per_event,
              limits::send_bytes_per_timer_run);
    keep_at(turn, process, [&](Process& found) {
        if (!has_broadcast_to_handle(found)) return false;
        move_broadcasts_forward(turn, found);
        const bool goes_on =
            turn.budget-- > 0 && (turn.has_old_rules || !ends_run(turn, found, found.ties->mail.front()));
        goes_on ? handle_first_mail(turn, found) : add_waiter(turn.shard, found, id);
        return goes_on;
    });
}

void run_timers(Turn& turn, std::string_view process) {
    if (turn.shard.broadcasts) catch_up_before_run(turn, process);
    begin_run(turn, hash64(process, turn.logged_runs), limits::steps_per_event, limits::send_bytes_per_timer_run);
    keep_at(turn, process, [&](Process& found) {
        const bool fired = fire_timer(turn, found, /*in_round=*/false);
        if (found.are_timers_queued()) turn.shard.timers.enqueue(found);
        if (!found.has_timer_to_fire(turn.shard.now)) return false;
        if (!fired) turn.shard.awaiting_tick.emplace(found.name());
        return fired;
    });
}

void run_turn(Turn& turn, std::string_view process, std::int64_t members_of_round) {
    begin_turn(turn);
    if (turn.shard.broadcasts) catch_up_before_run(turn, process);
    const Process* const member = turn.shard.processes.find_to_read(process);
    const Ties* const ties = member == nullptr ? nullptr : member->ties.get();
    const std::int64_t mail = ties == nullptr ? 0 : std::ssize(ties->mail);
    const std::int64_t steps = std::max(limits::steps_per_tick / members_of_round, limits::steps_per_event) +
                               std::min(mail, limits::mail_per_tick / members_of_round);
    begin_run(
        turn, turn.logged_runs++, steps,
        std::max(limits::send_bytes_per_entry / members_of_round, ties == nullptr ? 0 : ties->first_unsent_weight()));
    if (turn.shard.protocol >= since::turn_order) {
        return keep_at(turn, process, [&](Process& found) {
            const bool sent = send_unsent(turn, found);
            return run_next_event(turn, found) || sent;
        });
    }
    turn.has_cut_run_short = false;
    bool has_worked = false;
    keep_at(turn, process, [&](Process& found) {
        // The timer comes first, since a turn may have time for only one event.
        const bool fired = fire_timer(turn, found, /*in_round=*/true);
        const bool worked = work_off_backlog(turn, found, /*in_tick=*/true) || fired;
        has_worked |= worked;
        if (turn.has_cut_run_short && has_worked && found.is_behind() && !found.is_parked())
            found.ties->outlasts_turn = true;
        return worked;
    });
}

void run_backlog(Turn& turn, std::string_view process, std::int64_t steps, std::size_t bytes) {
    if (turn.shard.broadcasts) catch_up_before_run(turn, process);
    const Process* const author = turn.shard.processes.find(process);
    const std::size_t first_letter = author != nullptr && author->ties ? author->ties->first_unsent_weight() : 0;
    begin_run(turn, turn.logged_runs++, steps, std::max(bytes, first_letter));
    keep_at(turn, process, [&](Process& found) {
        const bool worked = work_off_backlog(turn, found, true);
        return fire_timer(turn, found, /*in_round=*/true) || worked;
    });
}

}  // namespace tandem::runtime
