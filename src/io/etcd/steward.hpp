// Runs beside etcd's leader, for one term, and keeps five seats on the five best boxes, one change at a time.
// A seat that may vote again stays until its successor votes, so a cut, a drain or a slow box never leaves etcd able to
// bear fewer losses once it is over. No step is taken after which the seats that answer would be short of a quorum.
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
    // Silent seats are given up without the usual wait, for as long as this is repeated.
    void on_stopping() { hurries_until_round_ = round_ + 2; }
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

    // What speaks against a seat on a box, the gravest first.
    struct Drawbacks {
        bool mute = false;     // It is silent or hangs.
        bool leaving = false;  // It is draining or drained.
        bool crowded = false;  // Its zone has two other seats, and there are three zones or more.
        bool lagging = false;  // It is set aside, or answers but is down.
        friend auto operator<=>(const Drawbacks&, const Drawbacks&) = default;
    };

    bool note_unheard();
    void announce(bool to_all);
    [[nodiscard]] std::optional<Step> next_step() const;
    [[nodiscard]] std::optional<Step> invite() const;
    [[nodiscard]] std::optional<Step> retire() const;
    [[nodiscard]] std::optional<Step> hand_over() const;
    void take(const Step& step);

    [[nodiscard]] std::vector<Seat> seats_of(const std::vector<ListedMember>& members) const;
    [[nodiscard]] const Peer& peer(BoxId box) const;
    [[nodiscard]] bool works(const Seat& seat) const;
    [[nodiscard]] bool is_silent(const Seat& seat) const;
    [[nodiscard]] bool has_ended(const Seat& seat) const;
    [[nodiscard]] std::size_t seats_heard() const;
    [[nodiscard]] const Box& box_of(BoxId box) const { return shell_.newest()->boxes[box]; }
    [[nodiscard]] bool is_down(BoxId box) const;
    [[nodiscard]] bool is_seated(BoxId box) const;
    [[nodiscard]] bool can_spare(const Seat& seat) const;
    [[nodiscard]] bool may_invite(BoxId box) const;
    [[nodiscard]] bool is_crowded(BoxId box, BoxId without) const;
    // As if `without` had no seat.
    [[nodiscard]] Drawbacks drawbacks(BoxId box, BoxId without) const;
    [[nodiscard]] Drawbacks drawbacks(const Seat& seat) const;
    [[nodiscard]] const Seat& worst_seat() const;
    [[nodiscard]] std::optional<BoxId> best_candidate(BoxId without) const;

    SeatShell& shell_;
    Roster roster_;
    std::map<BoxId, Peer> peers_;
    Seat invitation_;
    std::uint64_t round_ = 0;
    std::uint64_t invited_in_round_ = 0;
    std::uint64_t hurries_until_round_ = 0;
    bool listed_ = false;  // The roster is what etcd said after the last step.
    bool stepping_ = false;
    Instant next_round_;
    Instant next_step_;
};

}  // namespace tandem::etcd
