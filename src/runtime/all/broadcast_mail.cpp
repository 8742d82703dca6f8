#include "runtime/all/broadcast_mail.hpp"

#include "runtime/execute/mail_notes.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/flow/turn_order.hpp"

namespace tandem::runtime {
namespace {

// What it had accepted or begun before it was resumed keeps its turn.
bool has_unfinished_events(const ShardState& shard, const Process& process) {
    return process.is_working_off_inputs() || has_spent_timer_first(shard, process) ||
           find_earlier_run(shard, process.name()) != nullptr;
}

}  // namespace

void move_broadcasts_forward(Turn& turn, Process& process) {
    Ties& ties = *process.ties;
    if (ties.broadcasts_are_first || has_unfinished_events(turn.shard, process)) return;
    std::map<std::string, std::uint64_t, std::less<>> to_come;  // By sender.
    bool repeats_the_past = false;
    ties.mail.for_each([&](const Event& mail) {
        if (mail.cause == Cause::broadcast) ++to_come[std::string(mail.sender)];
        repeats_the_past |= mail.cause == Cause::call_count || mail.cause == Cause::skipped_timer;
    });
    if (repeats_the_past) return;  // These notes hold only for the order in which the events had run before.
    Spill& spill = turn.workspace.spill;
    Spool<Event> overtaken;
    std::exchange(ties.mail, {}).for_each([&](const Event& mail) {
        const auto of_sender = to_come.find(mail.sender);
        if (of_sender == to_come.end()) return overtaken.push_back(spill, mail);
        ties.mail.push_back(spill, mail);
        if (mail.cause == Cause::broadcast && --of_sender->second == 0) to_come.erase(of_sender);
    });
    overtaken.for_each([&](const Event& mail) { ties.mail.push_back(spill, mail); });
    ties.broadcasts_are_first = true;
    apply_first_notes(turn, process);
}

const Waiter* find_waiter(const Process& process, wire::Fixed64 id) {
    const auto found = std::ranges::find(process.ties->waiters, id, &Waiter::id);
    return found == process.ties->waiters.end() ? nullptr : &*found;
}

void add_waiter(ShardState& shard, Process& process, wire::Fixed64 id) {
    constexpr std::size_t most_waiters = 256;
    shard.waited_at.emplace(process.name());
    std::vector<Waiter>& waiters = process.ties->waiters;
    if (waiters.size() == most_waiters && waiters.front().broadcasts_ahead == 0) waiters.erase(waiters.begin());
    if (waiters.size() == most_waiters || !process.instance) return;
    waiters.push_back({id, shard.now, process.ties->broadcasts_in_mail});
    shard.has_expiring = true;
}

bool must_timer_wait(Turn& turn, Process& process) {
    const Waiter* const waiter = find_waiter(process, {});
    if (waiter != nullptr && process.timers.earliest().value_or(TimerKey{}).due <= waiter->since)
        return waiter->broadcasts_ahead != 0;
    forget_waiter(*process.ties, {});
    move_broadcasts_forward(turn, process);
    add_waiter(turn.shard, process, {});
    return true;
}

void forget_waiter(Ties& ties, wire::Fixed64 id) {
    std::erase_if(ties.waiters, [&](const Waiter& waiter) { return waiter.id == id; });
}

void expire_waiters(Ties& ties, WallTime now) {
    std::erase_if(ties.waiters, [&](const Waiter& waiter) {
        return waiter.broadcasts_ahead == 0 && now - waiter.since > limits::sweep_interval;
    });
}

}  // namespace tandem::runtime
