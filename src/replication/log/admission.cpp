#include "replication/log/admission.hpp"

#include <algorithm>

#include "base/rare.hpp"

namespace tandem {
namespace {

constexpr std::array kinds_of_input{RequestKind::light_input, RequestKind::input};
// A gateway whose inputs keep waiting is granted what the shard takes from it in this time.
constexpr Duration credit_period = std::chrono::milliseconds(100);
constexpr Duration wary_for = std::chrono::seconds(1);  // After the node was late.
constexpr Duration starving_lingers = std::chrono::milliseconds(500);
constexpr std::uint32_t largest_allowance = 1U << 20U;
constexpr std::uint32_t always_held = 256;  // So many inputs of a gateway may wait, however little credit it has.

}  // namespace

bool Admission::hold(Endpoint from, const peer::Request& input) {
    Line& line = lines_[place_of(input.kind)];
    Account& account = line.accounts[from];
    if (held_bytes_ > lane_.tuning.tail_that_stops) {
        // With its old credit the gateway would overflow this again at once, and leave gaps among what is taken.
        account.credit = std::min(account.credit, std::max(account.held_count / 2, 1U));
        account.has_overflowed = true;
        return false;
    }
    TANDEM_RARE("an input waits at its primary");
    Buffer& held = account.held;
    if (held.empty()) line.turns.push_back(from);
    held_bytes_ -= held.size();
    wire::put(held, input);
    ++account.held_count;
    account.ages.add(1, lane_.now);
    held_bytes_ += held.size();
    return true;
}

void Admission::admit(const std::function<Door()>& door, const Take& take) {
    for (const RequestKind kind : kinds_of_input) {
        Line& line = lines_[place_of(kind)];
        while (!line.turns.empty() && has_room(kind, door())) {
            line.next_turn %= line.turns.size();
            const Endpoint from = line.turns[line.next_turn];
            Account& account = line.accounts.at(from);
            wire::Reader reader(account.held.view());
            take(from, reader.get<peer::Request>());
            const std::size_t size = account.held.size() - reader.rest().size();
            account.held.consume(size);
            --account.held_count;
            held_bytes_ -= size;
            if (!account.held.empty()) {
                ++line.next_turn;
                continue;
            }
            account.ran_dry = true;
            account.held.clear_after_burst();
            line.turns.erase(line.turns.begin() + static_cast<std::ptrdiff_t>(line.next_turn));
        }
    }
}

void Admission::on_logged(Endpoint from, const peer::Request& input, LogIndex entry, bool holds_acknowledgements) {
    const std::size_t place = place_of(input.kind);
    if (unrun_.empty() || unrun_.back().entry != entry) unrun_.push_back({entry, lane_.now});
    ++unrun_.back().inputs[place];
    Line& line = lines_[place];
    ++line.unrun;
    ++lane_.counts.inputs;
    light_since_sweep_ += input.kind == RequestKind::light_input ? 1 : 0;
    // Otherwise its answer gives the credit back soon enough.
    if (!holds_acknowledgements && !line.accounts.contains(from)) return;
    Account& account = line.accounts[from];
    account.taken = input.id;
    ++account.taken_in_period;
}

// The allowance changes by what each entry's inputs took, so it doubles or halves at most once in a round trip.
void Admission::on_executed(LogIndex through, Instant held_until) {
    const Tuning& tuning = lane_.tuning;
    for (; !unrun_.empty() && unrun_.front().entry <= through; unrun_.pop_front()) {
        const auto [entry, at, inputs] = unrun_.front();
        for (std::size_t place = 0; place < lines_.size(); ++place) lines_[place].unrun -= inputs[place];
        if (lane_.now - std::max(at, held_until) > tuning.input_lag) {
            if (at > slowed_at_) slow_down();
        } else if (is_holding() || allowance_ < tuning.first_inputs) {
            // What these inputs cause reaches other nodes only some commits later, so a quick rise would overshoot.
            const std::uint32_t run = inputs[0] + inputs[1];
            const std::uint32_t more = lane_.now < slowed_at_ + wary_for ? (run + 7) / 8 : run;
            allowance_ = std::min(allowance_ + more, largest_allowance);
        }
    }
}

void Admission::slow_down() {
    slowed_at_ = lane_.now;
    allowance_ = std::max(allowance_ / 2, lane_.tuning.least_inputs);
}

void Admission::sweep(bool holds_acknowledgements, bool do_messages_wait) {
    light_since_sweep_ = 0;
    const bool ends_period = lane_.now >= period_ends_;
    if (ends_period) {
        period_ends_ = lane_.now + credit_period;
        if (do_messages_wait || lane_.headroom.is_overworked()) slow_down();
        // What one burst has earned must not let the next flood in whole.
        if (!is_holding() && allowance_ > lane_.tuning.first_inputs) allowance_ -= allowance_ / 8;
    }
    if ((is_holding() || do_messages_wait) && lane_.now < slowed_at_ + starving_lingers) {
        if (lane_.now > starved_until_) starved_since_ = lane_.now;
        starved_until_ = lane_.now + starving_lingers;
        lane_.headroom.note_late(node_, lane_.now);
    }
    for (const RequestKind kind : kinds_of_input) grant(kind, holds_acknowledgements, ends_period);
}

// If a busy process turns one input away, those behind it can only meet a gap, and its repeat would wait behind them
// all. In the gateway they wait at no cost (journal/held-backlogs.md). All go, since credit returns in the order sent.
void Admission::hand_back(Line& line, Endpoint gateway, Account& account) {
    for (wire::Reader held(account.held.view()); !held.done();)
        lane_.send(gateway, peer::Busy{held.get<peer::Request>().id});
    lane_.figures.requests_refused += std::exchange(account.held_count, 0);
    held_bytes_ -= account.held.size();
    account.held.clear_after_burst();
    std::erase(line.turns, gateway);
}

void Admission::grant(RequestKind kind, bool holds_acknowledgements, bool ends_period) {
    Line& line = lines_[place_of(kind)];
    auto& accounts = line.accounts;
    for (auto each = accounts.begin(); each != accounts.end();) {
        auto& [gateway, account] = *each;
        const bool is_waiting = !account.held.empty();
        if (ends_period) {
            // It falls only by halves, so that a short stall of the node does not slow the catching up.
            const std::uint32_t scaled = account.ran_dry ? 2 * account.credit : account.credit / 2;
            const std::uint32_t earned = std::max(scaled, std::exchange(account.taken_in_period, 0));
            if (!std::exchange(account.has_overflowed, false))
                account.credit = std::clamp(earned, std::min(lane_.tuning.least_inputs, account.credit), full_credit);
            account.ran_dry = !is_waiting;
            if (account.held_count > std::max(always_held, 3 * account.credit)) hand_back(line, gateway, account);
        }
        if (ends_period || account.taken) {
            lane_.send(gateway, peer::Credit{shard_, kind, std::exchange(account.taken, std::nullopt), account.credit,
                                             is_waiting});
        }
        const bool is_settled = ends_period && !is_waiting && account.credit == full_credit && !holds_acknowledgements;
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

Duration Admission::starved_for() const {
    return lane_.now > starved_until_ ? Duration{} : starved_until_ - starving_lingers - starved_since_;
}

}  // namespace tandem
