// The primary's care of its shard's spares, for one term. The map says which members are to execute. The primary calls
// up a spare sooner if it has no backup left, none that keeps up, or none with room (election/heirs.hpp). It lets one
// rest only when those whom the map names have kept up for a while. It also orders the checkpoints from which spares
// get their snapshots (checkpoints.hpp).
#pragma once

#include "replication/election/spell.hpp"
#include "replication/log/replicator.hpp"

namespace tandem {

class Duties {
public:
    // `replicator` must outlive this.
    Duties(LaneContext& lane, const Replica& replica, const Replicator& replicator)
        : lane_(lane), replica_(replica), replicator_(replicator) {}

    void sweep(bool holds_inputs);
    void on(BoxId from, const peer::AskForCheckpoint& ask);

private:
    using Follower = Replicator::Follower;

    [[nodiscard]] bool is_named(const Follower& follower) const {
        return lane_.map->executes(replica_.shard(), follower.box);
    }
    [[nodiscard]] bool is_in_touch(const Follower& follower) const {
        return !lane_.peers.misses(follower.box, lane_.now);
    }
    [[nodiscard]] bool lacks_a_backup() const;
    [[nodiscard]] bool may_let_spares_rest() const;
    [[nodiscard]] std::vector<BoxId> choose_takers(std::size_t pair) const;
    [[nodiscard]] bool could_do_better(const Follower& spare) const;
    void replace_slow_backups(bool holds_inputs);
    bool raise_overdue();
    void tell(const Follower& follower, bool executes);

    LaneContext& lane_;
    const Replica& replica_;
    const Replicator& replicator_;
    Instant tell_at_;
    Instant had_a_backup_at_ = lane_.now;
    Spell held_by_backups_;
    Instant replace_at_;
    LogIndex told_overdue_{};
    bool awaits_repair_ = false;  // A backup has differed, and the copies have yet to agree again.
    Instant last_checkpoint_at_;
    Position last_extended_;
};

}  // namespace tandem
