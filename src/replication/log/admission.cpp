#include "replication/log/admission.hpp"

#include <algorithm>

#include "base/rare.hpp"
#include "protocol/requests.hpp"

namespace tandem {
namespace {

// A gateway whose inputs keep waiting is granted what the shard takes from it in this time.
constexpr Duration credit_period = std::chrono::milliseconds(100);
constexpr std::uint32_t always_held = 256;  // So many inputs of a gateway may wait, however little credit it has.

}  // namespace

bool Admission::hold(Endpoint from, const Bundle& inputs) {
    Line& line = lines_[place_of(inputs.kind)];
    Account& account = line.accounts[from];
    // One that has little here is not refused for the others' backlogs, or it would never have a turn.
    const std::size_t most = lane_.tuning.tail_that_stops;
    const bool has_its_share = account.held.size() * (line.turns.size() + 1) >= most;
    if (account.has_overflowed) return false;
    if (held_bytes_ > (has_its_share ? most : 2 * most)) {
        // With its old credit the gateway would overflow this again at once.
        account.credit = std::min(account.credit, std::max(account.held_count / 2, 1U));
        account.was_refused = true;
        account.has_overflowed = !account.held.empty();
        return false;
    }
    TANDEM_RARE("an input waits at its primary");
    if (account.held.empty()) line.turns.push_back(from);
    account.held.append(inputs.events);
    account.bundles.push_back({{inputs.kind, inputs.edition, inputs.count, inputs.last_id}, inputs.events.size()});
    account.held_count += inputs.count;
    account.ages.add(inputs.count, lane_.now);
    held_bytes_ += inputs.events.size();
    return true;
}

std::uint32_t Admission::room_for(RequestKind kind, Door door) const {
    if (door == Door::shut) return 0;
    const std::uint32_t allowance = allowance_of(kind);
    const std::uint32_t room = allowance - std::min(allowance, line_of(kind).unrun);
    if (door == Door::open) return room;
    return kind == RequestKind::light_input ? std::min(room, trickle - std::min(trickle, light_since_sweep_)) : 0;
}

void Admission::take_turn(Endpoint from, Account& account, std::uint32_t most, const Take& take) {
    Held& first = account.bundles.front();
    first.bundle.events = account.held.view().substr(0, first.bytes);
    const Bundle taken = first.bundle.take_front(most);
    first.bytes -= taken.events.size();
    if (first.bytes == 0) account.bundles.pop_front();
    take(from, taken);
    account.held.consume(taken.events.size());
    account.held_count -= taken.count;
    held_bytes_ -= taken.events.size();
}

void Admission::on_refusing(Endpoint from, RequestKind kind) {
    Account& account = lines_[place_of(kind)].accounts[from];
    account.credit = std::min(account.credit, lane_.tuning.least_inputs);
    account.was_refused = true;
}

void Admission::admit(const std::function<Door()>& door, const Take& take) {
    const Instant before = std::exchange(admitted_at_, lane_.now);
    if (!is_holding()) {
        rounds_ = {};
        return;
    }
    if (lane_.now != before) rounds_ = {lane_.now - before, rounds_.front()};
    // Where the log's bytes are the limit, the first line could take every opening. So each third goes to the last.
    auto kinds = kinds_of_input;
    if (const bool was_shut = std::exchange(was_shut_, false); was_shut && door() != Door::shut && ++openings_ % 3 == 0)
        std::ranges::reverse(kinds);
    for (const RequestKind kind : kinds) {
        Line& line = lines_[place_of(kind)];
        while (!line.turns.empty()) {
            const std::uint32_t room = room_for(kind, door());
            if (room == 0) break;
            line.next_turn %= line.turns.size();
            const Endpoint from = line.turns[line.next_turn];
            Account& account = line.accounts.at(from);
            // Where room is scarce, no gateway waits for another's whole bundle.
            const auto share = static_cast<std::uint32_t>(allowance_of(kind) / line.turns.size());
            take_turn(from, account, std::clamp(share, 1U, room), take);
            if (!account.held.empty()) {
                ++line.next_turn;
                continue;
            }
            account.ran_dry = true;
            account.held.clear_after_burst();
            line.turns.erase(line.turns.begin() + static_cast<std::ptrdiff_t>(line.next_turn));
        }
    }
    was_shut_ = door() == Door::shut;
}

void Admission::on_logged(Endpoint from, const Bundle& inputs, LogIndex entry, bool returns_credit_early) {
    const std::size_t place = place_of(inputs.kind);
    if (unrun_.empty() || unrun_.back().entry != entry) unrun_.push_back({entry, lane_.now});
    unrun_.back().inputs[place] += inputs.count;
    Line& line = lines_[place];
    line.unrun += inputs.count;
    lane_.counts.inputs += inputs.count;
    light_since_sweep_ += inputs.kind == RequestKind::light_input ? inputs.count : 0;
    // Otherwise its answer gives the credit back soon enough.
    if (!returns_credit_early && !line.accounts.contains(from)) return;
    Account& account = line.accounts[from];
    account.taken = inputs.last_id;
    account.taken_in_period += inputs.count;
}

// What an input causes runs in other shards, at no lower priority. So low ones go by the room of the whole box.
std::uint32_t Admission::allowance_of(RequestKind kind) const {
    constexpr std::uint32_t idle_percent_kept = 25;
    const std::uint32_t whole = allowance_.inputs();
    if (kind == RequestKind::low_input) {
        const Cores& cores = lane_.rooms.own().cores;
        const bool has_room =
            !holds_ahead_of(kind) && !lane_.is_pressed() && cores.percent(cores.idle) >= idle_percent_kept;
        return std::max(whole / (has_room ? 4 : 32), 1U);
    }
    const bool gives_way = kind == RequestKind::input && !line_of(RequestKind::high_input).turns.empty();
    return gives_way ? std::max(whole / 8, 1U) : whole;
}

// The primaries that hold inputs share their node's time, or its queue would grow with their number. It must last
// until a lane that is late comes round again.
Duration Admission::share_of_node() const {
    constexpr std::size_t most_shares = 8;
    const Duration least = lane_.tuning.input_work;
    const Duration work = std::clamp(2 * std::ranges::min(rounds_), least, 4 * least);
    return work / std::clamp<std::size_t>(lane_.holding_primaries[node_], 1, most_shares);
}

void Admission::on_executed(LogIndex through, Duration took, Instant held_until) {
    std::uint32_t run = 0;
    bool is_late = false;
    for (; !unrun_.empty() && unrun_.front().entry <= through; unrun_.pop_front()) {
        const auto [entry, at, inputs] = unrun_.front();
        for (std::size_t place = 0; place < lines_.size(); ++place) {
            lines_[place].unrun -= inputs[place];
            run += inputs[place];
        }
        is_late |= lane_.now - std::max(at, held_until) > lane_.tuning.input_work;
    }
    allowance_.on_run(run, took, share_of_node(), !is_late && !is_holding());
}

void Admission::sweep(bool returns_credit_early) {
    light_since_sweep_ = 0;
    const bool ends_period = lane_.now >= period_ends_;
    if (ends_period) {
        period_ends_ = lane_.now + credit_period;
        const bool is_stalled = !unrun_.empty() && lane_.now - unrun_.front().at > lane_.tuning.input_work;
        if (!is_holding() && !is_stalled) allowance_.fade();
    }
    for (const RequestKind kind : kinds_of_input) grant(kind, returns_credit_early, ends_period);
}

void Admission::on_answer(ByteView answer) {
    const std::uint64_t tag = wire::Reader(answer).varint();
    if (tag == wire::tag_of<answer::Any, answer::Busy> || tag == wire::tag_of<answer::Any, answer::Gap>)
        turned_away_at_ = lane_.now;
}

// Any other backlog would only cross the lanes again, which may be what the box is short of.
bool Admission::is_better_handed_back(Account& account) const {
    constexpr Duration patience = std::chrono::seconds(3);
    if (account.held_count <= std::max(always_held, 3 * account.credit)) return false;
    return turned_away_at_ > lane_.now - patience || account.ages.oldest_of(account.held_count) < lane_.now - patience;
}

// If a busy process turns one input away, those behind it can only meet a gap, and its repeat would wait behind them
// all. In the gateway they wait at no cost (journal/held-backlogs.md). All go, since credit returns in the order sent.
void Admission::hand_back(Line& line, Endpoint gateway, Account& account) {
    Bundle{.events = account.held.view()}.for_each(
        shard_, [&](const peer::Request& input) { lane_.send(gateway, peer::Busy{input.id}); });
    account.bundles.clear();
    lane_.figures.requests_refused += std::exchange(account.held_count, 0);
    held_bytes_ -= account.held.size();
    account.held.clear_after_burst();
    std::erase(line.turns, gateway);
}

void Admission::grant(RequestKind kind, bool returns_credit_early, bool ends_period) {
    Line& line = lines_[place_of(kind)];
    auto& accounts = line.accounts;
    if (accounts.empty()) return;
    // Together they keep enough to fill the allowance at once, when a stall ends.
    const auto share = static_cast<std::uint32_t>(allowance_of(kind) / std::max<std::size_t>(line.turns.size(), 1));
    for (auto each = accounts.begin(); each != accounts.end();) {
        auto& [gateway, account] = *each;
        const bool is_waiting = !account.held.empty();
        if (ends_period) {
            // It falls only by halves, so that a short stall of the node does not slow the catching up.
            const std::uint32_t scaled = account.ran_dry ? 2 * account.credit : account.credit / 2;
            const std::uint32_t earned =
                std::max({scaled, std::min(share, account.credit), std::exchange(account.taken_in_period, 0)});
            if (!std::exchange(account.was_refused, false))
                account.credit = std::clamp(earned, std::min(lane_.tuning.least_inputs, account.credit), full_credit);
            account.ran_dry = !is_waiting;
            if (is_better_handed_back(account)) hand_back(line, gateway, account);
        }
        account.has_overflowed = account.has_overflowed && !account.held.empty();
        if (ends_period || account.taken) {
            lane_.send(gateway, peer::Credit{shard_, kind, std::exchange(account.taken, std::nullopt),
                                             account.has_overflowed ? 0 : account.credit, is_waiting});
        }
        const bool is_settled = ends_period && !is_waiting && account.credit == full_credit && !returns_credit_early;
        each = is_settled ? accounts.erase(each) : std::next(each);
    }
}

std::optional<Instant> Admission::oldest_held() {
    std::optional<Instant> oldest;
    for (Line& line : lines_) {
        for (auto& [gateway, account] : line.accounts) {
            if (const auto since = account.ages.oldest_of(account.held_count))
                oldest = std::min(*since, oldest.value_or(*since));
        }
    }
    return oldest;
}

}  // namespace tandem
