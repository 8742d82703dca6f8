// Decides when a primary logs an input. Messages and timers finish work that the cluster has already taken on, so they
// go first, and inputs get what the node has left: only so many may be logged and not yet run, and that allowance
// follows what they cost. The others wait here, gateway by gateway in turn. A gateway whose inputs keep waiting is
// granted less credit, so that its backlog stays with it and its clients. A backlog that it had sent before it heard of
// that is handed back. Nothing here affects an answer.
#pragma once

#include <array>
#include <functional>
#include <map>

#include "base/ages.hpp"
#include "replication/context.hpp"
#include "replication/log/allowance.hpp"

namespace tandem {

class Admission {
public:
    // As the primary's own bounds leave it.
    enum class Door : std::uint8_t {
        open,
        ajar,  // Its node or its backups are far behind, so only a trickle of light inputs passes.
        shut,  // It holds too much in memory.
    };
    using Take = std::function<void(Endpoint, const Bundle&)>;

    Admission(LaneContext& lane, ShardId shard, NodeId node)
        : lane_(lane), shard_(shard), node_(node), allowance_(lane.tuning) {}

    // How many inputs that have just come may be logged now.
    [[nodiscard]] std::uint32_t lets_in(RequestKind kind, Door door) const {
        return line_of(kind).turns.empty() ? room_for(kind, door) : 0;
    }
    // False if they must be refused instead.
    [[nodiscard]] bool hold(Endpoint from, const Bundle& inputs);
    // The shard takes no input for now, so that gateway is to try with only a few.
    void on_refusing(Endpoint from, RequestKind kind);
    [[nodiscard]] bool is_holding() const { return held_bytes_ != 0; }
    [[nodiscard]] bool holds_ahead_of(RequestKind kind) const {
        return std::ranges::any_of(std::span(lines_).first(place_of(kind)),
                                   [](const Line& line) { return !line.turns.empty(); });
    }
    // When the input came that it has held for longest.
    std::optional<Instant> oldest_held();
    // Passes on held inputs for as long as there is room.
    void admit(const std::function<Door()>& door, const Take& take);

    void on_logged(Endpoint from, const Bundle& inputs, LogIndex entry, bool returns_credit_early);
    // The node may have been given none of these entries before `held_until`.
    void on_executed(LogIndex through, Duration took, Instant held_until);
    void on_answer(ByteView answer);
    // Grants credit.
    void sweep(bool returns_credit_early);

private:
    struct Held {
        Bundle bundle;  // Without its events.
        std::size_t bytes = 0;
    };
    // A gateway has one only while its inputs wait or their acknowledgements do, and until it has full credit again.
    struct Account {
        Buffer held;  // The bundles' events.
        Fifo<Held> bundles;
        Ages ages;
        std::uint32_t held_count = 0;
        std::uint32_t credit = full_credit;
        std::uint32_t taken_in_period = 0;
        bool ran_dry = true;       // In this period.
        bool was_refused = false;  // Likewise.
        // It has no credit until all that is held is logged. What passed a refused input would only meet a gap.
        bool has_overflowed = false;
        std::optional<std::uint64_t> taken;  // The id of the latest, until the gateway has been told.
    };
    // Each kind of input has a part of the allowance for itself, so none can starve another.
    struct Line {
        std::uint32_t unrun = 0;
        std::map<Endpoint, Account> accounts;
        std::vector<Endpoint> turns;  // Those with held inputs.
        std::size_t next_turn = 0;
    };
    struct Logged {
        LogIndex entry{};
        Instant at;
        std::array<std::uint32_t, kinds_of_input.size()> inputs{};  // By line.
    };

    static constexpr std::uint32_t trickle = 4;  // For each sweep.

    [[nodiscard]] const Line& line_of(RequestKind kind) const { return lines_[place_of(kind)]; }
    [[nodiscard]] std::uint32_t room_for(RequestKind kind, Door door) const;
    // Passes on some of the first bundle that the account holds.
    void take_turn(Endpoint from, Account& account, std::uint32_t most, const Take& take);
    [[nodiscard]] std::uint32_t allowance_of(RequestKind kind) const;
    [[nodiscard]] Duration share_of_node() const;
    [[nodiscard]] bool is_better_handed_back(Account& account) const;
    void hand_back(Line& line, Endpoint gateway, Account& account);
    void grant(RequestKind kind, bool returns_credit_early, bool ends_period);

    LaneContext& lane_;
    ShardId shard_;
    NodeId node_;
    Allowance allowance_;
    std::uint32_t light_since_sweep_ = 0;
    std::size_t held_bytes_ = 0;
    Fifo<Logged> unrun_;
    std::array<Line, kinds_of_input.size()> lines_;
    Instant period_ends_;
    Instant turned_away_at_ = Instant::min();  // When a process last did that to an input.
    Instant admitted_at_;
    bool was_shut_ = false;
    std::uint64_t openings_ = 0;        // Of a door that was shut while inputs waited.
    std::array<Duration, 2> rounds_{};  // Between the latest calls of `admit` that left inputs waiting.
};

}  // namespace tandem
