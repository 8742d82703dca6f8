#include "replication/election/heirs.hpp"

#include "base/rare.hpp"
#include "cluster/liveness/ring.hpp"
#include "replication/election/succession.hpp"
#include "replication/membership.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using Follower = Replicator::Follower;

constexpr double gain_for_a_new_heir = 1.03;
constexpr std::uint32_t capacity_of_equals = 85;
constexpr Duration naming_shows_after = 100ms;
// Waking costs about a core-second, and a further copy then executes. So it takes more to begin than to go on.
constexpr std::uint32_t bad_capacity = 40;
constexpr std::uint32_t capacity_with_room = 60;
constexpr std::uint32_t recovery_to_dismiss = 20;
constexpr double gain_to_call = 1.3;
constexpr Duration call_for_relief_after = 400ms;
constexpr Duration call_gap = 250ms;
constexpr Duration call_in_case_after = 1500ms;

bool is_usable(const LaneContext& lane, const Follower& follower) {
    return follower.unbroken && !follower.differs && lane.rooms.of(follower.box) != nullptr &&
           lane.map->boxes[follower.box].state == BoxState::up && !lane.peers.misses(follower.box, lane.now);
}

}  // namespace

std::optional<BoxId> Heirs::named_for(ShardId shard) const {
    const BoxId primary = lane_.routes[shard].box;
    const peer::RoomReport* const told = lane_.rooms.told_by(primary);
    if (told == nullptr && primary != lane_.self.box) return std::nullopt;
    const std::vector<peer::Heir>& heirs = told == nullptr ? named_ : told->heirs;
    const auto heir = std::ranges::find(heirs, shard, &peer::Heir::shard);
    return heir == heirs.end() ? std::nullopt : std::optional(heir->box);
}

std::optional<BoxId> Heirs::heir_of(ShardId shard) const {
    const std::optional<BoxId> named = named_for(shard);
    return named ? named : usual_heir(*lane_.map, shard, lane_.routes[shard].box);
}

std::optional<BoxId> Heirs::called_for(ShardId shard) const {
    const auto call = calls_.find(shard);
    const bool holds = call != calls_.end() && call->second.is_made && call->second.is_wanted.lasts(lane_.now);
    return holds ? std::optional(call->second.spare) : std::nullopt;
}

bool Heirs::is_lost_with(BoxId box, BoxId other) const {
    const std::string& zone = lane_.map->boxes[box].zone;
    return box == other || (!zone.empty() && zone == lane_.map->boxes[other].zone);
}

peer::RoomReport Heirs::report_to(BoxId partner) const {
    double inherited = 0;
    for (const auto& [box, load] : inherited_) inherited += is_lost_with(box, partner) ? load : 0;
    return {lane_.rooms.own(), static_cast<std::uint64_t>(inherited), named_};
}

void Heirs::count_inheritance(std::span<Membership* const> memberships) {
    inherited_.clear();
    for (const Membership* each : memberships) {
        const ShardId shard = each->replica.shard();
        const BoxId primary = lane_.routes[shard].box;
        if (!each->primary && primary < lane_.map->boxes.size() && heir_of(shard) == lane_.self.box)
            inherited_[primary] += lane_.relief.load_of(shard);
    }
}

// The usual order spreads the shards well, unless some backup is burdened or slow.
std::optional<BoxId> Heirs::best_heir(const Membership& membership) const {
    const ShardId shard = membership.replica.shard();
    const std::optional<BoxId> present = heir_of(shard);
    std::optional<std::tuple<bool, double, BoxId>> best;
    bool is_one_burdened = false;
    for (const Follower& follower : membership.primary->replicator().followers()) {
        if (!follower.is_live() || !is_usable(lane_, follower)) continue;
        const peer::RoomReport& theirs = *lane_.rooms.told_by(follower.box);
        const auto inherited = static_cast<double>(theirs.inherited);
        const double strain = follower.box == present
                                  ? theirs.room.share.strain(inherited) / gain_for_a_new_heir
                                  : theirs.room.share.strain(inherited + lane_.relief.load_of(shard));
        const std::tuple rank(is_lost_with(follower.box, lane_.self.box), strain, follower.box);
        best = best ? std::min(*best, rank) : rank;
        is_one_burdened |= theirs.room.share.is_burdened || theirs.room.share.capacity_percent < capacity_of_equals;
    }
    return is_one_burdened ? std::optional(std::get<BoxId>(*best)) : usual_heir(*lane_.map, shard, lane_.self.box);
}

