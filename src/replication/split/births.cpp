#include "replication/split/births.hpp"

#include "base/rare.hpp"
#include "replication/membership.hpp"

namespace tandem {
namespace {

// The parent's entry may yet arrive, or its box may have yet to see the map.
constexpr std::chrono::milliseconds wait_for_parent{500};
// For a parent that has the entry, and has yet to run it. Only the primary has no other way, and waits for ever.
constexpr std::chrono::seconds wait_for_replay{5};

bool wants_half(const Map& map, const Membership& child) {
    if (child.replica.awaits_half()) return true;
    const ShardId shard = child.replica.shard();
    return child.primary && map.is_being_born(shard) && shard < map.shard_count() && child.primary->is_to_inherit();
}

// Checkpoints are only for spares that are complete, and this one lacks its parent's files.
bool is_broken_spare(const Replica& child) {
    const auto& birth = child.lineage().birth();
    return child.state() == Replica::State::logging && birth && child.log().committed() >= birth->at &&
           child.last_saved().index < birth->at && !child.is_unbroken();
}

void fetch_instead(Replica& child) {
    TANDEM_RARE("a child's copy that no half can reach is fetched");
    child.give_up_state();
}

// Another member of the child that is likely to have one. The parent's primary is sure to.
std::optional<BoxId> box_with_half(const LaneContext& lane, ShardId child) {
    const ShardId parent = lane.map->parent_of(child);
    const auto suits = [&](BoxId box) {
        return box != lane.self.box && lane.plan_of(child).find(box) != nullptr && !lane.peers.misses(box, lane.now);
    };
    if (suits(lane.routes[parent].box)) return lane.routes[parent].box;
    for (const Member& member : lane.plan_of(parent).members()) {
        if (member.complete && suits(member.box)) return member.box;
    }
    return std::nullopt;
}

}  // namespace

// The wait begins anew once it is over.
bool Births::has_waited(ShardId child, Duration patience) {
    const auto since = waiting_since_.try_emplace(child, lane_.now).first;
    if (lane_.now - since->second < patience) return false;
    waiting_since_.erase(since);
    return true;
}

void Births::tend(std::span<Membership* const> memberships) {
    lane_.has_births = false;
    for (Membership* each : memberships) {
        lane_.has_births |= tend_child(*each);
        lane_.has_births |= tend_parent(*each);
    }
}

// A half that no copy here will take is freed.
bool Births::tend_parent(Membership& parent) {
    const std::optional<ShardId> child = parent.replica.half_set_aside();
    if (!child) return false;
    if (*child >= lane_.map->shards.size() || lane_.map->is_being_born(*child)) return true;
    if (const Replica* const replica = lane_.find_replica(*child); replica != nullptr && replica->awaits_half())
        return true;
    parent.replica.bequeath(nullptr);
    return false;
}

bool Births::tend_child(Membership& child) {
    const Map& map = *lane_.map;
    Replica& replica = child.replica;
    const ShardId shard = replica.shard();
    if (!map.is_born_in_place(shard)) return false;
    if (wants_half(map, child)) {
        find_half(child);
    } else if (is_broken_spare(replica)) {
        const Replica* const parent = lane_.find_replica(map.parent_of(shard));
        if (parent == nullptr || parent->state() == Replica::State::empty || has_waited(shard, wait_for_parent))
            fetch_instead(replica);
    } else if (replica.state() != Replica::State::reading) {
        // A node that awaits its half is loaded again whenever the log outruns it. That must not begin the wait anew.
        waiting_since_.erase(shard);
    }
    const auto& birth = replica.lineage().birth();
    if (birth && replica.last_saved().index < birth->at && replica.log().committed() >= birth->at &&
        (replica.executed() >= birth->at || (!replica.executes() && !replica.saved().wanted())))
        replica.request_snapshot(true);
    return birth || (map.is_being_born(shard) && shard < map.shard_count());
}

void Births::find_half(Membership& child) {
    const Map& map = *lane_.map;
    Replica& replica = child.replica;
    const ShardId shard = replica.shard();
    touch_(shard);
    Membership* const parent = touch_(map.parent_of(shard));
    if (parent != nullptr && parent->replica.half_set_aside() == shard && parent->replica.has_settled_half()) {
        if (replica.node() != parent->replica.node()) {
            TANDEM_RARE("a child moves to its parent's node");
            return replica.move_to(parent->replica.node());
        }
        parent->replica.bequeath(&replica);
    }
    if (const std::optional<Position> split = replica.given_half()) {
        if (child.primary && child.primary->is_to_inherit()) child.primary->inherit(*split);
        return;
    }
    // Once the child is whole, a snapshot of its own is the quicker way. A former member is not told what has
    // committed.
    const bool may_wait = map.is_being_born(shard) || child.primary;
    if (parent == nullptr || !may_wait || !parent->replica.replayable_split(shard) || !parent->replica.executes() ||
        parent->plan().find(lane_.self.box) == nullptr)
        return do_without_half(child, parent);
    if (has_waited(shard, wait_for_replay) && !child.primary) return fetch_instead(replica);
    if (parent->replica.has_spent_half_of(shard)) {
        TANDEM_RARE("a parent is replayed, since its child needs the half again");
        parent->replica.reload(work::LoadCause::split);
        lane_.has_election = true;
    } else if (child.primary) {
        parent->replica.catch_up_at_once();
    }
}

void Births::do_without_half(Membership& child, Membership* parent) {
    const ShardId shard = child.replica.shard();
    if (parent != nullptr && parent->replica.state() == Replica::State::opening) waiting_since_.erase(shard);
    if (!has_waited(shard, wait_for_parent)) return;
    if (child.replica.awaits_half()) return fetch_instead(child.replica);
    if (parent != nullptr && parent->primary) {
        // The disks that had saved it are lost, and an operator has accepted that.
        if (child.plan().forked != Epoch{} && parent->primary->has_released(shard)) child.primary->go_on_as_orphan();
        return;
    }
    if (const std::optional<BoxId> better = box_with_half(lane_, shard)) {
        TANDEM_RARE("a child's primary without a half hands over");
        child.hand_over_to(*better);
    }
}

void Births::report(const Membership& child) {
    const Replica& replica = child.replica;
    const ShardId shard = replica.shard();
    if (const Log& log = replica.log(); replica.is_unbroken() && !replica.lineage().birth()) {
        const LogIndex through = std::clamp(log.durable(), log.base().index, log.committed());
        lane_.send_to_primary(shard, peer::SelfContained{shard, log.position_at(through)});
    }
    if (!child.primary || !child.primary->has_saved_on_three()) return;
    const ShardId parent = lane_.map->parent_of(shard);
    const ShardPlan& plan = lane_.plan_of(parent);
    const bool needs_snapshot = plan.complete_count() < plan.members().size();
    if (needs_snapshot || child.primary->has_saved_everywhere())
        lane_.send_to_primary(parent, peer::Weaned{parent, shard});
}

// One member at a time, once the child has stopped moving. The home box is first, so that it goes before it leads.
bool Births::is_due_to_leave_its_parent(const Membership& child) {
    const auto unsettled_at = unsettled_at_.find(child.replica.shard());
    if (unsettled_at == unsettled_at_.end()) return false;
    const ShardPlan& plan = child.plan();
    const Members& members = plan.members();
    const auto place = std::ranges::find(members, lane_.self.box, &Member::box) - members.begin();
    const bool is_at_rest = plan.line_ups.size() == 1 && plan.complete_count() == members.size() &&
                            !child.replica.lineage().birth() && child.replica.readiness() >= peer::Readiness::ready;
    if (!is_at_rest) unsettled_at->second = lane_.now;
    if (lane_.now - unsettled_at->second < lane_.tuning.settle / 2 + place * lane_.tuning.settle) return false;
    unsettled_at_.erase(unsettled_at);
    return true;
}

std::vector<Replica*> Births::sweep(std::span<Membership* const> memberships) {
    lane_.has_births = true;
    std::vector<Replica*> leaving;
    for (Membership* each : memberships) {
        const ShardId shard = each->replica.shard();
        if (!lane_.map->is_being_born(shard)) {
            if (is_due_to_leave_its_parent(*each)) leaving.push_back(&each->replica);
            continue;
        }
        unsettled_at_[shard] = lane_.now;
        if (shard < lane_.map->shard_count()) report(*each);
    }
    std::erase_if(unsettled_at_, [&](const auto& child) { return lane_.find_replica(child.first) == nullptr; });
    return leaving;
}

}  // namespace tandem
