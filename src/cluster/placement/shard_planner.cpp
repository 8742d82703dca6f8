#include "cluster/placement/shard_planner.hpp"

#include <fmt/core.h>

#include "base/rare.hpp"
#include "cluster/map/shard_edits.hpp"
#include "cluster/tuning.hpp"

namespace tandem {
namespace {

template <class Leaves>
void dismiss_if(ShardPlan& plan, Leaves&& leaves) {
    const auto members = plan.members;
    for (const Member& member : members) {
        if (leaves(member.box)) dismiss(plan, member.box);
    }
}

}  // namespace

ShardPlanner::ShardPlanner(Draft& draft, const Placement& placement, std::vector<bool> fit)
    : draft_(draft), placement_(placement), fit_(std::move(fit)), primaries_(draft.map().boxes.size()) {
    fit_.resize(primaries_.size());
    for (const ShardPlan& plan : draft.map().shards) {
        if (plan.has_primary()) ++primaries_[plan.primary()];
    }
}

bool ShardPlanner::restarted(BoxId box) const {
    return draft_.map().boxes[box].incarnation != draft_.base().boxes[box].incarnation;
}

bool ShardPlanner::untouched(ShardId shard) const {
    return draft_.map().shards[shard].epoch == draft_.base().shards[shard].epoch;
}

void ShardPlanner::mend_all(bool place_new) {
    for (ShardId shard = 0; shard < draft_.map().shards.size(); ++shard) {
        const ShardPlan& plan = draft_.map().shards[shard];
        if (plan.epoch == Epoch{} && !place_new) continue;
        const std::size_t wanted = plan.phase == Phase::recovering ? 1 : copies_per_shard;
        const bool any_restarted =
            std::ranges::any_of(plan.members, [&](Member member) { return restarted(member.box); });
        const bool all_serve = std::ranges::all_of(plan.members, [&](Member member) { return serves(member.box); });
        if (any_restarted || !all_serve || plan.members.size() < wanted) mend(shard, plan, any_restarted);
    }
}

// `must_raise` is for a member that starts again as a joiner, which the list of members may not show.
void ShardPlanner::mend(ShardId shard, ShardPlan plan, bool must_raise) {
    const ShardPlan& before = draft_.map().shards[shard];
    dismiss_if(plan, [&](BoxId box) { return restarted(box); });
    settle(plan);
    switch (plan.phase) {
        case Phase::unborn:
            mend_unborn(shard, plan);
            break;
        case Phase::running:
            mend_running(shard, plan, before.primary() != plan.primary() || !serves(plan.primary()));
            break;
        case Phase::recovering:
            mend_recovering(shard, plan);
            break;
    }
    if (must_raise || plan.members != before.members) open_epoch(draft_.edit(), shard, std::move(plan));
}

void ShardPlanner::mend_unborn(ShardId shard, ShardPlan& plan) const {
    plan.members.clear();
    add_joiners(shard, plan, copies_per_shard);
    if (plan.members.size() < copies_per_shard) plan.members.clear();
}

void ShardPlanner::mend_running(ShardId shard, ShardPlan& plan, bool lost_primary) {
    // With every complete member down they all stay, so that whichever returns first can carry on.
    if (std::ranges::none_of(plan.members, [&](Member member) { return member.complete && serves(member.box); })) {
        TANDEM_RARE("map: a shard waits for its last complete member");
        return;
    }
    dismiss_if(plan, [&](BoxId box) { return !serves(box); });
    if (lost_primary) promote(plan);
    add_joiners(shard, plan, copies_per_shard);
}

void ShardPlanner::mend_recovering(ShardId shard, ShardPlan& plan) const {
    dismiss_if(plan, [&](BoxId box) { return !serves(box); });
    const auto keeper = std::ranges::find_if(plan.keepers, [&](BoxId box) { return fit_[box]; });
    if (plan.members.empty() && keeper != plan.keepers.end()) plan.members.push_back({.box = *keeper});
    add_joiners(shard, plan, 1);
}

// A draining box is taken only if there is no other.
void ShardPlanner::add_joiners(ShardId shard, ShardPlan& plan, std::size_t wanted) const {
    for (const BoxState state : {BoxState::up, BoxState::draining}) {
        placement_.walk(shard, [&](BoxId box) {
            if (plan.members.size() >= wanted) return false;
            if (fit_[box] && draft_.map().boxes[box].state == state && plan.find(box) == nullptr) {
                plan.members.push_back({.box = box});
            }
            return true;
        });
    }
}

void ShardPlanner::promote(ShardPlan& plan) {
    const Member best = std::ranges::min(plan.members, {}, [&](Member member) {
        return std::tuple(!member.complete, !fit_[member.box], primaries_[member.box]);
    });
    make_primary(plan, best.box);
    ++primaries_[best.box];
}

void ShardPlanner::grant(const Petition& petition) {
    if (petition.shard >= draft_.map().shards.size() || !untouched(petition.shard)) return;
    ShardPlan plan = draft_.map().shards[petition.shard];
    if (plan.epoch != petition.epoch || plan.members.empty()) return;
    const bool names_member = plan.find(petition.box) != nullptr;
    switch (petition.kind) {
        case Petition::Kind::born:
        case Petition::Kind::complete:
            return mark_complete(petition);
        case Petition::Kind::rejoin:
            // After another's completion it waits a swap, so that a new primary was complete in a stored map.
            if (!names_member || plan != draft_.base().shards[petition.shard]) return;
            TANDEM_RARE("map: a damaged copy rejoins");
            dismiss(plan, petition.box);
            return mend(petition.shard, std::move(plan), true);
        case Petition::Kind::recovered:
            if (plan.phase != Phase::recovering || !names_member) return;
            plan.phase = Phase::running;
            plan.members.front().complete = true;
            add_joiners(petition.shard, plan, copies_per_shard);
            return open_epoch(draft_.edit(), petition.shard, std::move(plan));
        case Petition::Kind::slow_copy:
            if (names_member && plan == draft_.base().shards[petition.shard])
                reroute_copy(petition.shard, petition.box);
            return;
        case Petition::Kind::lost:
            if (plan.phase != Phase::recovering || std::ranges::binary_search(draft_.map().lost, petition.shard))
                return;
            std::vector<ShardId>& lost = draft_.edit().lost;
            lost.insert(std::ranges::lower_bound(lost, petition.shard), petition.shard);
    }
}

void ShardPlanner::mark_complete(const Petition& petition) {
    ShardPlan plan = draft_.map().shards[petition.shard];
    const bool birth = petition.kind == Petition::Kind::born;
    if (plan.phase != (birth ? Phase::unborn : Phase::running)) return;
    plan.phase = Phase::running;
    for (Member& member : plan.members) member.complete = member.complete || birth || member.box == petition.box;
    release_keepers(plan);
    if (plan != draft_.map().shards[petition.shard]) draft_.edit().shards[petition.shard] = std::move(plan);
}

// Either end of the link may be at fault, so both are changed and neither is blamed. Each joiner that is given up
// becomes a keeper, which bounds the tries where every link is slow.
void ShardPlanner::reroute_copy(ShardId shard, BoxId joiner) {
    ShardPlan plan = draft_.map().shards[shard];
    const bool is_repair = plan.phase == Phase::running && plan.complete_count() < copies_per_shard;
    if (!is_repair || plan.find(joiner)->complete || plan.keepers.size() > faulty_at_once) return;
    if (!std::ranges::all_of(plan.members, [&](Member member) { return serves(member.box); })) return;
    std::optional<BoxId> untried;
    placement_.walk(shard, [&](BoxId box) {
        const bool stays = draft_.map().boxes[box].state == BoxState::up;
        if (fit_[box] && stays && plan.find(box) == nullptr && !plan.is_keeper(box)) untried = box;
        return !untried;
    });
    if (!untried) return;
    TANDEM_RARE("map: a slow copy is given to other boxes");
    dismiss(plan, joiner);
    plan.members.push_back({.box = *untried});
    const auto other_source = std::ranges::find_if(plan.members, [&](Member member) {
        return member.complete && member.box != plan.primary() && fit_[member.box];
    });
    if (other_source != plan.members.end()) make_primary(plan, other_source->box);
    draft_.note(fmt::format("the copy of shard {} to {} was too slow, so {} takes it", shard,
                            draft_.map().boxes[joiner].name, draft_.map().boxes[*untried].name));
    open_epoch(draft_.edit(), shard, std::move(plan));
}

ShardPlanner::Triple ShardPlanner::target_of(ShardId shard) const {
    Triple target;
    placement_.walk(shard, [&](BoxId box) {
        if (draft_.map().boxes[box].state == BoxState::up) target.push_back(box);
        return target.size() < copies_per_shard;
    });
    return target;
}

bool ShardPlanner::is_drained_from(const ShardPlan& plan) const {
    return std::ranges::any_of(
        plan.members, [&](Member member) { return draft_.map().boxes[member.box].state == BoxState::draining; });
}

void ShardPlanner::move_some(std::size_t per_box, const std::vector<bool>& rested) {
    // Repairs count as well, so moves keep out of their way.
    std::vector<std::size_t> busy(primaries_.size());
    for (const ShardPlan& plan : draft_.map().shards) {
        for (const Member& member : plan.members) {
            if (member.complete) continue;
            ++busy[member.box];
            ++busy[plan.primary()];
        }
    }
    const auto is_ready = [&](const ShardPlan& plan, BoxId box) {
        return fit_[box] && (rested[box] || is_drained_from(plan));
    };
    const auto engage = [&](const ShardPlan& plan, BoxId to) {
        const BoxId from = plan.primary();
        if (!is_ready(plan, from) || !is_ready(plan, to) || std::max(busy[from], busy[to]) >= per_box) return false;
        ++busy[from];
        ++busy[to];
        return true;
    };
    for (ShardId shard = 0; shard < draft_.map().shards.size(); ++shard) {
        ShardPlan plan = draft_.base().shards[shard];
        const bool whole = plan.members.size() >= copies_per_shard && plan.complete_count() == plan.members.size();
        if (!whole || !untouched(shard)) continue;
        const Triple target = target_of(shard);
        if (target.size() < copies_per_shard) return;
        if (plan.members.size() > copies_per_shard) {
            // The newcomer may be about to lead, so it gets its rest in which to load the copy and catch up.
            if (is_ready(plan, plan.members.back().box)) finish_move(shard, target);
            continue;
        }
        const auto missing = std::ranges::find_if(target, [&](BoxId box) { return plan.find(box) == nullptr; });
        if (missing != target.end()) {
            if (!engage(plan, *missing)) continue;
            plan.members.push_back({.box = *missing});
        } else {
            // While the home box is away, the failover's choice of primary stands: it spread the load more widely.
            const BoxId home = placement_.home(shard);
            if (plan.primary() == home || target.front() != home || !engage(plan, home)) continue;
            make_primary(plan, home);
        }
        open_epoch(draft_.edit(), shard, std::move(plan));
    }
}

void ShardPlanner::finish_move(ShardId shard, const Triple& target) {
    ShardPlan plan = draft_.map().shards[shard];
    if (!std::ranges::all_of(plan.members, [&](Member member) { return fit_[member.box]; })) return;
    const BoxId primary = plan.primary();
    const Member leaving = std::ranges::min(plan.members, {}, [&](Member member) {
        const bool draining = draft_.map().boxes[member.box].state == BoxState::draining;
        return std::tuple(std::ranges::count(target, member.box), !draining, member.box == primary);
    });
    dismiss(plan, leaving.box);
    if (plan.find(placement_.home(shard)) != nullptr && target.front() == placement_.home(shard)) {
        make_primary(plan, target.front());
    } else if (leaving.box == primary) {
        promote(plan);
    }
    open_epoch(draft_.edit(), shard, std::move(plan));
}

}  // namespace tandem
