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

constexpr Duration shed_gap = 50ms;
constexpr Duration evening_gap = 1s;
constexpr Duration evening_after = 2s;
constexpr Duration shortest_rest = 5s;
constexpr Duration longest_rest = 80s;
constexpr int traffic_fade = 32;              // By this fraction in each sweep.
constexpr std::uint64_t cost_of_leading = 2;  // To a lane, beyond that of following, which is 1.

}  // namespace

bool Relief::has_room_on(NodeId node) const {
    const auto late = late_nodes_.find(node);
    return lane_.now >= rests_until_ && !late_lane_.lasts(lane_.now) &&
           (late == late_nodes_.end() || !late->second.lasts(lane_.now));
}

bool Relief::is_worse_off(BoxId box) const {
    const int own = lane_.rooms.own().ease();
    return ease_of(box) < Room::ample / 2 && own >= std::max(Room::enough, ease_of(box) + least_gain);
}

void Relief::look_at_partners() {
    const double regained = regained_in_a_second * std::chrono::duration<double>(lane_.now - swept_at_).count();
    for (const Endpoint partner : lane_.peers.partners()) {
        const Room* const theirs = lane_.rooms.of(partner.box);
        if (theirs == nullptr) continue;
        double& ease = eases_.try_emplace(partner.box, Room::ample).first->second;
        ease = std::min<double>(ease + regained, theirs->ease());
    }
}

std::uint64_t Relief::look_at(std::span<Membership* const> memberships) {
    const Instant now = lane_.now;
    late_lane_.note(lane_.rooms.own().is_late(), now);
    short_since_ = lane_.rooms.own().is_short() ? std::min(short_since_, now) : Instant::max();
    std::uint64_t all_traffic = 0;
    for (const Membership* each : memberships) {
        Copy& copy = copies_[each->replica.shard()];
        const std::uint64_t logged = each->replica.log().bytes_ever();
        copy.traffic -= (copy.traffic + traffic_fade - 1) / traffic_fade;
        copy.traffic += logged - std::min(std::exchange(copy.logged_bytes, logged), logged);
        all_traffic += copy.traffic * (each->primary ? 1 + cost_of_leading : 1);
        if (!each->primary && copy.leads_since != Instant::max() && copy.starves.lasts(now))
            rest();  // However it went.
        copy.leads_since = each->primary ? std::min(copy.leads_since, now) : Instant::max();
        const Duration lag = each->replica.is_replaying() ? Duration{} : each->node_lag();
        const Primary* const primary = each->primary.get();
        const bool starves =
            primary != nullptr && (primary->pushes_back() || primary->holds_messages()) && lag >= Room::long_delay;
        copy.starves.note(starves, now);
        late_nodes_[each->replica.node()].note(starves || lag > lane_.tuning.lag_of_many, now);
    }
    return all_traffic;
}

int Relief::ease_of(BoxId box) const {
    const auto ease = eases_.find(box);
    return ease == eases_.end() ? Room::ample : static_cast<int>(ease->second);
}

std::optional<Relief::Move> Relief::move_for(Membership& membership, std::uint64_t all_traffic) {
    const Instant now = lane_.now;
    const Room& own = lane_.rooms.own();
    Copy& copy = copies_[membership.replica.shard()];
    const Instant outdone_since = std::exchange(copy.outdone_since, Instant::max());
    const int backoff = membership.backoff();
    // Unless others take the cores, a shard that has just come may have brought the trouble along.
    const Duration shortest_lead = backoff * backoff * (own.loses_cores() ? 200ms : 2000ms);
    if (!membership.leads_steadily() || copy.leads_since > now - shortest_lead) return std::nullopt;

    const auto best = [&](std::uint64_t Moves::*cause, const auto& suits) {
        std::optional<Move> move;
        for (const Follower& follower : membership.primary->replicator().followers()) {
            if (!can_lead(lane_, membership.replica, follower) || follower.differs || !suits(follower)) continue;
            const int ease = ease_of(follower.box);
            if (!move || ease > move->ease) move = {&membership, follower.box, cause, ease};
        }
        return move;
    };
    // A shard takes its own work along. One that is most of a lane's would only make the next lane short.
    const std::uint64_t its_percent = 100 * cost_of_leading * copy.traffic / (all_traffic + 1);
    const auto has_more_room = [&](const Follower& follower) {
        const Room* const theirs = lane_.rooms.of(follower.box);
        if (theirs == nullptr || (its_percent > 50 && !own.loses_cores())) return false;
        Room with_it = *theirs;
        with_it.lane.running_percent += static_cast<std::uint32_t>(own.lane.running_percent * its_percent / 100);
        const int ease = ease_of(follower.box) - (theirs->ease() - with_it.ease());
        return ease >= std::max(own.is_late() ? Room::enough / 2 : Room::enough, own.ease() + least_gain);
    };
    const Duration settle = backoff * lane_.tuning.settle;
    const auto is_steady = [&](const Follower& follower) { return now - follower.steady_since >= settle; };

    const auto for_shortage = own.shortage() == Shortage::links ? &Moves::for_links : &Moves::for_cores;
    // A burst may fill a sound box for a moment, and harm nobody.
    const bool is_harmed = own.is_late() || own.loses_cores() || copy.starves.lasts(now);
    if (short_since_ <= now - (is_harmed ? Duration{} : lane_.tuning.settle)) {
        if (const auto move = best(for_shortage, has_more_room)) return move;
    }
    // Work that already waits is worth a try anywhere, though it may be the shard's own that is too much.
    if (late_lane_.length(now) >= settle) return best(for_shortage, is_steady);
    if (copy.starves.length(now) >= settle) return best(&Moves::for_a_node, is_steady);

    // Any other shard has a home to go back to.
    if (lane_.map->boxes[membership.plan().home].serves()) return std::nullopt;
    const auto move =
        best(&Moves::to_even_out, [&](const Follower& one) { return is_steady(one) && has_more_room(one); });
    if (move) copy.outdone_since = std::min(outdone_since, now);
    return move && now - copy.outdone_since >= evening_after ? move : std::nullopt;
}

bool Relief::move_one(std::span<Membership* const> memberships, std::uint64_t all_traffic) {
    const auto worth = [&](const Move& move) {
        return std::pair(move.ease, copies_[move.membership->replica.shard()].traffic);
    };
    std::optional<Move> best;
    for (Membership* each : memberships) {
        const std::optional<Move> move = move_for(*each, all_traffic);
        if (move && (!best || worth(*move) > worth(*best))) best = move;
    }
    if (!best || lane_.now < move_at_) return false;
    TANDEM_RARE("a primary hands over");
    ++(moves_.*best->cause);
    if (const auto ease = eases_.find(best->to); ease != eases_.end()) ease->second -= cost_of_a_gift;
    // A lane that is late takes few turns, and must not be slower for that.
    move_at_ = std::max(move_at_, swept_at_) + (best->cause == &Moves::to_even_out ? evening_gap : shed_gap);
    rest();
    best->membership->hand_over_to(best->to);
    return true;
}

void Relief::sweep(std::span<Membership* const> memberships) {
    look_at_partners();
    const std::uint64_t all_traffic = look_at(memberships);
    while (move_one(memberships, all_traffic)) continue;
    swept_at_ = lane_.now;
}

// A box that only follows is likely to keep up, which does not show that it could lead again.
void Relief::rest() {
    const Instant now = lane_.now;
    if (now >= rests_until_) rest_ = now < rests_until_ + 2 * rest_ ? std::min(2 * rest_, longest_rest) : shortest_rest;
    rests_until_ = now + rest_;
}

}  // namespace tandem
