#include "replication/election/relief.hpp"

#include "base/rare.hpp"
#include "replication/election/succession.hpp"
#include "replication/membership.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using Follower = Replicator::Follower;

// A move's gain is this lane's strain, divided by the receiver's with the shard. A small one may be noise.
constexpr double least_gain = 1.2;
constexpr double least_gain_if_sound = 1.3;
constexpr double gain_for_a_burdened_home = 1.05;
constexpr double cost_of_a_move = 0.1;          // So a gain of 1.3 must last for a second, and one of 2.2 for a tenth.
constexpr double surcharge_without_room = 1.3;  // The new primary's node would first have to catch up.
constexpr std::uint32_t busy_percent = 15;      // A sound lane with less to do has no need to share.
constexpr Duration busy_remembered = 5s;
constexpr Duration longest_burst = 500ms;     // One may fill a lane for a moment, and harm nobody.
constexpr Duration lateness_remembered = 2s;  // When all links are full, boxes are late by turns.
constexpr Duration move_gap = 50ms;
constexpr Duration gift_shows_after = 300ms;
constexpr Duration rest_of_a_node = 5s;
constexpr Duration failure_shows_in = 1500ms;

double seconds(Duration length) {
    return std::chrono::duration<double>(length).count();
}

// The figure that a third of them reach, in that order. Zero if there are none.
template <class Figure>
Figure of_the_first_third(std::vector<Figure> figures, auto order) {
    if (figures.empty()) return {};
    const auto third = figures.begin() + std::ssize(figures) / 3;
    std::ranges::nth_element(figures, third, order);
    return *third;
}

}  // namespace

bool Relief::has_room_on(NodeId node) const {
    const auto known = nodes_.find(node);
    if (late_lane_.lasts(lane_.now)) return false;
    return known == nodes_.end() || (!known->second.is_late.lasts(lane_.now) && lane_.now >= known->second.rests_until);
}

bool Relief::is_slower(BoxId box) const {
    const Room* const theirs = lane_.rooms.of(box);
    return theirs != nullptr && theirs->share.is_slowed && theirs->share.capacity_percent < capacity_.percent();
}

double Relief::load_of(ShardId shard) const {
    const auto copy = copies_.find(shard);
    return copy == copies_.end() ? Copy{}.load() : copy->second.load();
}

// A box of 0.6.1 tells nothing of its room, and is taken to be a sound one with as much to do as this lane.
double Relief::strain_with(const Copy& copy, BoxId box) const {
    const Room* const theirs = lane_.rooms.of(box);
    const Share& own = lane_.rooms.own().share;
    if (theirs == nullptr) return Share{.led = own.led, .logged = own.logged}.strain();
    const auto gifts = gifts_.find(box);
    const double given = gifts != gifts_.end() && lane_.now < gifts->second.show_at ? gifts->second.load : 0;
    return theirs->share.strain(given + copy.load());
}

bool Relief::fits_at_home(ShardId shard) const {
    const BoxId home = lane_.plan_of(shard).home;
    const Room* const theirs = lane_.rooms.of(home);
    const auto copy = copies_.find(shard);
    if (theirs == nullptr || copy == copies_.end() || !theirs->share.is_burdened) return true;
    return gain_for_a_burdened_home * strain_with(copy->second, home) <= lane_.rooms.own().share.strain();
}

void Relief::note_gift(ShardId shard, BoxId box) {
    Gifts& gifts = gifts_[box];
    gifts = {(lane_.now < gifts.show_at ? gifts.load : 0) + load_of(shard), lane_.now + gift_shows_after};
}

Capacity::Partners Relief::look_at_partners() {
    std::vector<Duration> delays;
    std::vector<std::uint64_t> costs;
    std::uint32_t best_capacity = 0;
    for (const Endpoint partner : lane_.peers.partners()) {
        const Room* const theirs = lane_.rooms.of(partner.box);
        if (theirs == nullptr || !lane_.map->boxes[partner.box].serves()) continue;
        Lateness& lateness = lateness_[partner.box];
        if (theirs->delay() >= lateness.delay || lane_.now >= lateness.until)
            lateness = {theirs->delay(), lane_.now + lateness_remembered};
        delays.push_back(lateness.delay);
        best_capacity = std::max(best_capacity, theirs->share.capacity_percent);
        if (theirs->share.cost != 0) costs.push_back(theirs->share.cost);
    }
    return {of_the_first_third(std::move(delays), std::greater<>{}),
            of_the_first_third(std::move(costs), std::less<>{}), best_capacity == 0 ? 100 : best_capacity};
}

