// One box's bid to lead a shard in a new term. It wins once a quorum has promised, and its own log is the furthest
// among them. The claimant binds itself only then, so a claim that nobody answers disturbs nothing.
//
// A primary's claim can *renew* its present term, which goes on committing meanwhile. Promises then say nothing of how
// far that term has come, so a renewal wins only with the primary's own log (journal/renewing-a-term.md).
#pragma once

#include <set>

#include "replication/election/quorum.hpp"
#include "replication/repair/recovery.hpp"

namespace tandem {

class Claim {
public:
    enum class State : std::uint8_t {
        open,
        won,
        outdated,      // What it has gathered no longer stands, so a new claim must be made.
        lost_entries,  // Every disk has answered, and part of the log is on none.
    };

    // The replica must have read its disk.
    Claim(LaneContext& lane, Replica& replica, Term term, const Vote& own, std::optional<Term> renews);

    [[nodiscard]] Term term() const { return term_; }
    [[nodiscard]] bool is_renewal() const { return renews_.has_value(); }
    [[nodiscard]] State state() const { return state_; }
    [[nodiscard]] std::span<const Vote> votes() const { return votes_; }

    // For so long others have answered, and it has lacked the answer of a box that runs but is out of its reach.
    [[nodiscard]] bool is_cut_off_for(Duration length) const;

    void on(BoxId from, const peer::Promise& promise);
    void on(BoxId from, const peer::Chunk& chunk);
    // Repeats the claim when that is due, and decides it when it can.
    void advance();
    // Frees those who have promised to answer another.
    void withdraw();

private:
    [[nodiscard]] std::set<BoxId> voters() const;
    template <class Frame>
    void send_to_all(const Frame& frame);
    [[nodiscard]] bool wins_with_own_log() const;
    [[nodiscard]] bool has_every_commit(const Recovery::Result& spliced, Epoch from) const;
    void splice_from_disks();

    LaneContext& lane_;
    Replica& replica_;
    Term term_;
    std::optional<Term> renews_;
    State state_ = State::open;
    std::vector<Vote> votes_;  // The claimant's own comes first.
    std::optional<Recovery> recovery_;
    Position saved_before_;  // The claimant's latest snapshot when the recovery began,
    Position last_before_;   // and the end of its log.
    Instant began_ = lane_.now;
    Instant repeat_at_;
};

}  // namespace tandem
