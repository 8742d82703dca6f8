// The primary's side of one epoch: ships the log to the other members and finds the commit point.
// An entry is committed once it is on the disk of every member, and there are at least three.
#pragma once

#include <boost/container/static_vector.hpp>

#include "replication/log/replica.hpp"

namespace tandem {

class Replicator {
public:
    struct Follower {
        BoxId box = 0;
        LogIndex sent{};
        LogIndex held{};
        Instant waiting_since;  // For `held` to move, while it is behind `sent`.
        bool appended_since_sweep = false;
        LogIndex knows_committed{};
        Instant probed_at;
        Instant resent_at;
        LogIndex executed{};
        std::optional<Step> fault;
        Instant behind_since;  // Its node has lagged without a break from then until `behind_until`.
        Instant behind_until;
    };

    // The next entry appended must be the epoch's Begin.
    Replicator(LaneContext& lane, Replica& replica, const ShardPlan& plan);

    [[nodiscard]] Epoch epoch() const { return epoch_; }
    [[nodiscard]] const auto& followers() const { return followers_; }
    [[nodiscard]] LogIndex first_of_epoch() const { return first_of_epoch_; }
    [[nodiscard]] bool epoch_has_committed() const { return replica_.log().committed() >= first_of_epoch_; }
    [[nodiscard]] bool a_backup_is_behind() const { return lane_.now < behind_until_; }

    // How much longer than can be excused the follower has owed an answer, or its node has held this shard back.
    [[nodiscard]] Duration stall_of(const Follower& follower, Instant awake_since) const;

    void ship();
    void on(BoxId from, const peer::Ack& ack);
    void on(BoxId from, const peer::Standing& standing);
    void advance_commit();
    void probe_overdue();
    // Counts the waits that will never end in an answer, for the figures.
    void note_waits() const;

private:
    Follower* heed(BoxId from, Epoch epoch, LogIndex held);
    void ship(Follower& follower);
    void note_wait(const Follower& follower) const;

    LaneContext& lane_;
    Replica& replica_;
    Epoch epoch_;
    LogIndex first_of_epoch_;
    Instant behind_until_;
    boost::container::static_vector<Follower, copies_per_shard> followers_;
};

}  // namespace tandem
