#include "replication/election/relief.hpp"

#include "base/rare.hpp"
#include "replication/election/succession.hpp"
#include "replication/membership.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using Follower = Replicator::Follower;

// These are points of ease.
constexpr int least_gain = 12;     // Less may be noise.
constexpr int cost_of_a_gift = 6;  // Until its receiver's room can show it.
constexpr int regained_in_a_second = 20;

constexpr double uneven = 1.2;  // A lane keeps a shard unless its strain is so many times the receiver's with it.
constexpr double uneven_for_the_impaired = 1.5;  // Such a receiver's capacity is only roughly known.
constexpr double most_strain = 1.3;  // Times the usual. A lane that took more would be the last in the next storm.
constexpr std::uint32_t busy_percent = 15;  // A lane with less to do has no need to share.
constexpr Duration move_gap = 50ms;
constexpr std::uint32_t least_capacity = 30;  // For being given a share.
constexpr Duration gift_shows_after = 200ms;
constexpr Duration room_shows_after = 300ms;
constexpr Duration evening_gap = 500ms;
constexpr Duration rest_of_a_node = 5s;
constexpr Duration traffic_follows_in = 3s;
constexpr Duration full_links_remembered = 2s;
constexpr double cost_of_leading = 2;  // To a lane, beyond that of following, which is 1.

double seconds(Duration length) {
    return std::chrono::duration<double>(length).count();
}

}  // namespace

bool Relief::has_room_on(NodeId node) const {
    const auto known = nodes_.find(node);
    if (late_lane_.lasts(lane_.now)) return false;
    return known == nodes_.end() || (!known->second.is_late.lasts(lane_.now) && lane_.now >= known->second.rests_until);
}

bool Relief::fits_at_home(ShardId shard) const {
    const BoxId home = lane_.plan_of(shard).home;
    const Room* const theirs = lane_.rooms.of(home);
    const auto copy = copies_.find(shard);
    const auto partner = partners_.find(home);
    if (theirs == nullptr || copy == copies_.end() || partner == partners_.end()) return true;
    if (!theirs->share.is_burdened) return true;
    const double margin = theirs->share.capacity_percent < 100 ? uneven : 1;
    return lane_.now >= partner->second.given_at + gift_shows_after &&
           lane_.now >= partner->second.short_at + lane_.tuning.settle &&
           margin * theirs->share.strain(copy->second.load()) <= lane_.rooms.own().share.strain();
}

void Relief::look_at_partners(Duration passed) {
    const Share& own = lane_.rooms.own().share;
    std::uint64_t load = own.load;
    std::uint64_t capacity = own.capacity_percent;
    int serving = 0;
    int with_full_links = 0;
    for (const Endpoint endpoint : lane_.peers.partners()) {
        const Room* const theirs = lane_.rooms.of(endpoint.box);
        if (theirs == nullptr || !lane_.map->boxes[endpoint.box].serves()) continue;
        Partner& partner = partners_[endpoint.box];
        partner.ease = std::min<double>(partner.ease + regained_in_a_second * seconds(passed), theirs->ease());
        if (theirs->shortage() == Shortage::links) partner.links_full_at = lane_.now;
        if (theirs->is_late() || theirs->is_full()) partner.short_at = lane_.now;
        ++serving;
        with_full_links += lane_.now < partner.links_full_at + full_links_remembered ? 1 : 0;
        load += theirs->share.load;
        capacity += theirs->share.capacity_percent;
    }
    usual_strain_ = static_cast<double>(load) / static_cast<double>(capacity);
    are_many_links_full_ = with_full_links > 0 && 3 * with_full_links >= serving;
}

void Relief::look_at_copies(std::span<Membership* const> memberships, Duration passed) {
    const Instant now = lane_.now;
    all_traffic_ = 0;
    for (const Membership* each : memberships) {
        Copy& copy = copies_[each->replica.shard()];
        const Primary* const primary = each->primary.get();
        const std::uint64_t logged = each->replica.log().bytes_ever();
        const std::uint64_t bytes = logged - std::min(std::exchange(copy.logged_bytes, logged), logged);
        copy.bytes_per_second += (static_cast<double>(bytes) - copy.bytes_per_second * seconds(passed)) /
                                 seconds(std::max(passed, traffic_follows_in));
        all_traffic_ += copy.load() * (primary != nullptr ? 1 + cost_of_leading : 1);
        // A node that only follows is likely to keep up, which does not show that it could lead again.
        Node& node = nodes_[each->replica.node()];
        if (primary == nullptr && copy.leads_since != Instant::max() && copy.starves.lasts(now))
            node.rests_until = now + rest_of_a_node;
        copy.leads_since = primary != nullptr ? std::min(copy.leads_since, now) : Instant::max();
        const Duration lag = each->replica.is_replaying() ? Duration{} : each->node_lag();
        const bool starves =
            primary != nullptr && (primary->pushes_back() || primary->holds_messages()) && lag >= Room::long_delay;
        copy.starves.note(starves, now);
        node.is_late.note(starves || lag > lane_.tuning.lag_of_many, now);
    }
}

