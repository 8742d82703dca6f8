#include "runtime/flow/pressure.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/protocol_12.hpp"
#include "base/rare.hpp"

namespace tandem::runtime {
namespace {

using Halt = Signal::Halt;

std::uint64_t bytes_of(const Event& mail) {
    constexpr std::uint64_t bookkeeping = 128;
    return bookkeeping + mail.sender.size() + mail.message.size();
}

void uncount(Ties& ties, const Event& mail) {
    ties.mail_bytes -= bytes_of(mail);
    ties.replies_in_mail.remove(mail.message);
    ties.has_deadline_mark &= mail.cause != Cause::ripe_deadlines;
    if (mail.cause == Cause::input) {
        ties.queued_inputs = std::min(ties.queued_inputs, --ties.inputs_in_mail);
        ties.waiting_inputs.remove(mail.input_id());
    }
    if (mail.cause != Cause::broadcast) return;
    --ties.broadcasts_in_mail;
    for (Waiter& waiter : ties.waiters) waiter.broadcasts_ahead -= waiter.broadcasts_ahead != 0 ? 1 : 0;
}

bool is_congested(const Ties& ties) {
    return ties.debt.overdue_sends >= limits::press_overdue_sends ||
           std::cmp_greater(ties.debt.bytes, limits::press_unsettled_bytes) ||
           ties.mail_bytes > limits::press_mail_bytes;
}

// Once on, a halt lasts until the mail is much shorter; otherwise each event could flip it for every feeder.
Halt halt_of(const Ties& ties) {
    const Halt before = ties.signal.halt;
    if (ties.mail_bytes <= (before == Halt::nobody ? limits::park_senders_mail_bytes : limits::press_mail_bytes))
        return Halt::nobody;
    return ties.mail_bytes > limits::park_all_senders_mail_bytes / (before == Halt::all ? 2 : 1) ? Halt::all
                                                                                                 : Halt::unless_halting;
}

// Hops only grow round a cycle, so once the congestion is gone its members soon stop pressing each other.
Signal signal_of(const Ties& ties, bool awaits_disk_room) {
    if (is_congested(ties)) return {1, halt_of(ties)};
    if (ties.presses_broadcasters || awaits_disk_room) return {1};
    const std::uint8_t nearest = ties.holds.fewest_hops();
    return nearest < limits::pressure_hops ? Signal{static_cast<std::uint8_t>(nearest + 1)} : Signal{};
}

std::optional<std::string> broken_quota(const Ties& ties) {
    if (std::cmp_greater(ties.debt.bytes, limits::park_unsettled_bytes)) {
        return fmt::format("over {} MiB of its sends are undelivered; it goes on by itself once they are",
                           limits::park_unsettled_bytes / limits::mib);
    }
    const std::optional<std::string_view> receiver = ties.holds.first_to_halt(halt_of(ties) != Halt::nobody);
    if (!receiver) return std::nullopt;
    if (receiver->starts_with(consumer_hold)) {
        return fmt::format("the backlog of {} is at twice its quota; it goes on by itself once there is room",
                           *receiver);
    }
    return fmt::format("{} has over {} MiB of mail waiting; it goes on by itself once that is worked off", *receiver,
                       limits::park_senders_mail_bytes / limits::mib);
}

void set_parked(Turn& turn, Process& process, Parked::Why why, std::string reason) {
    ensure(process.ties).parked = Parked{why, std::move(reason), turn.shard.now};
    turn.shard.parked.emplace(process.name());
    if (turn.workspace.observer != nullptr) turn.workspace.observer->on_parked(process);
}

void clear_parked(Turn& turn, Process& process) {
    process.ties->parked.reset();
    process.ties->queued_inputs = 0;
    turn.shard.parked.erase(std::string(process.name()));
}

void enforce_quotas(Turn& turn, Process& process) {
    const std::optional<Parked>& parked = process.ties->parked;
    if (parked && parked->why != Parked::Why::quota) return;
    std::optional<std::string> reason = process.is_alive() ? broken_quota(*process.ties) : std::nullopt;
    if (reason && !parked) {
        TANDEM_RARE("parked at a quota");
        set_parked(turn, process, Parked::Why::quota, std::move(*reason));
    } else if (!reason && parked) {
        clear_parked(turn, process);
    }
}

}  // namespace

void park(Turn& turn, Process& process, Parked::Why why, std::string reason) {
    set_parked(turn, process, why, std::move(reason));
    reconsider(turn, process);
}

void raise_caution(ShardState& shard, const Ties& ties) {
    if (!ties.parked || ties.parked->why != Parked::Why::event || ties.mail.empty()) return;
    shard.caution.raise(schema::fingerprint_in(ties.mail.front().message), shard.now);
}

void unpark(Turn& turn, Process& process) {
    raise_caution(turn.shard, *process.ties);
    clear_parked(turn, process);
    reconsider(turn, process);
}

void keep_mail(Turn& turn, Process& process, const Event& event, MailEnd end) {
    Ties& ties = ensure(process.ties);
    ties.mail_bytes += bytes_of(event);
    ties.replies_in_mail.add(event.message);
    ties.has_deadline_mark |= event.cause == Cause::ripe_deadlines;
    if (event.cause == Cause::input) {
        ++ties.inputs_in_mail;
        ties.waiting_inputs.add(event.input_id());
    }
    ++turn.workspace.scheduler.kept_since_round;
    ties.broadcasts_in_mail += event.cause == Cause::broadcast ? 1 : 0;
    if (event.cause == Cause::broadcast || end == MailEnd::front) ties.broadcasts_are_first = false;
    if (end == MailEnd::front) {
        ties.mail.push_front(event);
        // It was counted as handled when it was taken out.
        if (event.cause == Cause::broadcast && turn.shard.protocol >= since::own_broadcasts) {
            for (Waiter& waiter : ties.waiters) ++waiter.broadcasts_ahead;
        }
    } else {
        ties.mail.push_back(turn.workspace.spill, event);
    }
    reconsider(turn, process);
    if (process.pressed ? event.is_from_process() : event.cause == Cause::broadcast) press_feeder(turn, process, event);
}

void keep_mail_behind(Turn& turn, Process& process, const Event& event, std::uint64_t pieces) {
    Ties& ties = *process.ties;
    keep_mail(turn, process, event, MailEnd::front);
    std::uint64_t place = 0;
    std::exchange(ties.mail, {}).for_each([&](const Event& mail) {
        if (place != 0) ties.mail.push_back(turn.workspace.spill, mail);
        if (place++ == pieces) ties.mail.push_back(turn.workspace.spill, event);
    });
}

Mail take_mail(Process& process) {
    Ties& ties = *process.ties;
    const Event first = ties.mail.front();
    Mail mail{first.cause, std::string(first.sender), std::string(first.message), first.producer, first.seq};
    uncount(ties, first);
    ties.mail.pop_front();
    return mail;
}

void drop_mail(Ties& ties) {
    ties.mail.clear();
    ties.waiters.clear();
    ties.replies_in_mail = {};
    ties.waiting_inputs = {};
    ties.has_deadline_mark = false;
    ties.mail_bytes = ties.inputs_in_mail = ties.queued_inputs = ties.broadcasts_in_mail = 0;
}

void remove_mail_if(Turn& turn, Process& process, const std::function<bool(const Event&)>& is_removed) {
    Ties& ties = *process.ties;
    std::exchange(ties.mail, {}).for_each([&](const Event& mail) {
        if (!is_removed(mail)) return ties.mail.push_back(turn.workspace.spill, mail);
        uncount(ties, mail);
    });
    ties.broadcasts_are_first = false;
    reconsider(turn, process);
}

void reconsider(Turn& turn, Process& process) {
    Ties& ties = *process.ties;
    if (!turn.has_old_rules) ties.paced = {};
    if (ties.mail.empty() || ties.parked) ties.outlasts_turn = false;
    if (process.awaits_deploy() && !turn.shard.puts_events_off()) clear_parked(turn, process);
    enforce_quotas(turn, process);
    if (ties.broadcasts_in_mail == 0 || ties.parked) ties.presses_broadcasters = false;
    const bool awaits_disk_room = process.awaits_deploy() && turn.shard.holds_messages();  // Its mail takes room too.
    process.pressed = is_congested(ties) || !ties.holds.empty() || awaits_disk_room;
    if (ties.mail.empty()) ties.timers_turn.passed_since = {};
    if (ties.parked || process.pressed) ties.timers_turn = {};
    if (const Signal signal = signal_of(ties, awaits_disk_room); signal != ties.signal) {
        ties.signal = signal;
        for (const std::string& feeder : ties.feeders) turn.post(letter::Pressure{feeder, process.name(), signal});
        if (signal.hops == 0) ties.feeders.clear();
    }
    if (Names& waiting = turn.shard.awaiting_tick; ties.has_backlog() && !waiting.contains(process.name()))
        waiting.emplace(process.name());
    if (process.has_deadlines()) tend_deadlines(turn.shard, process);
    if (process.are_timers_queued()) turn.shard.timers.enqueue(process);
}

bool feeds_congestion(const Turn& turn, const Process& process, std::string_view to) {
    const ShardId to_shard = turn.shard_of(to);
    if (process.ties->holds.contains(to) || !process.ties->unsent.empty()) return true;
    return turn.shard.outbox.lags(to_shard);
}

void press_feeder(Turn& turn, Process& process, const Event& message) {
    Ties& ties = *process.ties;
    const std::string_view sender = message.sender;
    if (ties.signal.hops == 0 || ties.feeders.contains(sender)) return;
    // One broadcast is a message for every receiver, and full disks have no room even for one from each sender.
    const bool spares_light_senders =
        !turn.has_old_rules && !(ties.presses_broadcasters && message.cause == Cause::broadcast) &&
        !turn.shard.has_full_disks && ties.mail_bytes <= limits::press_all_senders_mail_bytes;
    if (spares_light_senders && !turn.shard.feeding.adds_to_flood(sender, message.message.size())) return;
    TANDEM_RARE("pressure passed upstream");
    ties.feeders.emplace(sender);
    turn.post(letter::Pressure{sender, process.name(), ties.signal});
}

void on_pressure(Turn& turn, const letter::Pressure& letter) {
    Process& process = turn.shard.processes.find_or_add(letter.to);
    ensure(process.ties).holds.set(letter.from, letter.signal);
    turn.shard.has_expiring |= letter.signal.hops != 0;  // A sweep asks whether it still stands.
    reconsider(turn, process);
    turn.shard.processes.tidy(process);
}

void query_holds(Turn& turn, Process& process) {
    ShardState& shard = turn.shard;
    Ties& ties = *process.ties;
    if (shard.now < ties.holds_queried + limits::hold_query_interval) return;
    ties.holds_queried = shard.now;
    for (const auto& [receiver, hold] : ties.holds) {
        if (receiver.starts_with(consumer_hold) || shard.outbox.lags(turn.shard_of(receiver))) continue;
        turn.post(letter::HoldQuery{receiver, process.name()});
    }
}

void on_hold_query(Turn& turn, const letter::HoldQuery& query) {
    Process& process = turn.shard.processes.find_or_add(query.to);
    Ties& ties = ensure(process.ties);
    if (ties.signal.hops != 0) ties.feeders.emplace(query.from);
    turn.post(letter::Pressure{query.from, query.to, ties.signal});
    turn.shard.processes.tidy(process);
}

void owe_only_unsent(Turn& turn, Process& process) {
    Ties& ties = *process.ties;
    ties.debt = {};
    if (turn.shard.hold) ties.unsent_age = {};  // Another cluster's clock gave it.
    ties.unsent.for_each([&](const Unsent& unsent) {
        ties.debt.bytes += std::visit([](const auto& letter) { return static_cast<std::int64_t>(weight_of(letter)); },
                                      unsent.letter());
    });
    reconsider(turn, process);
}

void apply_debts(Turn& turn, const DebtChanges& changes) {
    for (const auto& [name, change] : changes) {
        if (turn.shard.splitting && turn.shard_of(name) != turn.shard.id) continue;  // It has left in a split.
        Process& process = turn.shard.processes.find_or_add(name);
        Debt& debt = ensure(process.ties).debt;
        debt.bytes += change.bytes;
        debt.overdue_sends += change.overdue_sends;
        reconsider(turn, process);
        turn.shard.processes.tidy(process);
    }
}

}  // namespace tandem::runtime
