#include "replication/log/replicator.hpp"

#include <algorithm>

#include "base/rare.hpp"

namespace tandem {

Replicator::Replicator(LaneContext& lane, Replica& replica, const ShardPlan& plan)
    : lane_(lane), replica_(replica), epoch_(plan.epoch), first_of_epoch_(replica.log().last() + 1) {
    const LogIndex committed = replica.log().committed();
    for (const Member& member : plan.members) {
        if (member.box != lane.self.box)
            followers_.push_back({.box = member.box, .sent = committed, .held = committed});
    }
}

void Replicator::ship() {
    for (Follower& follower : followers_) ship(follower);
}

void Replicator::ship(Follower& follower) {
    const Log& log = replica_.log();
    LogIndex through = follower.sent;
    while (through < log.last() && log.between(follower.held, through).size() < lane_.tuning.window_bytes) {
        through = through + 1;
    }
    // After a blackout every shard has a full window to send. What waits now goes with the next sweep.
    if (through == follower.sent) return;
    if (lane_.ports.is_congested({follower.box, lane_.self.lane}))
        return TANDEM_RARE("entries wait for a congested link");
    if (follower.held == follower.sent) follower.waiting_since = lane_.now;
    lane_.send(follower.box,
               peer::Append{replica_.shard(), epoch_, log.committed(), log.between(follower.sent, through)});
    follower.sent = through;
    follower.appended_since_sweep = true;
}

Replicator::Follower* Replicator::heed(BoxId from, Epoch epoch, LogIndex held) {
    const auto follower = std::ranges::find(followers_, from, &Follower::box);
    // A backup may answer long after the members changed. That answer proves nothing now.
    if (epoch != epoch_ || follower == followers_.end() || held > replica_.log().last()) {
        ++lane_.figures.frames_dropped;
        return nullptr;
    }
    if (held > follower->held) {
        note_wait(*follower);
        follower->held = held;
        follower->sent = std::max(follower->sent, held);
        follower->waiting_since = lane_.now;
        advance_commit();
    }
    return &*follower;
}

void Replicator::on(BoxId from, const peer::Ack& ack) {
    if (Follower* follower = heed(from, ack.epoch, ack.held)) ship(*follower);
}

void Replicator::on(BoxId from, const peer::Standing& standing) {
    Follower* follower = heed(from, standing.epoch, standing.held);
    if (follower == nullptr) return;
    follower->knows_committed = standing.committed;
    follower->executed = standing.executed;
    follower->fault = standing.fault;
    if (standing.behind) {
        // While this copy lags too, the work is to blame and not the box.
        const bool excused = replica_.lag() > lane_.tuning.lag_that_slows / 2;
        if (excused || lane_.now >= follower->behind_until) follower->behind_since = lane_.now;
        behind_until_ = follower->behind_until = lane_.now + 3 * lane_.tuning.sweep_interval;
    }
    if (standing.missed && *standing.missed > follower->resent_at) {
        TANDEM_RARE("entries resent after a probe");
        follower->sent = std::clamp(standing.matched, follower->held, follower->sent);
        follower->resent_at = lane_.now;
    }
    ship(*follower);
}

void Replicator::advance_commit() {
    if (followers_.size() + 1 < copies_per_shard) return;
    LogIndex everywhere = replica_.log().durable();
    for (const Follower& follower : followers_) everywhere = std::min(everywhere, follower.held);
    // Older entries count only behind one of this epoch. Recovery trusts the latest epoch that it finds, and without
    // this an abandoned branch on a former member's disk could outrank them.
    if (everywhere >= first_of_epoch_ && everywhere > replica_.log().committed()) replica_.commit_through(everywhere);
}

Duration Replicator::stall_of(const Follower& follower, Instant awake_since) const {
    const auto since = [&](Instant start) { return lane_.now - std::max(start, awake_since); };
    const Duration unanswered = follower.held < follower.sent ? since(follower.waiting_since) : Duration{};
    if (lane_.now >= follower.behind_until) return unanswered;
    return std::max(unanswered, since(follower.behind_since) - lane_.tuning.lag_excused_for);
}

void Replicator::note_wait(const Follower& follower) const {
    if (follower.held == follower.sent) return;
    lane_.figures.longest_commit = std::max(lane_.figures.longest_commit, lane_.now - follower.waiting_since);
}

void Replicator::note_waits() const {
    for (const Follower& follower : followers_) note_wait(follower);
}

void Replicator::probe_overdue() {
    const LogIndex committed = replica_.log().committed();
    for (Follower& follower : followers_) {
        const bool quiet = !std::exchange(follower.appended_since_sweep, false);
        const bool owes =
            follower.held < follower.sent && lane_.now - follower.waiting_since >= lane_.tuning.probe_after;
        const bool has_news = quiet && follower.knows_committed < committed;
        const bool wanted = owes || has_news || replica_.fault();
        if (!wanted || lane_.now - follower.probed_at < lane_.tuning.probe_after) continue;
        follower.probed_at = lane_.now;
        lane_.send(follower.box, peer::Probe{replica_.shard(), epoch_, committed, follower.sent, lane_.now});
    }
}

}  // namespace tandem
