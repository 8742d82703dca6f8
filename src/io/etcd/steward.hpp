// Runs beside etcd's leader, for one term, and keeps five seats on five live boxes, one change at a time. A box
// that is down gets one too if it answers and no other is free, since it may wait long to be readmitted.
// It never takes a step after which the seats that answer it would be short of a quorum.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "io/etcd/seat_shell.hpp"

namespace tandem::etcd {

class Steward {
public:
    // `office` names the founding, the term and this box, and lists no seats yet.
    Steward(Roster office, SeatShell& shell) : shell_(shell), roster_(std::move(office)) {}

    void on_present(BoxId from, const Standing& standing);
    // Empty if the list could not be had.
    void on_members(const std::optional<std::vector<ListedMember>>& members, Instant now);
    Instant tick(Instant now);

    [[nodiscard]] std::uint64_t term() const { return roster_.term; }
    [[nodiscard]] bool is_stepping() const { return stepping_; }

private:
    // Patience is counted in rounds, not in time, so that a steward that was itself frozen blames nobody.
    struct Peer {
        std::optional<Standing> standing;
        unsigned unanswered = 0;
        unsigned hung_for = 0;
        unsigned failures = 0;          // Its learners that were given up, since it last had a voter.
        std::uint64_t rests_until = 0;  // The round until which it is not invited again.
    };

    bool note_unheard();
    void announce(bool to_all);
    [[nodiscard]] std::optional<Step> next_step() const;
    [[nodiscard]] std::optional<Step> fill_or_retire() const;
    void take(const Step& step);

    [[nodiscard]] std::vector<Seat> seats_of(const std::vector<ListedMember>& members) const;
    [[nodiscard]] const Peer& peer(BoxId box) const;
    [[nodiscard]] bool works(const Seat& seat) const;
    [[nodiscard]] bool is_silent(const Seat& seat) const;
    [[nodiscard]] bool is_worth_awaiting(const Seat& silent) const;
    [[nodiscard]] bool has_ended(const Seat& seat) const;
    [[nodiscard]] std::size_t seats_heard() const;
    [[nodiscard]] bool is_wanted(BoxId box) const;
    [[nodiscard]] bool is_down(BoxId box) const;
    [[nodiscard]] bool is_seated(BoxId box) const;
    [[nodiscard]] bool can_spare(const Seat& seat) const;
    [[nodiscard]] bool may_invite(BoxId box) const;
    [[nodiscard]] std::optional<Seat> candidate() const;

    SeatShell& shell_;
    Roster roster_;
    std::map<BoxId, Peer> peers_;
    Seat invitation_;
    std::uint64_t round_ = 0;
    std::uint64_t invited_in_round_ = 0;
    bool listed_ = false;  // The roster is what etcd said after the last step.
    bool stepping_ = false;
    Instant next_round_;
    Instant next_step_;
};

}  // namespace tandem::etcd
