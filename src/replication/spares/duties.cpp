#include "replication/spares/duties.hpp"

#include <ranges>

#include "base/rare.hpp"

namespace tandem {

// The verdict on a fault needs one backup that has state. That on a difference needs two, and waits for a repair.
bool Duties::lacks_a_backup() const {
    auto backups = replicator_.followers() | std::views::filter([&](const Follower& follower) {
                       return is_in_touch(follower) && !follower.only_logs();
                   });
    const auto has_state = [&](const Follower& follower) {
        return follower.unbroken || (follower.readiness == peer::Readiness::opening && !replica_.fault());
    };
    return std::ranges::none_of(backups, has_state) ||
           (std::ranges::any_of(backups, &Follower::differs) && std::ranges::distance(backups) < 2);
}

bool Duties::may_let_spares_rest() const {
    return !replica_.fault() && std::ranges::all_of(replicator_.followers(), [&](const Follower& follower) {
        if (!is_named(follower)) return !follower.differs || !is_in_touch(follower);
        return lane_.now - follower.steady_since >= lane_.tuning.settle;
    });
}

void Duties::tell(const Follower& follower, bool executes) {
    lane_.send(follower.box, peer::Duty{replica_.shard(), replicator_.term(), executes, told_overdue_});
}

// A spare that replayed an event which is not deterministic would differ too, so it needs a snapshot from after that.
bool Duties::raise_overdue() {
    const auto& followers = replicator_.followers();
    LogIndex overdue = std::max(told_overdue_, replica_.saved().overdue_before());
    if (std::ranges::any_of(followers, &Follower::differs)) {
        awaits_repair_ = true;
    } else if (std::exchange(awaits_repair_, false)) {
        overdue = std::max(overdue, replica_.log().committed());
    }
    return std::exchange(told_overdue_, overdue) != overdue;
}

// If this box's node is short of time too, the load is the cause, and a further copy would only add to it.
bool Duties::could_do_better(const Follower& spare) const {
    if (spare.lacks_room || !lane_.relief.has_room_on(replica_.node())) return false;
    const Room* const room = lane_.rooms.of(spare.box);
    return room == nullptr || (!room->share.is_slowed && (!room->is_full() || lane_.rooms.own().is_full()));
}

// Inputs wait while every backup is behind, so a spare must take their place, as it would if they had died. One that
// the map has named wakes anyway, but at leisure, and would yield to the very inputs that wait for it.
void Duties::replace_slow_backups(bool holds_inputs) {
    const bool are_behind = replicator_.every_backup_is_behind();
    // They catch up whenever inputs have waited for long enough, and at once fall behind again.
    held_by_backups_.note(holds_inputs && (are_behind || held_by_backups_.lasts(lane_.now)), lane_.now);
    if (!are_behind || held_by_backups_.length(lane_.now) < lane_.tuning.lag_that_slows || lane_.now < replace_at_)
        return;
    const Follower* spare = nullptr;
    for (const Follower& follower : replicator_.followers()) {
        if (!is_in_touch(follower) || !follower.unbroken) continue;
        if (follower.readiness == peer::Readiness::unready) tell(follower, true);
        if (follower.only_logs() && (is_named(follower) || (spare == nullptr && could_do_better(follower))))
            spare = &follower;
    }
    replace_at_ = lane_.now + (spare == nullptr ? lane_.tuning.probe_after : lane_.tuning.settle);
    if (spare == nullptr) return;
    TANDEM_RARE("a spare is called in place of slow backups");
    tell(*spare, true);
}

void Duties::sweep(bool holds_inputs) {
    replace_slow_backups(holds_inputs);
    if (lane_.now < tell_at_) return;
    tell_at_ = lane_.now + lane_.tuning.probe_after;
    const bool is_newly_overdue = raise_overdue();
    if (!lacks_a_backup()) had_a_backup_at_ = lane_.now;
    // Backups that are only late are usually back before a spare could be of use.
    const Duration patience = replica_.fault() ? Duration{} : lane_.tuning.idle_probe_after;
    bool calls_one_up = lane_.now - had_a_backup_at_ > patience;
    const bool lets_rest = had_a_backup_at_ == lane_.now && may_let_spares_rest();
    for (const Follower& follower : replicator_.followers()) {
        if (!is_in_touch(follower) || follower.readiness == peer::Readiness::opening) continue;
        const bool is_called = follower.box == lane_.heirs.called_for(replica_.shard());
        if (follower.only_logs() && follower.unbroken && (std::exchange(calls_one_up, false) || is_called)) {
            TANDEM_RARE("a primary calls up a spare");
            tell(follower, true);
        } else if (follower.only_logs() ? is_newly_overdue : lets_rest && !is_named(follower) && !is_called) {
            tell(follower, false);
        }
    }
}

// Two backups at first, since a snapshot delays its node's entries.
std::vector<BoxId> Duties::choose_takers(std::size_t pair) const {
    std::vector<BoxId> takers;
    for (const Follower& follower : replicator_.followers()) {
        if (follower.is_live() && !follower.differs && is_in_touch(follower)) takers.push_back(follower.box);
    }
    takers.push_back(lane_.self.box);
    std::rotate(takers.begin(), takers.begin() + static_cast<std::ptrdiff_t>(pair % takers.size()), takers.end());
    takers.resize(std::min<std::size_t>(takers.size(), 2));
    return takers;
}

void Duties::on(BoxId from, const peer::AskForCheckpoint& ask) {
    // The two spares of a shard tend to ask together, and one checkpoint serves both.
    const bool is_served = lane_.now - last_checkpoint_at_ < lane_.tuning.checkpoint_patience / 4 &&
                           (last_extended_ == Position{} || last_extended_ == ask.extends);
    const std::vector<BoxId> takers = choose_takers(ask.pair);
    if (ask.term != replicator_.term() || is_served || takers.size() < 2) return;
    last_checkpoint_at_ = lane_.now;
    last_extended_ = ask.extends;
    // No backup has been let past the end of this log.
    const LogIndex at = std::max(replica_.log().last(), replica_.fed());
    peer::Checkpoint order{replica_.shard(), ask.term, wire::Fixed64{lane_.ports.random_seed()}, at, ask.extends};
    for (const Follower& follower : replicator_.followers()) {
        // A child's spare is broken if its box lacks the parent's files, and then needs this most of all.
        if (follower.only_logs() && (follower.unbroken || follower.box == from) && is_in_touch(follower))
            order.spares.push_back({follower.box, takers[order.spares.size() % takers.size()]});
    }
    for (const BoxId taker : takers) lane_.send(taker, order);
}

}  // namespace tandem
