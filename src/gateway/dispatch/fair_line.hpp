// The inputs that wait in a gateway for one shard's credit. Their callers take turns, an input at a time, so each gets
// an equal share however much the others offer. Each priority has turns of its own. Each caller's oldest goes first,
// even if it has been sent before. A caller with many in line is given credit in its turn, if its client takes that, so
// that the rest of its backlog stays with the client. A shard that keeps up has no line.
#pragma once

#include <deque>
#include <functional>
#include <queue>

#include "gateway/dispatch/caller.hpp"

namespace tandem {

class FairLine {
public:
    // A call that leaves the line out of turn leaves its ticket behind, which its owner then knows to be stale.
    struct Ticket {
        std::uint64_t call = 0;
        std::uint16_t issue = 0;

        auto operator<=>(const Ticket&) const = default;
    };

    explicit FairLine(Range names) : names_(names) {}

    [[nodiscard]] bool empty() const { return std::ranges::all_of(turns_, &Turns::empty); }
    [[nodiscard]] bool has_any(RequestKind kind) const { return !turns_[place_of(kind)].empty(); }
    // It is empty, and limits no client.
    [[nodiscard]] bool is_idle() const { return members_.empty(); }
    [[nodiscard]] Ticket front(RequestKind kind) const { return turns_[place_of(kind)].front()->tickets.top(); }
    void pop(RequestKind kind);
    void join(const std::shared_ptr<Caller>& caller, Ticket ticket, Instant now);
    // For every new input to the shard, whether it joins the line or not.
    void count_input(const Caller& caller);

    // Drops stale tickets and grants credit. Returns whether some client has been held back for long.
    bool tend(Instant now, const std::function<bool(Ticket)>& is_stale);
    void drop_tickets();
    // Before the line ends, if it is not idle.
    void lift_limits();

private:
    // What a client may have in line and on its way here together. It follows the rate at which those leave.
    struct Allowance {
        std::shared_ptr<Caller> caller;
        std::uint32_t size = 0;
        std::uint32_t unused = 0;  // Granted, and yet to arrive.
        Instant since;
        Instant granted_at;
        Instant needed_at;
    };
    struct Member {
        // It is in `turns_` while it has any.
        std::priority_queue<Ticket, std::vector<Ticket>, std::greater<>> tickets;
        std::optional<Allowance> allowance;
    };

    using Turns = std::deque<Member*>;

    // False once the client needs no limit.
    bool top_up(Allowance& allowance, std::uint32_t in_line, Instant now) const;

    Range names_;
    boost::unordered_flat_map<const Caller*, std::unique_ptr<Member>> members_;
    std::array<Turns, kinds_of_input.size()> turns_;
};

}  // namespace tandem
