// What one box has promised about one shard, and whether it still believes in that shard's primary.
// Promises are kept in memory only. A box that restarts, or erases its copy, refuses every earlier epoch instead.
#pragma once

#include "replication/context.hpp"

namespace tandem {

class Voter {
public:
    // It has been running, with its copy intact, in every epoch from `first_epoch` on that lists it.
    Voter(LaneContext& lane, ShardId shard, Epoch first_epoch);

    [[nodiscard]] Epoch first_epoch() const { return first_epoch_; }
    [[nodiscard]] Term promised() const { return promised_; }
    [[nodiscard]] std::optional<BoxId> leader() const { return leader_; }
    // A term of the map's epoch for this box, above all that it has seen.
    Term draw_term();
    void note(Term seen) { highest_seen_ = std::max(highest_seen_, seen); }

    [[nodiscard]] bool may_follow(Term term) const { return term >= promised_ || term == renewed_; }
    // From here on lower terms are refused, and the term's box is taken to lead, or to be about to.
    void follow(Term term);
    // Likewise, but for the term that the claim renews, if this box could follow that until now.
    void on_claim(Term term, std::optional<Term> renews = std::nullopt);
    void refuse_below(Term term);
    void on(const peer::Resign& resign);
    // Having turned a claimant away, this box should claim in its place.
    void take_first_turn();

    // The primary is silent or deaf, is no member any more, or has not spoken of this shard for long.
    [[nodiscard]] bool misses_primary() const { return misses_primary(patience()); }
    // A box answers only if it misses the primary too, though it may be a little later to notice, or if that asks.
    [[nodiscard]] bool listens_to(BoxId claimant) const {
        return leader_ == claimant || misses_primary(patience() / 2);
    }
    // The last primary gave up of its own accord, and may have named the next.
    [[nodiscard]] bool is_vacant() const { return !leader_; }
    [[nodiscard]] std::optional<BoxId> successor() const { return successor_; }
    // 1, doubled for each further change of primary of late, or a busy shard would be chased from box to box.
    [[nodiscard]] int backoff() const;

private:
    [[nodiscard]] Duration patience() const {
        return lane_.peers.patience_with(leader_.value_or(lane_.self.box), backoff());
    }
    [[nodiscard]] bool misses_primary(Duration patience) const;
    [[nodiscard]] int recent_changes() const;

    LaneContext& lane_;
    ShardId shard_;
    Epoch first_epoch_;
    Term promised_;
    std::optional<Term> renewed_;  // Its primary claims `promised_`.
    Term highest_seen_;
    std::optional<BoxId> leader_;
    Instant believed_until_;
    std::optional<BoxId> successor_;
    std::optional<BoxId> last_primary_;
    int changes_ = 0;
    Instant changed_at_;
};

}  // namespace tandem
