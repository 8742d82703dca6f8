#include "runtime/flow/planner.hpp"

#include "base/protocol_11.hpp"
#include "runtime/deploy/coming.hpp"
#include "runtime/state/envelope.hpp"

namespace tandem::runtime {
namespace {

using namespace std::chrono_literals;

// Timers go before inputs again once they are two seconds late, or inputs that set timers could outrun them for good.
constexpr Duration patience_of_timers = 400ms;
constexpr Duration patience_of_broadcasts = 4s;
constexpr Duration between_slices_of_levelling = 25ms;
constexpr std::size_t most_members = 1024;
constexpr std::size_t most_candidates = 2048;  // More take turns at being looked at.
constexpr std::size_t most_waiting = 16'384;   // For a broadcast.

bool needs_turn(const Process* process, const ShardState& shard) {
    if (process == nullptr) return false;
    return (process->has_timer_to_fire(shard.now) && !shard.holds_timers()) ||
           (process->ties && process->ties->has_backlog());
}

// `names` may have any number that need none.
bool any_needs_turn(ShardState& shard, Names& names) {
    while (!names.empty() && !needs_turn(shard.processes.find_to_read(*names.begin()), shard))
        names.erase(names.begin());
    return !names.empty();
}

// The time that has lately gone to the process, and to the handler and the sender of its next event.
Duration time_used_by(const Process& process, const TimeAccounts& accounts) {
    if (const std::optional<TimerKey> timer = process.timers.earliest(); timer && process.is_timers_turn()) {
        const ByteView message = event_of_timer(process.timers.message_of(timer->id));
        return accounts.used(Payers::of(process.name(), {Cause::timer, process.name(), message}));
    }
    if (process.ties && !process.ties->mail.empty())
        return accounts.used(Payers::of(process.name(), process.ties->mail.front()));
    return accounts.used({.process = hash64(process.name())});
}

}  // namespace

Planner::Due Planner::next_work(ShardState& shard) const {
    if (shard.hold) return {};
    Due due = next_timer(shard);
    due.bring_forward_to(next_other_work(shard));
    return due;
}

// An entry costs five disks and three nodes far more than a timer does. So a shard that has nothing but long timers
// logs one Tick in each step, and all shards do at the same moment (journal/idle-shards.md).
Planner::Due Planner::next_timer(const ShardState& shard) const {
    constexpr Duration step = std::chrono::milliseconds(50);
    const WallTime due = shard.holds_timers() ? WallTime::max() : shard.timers.next_due();
    if (due <= std::max(ticked_at_, shard.timers.punctual_through())) return {due, due};
    return {due, std::max(due, ticked_at_ - ticked_at_.time_since_epoch() % step + step)};
}

WallTime Planner::next_other_work(ShardState& shard) const {
    if (shard.is_deleting_producers()) return shard.now;
    WallTime next = WallTime::max();
    if (shard.broadcasts) next = std::min(next, next_broadcast_step(shard));
    if (shard.roll_call) next = std::min(next, is_spreading_a_table(shard) ? shard.now : next_roll_call(shard));
    if (shard.expects_deploy()) next = std::min(next, next_count_of_leases(shard));
    if (shard.levelling) next = std::min(next, std::max(ticked_at_ + between_slices_of_levelling, shard.now));
    if (shard.respite.lasts()) next = std::min(next, shard.respite.next_tick(shard.now));
    if (shard.awaiting_tick.empty()) return next;
    if (shard.protocol < since::mailboxes) return std::min(next, protocol_10::next_backlog(shard));
    return any_needs_turn(shard, shard.awaiting_tick) ? std::min(next, std::max(rest_ends_, shard.now)) : next;
}

void Planner::note_entry(const Turn& turn) {
    pace_.on_entry(turn.shard.now, turn.ticked);
    if (!turn.ticked) return;
    ticked_at_ = turn.shard.now;
    if (turn.has_old_rules) old_.learn(turn.old);
    if (turn.round.members == 0) return;
    members_ = std::clamp(2 * turn.round.served, fewest_members, most_members);
    rest_ends_ = turn.shard.now + turn.round.rest;
}

std::vector<Planner::Candidate> Planner::find_candidates(ShardState& shard, const TimeAccounts& accounts) {
    constexpr std::uint64_t rounds_between_lotteries = 8;  // So that nobody is always last.
    const bool is_lottery = ++rounds_ % rounds_between_lotteries == 0;
    std::vector<Candidate> candidates;
    broadcasts_in_mail_ = 0;
    in_mail_under_.clear();
    if (shard.broadcasts) {
        for (const auto& broadcast : shard.broadcasts->pending) in_mail_under_.emplace(broadcast.prefix, 0);
    }
    // False if it needs no turn. One at which an input or a timer waits counts for half.
    const auto consider = [&](const std::string& name, bool is_waited_at) {
        const Process* const process = shard.processes.find_to_read(name);
        if (!needs_turn(process, shard)) return false;
        const Ties* const ties = process->ties.get();
        const Duration used = is_lottery ? Duration{} : time_used_by(*process, accounts) / (is_waited_at ? 2 : 1);
        candidates.push_back({used, hash64(name, rounds_) >> 1U | std::uint64_t{!is_waited_at} << 63U, name,
                              ties == nullptr ? 0 : ties->first_unsent_weight()});
        if (ties != nullptr && ties->broadcasts_in_mail != 0) count_broadcasts_in_mail(name, ties->broadcasts_in_mail);
        return true;
    };
    for (auto name = shard.waited_at.begin(); name != shard.waited_at.end() && candidates.size() < most_candidates;)
        name = consider(*name, true) ? std::next(name) : shard.waited_at.erase(name);
    Names& waiting = shard.awaiting_tick;
    auto name = waiting.upper_bound(last_candidate_);
    for (std::size_t left = std::min(waiting.size(), most_candidates); left != 0; --left) {
        if (name == waiting.end()) name = waiting.begin();
        if (left == 1) last_candidate_ = *name;
        const bool is_known = shard.waited_at.contains(*name) && shard.waited_at.size() < most_candidates;
        name = is_known || consider(*name, false) ? std::next(name) : waiting.erase(name);
    }
    return candidates;
}

void Planner::name_members(std::vector<Candidate> candidates, Agenda& agenda) const {
    std::ranges::sort(candidates);
    std::size_t first_letters = 0;
    for (const Candidate& candidate : candidates) {
        if (agenda.backlogs.size() == members_ || first_letters >= limits::send_bytes_per_entry) return;
        agenda.backlogs.push_back(candidate.name);
        first_letters += candidate.first_letter;
    }
}

void Planner::count_broadcasts_in_mail(ByteView process, std::size_t count) {
    const std::size_t counted = std::min(count, fewest_members);
    broadcasts_in_mail_ += counted;
    for (auto& [prefix, copies] : in_mail_under_) copies += has_prefix(process, prefix) ? counted : 0;
}

// Each receiver that is told to wait keeps its own copy. While many do, further broadcasts to them stay pending, and in
// the end press their senders. Those to other processes go on, until the copies could fill the room.
std::size_t Planner::room_for_broadcasts(const ShardState& shard, ByteView prefix) const {
    constexpr std::size_t most_bytes = 64 * limits::mib;
    constexpr std::size_t most_copies = 1024;
    std::size_t each = sizeof(Ties);
    for (const auto& broadcast : shard.broadcasts->pending) each = std::max(each, broadcast.message.size());
    const auto own = in_mail_under_.find(prefix);
    const bool counts_all = own == in_mail_under_.end() || shard.awaiting_tick.size() >= most_bytes / each;
    return (counts_all ? broadcasts_in_mail_ : own->second) >= std::min(most_copies, most_bytes / each)
               ? 0
               : most_bytes / each;
}

void Planner::plan(ShardState& shard, const TimeAccounts& accounts, WallTime at, Buffer& out) {
    constexpr Duration usual_lateness = 20ms;
    const bool has_old_rules = shard.protocol < since::mailboxes;
    insertions_ = shard.timers.insertions();
    at = std::max(at, shard.now);
    Agenda agenda;
    if (has_old_rules) {
        old_.name_backlogs(shard, agenda);
    } else if (at >= rest_ends_) {
        name_members(find_candidates(shard, accounts), agenda);
    }
    bool is_behind = shard.timers.next_due() <= shard.now;
    const std::size_t timers =
        pace_.runs(is_behind ? shard.now - shard.timers.next_due() : Duration{}, patience_of_timers);
    const std::size_t room = has_old_rules ? old_.affordable(TickWork::timers) : room_for_waiting_timers(shard);
    agenda.last_timer = shard.timers.cut(std::min({timers, limits::timer_runs_per_tick, room}), at + usual_lateness);
    agenda.calls_roll = shard.roll_call && next_roll_call(shard) <= at;
    if (shard.broadcasts) {
        const Duration age = shard.now - shard.broadcasts->pending.front().arrived;
        const std::size_t most = pace_.runs(age, patience_of_broadcasts);
        const auto most_under = [&](ByteView prefix) { return std::min(most, room_for_broadcasts(shard, prefix)); };
        is_behind |= has_old_rules
                         ? old_.share_out_broadcasts(shard, at, most, agenda)
                         : share_out_broadcasts(shard, at, most_under, most_waiting, agenda.bounds.broadcasts.shares);
    }
    pace_.on_asked(at, shard.now, is_behind);
    if (agenda.last_timer || !agenda.backlogs.empty() || agenda.calls_roll ||
        agenda.bounds.broadcasts.added() != BroadcastShares{})
        wire::put(out, agenda);
}

void forget_finished_backlogs(ShardState& shard) {
    shard.waited_at.clear();
    std::erase_if(shard.awaiting_tick,
                  [&](const std::string& name) { return !needs_turn(shard.processes.find(name), shard); });
}

}  // namespace tandem::runtime
