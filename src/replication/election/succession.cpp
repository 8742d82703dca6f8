#include "replication/election/succession.hpp"

#include "cluster/liveness/ring.hpp"

namespace tandem {
namespace {

using Follower = Replicator::Follower;

std::pair<bool, std::uint64_t> usual_rank(const Map& map, ShardId shard, BoxId box) {
    const Members& members = map.shards[shard].members();
    const auto place = static_cast<std::uint64_t>(std::ranges::find(members, box, &Member::box) - members.begin());
    // Only with five members or more does the placement vary their order (cluster/placement/placement.hpp).
    return {box != map.shards[shard].home, map.members_per_shard() >= five_members ? place : mix(shard, box)};
}

// Members cannot confer, and many shards may need a primary at once. So each member reckons that a box is about to get
// half as much again in the usual order, and that this shard has some place among those. The first in that order keeps
// as many as leave it no worse off than the next. Zero for all, unless one of them is burdened or late.
double strain_as_successor(const LaneContext& lane, ShardId shard, BoxId box) {
    const Map& map = *lane.map;
    if (map.protocol < since::reported_room) return 0;
    const auto room_of = [&](BoxId id) { return id == lane.self.box ? &lane.rooms.own() : lane.rooms.of(id); };
    std::vector<BoxId> candidates;
    std::uint64_t most_load = 1;
    double one_shard = 0;
    bool is_calm = true;
    for (const Member& member : map.shards[shard].members()) {
        const Room* const room = room_of(member.box);
        if (room == nullptr || !map.executes(shard, member.box) || member.box == lane.routes[shard].box) continue;
        candidates.push_back(member.box);
        most_load = std::max(most_load, room->share.load);
        one_shard = std::max(one_shard, static_cast<double>(room->share.load) / std::max(room->share.primaries, 1U));
        is_calm = is_calm && !room->share.is_burdened && !room->is_late();
    }
    if (is_calm) return 0;
    const auto is_unfit = [](const Room& room) { return room.is_late() || (room.is_full() && room.loses_cores()); };
    if (std::ranges::count(candidates, box) == 0 || is_unfit(*room_of(box))) return std::numeric_limits<double>::max();
    const BoxId first = std::ranges::min(candidates, {}, [&](BoxId id) { return usual_rank(map, shard, id); });
    const double place = static_cast<double>(mix(shard, first) % 100 + 1) / 101;
    const double inflow = static_cast<double>(most_load) / 2;
    return room_of(box)->share.strain(one_shard + inflow * (box == first ? place : 2 - place));
}

template <class Suits>
std::optional<BoxId> best_of(const LaneContext& lane, const Replica& replica, const Replicator& replicator,
                             Suits&& suits) {
    const auto rank = [&](const Follower& follower) {
        return std::tuple(follower.differs, follower.held < replica.log().committed(),
                          rank_as_successor(lane, replica.shard(), follower.box));
    };
    const Follower* best = nullptr;
    for (const Follower& follower : replicator.followers()) {
        if (can_lead(lane, replica, follower) && suits(follower) && (best == nullptr || rank(follower) < rank(*best)))
            best = &follower;
    }
    return best == nullptr ? std::nullopt : std::optional(best->box);
}

}  // namespace

// A backup that has yet to hear of a verdict is about to be loaded again too.
bool can_lead(const LaneContext& lane, const Replica& replica, const Follower& follower) {
    return follower.readiness == peer::Readiness::ready && follower.unbroken &&
           follower.knows_committed >= replica.latest_verdict() && !lane.peers.misses(follower.box, lane.now) &&
           lane.plan_of(replica.shard()).find(follower.box) != nullptr &&
           lane.map->boxes[follower.box].state == BoxState::up && !lane.own_links.has_bad_links(follower.box);
}

Rank rank_as_successor(const LaneContext& lane, ShardId shard, BoxId box) {
    return {strain_as_successor(lane, shard, box), usual_rank(*lane.map, shard, box)};
}

std::optional<BoxId> best_successor(const LaneContext& lane, const Replica& replica, const Replicator& replicator) {
    return best_of(lane, replica, replicator, [](const Follower& /*any*/) { return true; });
}

std::optional<BoxId> due_successor(const LaneContext& lane, const Replica& replica, const Replicator& replicator,
                                   Duration settle) {
    if (!replicator.term_has_committed() || replica.fault()) return std::nullopt;
    if (replica.state() == Replica::State::reading || replica.awaits_half() || lane.shuns_the_lead())
        return best_successor(lane, replica, replicator);
    // Its commits go on, but it can save no map, and so would miss a split or a change of members.
    const bool is_disk_stuck =
        !lane.unsynced.empty() && lane.now - lane.unsynced.front().since > lane.tuning.commit_patience;
    if (is_disk_stuck && replica.log().durable() < replica.log().committed()) {
        const auto is_steady = [&](const Follower& follower) { return lane.now - follower.steady_since >= settle; };
        if (const auto successor = best_of(lane, replica, replicator, is_steady)) return successor;
    }
    if (replica.lag() > lane.tuning.lag_that_unseats) {
        return best_of(lane, replica, replicator,
                       [&](const Follower& follower) { return follower.executed > replica.executed(); });
    }
    if (replica.is_node_silent() && lane.rooms.own().shortage() != Shortage::cores) {
        return best_of(lane, replica, replicator, [&](const Follower& follower) {
            return follower.executed > replica.executed() &&
                   (lane.now - follower.steady_since >= settle || replica.lag() > lane.tuning.lag_that_slows);
        });
    }
    if (lane.now < lane.hand_home_at) return std::nullopt;
    return best_of(lane, replica, replicator, [&](const Follower& follower) {
        return follower.box == lane.plan_of(replica.shard()).home && !follower.differs &&
               lane.relief.fits_at_home(replica.shard()) && lane.now - follower.steady_since >= settle;
    });
}

}  // namespace tandem
