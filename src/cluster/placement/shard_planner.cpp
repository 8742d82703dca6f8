#include "cluster/placement/shard_planner.hpp"

#include <ranges>
#include <utility>

#include "base/rare.hpp"
#include "cluster/map/shard_edits.hpp"

namespace tandem {
namespace {

// Rounds are counted within an epoch, in 16 bits.
constexpr Round most_rounds = 1U << 15U;

bool has(const Members& members, BoxId box) {
    return std::ranges::count(members, box, &Member::box) > 0;
}

std::size_t holders_among(const Members& members) {
    return static_cast<std::size_t>(std::ranges::count(members, true, &Member::has_held));
}

// Only a complete copy of a parent can make its child's half, and the parent's joiners get no snapshot until one has.
void keep_the_most_complete(Members& members, std::size_t count) {
    while (members.size() > count) {
        const auto joiner = std::ranges::find(members.rbegin(), members.rend(), false, &Member::complete);
        members.erase(std::prev(joiner == members.rend() ? members.end() : joiner.base()));
    }
}

}  // namespace

ShardPlanner::ShardPlanner(Draft& draft, const Placement& placement, std::vector<bool> fit, const ClusterTuning& tuning,
                           WallTime time)
    : draft_(draft), placement_(placement), fit_(std::move(fit)), tuning_(tuning), time_(time) {
    fit_.resize(draft.map().boxes.size());
    lacks_room_.resize(fit_.size());
}

void ShardPlanner::store(ShardId shard, ShardPlan plan) {
    if (plan == draft_.map().shards[shard]) return;
    if (plan.epoch != draft_.map().shards[shard].epoch) std::erase(draft_.edit().lost, shard);
    draft_.edit().shards[shard] = std::move(plan);
}

std::size_t ShardPlanner::in_zone_of(BoxId id, const Members& members) const {
    if (box(id).zone.empty()) return 0;
    return static_cast<std::size_t>(
        std::ranges::count_if(members, [&](Member other) { return box(other.box).zone == box(id).zone; }));
}

// Takes boxes in the shard's order of preference: first one for each zone, then two, and then any. Until a child is
// whole, its parent's members come before all those.
template <class Suits>
void ShardPlanner::take_in_order(ShardId shard, Members& members, std::size_t wanted, Suits&& suits) const {
    if (const Map& map = draft_.map(); map.is_being_born(shard)) {
        Members of_parent = map.shards[map.parent_of(shard)].members();
        std::erase_if(of_parent, [&](Member member) { return !suits(member.box) || has(members, member.box); });
        keep_the_most_complete(of_parent, wanted - std::min(wanted, members.size()));
        for (const Member& member : of_parent) members.push_back({.box = member.box});
    }
    for (const std::size_t most_in_zone : {std::size_t{1}, faulty_at_once, most_members}) {
        if (most_in_zone > faulty_at_once) wanted = std::min(wanted, five_members);
        placement_.walk(shard, [&](BoxId id) {
            if (members.size() >= wanted) return false;
            if (in_zone_of(id, members) < most_in_zone && !has(members, id) && suits(id))
                members.push_back({.box = id});
            return true;
        });
    }
}

// Those that it would have with no box down.
Members ShardPlanner::usual_members(ShardId shard, std::size_t wanted) const {
    Members usual;
    take_in_order(shard, usual, wanted,
                  [&](BoxId id) { return box(id).state == BoxState::up || box(id).state == BoxState::down; });
    return usual;
}

// No zone takes a third member in place of a box that is away, unless the shard would have fewer than three, or is
// a child that could not get its half. The shard would stop if that zone were lost or taken down next, and the copy
// would have to be undone on the return.
template <class Suits>
void ShardPlanner::fill(ShardId shard, Members& members, std::size_t wanted, Suits&& suits) const {
    if (members.size() >= wanted) return;
    const Map& map = draft_.map();
    const auto in_parent = [&](BoxId id) { return map.shards[map.parent_of(shard)].find(id); };
    const bool needs_half = map.is_being_born(shard) && std::ranges::none_of(members, [&](Member member) {
                                return in_parent(member.box) != nullptr && in_parent(member.box)->complete;
                            });
    const Members usual = usual_members(shard, std::max(wanted, map.members_per_shard()));
    take_in_order(shard, members, wanted, [&](BoxId id) {
        const bool crowds = in_zone_of(id, members) >= std::max(faulty_at_once, in_zone_of(id, usual));
        const bool may_have_half = needs_half && in_parent(id) != nullptr;
        return suits(id) && (!crowds || members.size() < copies_per_shard || may_have_half);
    });
}

BoxId ShardPlanner::home_of(ShardId shard) const {
    const Map& map = draft_.map();
    return map.is_being_born(shard) ? map.shards[map.parent_of(shard)].home : placement_.home(shard);
}

Members ShardPlanner::target_of(ShardId shard) const {
    const Map& map = draft_.map();
    const auto is_up = [&](BoxId id) { return box(id).state == BoxState::up; };
    Members usual = usual_members(shard, map.members_per_shard());
    if (std::ranges::all_of(usual, is_up, &Member::box)) return usual;
    Members target;
    fill(shard, target, map.members_per_shard(), [&](BoxId id) {
        const bool is_needed = target.size() < copies_per_shard || map.is_being_born(shard);
        return is_up(id) && (is_needed || !lacks_room_[id] || has(usual, id) || map.shards[shard].names(id));
    });
    return target;
}

// A draining box is taken only if there is no other.
void ShardPlanner::add_joiners(ShardId shard, Members& members, std::size_t wanted) const {
    fill(shard, members, wanted, [&](BoxId id) { return fit_[id] && box(id).state == BoxState::up; });
    fill(shard, members, std::min(wanted, copies_per_shard), [&](BoxId id) { return fit_[id]; });
}

// The first members execute (Map::executes). In the target's order those are the home box and boxes of other zones.
void ShardPlanner::rank_members(ShardId shard, ShardPlan& plan) const {
    if (!plan.is_placed()) return;
    const Members target = target_of(shard);
    std::ranges::stable_sort(plan.line_ups.back().members, {}, [&](const Member& member) {
        return std::ranges::find(target, member.box, &Member::box) - target.begin();
    });
}

bool ShardPlanner::is_slow_to_repair(const ShardPlan& plan) const {
    const std::size_t holders = holders_among(plan.members());
    return holders > 0 && holders < copies_per_shard && age_of(plan.changed) > tuning_.slow_repair;
}

// Otherwise many links are slow, and further copies would only take from those that are under way.
bool ShardPlanner::slow_repairs_share_a_box() const {
    std::vector<std::size_t> shares(fit_.size());
    std::size_t slow = 0;
    for (const ShardPlan& plan : draft_.map().shards) {
        if (!is_slow_to_repair(plan)) continue;
        ++slow;
        for (const Member& member : plan.members()) {
            if (!member.has_held || member.box == plan.primary()) ++shares[member.box];
        }
    }
    return std::ranges::count(shares, slow) > 0;
}

void ShardPlanner::mend_all(bool place_new) {
    has_bottleneck_ = slow_repairs_share_a_box();
    for (ShardId shard = 0; shard < draft_.map().shards.size(); ++shard) {
        const ShardPlan& plan = draft_.map().shards[shard];
        const auto is_sound = [&](Member member) { return box(member.box).serves() && !restarted(member.box); };
        const bool is_quiet = plan.line_ups.size() == 1 && plan.former.empty() && round_of(plan.led) < most_rounds &&
                              holders_among(plan.members()) >= copies_per_shard &&
                              std::ranges::all_of(plan.members(), is_sound);
        if ((!is_quiet || draft_.map().is_being_born(shard)) && (plan.is_placed() || place_new)) mend(shard);
    }
}

void ShardPlanner::mend(ShardId shard) {
    ShardPlan plan = draft_.map().shards[shard];
    for (LineUp& line_up : plan.line_ups) {
        for (Member& member : line_up.members) member.complete = member.complete && !restarted(member.box);
    }
    const Members members = mended(shard, plan);
    const bool has_restart = std::ranges::any_of(members, [&](Member member) { return restarted(member.box); });
    const bool is_spent = epoch_of(plan.led) == plan.epoch && round_of(plan.led) >= most_rounds;
    if (!plan.is_placed() && !members.empty()) plan.home = home_of(shard);
    const bool has_changed = members != plan.members();
    if (has_restart || is_spent || has_changed) open_epoch(plan, members, time_);
    if (has_changed) rank_members(shard, plan);
    store(shard, std::move(plan));
}

// A former member lacks only what it missed, so it is better than any joiner.
void ShardPlanner::take_back(ShardId shard, BoxId id, Members& members) const {
    const Members target = target_of(shard);
    // Only a move makes room for it in its zone.
    const bool crowds =
        members.size() < member_limit() && in_zone_of(id, members) >= std::max(faulty_at_once, in_zone_of(id, target));
    if (holders_among(members) >= copies_per_shard && (!has(target, id) || crowds)) return;
    auto leaving = std::ranges::find(members, false, &Member::has_held);
    if (leaving == members.end() &&
        std::cmp_greater(std::ranges::count(members, true, &Member::complete), copies_per_shard)) {
        // Two return with their zone, and one other has stood in for them.
        leaving = std::ranges::find_if(members, [&](Member member) {
            return !has(target, member.box) && member.box != draft_.map().shards[shard].primary();
        });
    }
    if (members.size() >= member_limit() && leaving != members.end()) members.erase(leaving);
    if (members.size() < member_limit()) members.push_back({.box = id, .has_held = true});
}

Members ShardPlanner::mended(ShardId shard, const ShardPlan& plan) const {
    Members members;
    if (!plan.is_placed()) add_joiners(shard, members, draft_.map().members_per_shard());
    std::ranges::copy_if(plan.members(), std::back_inserter(members),
                         [&](Member old) { return box(old.box).serves(); });

    for (const BoxId id : plan.former) {
        if (fit_[id]) take_back(shard, id, members);
    }
    const auto is_removed = [&](Member old) { return box(old.box).state == BoxState::removed; };
    if (holders_among(members) == 0 && plan.led != Term{} && std::ranges::none_of(plan.members(), is_removed)) {
        TANDEM_RARE("map: a shard waits for its members, since joiners would have nobody to copy from");
        return plan.members();
    }
    // The link to one joiner may be narrow, and acknowledgements wait for the quicker of two.
    const bool is_slow = has_bottleneck_ && members == plan.members() && is_slow_to_repair(plan);
    add_joiners(shard, members, is_slow ? copies_per_shard + 1 : copies_per_shard);
    // The one box that can make its half may not be among them yet.
    if (draft_.map().is_being_born(shard)) add_joiners(shard, members, draft_.map().members_per_shard());
    for (const Member& old : plan.members()) {
        if (members.size() < copies_per_shard && !has(members, old.box)) members.push_back(old);
    }
    const bool is_same = std::ranges::is_permutation(members, plan.members(), {}, &Member::box, &Member::box);
    return is_same || members.size() < copies_per_shard ? plan.members() : members;
}

void ShardPlanner::reinforce(ShardId shard) {
    ShardPlan plan = draft_.map().shards[shard];
    Members members = plan.members();
    // The last change may yet cure it.
    if (holders_among(members) < members.size() || age_of(plan.changed) < tuning_.report) return;
    const std::size_t wanted = std::min(members.size() + 1, draft_.map().members_per_shard());
    fill(shard, members, wanted,
         [&](BoxId id) { return fit_[id] && box(id).state == BoxState::up && !lacks_room_[id]; });
    // One more full disk would cure nothing, and would take the place of a box with room.
    if (std::ranges::none_of(members, [&](Member member) { return lacks_room_[member.box]; }))
        add_joiners(shard, members, wanted);
    if (members == plan.members()) return;
    TANDEM_RARE("map: a shard that cannot commit gets a joiner");
    open_epoch(plan, members, time_);
    store(shard, std::move(plan));
}

void ShardPlanner::grant(const Petition& petition) {
    if (petition.shard >= draft_.map().shards.size()) return;
    ShardPlan plan = draft_.map().shards[petition.shard];
    const bool is_current = epoch_of(petition.term) == plan.epoch && petition.term > plan.led;
    const bool is_listed_as_lost = std::ranges::binary_search(draft_.map().lost, petition.shard);
    if (petition.is_lost) {
        if (!is_current || is_listed_as_lost) return;
        if (plan.may_lose && last_holders(draft_.map(), plan).empty())
            return fork_history(draft_.edit(), petition.shard);
        std::vector<ShardId>& lost = draft_.edit().lost;
        lost.insert(std::ranges::lower_bound(lost, petition.shard), petition.shard);
        return;
    }
    if (is_current && is_listed_as_lost) std::erase(draft_.edit().lost, petition.shard);
    const std::optional<BoxId> before = plan.primary();
    record(plan, petition);
    if (petition.took_over && before && before != plan.primary()) ++draft_.edit().takeovers;
    // The operator's leave was for the boxes that were named then, and the shard has got over their loss.
    plan.may_lose = plan.may_lose && std::ranges::any_of(plan.line_ups, [&](const LineUp& line_up) {
                        return std::ranges::any_of(
                            line_up.members, [&](Member member) { return box(member.box).state == BoxState::removed; });
                    });
    store(petition.shard, std::move(plan));
}

void ShardPlanner::move_some() {
    // Repairs count as well, so moves keep out of their way.
    std::vector<std::size_t> copying(fit_.size());
    for (const ShardPlan& plan : draft_.map().shards) {
        for (const Member& member : plan.members()) {
            if (member.complete || !plan.primary()) continue;
            ++copying[member.box];
            ++copying[*plan.primary()];
        }
    }
    // Until a child is whole, its state is in its parent's files. The child itself moves only towards those.
    std::vector<bool> stays(draft_.map().shards.size());
    for (ShardId shard = 0; shard < draft_.map().shard_count(); ++shard) {
        if (draft_.map().is_being_born(shard)) stays[draft_.map().parent_of(shard)] = true;
    }
    for (ShardId shard = 0; shard < draft_.map().shards.size(); ++shard) {
        const ShardPlan& plan = draft_.map().shards[shard];
        const bool is_at_rest = plan.line_ups.size() == 1 && plan.line_ups.front().since == plan.epoch &&
                                epoch_of(plan.led) == plan.epoch && plan.complete_count() == plan.members().size() &&
                                std::ranges::all_of(plan.members(), [&](Member member) { return fit_[member.box]; });
        if (plan.is_placed() && is_at_rest && !stays[shard]) move(shard, copying);
    }
}

// The boxes of a zone come back one by one, within seconds.
bool ShardPlanner::is_its_zone_returning(BoxId id) const {
    return !box(id).zone.empty() && std::ranges::any_of(draft_.map().boxes, [&](const Box& other) {
        return other.serves() && age_of(other.since) < tuning_.grace && other.zone == box(id).zone;
    });
}

bool ShardPlanner::awaits_a_return(const ShardPlan& plan) const {
    return plan.members().size() < draft_.map().members_per_shard() && std::ranges::any_of(plan.former, [&](BoxId id) {
               return box(id).state == BoxState::down &&
                      (age_of(box(id).since) < tuning_.grace || is_its_zone_returning(id));
           });
}

// None of three members can make way for a joiner, so one from a zone that has room comes first.
Members::const_iterator ShardPlanner::next_to_join(const Members& target, const Members& members) const {
    const auto is_missing = [&](Member wanted) { return !has(members, wanted.box); };
    const auto with_room = std::ranges::find_if(
        target, [&](Member wanted) { return is_missing(wanted) && in_zone_of(wanted.box, members) < faulty_at_once; });
    const bool comes_first = members.size() <= copies_per_shard && with_room != target.end();
    return comes_first ? with_room : std::ranges::find_if(target, is_missing);
}

void ShardPlanner::move(ShardId shard, std::vector<std::size_t>& copying) {
    ShardPlan plan = draft_.map().shards[shard];
    const Members target = target_of(shard);
    if (target.size() < copies_per_shard) return;
    plan.home = home_of(shard);
    // One that is down stays though it has been replaced, since its copy may be the last by the time that it returns.
    std::erase_if(plan.former, [&](BoxId id) { return box(id).state != BoxState::down; });

    Members members = plan.members();
    const BoxId source = *plan.primary();
    const auto missing = next_to_join(target, members);
    const std::string zone = missing == target.end() ? "" : box(missing->box).zone;
    const auto is_in_zone = [&](Member member) { return !zone.empty() && box(member.box).zone == zone; };
    // A zone with one member more would stop the shard if it were lost during the copy.
    const bool is_zone_full = std::cmp_greater_equal(std::ranges::count_if(members, is_in_zone), faulty_at_once);
    const auto leaving = std::ranges::min_element(members, {}, [&](Member member) {
        return std::tuple(has(target, member.box), is_zone_full && !is_in_zone(member),
                          box(member.box).state != BoxState::draining, member.box == source);
    });
    if (members.size() > target.size()) {
        members.erase(leaving);
    } else if (missing != target.end() && fit_[missing->box] &&
               (std::max(copying[source], copying[missing->box]) < tuning_.moves_per_box ||
                draft_.map().is_being_born(shard)) &&  // Its parent's copies wait for it.
               (!awaits_a_return(plan) || box(leaving->box).state == BoxState::draining)) {
        ++copying[source];
        ++copying[missing->box];
        const bool makes_way = is_zone_full && is_in_zone(*leaving) && !has(target, leaving->box);
        if (members.size() >= (makes_way ? copies_per_shard + 1 : member_limit())) members.erase(leaving);
        members.push_back(*missing);
    }
    const bool has_changed = members != plan.members();
    if (has_changed) open_epoch(plan, members, time_);
    if (has_changed || missing == target.end()) rank_members(shard, plan);
    store(shard, std::move(plan));
}

}  // namespace tandem
