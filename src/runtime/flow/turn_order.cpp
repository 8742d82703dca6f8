#include "runtime/flow/turn_order.hpp"

#include "base/protocol_12.hpp"
#include "runtime/all/broadcast_mail.hpp"
#include "runtime/execute/replies.hpp"
#include "runtime/execute/watches.hpp"
#include "runtime/flow/pressure.hpp"

namespace tandem::runtime {
namespace {

std::optional<TimerKey> due_timer(const ShardState& shard, Process& process) {
    if (process.timers.empty() || process.pressed || shard.holds_timers()) return std::nullopt;
    process.timers.follow_clock_steps(shard.clock_stepped);
    const std::optional<TimerKey> earliest = process.timers.earliest();
    return earliest && earliest->due <= shard.now ? earliest : std::nullopt;
}

// Whatever comes later goes behind a deadline's mark, so the deadline need not wait until the mail has run out.
void mark_ripe_deadlines(Turn& turn, Process& process) {
    if (!process.has_deadlines() || process.ties->has_deadline_mark) return;
    const WallTime ripe = delivered_before(turn.shard, group_of(process.name()));
    if (process.timers.deadline_after(WallTime::min()).value_or(WallTime::max()) > ripe) return;
    const auto count = static_cast<std::uint64_t>(ripe.time_since_epoch().count());
    keep_mail(turn, process, {.cause = Cause::ripe_deadlines, .seq = count}, MailEnd::back);
}

}  // namespace

Source choose_source(Turn& turn, Process& process) {
    if (process.is_parked()) return Source::none;
    const std::optional<TimerKey> timer = due_timer(turn.shard, process);
    if (!timer && process.ties && std::exchange(process.ties->timers_turn, {}).has_come) reconsider(turn, process);
    if (!process.is_behind()) return timer ? Source::timer : Source::none;
    if (!process.ties->timers_turn.has_come || process.ties->replies_in_mail.has(timer.value().id)) return Source::mail;
    if (has_broadcast_to_handle(process) && must_timer_wait(turn, process)) return Source::mail;
    return Source::timer;
}

void pass_turn(Turn& turn, Process& process, Source served) {
    if (!process.ties || process.is_parked()) return;
    TimersTurn& timers = process.ties->timers_turn;
    if (served == Source::timer) {
        timers.has_come = false;
        return;
    }
    if (process.is_behind()) mark_ripe_deadlines(turn, process);
    if (timers.has_come || !due_timer(turn.shard, process)) return;
    if (process.is_behind()) {
        const WallTime now = turn.shard.now;  // It is earlier than that only after a restore.
        timers.passed_since = timers.passed_since == WallTime{} ? now : std::min(timers.passed_since, now);
        if (now - timers.passed_since < limits::timer_overtakes_mail_after) return;
        // These were accepted for a running process, or have been begun. No more join them meanwhile.
        if (process.is_working_off_inputs() || has_spent_timer_first(turn.shard, process)) return;
    }
    keep_turn_for_timer(turn, process);
}

void keep_turn_for_timer(Turn& turn, Process& process) {
    ensure(process.ties).timers_turn.has_come = true;
    reconsider(turn, process);
}

bool has_spent_timer_first(const ShardState& shard, const Process& process) {
    const Event first = process.ties->mail.front();
    // A service's answer has that cause too.
    return first.cause == Cause::timer && (shard.protocol < since::turn_order || first.sender == process.name());
}

void keep_held_input(Turn& turn, Process& process, const Event& input) {
    if (process.ties) process.ties->timers_turn = {};
    const ProcessType* const type = turn.shard.type_of(process.name());
    const bool passes_mail = turn.shard.protocol >= since::turn_order && process.is_behind() && !process.is_parked() &&
                             !process.has_only_inputs_in_mail() &&
                             find_earlier_run(turn.shard, process.name()) == nullptr &&
                             (process.instance || (type != nullptr && starts_on(turn, *type, input.message)));
    if (!passes_mail) return keep_mail(turn, process, input, MailEnd::back);
    if (has_broadcast_to_handle(process)) move_broadcasts_forward(turn, process);
    std::uint64_t place = 0;
    std::uint64_t ahead = 0;
    process.ties->mail.for_each([&](const Event& mail) {
        const bool is_own_timer = mail.cause == Cause::timer && mail.sender == process.name();
        ++place;
        if (mail.cause == Cause::input || mail.cause == Cause::broadcast || is_own_timer) ahead = place;
    });
    if (ahead == 0 && !process.instance) set_coming_watch_aside(turn, process);
    keep_mail_behind(turn, process, input, ahead);
}

}  // namespace tandem::runtime
