// Chooses when a shard's next Tick is, and its agenda. Only a primary has a use for it, and nothing here affects
// execution but through the log.
#pragma once

#include <map>

#include "runtime/flow/agenda.hpp"
#include "runtime/flow/tick_pace.hpp"
#include "runtime/protocol_10/ticks.hpp"

namespace tandem::runtime {

class Planner {
public:
    // When the shard next has work for a Tick, and how long that may wait for another event (from_node::Wake).
    struct Due {
        WallTime at = WallTime::max();
        WallTime latest = WallTime::max();

        void bring_forward_to(WallTime time) { *this = {std::min(at, time), std::min(latest, time)}; }
    };
    [[nodiscard]] Due next_work(ShardState& shard) const;
    // Whether so many timers have been set since the last plan that its Tick could be long.
    [[nodiscard]] bool is_outdated(const ShardState& shard) const {
        return shard.timers.insertions() - insertions_ >= limits::timer_runs_per_tick;
    }
    // Appends the agenda for a Tick at that time.
    void plan(ShardState& shard, const TimeAccounts& accounts, WallTime at, Buffer& out);
    void note_entry(const Turn& turn);

private:
    static constexpr std::size_t fewest_members = 16;

    struct Candidate {
        Duration used{};
        std::uint64_t lot = 0;  // Among equals.
        ByteView name;
        std::size_t first_letter = 0;  // Its weight. It is sent whatever that is.
        friend auto operator<=>(const Candidate&, const Candidate&) = default;
    };

    [[nodiscard]] Due next_timer(const ShardState& shard) const;
    [[nodiscard]] WallTime next_other_work(ShardState& shard) const;
    std::vector<Candidate> find_candidates(ShardState& shard, const TimeAccounts& accounts);
    void name_members(std::vector<Candidate> candidates, Agenda& agenda) const;
    [[nodiscard]] std::size_t room_for_broadcasts(const ShardState& shard, ByteView prefix) const;
    void count_broadcasts_in_mail(ByteView process, std::size_t count);

    TickPace pace_;
    std::uint64_t insertions_ = 0;
    WallTime ticked_at_;
    WallTime rest_ends_;  // No round begins before then.
    std::size_t members_ = fewest_members;
    std::uint64_t rounds_ = 0;
    std::string last_candidate_;
    std::size_t broadcasts_in_mail_ = 0;                             // Of the latest candidates.
    std::map<std::string, std::size_t, std::less<>> in_mail_under_;  // The same, by each pending broadcast's prefix.
    protocol_10::Planner old_;
};

// Frees the names of those that await a Tick no longer, which only a primary's Planner comes across.
void forget_finished_backlogs(ShardState& shard);

}  // namespace tandem::runtime