double Relief::look_at_copies(std::span<Membership* const> memberships, Duration passed) {
    const Instant now = lane_.now;
    std::uint32_t holding = 0;
    double work = 0;
    for (const Membership* each : memberships) {
        Copy& copy = copies_[each->replica.shard()];
        const Primary* const primary = each->primary.get();
        const std::uint64_t logged = each->replica.log().bytes_ever();
        const std::uint64_t bytes = logged - std::min(std::exchange(copy.logged_bytes, logged), logged);
        work += static_cast<double>(bytes) * (primary != nullptr ? 1 + Share::cost_of_leading : 1);
        copy.watched_for = std::min(copy.watched_for + passed, Share::follows_traffic_in);
        copy.bytes_per_second += (static_cast<double>(bytes) - copy.bytes_per_second * seconds(passed)) /
                                 seconds(std::max<Duration>(copy.watched_for, 1s));
        // A node that only follows is likely to keep up, which does not show that it could lead again.
        Node& node = nodes_[each->replica.node()];
        if (primary == nullptr && copy.leads_since != Instant::max() && copy.starves.lasts(now))
            node.rests_until = now + rest_of_a_node;
        if (primary != nullptr && now < std::exchange(copy.handed_over_at, Instant::min()) + failure_shows_in) {
            ++moves_.came_back;
            copy.stays_until = now + each->backoff() * failure_shows_in;
        }
        copy.leads_since = primary != nullptr ? std::min(copy.leads_since, now) : Instant::max();
        if (primary == nullptr) copy.forgone_gain = 0;
        const Duration lag = each->replica.is_replaying() ? Duration{} : each->node_lag();
        const bool holds_work = primary != nullptr && (primary->pushes_back() || primary->holds_messages());
        const bool starves = holds_work && lag >= Room::long_delay;
        holding += holds_work ? 1 : 0;
        copy.starves.note(starves, now);
        node.is_late.note(starves || lag > lane_.tuning.lag_of_many, now);
    }
    const Room& own = lane_.rooms.own();
    const bool is_robbed = own.loses_cores() && own.share.is_slowed;
    overworked_lane_.note(own.is_full() && (is_robbed || 2 * holding > own.share.primaries), now);
    return work;
}

bool Relief::is_impaired(BoxId box) const {
    const Room* const theirs = lane_.rooms.of(box);
    return !lane_.map->boxes[box].serves() || (theirs != nullptr && theirs->share.is_slowed);
}

void Relief::publish_share(std::span<Membership* const> memberships) {
    Share share{.capacity_percent = capacity_.percent(),
                .cost = capacity_.cost(),
                .is_overworked = overworked_lane_.length(lane_.now) >= longest_burst,
                .is_slowed = capacity_.is_slowed(),
                .is_pressed = lane_.is_pressed()};
    bool has_refugees = false;
    for (const Membership* each : memberships) {
        const auto load = static_cast<std::uint64_t>(load_of(each->replica.shard()));
        if (each->plan().find(lane_.self.box) != nullptr) share.logged += load;
        if (!each->primary) continue;
        ++share.primaries;
        share.led += load;
        has_refugees = has_refugees || is_impaired(each->plan().home);
    }
    share.is_burdened = share.is_slowed || (has_refugees && lane_.now < busy_until_);
    lane_.rooms.set_share(share);
}

template <class Suits>
std::optional<Relief::Move> Relief::best_move(Membership& membership, const Suits& suits) const {
    const Copy& copy = copies_.at(membership.replica.shard());
    std::optional<Move> best;
    for (const Follower& follower : membership.primary->replicator().followers()) {
        if (!can_lead(lane_, membership.replica, follower) || follower.differs || !suits(follower)) continue;
        const double strain = strain_with(copy, follower.box) * (follower.lacks_room ? surcharge_without_room : 1);
        if (!best || strain < best->strain) best = {&membership, follower.box, strain};
    }
    return best;
}

std::optional<Hindrance> Relief::hindrance_to(const Membership& membership, const Copy& copy) const {
    const Room& own = lane_.rooms.own();
    if (!membership.leads_steadily()) return Hindrance::changing_term;
    if (!lane_.peers.has_work(lane_.now)) return Hindrance::little_work;
    // Beside the lane's other shards, it would change nothing.
    if (!own.share.is_slowed && 4 * copy.load() * own.share.primaries < static_cast<double>(own.share.led))
        return Hindrance::little_work;
    // Unless others take the cores, the shard may be the cause, and would take the trouble along.
    const bool may_be_the_cause = own.delay() >= Room::long_delay && !own.loses_cores();
    const int backoff = membership.backoff();
    if (copy.leads_since > lane_.now - backoff * (may_be_the_cause ? backoff * 2s : 200ms)) return Hindrance::just_came;
    if (lane_.now < copy.stays_until) return Hindrance::just_came;
    const bool is_most_of_it = 2 * own.share.strain(-copy.load()) < own.share.strain();
    if (is_most_of_it && own.is_full() && !own.loses_cores()) return Hindrance::own_work;
    return std::nullopt;
}

