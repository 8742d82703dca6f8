#include "replication/election/succession.hpp"

#include "cluster/liveness/ring.hpp"

namespace tandem {
namespace {

using Follower = Replicator::Follower;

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

std::tuple<bool, bool, std::uint64_t> rank_as_successor(const LaneContext& lane, ShardId shard, BoxId box) {
    const Map& map = *lane.map;
    const Members& members = map.shards[shard].members();
    const auto place = static_cast<std::uint64_t>(std::ranges::find(members, box, &Member::box) - members.begin());
    // A box goes by its own room only where the others know it, or two would take the same turn.
    const Room* const room =
        box == lane.self.box && map.protocol >= since::reported_room ? &lane.rooms.own() : lane.rooms.of(box);
    // Only with five members or more does the placement vary the order of the members
    // (cluster/placement/placement.hpp).
    return {room != nullptr && room->is_short(), box != map.shards[shard].home,
            map.members_per_shard() >= five_members ? place : mix(shard, box)};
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
               !lane.relief.is_worse_off(follower.box) && lane.now - follower.steady_since >= settle;
    });
}

}  // namespace tandem
