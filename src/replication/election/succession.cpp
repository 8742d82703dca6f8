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
    return {box != lane.heirs.named_for(shard), usual_rank(*lane.map, shard, box)};
}

std::optional<BoxId> usual_heir(const Map& map, ShardId shard, BoxId primary) {
    std::optional<BoxId> heir;
    for (const Member& member : map.shards[shard].members()) {
        if (member.box == primary || !map.executes(shard, member.box)) continue;
        if (!heir || usual_rank(map, shard, member.box) < usual_rank(map, shard, *heir)) heir = member.box;
    }
    return heir;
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
            return follower.executed > replica.executed() && !lane.relief.is_slower(follower.box) &&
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