bool Relief::is_impaired(BoxId box) const {
    const Room* const theirs = lane_.rooms.of(box);
    return !lane_.map->boxes[box].serves() || (theirs != nullptr && theirs->share.capacity_percent < 100);
}

void Relief::publish_share(std::span<Membership* const> memberships) {
    const LaneTime& time = lane_.rooms.own().lane;
    Share share{.capacity_percent = capacity_.percent()};
    bool has_refugees = false;
    for (const Membership* each : memberships) {
        if (!each->primary) continue;
        ++share.primaries;
        share.load += static_cast<std::uint64_t>(copies_[each->replica.shard()].load());
        has_refugees = has_refugees || is_impaired(each->plan().home);
    }
    share.is_burdened =
        share.capacity_percent < 100 || (has_refugees && time.running_percent + time.waiting_percent >= busy_percent);
    lane_.rooms.set_share(share);
}

// A burst may fill a sound box for a moment, and harm nobody.
bool Relief::is_harmed(const Copy& copy) const {
    const bool is_urgent =
        lane_.rooms.own().is_late() || lane_.rooms.own().loses_cores() || copy.starves.lasts(lane_.now);
    // Unless work waits, each shard's going is to show before the next goes. Or all would go, and all come back.
    if (!lane_.rooms.own().is_late() && !copy.starves.lasts(lane_.now) && lane_.now < moved_at_ + room_shows_after)
        return false;
    return short_since_ <= lane_.now - (is_urgent ? Duration{} : lane_.tuning.settle);
}

// A shard takes its own work along. One that is most of a lane's would only make the next lane short.
bool Relief::may_shed_to(BoxId box, const Copy& copy) const {
    const Room& own = lane_.rooms.own();
    const Room* const theirs = lane_.rooms.of(box);
    const double its_part = cost_of_leading * copy.load() / all_traffic_;
    if (theirs == nullptr || !partners_.contains(box) || (its_part > 0.5 && !own.loses_cores())) return false;
    if (!own.is_late() && theirs->share.strain(copy.load()) > most_strain * usual_strain_) return false;
    // One that is later than the others cannot have said so yet.
    if (lane_.peers.is_late(box, lane_.now, Room::long_delay + 2 * std::max(own.lane_delay, own.link_delay)))
        return false;
    Room with_it = *theirs;
    with_it.lane.running_percent += static_cast<std::uint32_t>(own.lane.running_percent * its_part);
    const double ease = partners_.at(box).ease - (theirs->ease() - with_it.ease());
    return ease >= std::max(own.is_late() ? Room::enough / 2 : Room::enough, own.ease() + least_gain);
}

bool Relief::may_share_with(BoxId box, const Copy& copy) const {
    const Room* const theirs = lane_.rooms.of(box);
    if (theirs == nullptr || theirs->share.capacity_percent < least_capacity || !partners_.contains(box)) return false;
    const Share& own = lane_.rooms.own().share;
    const Partner& partner = partners_.at(box);
    if (copy.load() * own.primaries * 4 < static_cast<double>(own.load)) return false;  // It would change nothing.
    const double margin = theirs->share.capacity_percent < 100 ? uneven_for_the_impaired : uneven;
    // Between lanes that are much alike there is no hurry, and several may be choosing the same one.
    const bool is_urgent = 2 * theirs->share.capacity_percent >= 3 * own.capacity_percent;
    return (is_urgent || lane_.now >= moved_at_ + evening_gap) && lane_.now >= partner.given_at + gift_shows_after &&
           lane_.now >= partner.short_at + evening_gap && margin * theirs->share.strain(copy.load()) < own.strain();
}