// Any one zone may be lost, so a shard needs copies with room in two. That can wait, but a lane that is badly slowed
// and has no backup to go to needs a spare at once.
std::optional<Heirs::Wish> Heirs::wanted_spare(const Membership& membership) const {
    const ShardId shard = membership.replica.shard();
    const Share& own = lane_.rooms.own().share;
    const std::optional<BoxId> called = called_for(shard);
    const auto is_below = [&](const Share& share, std::uint32_t percent) {
        return share.is_slowed && share.capacity_percent < percent + (called ? recovery_to_dismiss : 0);
    };
    const auto has_room = [&](const Share& share) { return !is_below(share, capacity_with_room); };
    const auto is_badly_slowed = [&](const Share& share) { return is_below(share, bad_capacity); };
    const auto strain_at = [&](const Follower& follower) {
        return lane_.rooms.of(follower.box)->share.strain(lane_.relief.load_of(shard));
    };
    boost::container::static_vector<BoxId, most_members> with_room;
    boost::container::static_vector<const Follower*, most_members> spares;
    if (has_room(own)) with_room.push_back(lane_.self.box);
    bool is_one_badly_slowed = is_badly_slowed(own);
    double least_strain_without = std::numeric_limits<double>::max();
    for (const Follower& follower : membership.primary->replicator().followers()) {
        if (!is_usable(lane_, follower)) continue;
        const Share& theirs = lane_.rooms.of(follower.box)->share;
        const bool is_roomy = has_room(theirs);
        if (follower.only_logs() || follower.box == called || !lane_.map->executes(shard, follower.box)) {
            if (is_roomy) spares.push_back(&follower);
            continue;
        }
        is_one_badly_slowed = is_one_badly_slowed || is_badly_slowed(theirs);
        if (is_roomy) with_room.push_back(follower.box);
        least_strain_without = std::min(least_strain_without, strain_at(follower));
    }
    if (!is_one_badly_slowed || spares.empty()) return std::nullopt;
    const auto is_beside_one_with_room = [&](const Follower* spare) {
        return !with_room.empty() && is_lost_with(spare->box, with_room.front());
    };
    const Follower* const best = std::ranges::min(spares, {}, [&](const Follower* spare) {
        return std::tuple(spare->box != called, is_beside_one_with_room(spare), spare->only_logs(), strain_at(*spare));
    });
    if (is_badly_slowed(own) &&
        std::max(own.strain() / gain_to_call, gain_to_call * strain_at(*best)) < least_strain_without)
        return Wish{best->box, call_for_relief_after};
    // One that the map has moved up wakes in its turn, and does not hurry into a storm.
    const bool is_due_anyway = best->only_logs() && lane_.map->executes(shard, best->box);
    if (with_room.size() >= 2 || is_beside_one_with_room(best) || is_due_anyway) return std::nullopt;
    return Wish{best->box, call_in_case_after};
}

void Heirs::call(ShardId shard, const Wish& wish) {
    Call& call = calls_[shard];
    if (!call.is_wanted.lasts(lane_.now)) call.is_made = false;
    call.is_wanted.note(true, lane_.now);
    call.spare = wish.spare;
    const bool is_pressed = lane_.is_pressed() || lane_.rooms.of(wish.spare)->share.is_pressed;
    if (call.is_made || call.is_wanted.length(lane_.now) < wish.after || lane_.now < call_at_ ||
        (wish.after == call_in_case_after && is_pressed))
        return;
    TANDEM_RARE("a spare is called for its room");
    call.is_made = true;
    call_at_ = lane_.now + call_gap;
}

void Heirs::sweep(std::span<Membership* const> memberships) {
    if (lane_.map->protocol < since::reported_room) return;
    count_inheritance(memberships);
    std::erase_if(named_, [&](const peer::Heir& heir) { return lane_.routes[heir.shard].box != lane_.self.box; });
    for (const Membership* each : memberships) {
        const ShardId shard = each->replica.shard();
        if (!each->leads_steadily()) continue;
        if (const auto wish = lane_.peers.has_work(lane_.now) ? wanted_spare(*each) : std::nullopt) call(shard, *wish);
        if (lane_.now < name_at_) continue;
        const std::optional<BoxId> heir = best_heir(*each);
        if (heir == heir_of(shard)) continue;
        std::erase_if(named_, [&](const peer::Heir& named) { return named.shard == shard; });
        if (heir && heir != usual_heir(*lane_.map, shard, lane_.self.box)) named_.push_back({shard, *heir});
        TANDEM_RARE("a primary names an heir");
        lane_.rooms.tell_again();
        // The gaps differ, or two primaries could for ever leave the same heir at the same time.
        const auto hundredths = static_cast<int>(mix(shard, lane_.now.time_since_epoch().count()) % 100);
        name_at_ = lane_.now + naming_shows_after + naming_shows_after * hundredths / 100;
    }
}

}  // namespace tandem
