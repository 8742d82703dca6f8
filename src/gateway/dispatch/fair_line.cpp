#include "gateway/dispatch/fair_line.hpp"

#include <algorithm>

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t first_allowance = 256;
constexpr std::uint32_t least_allowance = 64;
constexpr std::uint32_t largest_allowance = 16384;
// Half of an allowance should last for between these two.
constexpr Duration quick_use = 100ms;
constexpr Duration slow_use = 250ms;
constexpr Duration limit_lingers = 1s;
constexpr Duration long_shortage = 1s;

}  // namespace

void FairLine::pop(RequestKind kind) {
    Turns& turns = turns_[place_of(kind)];
    Member* const member = turns.front();
    turns.pop_front();
    member->tickets.pop();
    if (!member->tickets.empty()) turns.push_back(member);
}

void FairLine::join(const std::shared_ptr<Caller>& caller, Ticket ticket, Instant now) {
    std::unique_ptr<Member>& member = members_[caller.get()];
    if (!member) member = std::make_unique<Member>();
    if (member->tickets.empty()) turns_[place_of(caller->terms().kind)].push_back(member.get());
    member->tickets.push(ticket);
    if (member->allowance || member->tickets.size() < first_allowance || !caller->takes_credit()) return;
    member->allowance = Allowance{caller, first_allowance, 0, now, now, now};
    caller->on_credit(names_, 0);
}

void FairLine::count_input(const Caller& caller) {
    const auto found = members_.find(&caller);
    if (found == members_.end()) return;
    if (std::optional<Allowance>& allowance = found->second->allowance; allowance && allowance->unused > 0)
        --allowance->unused;
}

bool FairLine::tend(Instant now, const std::function<bool(Ticket)>& is_stale) {
    for (Turns& turns : turns_) {
        std::erase_if(turns, [&](Member* member) {
            while (!member->tickets.empty() && is_stale(member->tickets.top())) member->tickets.pop();
            return member->tickets.empty();
        });
    }
    bool is_shortage_long = false;
    boost::unordered::erase_if(members_, [&](const auto& each) {
        auto& [tickets, allowance] = *each.second;
        if (allowance && !top_up(*allowance, static_cast<std::uint32_t>(tickets.size()), now))
            std::exchange(allowance, std::nullopt)->caller->on_credit(names_, std::nullopt);
        is_shortage_long |= allowance && !tickets.empty() && now - allowance->since >= long_shortage;
        return !allowance && tickets.empty();
    });
    return is_shortage_long;
}

// An input that the gateway refuses outright uses credit that is not counted here. Its client then seems to need no
// more, which ends the limit. So no mistake in the count can stop a client for good.
bool FairLine::top_up(Allowance& allowance, std::uint32_t in_line, Instant now) const {
    if (allowance.caller->has_left()) return false;
    if (in_line != 0 || allowance.unused == 0) allowance.needed_at = now;
    const std::uint32_t left = allowance.unused + in_line;
    if (2 * left > allowance.size) return now - allowance.needed_at < limit_lingers;

    const Duration lasted = now - std::exchange(allowance.granted_at, now);
    if (lasted < quick_use && in_line == 0) allowance.size = std::min(2 * allowance.size, largest_allowance);
    if (lasted > slow_use && in_line != 0) allowance.size = std::max(allowance.size * 3 / 4, least_allowance);
    const std::uint32_t more = allowance.size - left;
    allowance.unused += more;
    allowance.caller->on_credit(names_, more);
    return true;
}

void FairLine::drop_tickets() {
    for (const auto& [key, member] : members_) member->tickets = {};
    for (Turns& turns : turns_) turns.clear();
}

void FairLine::lift_limits() {
    for (const auto& [key, member] : members_) {
        if (member->allowance) std::exchange(member->allowance, std::nullopt)->caller->on_credit(names_, std::nullopt);
    }
}

}  // namespace tandem