std::optional<Relief::Move> Relief::move_for(Membership& membership) {
    if (!membership.leads_steadily()) return std::nullopt;
    const Instant now = lane_.now;
    const Room& own = lane_.rooms.own();
    const Copy& copy = copies_[membership.replica.shard()];
    const int backoff = membership.backoff();
    const auto has_led_for = [&](Duration length) { return copy.leads_since <= now - backoff * backoff * length; };
    const auto best = [&](std::uint64_t Moves::*cause, bool sheds, const auto& suits) {
        std::optional<Move> move;
        for (const Follower& follower : membership.primary->replicator().followers()) {
            if (!can_lead(lane_, membership.replica, follower) || follower.differs || !suits(follower)) continue;
            const Room* const theirs = lane_.rooms.of(follower.box);
            const double strain = theirs == nullptr ? 0 : theirs->share.strain(copy.load());
            if (!move || strain < move->strain) move = {&membership, follower.box, cause, sheds, strain};
        }
        return move;
    };

    // Each move sends the shard's open inputs again, which full links could least afford.
    if (!has_led_for(200ms) || (are_many_links_full_ && !own.loses_cores())) return std::nullopt;
    const bool is_busy = own.lane.running_percent + own.lane.waiting_percent >= busy_percent;
    if (own.share.is_burdened && is_busy) {
        const auto cause = own.share.capacity_percent < 100 ? &Moves::for_cores : &Moves::to_even_out;
        const auto has_less_strain = [&](const Follower& follower) {
            // A partner whose links have just become slow cannot have said so yet.
            const bool is_prompt = own.loses_cores() || now - follower.steady_since >= evening_gap;
            return is_prompt && may_share_with(follower.box, copy);
        };
        if (const auto move = best(cause, false, has_less_strain)) return move;
    }

    // Unless others take the cores, a shard that has just come may have brought the trouble along.
    if (!own.loses_cores() && !has_led_for(2s)) return std::nullopt;
    const auto cause = own.shortage() == Shortage::links ? &Moves::for_links : &Moves::for_cores;
    const auto has_more_room = [&](const Follower& follower) { return may_shed_to(follower.box, copy); };
    if (const auto move = is_harmed(copy) ? best(cause, true, has_more_room) : std::nullopt) return move;
    // Work that already waits is worth a try anywhere, though it may be the shard's own that is too much.
    const Duration settle = backoff * lane_.tuning.settle;
    const auto is_steady = [&](const Follower& follower) { return now - follower.steady_since >= settle; };
    if (late_lane_.length(now) >= settle) return best(cause, true, is_steady);
    return copy.starves.length(now) >= settle ? best(&Moves::for_a_node, false, is_steady) : std::nullopt;
}

bool Relief::move_one(std::span<Membership* const> memberships) {
    if (lane_.now < move_at_) return false;
    // Guests go first, so that few shards are away from home.
    const auto cost = [&](const Move& move) {
        const BoxId home = move.membership->plan().home;
        return std::tuple(home != move.to, home == lane_.self.box, move.strain);
    };
    std::optional<Move> best;
    for (Membership* each : memberships) {
        const std::optional<Move> move = move_for(*each);
        if (move && (!best || cost(*move) < cost(*best))) best = move;
    }
    if (!best) return false;
    TANDEM_RARE("a primary hands over");
    ++(moves_.*best->cause);
    const Copy& copy = copies_[best->membership->replica.shard()];
    const auto load = static_cast<double>(lane_.rooms.own().share.load);
    if (best->sheds) capacity_.on_shed(std::max(1 - copy.load() / load, 0.0));
    note_gift_to(best->to);
    moved_at_ = lane_.now;
    // A lane that is late takes few turns, and must not be slower for that.
    move_at_ = std::max(move_at_, swept_at_) + move_gap;
    best->membership->hand_over_to(best->to);
    publish_share(memberships);
    return true;
}

void Relief::note_gift_to(BoxId box) {
    Partner& partner = partners_[box];
    partner.ease -= cost_of_a_gift;
    partner.given_at = lane_.now;
}

void Relief::sweep(std::span<Membership* const> memberships) {
    const Duration passed = std::min<Duration>(lane_.now - swept_at_, 1s);
    const Room& own = lane_.rooms.own();
    capacity_.look(own, passed);
    late_lane_.note(own.is_late(), lane_.now);
    short_since_ = own.is_late() || own.is_full() ? std::min(short_since_, lane_.now) : Instant::max();
    look_at_copies(memberships, passed);
    publish_share(memberships);
    look_at_partners(passed);
    while (move_one(memberships)) continue;
    swept_at_ = lane_.now;
}

}  // namespace tandem
