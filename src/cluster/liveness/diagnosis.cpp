#include "cluster/liveness/diagnosis.hpp"

#include <fmt/core.h>

#include <set>

#include "base/box_ids.hpp"
#include "base/rare.hpp"
#include "cluster/liveness/exchange.hpp"
#include "cluster/liveness/reporter.hpp"
#include "cluster/liveness/ring.hpp"

namespace tandem {
namespace {

constexpr std::size_t fewest_accusers = 2;
constexpr std::size_t enough_accusers = faulty_at_once + 1;
constexpr int reports_missed = 3;
constexpr std::size_t longest_roll = 49;
constexpr std::chrono::seconds stalls_remembered{2};

Duration own_stall(const agent_frame::Report& report) {
    return std::max(report.disk_stall, report.lane_stall);
}

// More boxes have lately been taken down, and come back, than are ever taken to be faulty.
bool is_noisy(const Map& map) {
    const auto came_back = [](const Box& box) { return box.serves() && box.strikes > 0; };
    return std::cmp_greater(std::ranges::count_if(map.boxes, came_back), faulty_at_once);
}

bool has_lost_a_zone(const Map& map) {
    std::set<std::string_view> lost;
    for (const Box& box : map.boxes) {
        if (box.counts() && !box.zone.empty()) lost.insert(box.zone);
    }
    for (const Box& box : map.boxes) {
        if (box.serves()) lost.erase(box.zone);
    }
    return !lost.empty();
}

bool takes_a_copy(const Map& map, BoxId box) {
    return std::ranges::any_of(map.shards, [&](const ShardPlan& plan) {
        const Member* member = plan.find(box);
        return member != nullptr && !member->has_held;
    });
}

// A primary that stalls learns of no new member, so only those with whom its term began can commit without it.
bool leads_without_a_spare(const Map& map, BoxId box) {
    const auto stands_in = [&](Member other) { return other.box != box && map.boxes[other.box].serves(); };
    return std::ranges::any_of(map.shards, [&](const ShardPlan& plan) {
        if (plan.primary() != box) return false;
        const auto later = std::ranges::upper_bound(plan.line_ups, epoch_of(plan.led), {}, &LineUp::since);
        return later != plan.line_ups.begin() &&
               std::cmp_less(std::ranges::count_if(std::prev(later)->members, stands_in), copies_per_shard);
    });
}

std::string evidence_of(const Trouble& trouble, const Map& map) {
    const std::string pair =
        fmt::format("{} waited on {} ", map.boxes[trouble.waiting].name, map.boxes[trouble.awaited].name);
    return fmt::format(" ({}for {} ms)", trouble.is_own() ? "" : pair, trouble.length / std::chrono::milliseconds(1));
}

Accusations accusations_in(const std::vector<Condition>& conditions) {
    return [&conditions](BoxId witness) {
        const agent_frame::Report* const report = conditions[witness].report;
        return report != nullptr && report->in_touch ? &report->accused : nullptr;
    };
}

bool has_returned(const Box& before, const Box& after) {
    const bool restarted = before.incarnation != 0 && before.incarnation != after.incarnation;
    return restarted || (after.serves() && !before.serves() && after.strikes > 0);
}

}  // namespace

Diagnosis::Witness& Diagnosis::witness_of(BoxId box) {
    if (box >= witnesses_.size()) witnesses_.resize(std::size_t{box} + 1);
    return witnesses_[box];
}

bool Diagnosis::has_reported_lately(const Witness& witness, Instant now) const {
    return now - witness.received <= reports_missed * quiet_report_gap(tuning_, roster_);
}

// Trouble that this box or most others had too says nothing of that one. If it counted, a box on a busy machine would
// never be well for long enough.
void Diagnosis::interrupt_probation(Witness& witness, Instant now) const {
    const Instant missed_many = roster_.self() < witnesses_.size() ? witnesses_[roster_.self()].missed_many : long_ago;
    const bool is_common = now - std::max({calm_since_, most_stalled_at_, missed_many}) < stalls_remembered;
    if (now - witness.forfeited_at >= stalls_remembered) {
        witness.forfeited = {};
        witness.forfeited_at = now;
    }
    witness.forfeited += witness.well_for();
    witness.well_before = is_common ? std::exchange(witness.forfeited, {}) : Duration{};
    if (is_common) witness.forfeited_at = long_ago;
    witness.well_since = far_ahead;
}

bool Diagnosis::take(BoxId from, agent_frame::Report report, Instant now) {
    Witness& witness = witness_of(from);
    const agent_frame::Report& last = witness.report;
    if (report.incarnation == last.incarnation && report.sequence <= last.sequence) return false;
    if (report.incarnation != last.incarnation) witness.begin_probation();
    if (!has_reported_lately(witness, now)) interrupt_probation(witness, now);
    // Only for so long, since every disk or link of the cluster may be as bad.
    if (report.fails_trial && now - witness.taken_down < tuning_.forgiveness) interrupt_probation(witness, now);
    const bool news = witness.is_down || report.accused != last.accused || report.petitions != last.petitions ||
                      report.in_touch != last.in_touch || report.incarnation != report.recorded ||
                      own_stall(report) >= stall_limit_;
    if (report.disk_stall > last.disk_stall) witness.disk_stalled = witness.received;
    if (report.fails_trial) witness.failed_trial = now;
    if (report.fails_trial && report.accused.size() < 2) witness.seemed_lossy = now;
    if (report.ready) witness.was_ready = now;
    if (std::ranges::count(report.stalls, from, &Stall::box) > 0) witness.stood_aside = now;
    if (report.accused.size() > faulty_at_once) witness.missed_many = now;
    if (report.lane_stall >= tuning_.stall) witness.lane_stalled = now;
    if (report.lane_stall >= witness.longest_lately || now - witness.longest_at >= stalls_remembered)
        std::tie(witness.longest_lately, witness.longest_at) = std::pair(report.lane_stall, now);
    witness.report = std::move(report);
    witness.received = now;
    return news;
}

void Diagnosis::take_stuck(const std::vector<ShardId>& shards, Instant now) {
    for (const ShardId shard : shards) stuck_at_[shard] = now;
}

void Diagnosis::on_new_map(const Map* before, const Map& map, Instant now) {
    if (before == nullptr || before->boxes != map.boxes) boxes_changed_at_ = now;
    for (const BoxId box : box_ids(map.boxes.size())) {
        witness_of(box).is_down = map.boxes[box].state == BoxState::down;
        const bool known = before != nullptr && box < before->boxes.size();
        if (known && before->boxes[box].serves() && map.boxes[box].is_set_aside()) witness_of(box).set_aside = now;
        // Its probation begins now, even if this box had seen nothing wrong with it.
        if (known && before->boxes[box].serves() && !map.boxes[box].serves()) {
            witness_of(box).taken_down = now;
            witness_of(box).begin_probation();
        }
        // What its observers say for a moment yet may be about its absence, or about the host that it replaced.
        if (has_returned(known ? before->boxes[box] : Box{}, map.boxes[box])) witness_of(box).returned = now;
    }
}

// Boxes that a partition has only just hidden are still heard of. Later, this box is out of touch if those are most.
std::vector<BoxId> Diagnosis::roll(Instant now) const {
    if (roster_.counted().size() <= longest_roll) return roster_.counted();
    std::vector<BoxId> boxes = ring_of(roster_.counted(), longest_roll);
    std::ranges::stable_partition(boxes, [&](BoxId box) { return roster_.hears_of(box, now); });
    boxes.resize(longest_roll);
    return boxes;
}

bool Diagnosis::hears_majority(Instant now) const {
    const std::vector<BoxId> boxes = roll(now);
    const auto count = std::ranges::count_if(boxes, [&](BoxId box) {
        return box < witnesses_.size() && now - witnesses_[box].received < tuning_.silence / 2;
    });
    return 2 * count > std::ssize(boxes);
}

std::vector<Condition> Diagnosis::judge(const Map& map, Instant now) {
    witnesses_.resize(std::max(witnesses_.size(), map.boxes.size()));
    std::vector<Condition> conditions(map.boxes.size());
    for (const BoxId box : roster_.boxes()) {
        const Witness& witness = witnesses_[box];
        if (has_reported_lately(witness, now)) conditions[box].report = &witness.report;
    }
    // Boxes that are short of processor time pause too, and such a pause explains none of their stalls.
    const bool is_slow = is_overloaded(map, now);
    const bool many_return = map.spares > 0 && is_noisy(map);
    judge_zones(map, conditions, is_slow ? tuning_.silence_if_noisy - tuning_.silence : 3 * tuning_.heartbeat, now);
    for (const BoxId box : roster_.boxes()) {
        Witness& witness = witnesses_[box];
        witness.silent_since = is_silent(box, map, conditions, now) ? std::min(witness.silent_since, now) : far_ahead;
        if (witness.silent_since == far_ahead) continue;
        // Nothing waits for the verdict on a box that every shard can do without.
        const bool can_wait = is_slow || (many_return && !is_relied_on(map, box, now));
        const Duration when_calm = may_only_stall(map, box, now) ? tuning_.stall : tuning_.silence;
        const Duration delay = (can_wait ? tuning_.silence_if_noisy : when_calm) - tuning_.silence;
        // A silence that gets no verdict explains no stall, or a lossy box would never be taken down for either.
        if (!witness.is_down && now - witness.silent_since < delay) continue;
        witness.was_silent = now;
        conditions[box].fault = BoxFault::silent;
    }
    try_exchange(map, conditions, judge_stalls(map, conditions, now), now);
    let_in_for_stuck_shards(map, conditions, now);
    for (const BoxId box : roster_.boxes()) {
        Condition& condition = conditions[box];
        const agent_frame::Report* report = condition.report;
        Witness& witness = witnesses_[box];
        if (condition.fault != BoxFault::none) witness.at_fault = now;
        // The limit moves with what others suffer, and its rising must not let back a disk that is still stuck.
        const Duration limit = map.boxes[box].fault == BoxFault::stuck_disk ? tuning_.stall : stall_limit_;
        // A report from before the fault may be the last words of a host that has since been replaced.
        condition.well = witness.received > witness.at_fault && report != nullptr && report->in_touch &&
                         (report->ready || condition.is_let_in) && own_stall(*report) < limit;
        if (condition.well) {
            witness.well_since = std::min(witness.well_since, now);
        } else {
            interrupt_probation(witness, now);
        }
        condition.well_for = witness.well_for();
    }
    return conditions;
}

// Those on probation for a silence or a cut, which reach every serving box again.
std::vector<BoxId> Diagnosis::fit_to_return(const Map& map, const std::vector<Condition>& conditions) const {
    const auto serves = [&](BoxId box) { return box < map.boxes.size() && map.boxes[box].serves(); };
    std::vector<BoxId> boxes;
    std::ranges::copy_if(roster_.boxes(), std::back_inserter(boxes), [&](BoxId box) {
        const agent_frame::Report* const report = conditions[box].report;
        const BoxFault fault = map.boxes[box].fault;
        return (fault == BoxFault::silent || fault == BoxFault::unreachable) &&
               witnesses_[box].well_since != far_ahead && report != nullptr && !report->fails_trial &&
               std::ranges::none_of(report->accused, serves);
    });
    return boxes;
}

void Diagnosis::judge_zones(const Map& map, std::vector<Condition>& conditions, Duration patience, Instant now) {
    zone_verdict_ =
        zone_cuts_.judge(map, roster_, accusations_in(conditions), fit_to_return(map, conditions), patience, now);
    for (const BoxId box : zone_verdict_.returning) conditions[box].is_let_in = true;
    for (const BoxId box : roster_.boxes()) {
        if (!zone_verdict_.finds(map.boxes[box], BoxFault::unreachable)) continue;
        conditions[box].fault = BoxFault::unreachable;
        conditions[box].evidence = fmt::format(" (its zone is cut off from {})", zone_verdict_.accuser);
    }
}

// It is silent, or has said that its own links are bad. Its verdict may still be some way off.
bool Diagnosis::is_ailing(BoxId box, Instant now) const {
    const Witness& witness = witnesses_[box];
    return witness.silent_since != far_ahead || now - witness.stood_aside < tuning_.out_of_touch;
}

// A silent box is given as long as a stuck lane is, if its shards would hide a further death meanwhile. So it is
// while a zone is lost, when to take a sound box down would leave its shards to wait for whole copies.
bool Diagnosis::may_only_stall(const Map& map, BoxId box, Instant now) const {
    return map.members_per_shard() >= five_members && now - witnesses_[box].was_reset > tuning_.out_of_touch &&
           !zone_verdict_.finds(map.boxes[box], BoxFault::silent) &&
           (has_lost_a_zone(map) || !is_relied_on(map, box, now, copies_per_shard + 1));
}

// Whether a shard that it holds has fewer than so many other sound holders.
bool Diagnosis::is_relied_on(const Map& map, BoxId box, Instant now, std::size_t others) const {
    const auto stands_in = [&](Member other) {
        return other.box != box && other.has_held && !is_ailing(other.box, now);
    };
    return std::ranges::any_of(map.shards, [&](const ShardPlan& plan) {
        const Member* member = plan.find(box);
        return member != nullptr && member->has_held &&
               std::cmp_less(std::ranges::count_if(plan.members(), stands_in), others);
    });
}

bool Diagnosis::is_overloaded(const Map& map, Instant now) const {
    const auto stalls = [&](BoxId box) {
        return map.boxes[box].serves() && now - witnesses_[box].lane_stalled < stalls_remembered;
    };
    return std::cmp_greater(std::ranges::count_if(roster_.boxes(), stalls), faulty_at_once);
}

bool Diagnosis::is_silent(BoxId box, const Map& map, const std::vector<Condition>& conditions, Instant now) const {
    const auto takes_part = [&](BoxId witness) {
        return conditions[witness].report != nullptr && conditions[witness].report->in_touch;
    };
    // This catches a box whose observers are gone with it. News over many slow hops must not outweigh its own word.
    const Duration calm_for = now - std::max(calm_since_, boxes_changed_at_);
    if (!roster_.hears_of(box, now) && !takes_part(box) && calm_for > tuning_.out_of_touch) return true;
    if (now - witnesses_[box].returned < tuning_.silence) return false;
    if (map.boxes[box].serves() && zone_verdict_.finds(map.boxes[box], BoxFault::silent)) return true;
    std::size_t observers = 0;
    std::size_t accusers = 0;
    for (const BoxId neighbour : roster_.neighbours(box)) {
        // Those unheard count too, or two boxes that were cut off together would be enough on their return.
        if (!map.boxes[neighbour].serves() && !roster_.hears_of(neighbour, now)) continue;
        ++observers;
        // Two lossy boxes could otherwise condemn a sound one.
        const bool is_lossy = map.boxes[neighbour].fault == BoxFault::unreachable &&
                              now - witnesses_[neighbour].seemed_lossy < stalls_remembered;
        if (is_lossy && takes_part(box) && now - witnesses_[box].received < tuning_.report) continue;
        if (takes_part(neighbour) && std::ranges::count(conditions[neighbour].report->accused, box) > 0) ++accusers;
    }
    return accusers >= std::clamp(observers / 2 + 1, fewest_accusers, enough_accusers) &&
           !is_missed_by_one_zone_only(box, map, roster_, accusations_in(conditions));
}

std::vector<Trouble> Diagnosis::find_troubles(const Map& map, const std::vector<Condition>& conditions,
                                              Instant now) const {
    // A box that is silent or has restarted is about to be taken down, and explains every stall with it.
    const auto is_at_work = [&](BoxId box) {
        if (box >= conditions.size() || !map.boxes[box].serves() || conditions[box].fault != BoxFault::none)
            return false;
        return conditions[box].report == nullptr || conditions[box].report->incarnation == map.boxes[box].incarnation;
    };
    std::vector<Trouble> troubles;
    const auto add = [&](Trouble trouble) {
        const Witness& waiting = witnesses_[trouble.waiting];
        const Witness& awaited = witnesses_[trouble.awaited];
        const Instant explained = std::max({trouble.is_own() ? long_ago : calm_since_, waiting.was_silent,
                                            waiting.returned, awaited.was_silent, awaited.returned});
        trouble.length = std::min(trouble.length, now - explained);
        // If this box is the one that waits, its own links may be why the other's reports do not come.
        trouble.may_blame_waiter = trouble.waiting == roster_.self() || now - awaited.received < trouble.length;
        if (is_ailing(trouble.awaited, now)) trouble.may_blame_waiter = false;
        if (trouble.length > LaneReport::worth_reporting) troubles.push_back(trouble);
    };
    for (const BoxId box : roster_.boxes()) {
        const agent_frame::Report* report = conditions[box].report;
        if (report == nullptr || !is_at_work(box)) continue;
        const bool is_disk = report->disk_stall >= report->lane_stall;
        // A box tells of a slow sync for a while after its end. A coordinator that slept through the stall cannot know
        // that the other disks had it too, so it waits to see whether the stall goes on.
        const bool may_be_over = is_disk && witnesses_[box].disk_stalled < calm_since_ + tuning_.silence / 2;
        const Duration watched = now - calm_since_ - tuning_.report;
        const Duration length = may_be_over ? std::min(report->disk_stall, watched) : own_stall(*report);
        add({box, box, length, is_disk ? BoxFault::stuck_disk : BoxFault::stuck_lane});
        for (const Stall& stall : report->stalls) {
            if (stall.box != box && is_at_work(stall.box)) add({box, stall.box, stall.length});
            // It stands aside. That counts double, since commits had waited before it did. If this box has just
            // missed many too, the whole network was out.
            if (stall.box == box && is_relied_on(map, box, now))
                add({box, box, std::min(2 * stall.length, now - witnesses_[roster_.self()].missed_many)});
        }
    }
    return troubles;
}

Duration Diagnosis::usual_stall(Instant now) const {
    std::vector<Duration> stalls;
    for (const BoxId box : roster_.boxes()) {
        if (now - witnesses_[box].received < stalls_remembered) stalls.push_back(own_stall(witnesses_[box].report));
    }
    if (stalls.empty()) return {};
    const auto middle = stalls.begin() + (std::ssize(stalls) - 1) / 2;
    std::ranges::nth_element(stalls, middle);
    return *middle;
}

// Only two boxes are taken to be faulty, so the worst trouble that they cannot explain is what a sound box suffers.
// After long that excuses only what most boxes have, since taking those down would leave nowhere to go.
void Diagnosis::learn_stall_limit(std::vector<Trouble> troubles, Instant now) {
    // The limit is for one box, and a link suffers the stalls of two.
    for (Trouble& each : troubles) each.length /= each.is_own() ? 1 : 2;
    // Lanes that are short of cores stall in turn, and not always together.
    for (const BoxId box : roster_.boxes()) {
        const Witness& witness = witnesses_[box];
        if (now - witness.longest_at < stalls_remembered && witness.longest_lately > LaneReport::worth_reporting)
            troubles.push_back({box, box, witness.longest_lately});
    }
    // Short stalls vary more, for their length, than long ones.
    const auto well_above = [&](Duration stall) { return 2 * stall + std::min(stall, tuning_.stall); };
    const Duration unexplained = longest_unexplained(troubles, faulty_at_once);
    const Duration usual = usual_stall(now);
    if (usual > tuning_.stall / 4) most_stalled_at_ = now;
    const Duration limit = std::max(std::min(well_above(unexplained), tuning_.longest_stall), well_above(usual));
    while (!recent_limits_.empty() && recent_limits_.back().second <= limit) recent_limits_.pop_back();
    recent_limits_.emplace_back(now, limit);
    while (now - recent_limits_.front().first > stalls_remembered) recent_limits_.pop_front();
    stall_limit_ = std::max(recent_limits_.front().second, tuning_.stall);
}

// One that is on probation is let in as soon as it is needed, but is no cure for the fault that it had itself,
// unless it may have been blamed in place of this culprit.
std::size_t Diagnosis::boxes_at_hand(const Map& map, const std::vector<Condition>& conditions, BoxFault to_cure,
                                     BoxId culprit) const {
    return static_cast<std::size_t>(std::ranges::count_if(roster_.boxes(), [&](BoxId box) {
        const Witness& witness = witnesses_[box];
        const bool waits = witness.is_down && conditions[box].report != nullptr && witness.well_since != far_ahead &&
                           (map.boxes[box].fault != to_cure || witness.other_end == culprit);
        return conditions[box].fault == BoxFault::none && (map.boxes[box].serves() || waits);
    }));
}

// A copy that stalls its taker would otherwise be handed from box to box, and take each one down.
// A stall that may hold clients up is excused only once more boxes have failed than a short pause is promised for.
void Diagnosis::excuse_takers(const Map& map, std::vector<Trouble>& troubles, Instant now) {
    const auto set_aside_lately = std::ranges::count_if(
        roster_.boxes(), [&](BoxId box) { return now - witnesses_[box].set_aside < tuning_.longest_stall; });
    if (set_aside_lately == 0) return;
    const auto still_out =
        std::ranges::count_if(roster_.boxes(), [&](BoxId box) { return map.boxes[box].is_set_aside(); });
    for (const Trouble& each : troubles) {
        if (!takes_a_copy(map, each.awaited)) continue;
        const bool is_harmless = each.is_own() && each.length >= stall_limit_ &&
                                 !is_relied_on(map, each.awaited, now) && !leads_without_a_spare(map, each.awaited);
        if (is_harmless || std::cmp_greater_equal(std::min(set_aside_lately, still_out), faulty_at_once))
            witnesses_[each.awaited].excused = now;
    }
    // Reports tell of a stall for a while after it has ended. No copy excuses one that does not end.
    for (Trouble& each : troubles) {
        if (each.is_own() && each.length >= tuning_.longest_stall) continue;
        each.length = std::min(each.length, now - witnesses_[each.awaited].excused);
    }
}

// The other ends of the cut links of boxes that are down for a link. Either end's word will do, since this box may be
// one of them, and then gets no report from the other.
std::vector<BoxId> Diagnosis::cut_ends(const Map& map, const std::vector<Condition>& conditions, Instant now) const {
    const auto accuses = [accusations = accusations_in(conditions)](BoxId witness, BoxId box) {
        const std::vector<BoxId>* const accused = accusations(witness);
        return accused != nullptr && std::ranges::count(*accused, box) > 0;
    };
    std::vector<BoxId> ends;
    for (const BoxId out : roster_.boxes()) {
        if (map.boxes[out].fault != BoxFault::unreachable || !roster_.hears_of(out, now)) continue;
        std::ranges::copy_if(roster_.boxes(), std::back_inserter(ends),
                             [&](BoxId box) { return accuses(out, box) || accuses(box, out); });
    }
    return ends;
}

Diagnosis::Unmended Diagnosis::judge_stalls(const Map& map, std::vector<Condition>& conditions, Instant now) {
    std::vector<Trouble> troubles = find_troubles(map, conditions, now);
    learn_stall_limit(troubles, now);
    excuse_takers(map, troubles, now);
    for (std::size_t taken = 0; taken < faulty_at_once; ++taken) {
        // A link gets twice as long, so that a box's word on itself, which says which end is at fault, comes first.
        const auto excess = [&](const Trouble& each) { return each.length - (each.is_own() ? 1 : 2) * stall_limit_; };
        const auto worst = std::ranges::max_element(troubles, {}, [&](const Trouble& each) {
            return std::tuple(excess(each) >= Duration{}, each.is_own(), each.length);
        });
        if (worst == troubles.end() || excess(*worst) < Duration{}) break;
        const Trouble trouble = *worst;
        const BoxId culprit = likelier_culprit(trouble, troubles, map, cut_ends(map, conditions, now));
        // A slow box is better than too few.
        if (boxes_at_hand(map, conditions, trouble.fault, culprit) <= copies_per_shard) {
            std::erase_if(troubles, [&](const Trouble& each) { return !each.involves(culprit); });
            return Unmended{culprit, trouble.fault, evidence_of(trouble, map), std::move(troubles)};
        }
        const BoxId other = culprit == trouble.waiting ? trouble.awaited : trouble.waiting;
        const auto involves_a_third = [&](const Trouble& each) {
            return each.involves(culprit) && !each.involves(other);
        };
        const bool is_in_doubt = !trouble.is_own() && std::ranges::none_of(troubles, involves_a_third);
        witnesses_[culprit].other_end = is_in_doubt ? std::optional(other) : std::nullopt;
        conditions[culprit].fault = trouble.fault;
        conditions[culprit].evidence = evidence_of(trouble, map);
        forget_troubles_of(culprit, troubles);
    }
    return {};
}

// The box may have been blamed for the fault of one that is still in. If not, it does no harm as a further member,
// since a commit needs any three.
void Diagnosis::let_in_for_stuck_shards(const Map& map, std::vector<Condition>& conditions, Instant now) {
    std::erase_if(stuck_at_, [&](const auto& stuck) {
        return stuck.first >= map.shards.size() || now - stuck.second > tuning_.report;
    });
    for (const ShardId shard : stuck_shards()) {
        for (const BoxId box : map.shards[shard].former) {
            const Witness& witness = witnesses_[box];
            // If several links told against it, they must work for long, or two lossy boxes would take turns.
            const bool is_proved = map.boxes[box].fault == BoxFault::unreachable && !witness.other_end;
            const Duration passed_for = now - std::max(witness.failed_trial, witness.taken_down);
            if (is_proved && (!witness.report.ready || passed_for < stalls_remembered)) continue;
            if (witness.is_down && passed_for >= 2 * tuning_.report) conditions[box].is_let_in = true;
        }
    }
}

// One map both takes a box down and lets the other back in. If that took two maps, the cluster would be short of boxes
// in between, and would let the first back in before the other had reported that it is ready.
void Diagnosis::try_exchange(const Map& map, std::vector<Condition>& conditions, const Unmended& unmended,
                             Instant now) {
    std::vector<BoxId> serving;
    std::vector<KeptOut> kept_out;
    const std::vector<BoxId> ends = cut_ends(map, conditions, now);
    for (const BoxId box : roster_.boxes()) {
        const Box& listed = map.boxes[box];
        const agent_frame::Report* report = conditions[box].report;
        if (conditions[box].fault != BoxFault::none) continue;
        if (listed.serves()) serving.insert(box == unmended.culprit ? serving.begin() : serving.end(), box);
        // One that misses a box only now and then loses packets, and is no cure. One that has become ready because the
        // other end of its cut link is down too need not serve out its probation.
        const Instant was_ready = std::ranges::count(ends, box) > 0 ? long_ago : witnesses_[box].was_ready;
        const bool is_cut_off = now - std::max(was_ready, witnesses_[box].seemed_lossy) >= stalls_remembered;
        if (listed.state == BoxState::down && listed.fault == BoxFault::unreachable && report != nullptr &&
            is_cut_off && !report->accused.empty() && report->in_touch && own_stall(*report) < stall_limit_)
            kept_out.push_back({box, report->accused});
    }
    if (kept_out.empty() || (!unmended.culprit && serving.size() >= copies_per_shard)) return;
    const std::optional<Exchange> exchange = find_exchange(unmended.troubles, std::move(serving), kept_out);
    if (!exchange) return;
    TANDEM_RARE("map: a box gives way to one that it has kept out");
    for (const BoxId box : exchange->leaving) {
        witnesses_[box].other_end.reset();
        conditions[box].fault = box == unmended.culprit ? unmended.fault : BoxFault::unreachable;
        conditions[box].evidence = unmended.evidence;
    }
    for (const BoxId box : exchange->returning) conditions[box].is_let_in = true;
}

}  // namespace tandem
