// Decides when a fresh etcd may be founded. It does not infer that the old one is dead, but makes it so: every box
// promises to stay away from it, stops its seat and freezes its map, and then says so in two rounds running with the
// same incarnation. So there was a moment between the rounds with no seat anywhere. As seats never restart, the old
// etcd is gone for good, and no box can have acted on a map newer than the newest in the second round.
//
// Only boxes that the `Electorate` can do without may stay silent. A founder needs the promise of every other founder,
// so two cannot both succeed.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "io/etcd/electorate.hpp"
#include "io/etcd/seat_shell.hpp"

namespace tandem::etcd {

class Founder {
public:
    struct Survey {
        Electorate electorate;
        MapAge map;            // The newest that this box holds.
        Founding latest = 0;   // The latest etcd that this box has heard of.
        bool ordered = false;  // An operator wants boxes removed, so go on even if etcd has a leader.
    };

    Founder(BoxId self, SeatShell& shell) : self_(self), shell_(shell) {}

    void on_vote(BoxId from, const frame::Vote& vote, bool is_in_other_folder = false);
    // Returns a founding once it is safe to start it from the survey's map, or from nothing if there is none.
    std::optional<Founding> tick(const Survey& survey, Instant now);
    void give_up();

    [[nodiscard]] bool is_fencing() const { return ballot_ != 0; }
    // No box in the last founding had the folder in which it last ran, so all may have gone back together.
    [[nodiscard]] bool has_founded_on_copies() const { return has_founded_on_copies_; }
    // While some box does not answer, those that do take turns to try as well, since only a link to it may be cut.
    [[nodiscard]] std::optional<BoxId> stand_in() const { return stand_in_; }
    [[nodiscard]] Instant due() const { return next_poll_; }

private:
    using Votes = std::map<BoxId, Standing>;

    void begin_round(Instant now);
    void note_unfinished_round(const Survey& survey);
    void excuse_absent(const Survey& survey, Instant now);
    [[nodiscard]] std::vector<BoxId> missing(const Survey& survey) const;
    [[nodiscard]] Founding choose_ballot(const Survey& survey) const;
    // True once the fence has held for two rounds.
    bool check_fence(const Survey& survey);

    BoxId self_;
    SeatShell& shell_;
    Founding ballot_ = 0;
    std::uint64_t round_ = 0;
    Votes votes_;
    Votes fenced_;                              // The round before, if it showed every box fenced.
    std::set<BoxId> excused_;                   // From this ballot.
    std::map<BoxId, bool> is_in_other_folder_;  // By its latest vote.
    bool has_founded_on_copies_ = false;
    std::size_t unfinished_rounds_ = 0;  // In a row.
    std::optional<BoxId> stand_in_;
    Instant round_end_;
    Instant next_poll_;
};

}  // namespace tandem::etcd