std::optional<Relief::Move> Relief::move_for_strain(Membership& membership, Duration passed) {
    const Room& own = lane_.rooms.own();
    Copy& copy = copies_[membership.replica.shard()];
    std::optional<Hindrance> hindrance = hindrance_to(membership, copy);
    const std::optional<Move> move = hindrance ? std::nullopt : best_move(membership, [&](const Follower& follower) {
        if (lane_.rooms.of(follower.box) == nullptr)
            return own.is_late() && lane_.now - follower.steady_since >= membership.backoff() * lane_.tuning.settle;
        // Its node may be so far behind that it would hand the shard straight back.
        if (follower.lacks_room && !own.loses_cores()) return false;
        // One that is later than the others cannot have said so yet.
        return !lane_.peers.is_late(follower.box, lane_.now, Room::long_delay + 2 * own.delay());
    });
    const double gain = move ? own.share.strain() / move->strain : 1;
    const double least = own.share.is_slowed ? least_gain : least_gain_if_sound;
    copy.forgone_gain = std::clamp(copy.forgone_gain + (gain - least) * seconds(passed), 0.0, cost_of_a_move);
    if (!hindrance && !move) {
        const auto is_ready = [&](const Follower& follower) {
            return follower.readiness == peer::Readiness::ready && (!follower.lacks_room || own.loses_cores());
        };
        const bool has_one = std::ranges::any_of(membership.primary->replicator().followers(), is_ready);
        hindrance = has_one ? Hindrance::backups_out_of_touch : Hindrance::no_ready_backup;
    }
    if (!hindrance && gain <= least) hindrance = Hindrance::no_better_backup;
    if (hindrance && own.share.is_slowed) ++moves_.kept[*hindrance];
    return !hindrance && copy.forgone_gain >= cost_of_a_move ? move : std::nullopt;
}

// Work that already waits is worth a try elsewhere, though it may be the shard's own that is too much. If the whole box
// is full, no node is to blame.
std::optional<Relief::Move> Relief::move_for_a_node(Membership& membership) {
    const Duration settle = membership.backoff() * lane_.tuning.settle;
    const Copy& copy = copies_[membership.replica.shard()];
    if (copy.starves.length(lane_.now) < settle || copy.leads_since > lane_.now - membership.backoff() * 2 * settle ||
        lane_.now < copy.stays_until || !membership.leads_steadily() || overworked_lane_.lasts(lane_.now))
        return std::nullopt;
    std::optional<Move> move = best_move(membership, [&](const Follower& follower) {
        return !is_slower(follower.box) && lane_.now - follower.steady_since >= settle;
    });
    if (move) move->is_for_a_node = true;
    return move;
}

std::optional<Relief::Move> Relief::next_move(std::span<Membership* const> memberships, Duration passed) {
    // Guests go first, so that few shards are away from home.
    const auto cost = [&](const Move& move) {
        const BoxId home = move.membership->plan().home;
        return std::tuple(home != move.to, home == lane_.self.box, move.strain);
    };
    moves_.kept = {};
    std::optional<Move> best;
    for (Membership* each : memberships) {
        if (!each->primary) continue;
        std::optional<Move> move = lane_.rooms.own().share.is_burdened ? move_for_strain(*each, passed) : std::nullopt;
        if (!move) move = move_for_a_node(*each);
        if (move && (!best || cost(*move) < cost(*best))) best = move;
    }
    return best;
}

void Relief::make(const Move& move) {
    TANDEM_RARE("a primary hands over");
    const Room& own = lane_.rooms.own();
    if (move.is_for_a_node) {
        ++moves_.for_a_node;
    } else if (!own.share.is_slowed) {
        ++moves_.to_even_out;
    } else {
        ++(own.shortage() == Shortage::links ? moves_.for_links : moves_.for_cores);
    }
    const ShardId shard = move.membership->replica.shard();
    copies_[shard].handed_over_at = lane_.now;
    note_gift(shard, move.to);
    // A lane that is late takes few turns, and must not be slower for that.
    move_at_ = std::max(move_at_, swept_at_) + move_gap;
    move.membership->hand_over_to(move.to);
}

void Relief::sweep(std::span<Membership* const> memberships) {
    const Duration passed = std::min<Duration>(lane_.now - swept_at_, 1s);
    const Room& own = lane_.rooms.own();
    late_lane_.note(own.is_late(), lane_.now);
    if (own.lane.awake_percent() >= busy_percent) busy_until_ = lane_.now + busy_remembered;
    capacity_.look(own, look_at_copies(memberships, passed), look_at_partners(), passed);
    publish_share(memberships);
    for (auto move = next_move(memberships, passed); move && lane_.now >= move_at_; move = next_move(memberships, {})) {
        make(*move);
        publish_share(memberships);
    }
    swept_at_ = lane_.now;
}

}  // namespace tandem
