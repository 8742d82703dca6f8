#include "replication/membership.hpp"

#include "base/rare.hpp"

namespace tandem {

Membership::Membership(LaneContext& lane, ShardId shard, NodeId node) : replica(lane, shard, node), lane_(lane) {
    if (plan().phase == Phase::unborn) replica.start_empty();
}

bool Membership::carries_over() const {
    const Member* member = plan().find(lane_.self.box);
    if (member == nullptr) return false;
    // Recovery starts again if an operator changes whose disks it needs.
    if (plan().phase == Phase::recovering) return plan() == followed_;
    // A joiner may have missed whole epochs, so what it took in an earlier one proves nothing.
    return plan().epoch == followed_.epoch || member->complete;
}

void Membership::follow_map(const Map* before) {
    const bool new_epoch = std::exchange(followed_, plan()).epoch != plan().epoch;
    if (plan().phase == Phase::recovering) return;
    if (plan().find(lane_.self.box)->complete && replica.state() == Replica::State::empty) {
        replica.mark_damaged("the map calls it complete, but this host does not hold it");
    }
    if (plan().primary() == lane_.self.box) {
        backup.reset();
        // Only now, so that no snapshot of those entries is saved until one of this epoch has committed behind them.
        const LogIndex safe = recovery_ ? std::min(recovery_->held_by_three(), replica.log().durable()) : LogIndex{};
        if (safe > replica.log().committed()) replica.commit_through(safe);
        recovery_.reset();
        if (!primary && replica.state() != Replica::State::damaged) primary = std::make_unique<Primary>(lane_, replica);
        if (primary) primary->follow_map(before);
    } else if (new_epoch) {
        if (primary) {
            TANDEM_RARE("primary becomes a backup");
            primary.reset();
            replica.execute_ahead(false);
            lane_.order(replica.node(), to_node::Follow{replica.shard()});
        }
        recovery_.reset();
        backup.emplace(lane_, replica, plan(), replica.state() != Replica::State::empty);
    }
}

std::set<BoxId> Membership::sources_that_are_out() const {
    std::set<BoxId> out;
    const auto add = [&](BoxId box) {
        if (lane_.map->boxes[box].state == BoxState::down) out.insert(box);
    };
    if (plan().phase == Phase::recovering) {
        std::ranges::for_each(plan().keepers, add);
    } else {
        add(plan().primary());
    }
    return out;
}

// A slow box may stay out for good, and yet hold what a shard needs.
bool Membership::every_source_may_answer() const {
    return std::ranges::all_of(sources_that_are_out(), [&](BoxId box) {
        const BoxFault fault = lane_.map->boxes[box].fault;
        return fault == BoxFault::stuck_disk || fault == BoxFault::unreachable;
    });
}

bool Membership::awaits_turn_to_fetch() const {
    return replica.state() == Replica::State::empty && !download_ && !recovery_ && every_source_may_answer();
}

bool Membership::is_fetching() const {
    return (download_ || (recovery_ && recovery_->is_fetching())) && every_source_may_answer();
}

void Membership::start_fetching() {
    if (plan().phase == Phase::recovering) {
        recovery_.emplace(lane_, replica, plan());
    } else {
        download_.emplace(lane_, replica.shard(), plan().epoch, plan().primary());
    }
}

void Membership::on(BoxId from, const peer::Chunk& chunk) {
    if (recovery_) return recovery_->on(from, chunk);
    if (!download_ || !backup) return;
    if (const auto snapshot = download_->on(from, chunk)) {
        download_.reset();
        backup->install(*snapshot);
    }
}

void Membership::on_synced(WriteNumber through) {
    replica.note_synced(through);
    if (backup) backup->acknowledge();
    if (primary) primary->on_synced();
}

void Membership::sweep() {
    if (backup) backup->sweep();
    if (primary) primary->sweep();
    if (download_) download_->retry_if_overdue();
    if (recovery_) recovery_->retry_overdue();
}

Duration Membership::node_lag() const {
    if (replica.state() != Replica::State::live) return {};
    return std::max(replica.lag(), primary ? primary->lead_lag() : Duration{});
}

// A copy that awaits its turn with a crawling source would fare no better, so it shares those arrears.
Stall Membership::copy_lag(Instant awake_since) const {
    if (!backup || replica.installed() || followed_.complete_count() >= copies_per_shard) return {};
    const Instant start = std::max(joined_at_, awake_since);
    if (replica.state() != Replica::State::empty)
        return {lane_.self.box, lane_.copy_pace.disk_arrears(start, lane_.now)};
    return {followed_.primary(), lane_.copy_pace.link_arrears(followed_.primary(), start, lane_.now)};
}

void Membership::add_to(LaneReport& report, Instant awake_since) const {
    const auto petition = [&](Petition::Kind kind) {
        report.petitions.push_back({kind, replica.shard(), followed_.epoch, lane_.self.box});
    };
    if (replica.state() == Replica::State::damaged) return petition(Petition::Kind::rejoin);
    if (primary) return primary->add_to(report, awake_since);
    if (recovery_ && recovery_->found_a_hole()) return petition(Petition::Kind::lost);
    const Stall lag = copy_lag(awake_since);
    if (lag.length >= LaneReport::worth_reporting) note_stall(report.copy_lags, lag.box, lag.length);
    // Where another joiner has been tried already, the next link is less likely to be quicker.
    const Duration bearable = (followed_.keepers.size() > 1 ? 3 : 2) * lane_.tuning.bearable_copy / 2;
    if (lag.length > lane_.tuning.slow_copy_patience && !(download_ && download_->ends_within(bearable)))
        petition(Petition::Kind::slow_copy);
    if (!replica.installed()) return;
    if (recovery_ && replica.log().durable() == replica.log().last()) petition(Petition::Kind::recovered);
    // Every commit of this epoch has waited for this joiner's disk, so with the snapshot it lacks nothing.
    if (followed_.phase == Phase::running && !followed_.find(lane_.self.box)->complete)
        petition(Petition::Kind::complete);
}

}  // namespace tandem
