#include "cluster/liveness/jury.hpp"

#include <fmt/core.h>

#include <functional>

#include "base/box_ids.hpp"
#include "base/rare.hpp"

namespace tandem {
namespace {

constexpr std::size_t fewest_accusers = 2;
constexpr std::size_t enough_accusers = faulty_at_once + 1;
constexpr std::size_t overloaded_one_in = 10;
constexpr int reports_missed = 3;
constexpr std::chrono::seconds stalls_remembered{10};

// A box's word on itself needs no partner to confirm it, and so counts sooner. A frozen disk can show as either stall.
Duration own_limit(const ClusterTuning& tuning) {
    return tuning.stall * 3 / 4;
}

Trouble own_trouble(BoxId box, const agent_frame::Report& report, const ClusterTuning& tuning) {
    if (report.slow_syncs.lasted >= tuning.lone_stall && report.slow_syncs.longest >= report.lane_stall) {
        return {.waiting = box,
                .awaited = box,
                .length = report.slow_syncs.longest,
                .fault = BoxFault::stuck_disk,
                .is_lasting = true};
    }
    if (report.disk_stall >= report.lane_stall) return {box, box, report.disk_stall, BoxFault::stuck_disk};
    return {box, box, report.lane_stall, BoxFault::stuck_lane};
}

bool is_stuck(const agent_frame::Report& report, const ClusterTuning& tuning) {
    return std::max(report.disk_stall, report.lane_stall) >= own_limit(tuning);
}

bool has_last_copy(const Map& map, BoxId box, const std::function<bool(BoxId)>& stays) {
    return std::ranges::any_of(map.shards, [&](const ShardPlan& plan) {
        return plan.find(box) != nullptr &&
               std::ranges::none_of(plan.members, [&](Member other) { return other.complete && stays(other.box); });
    });
}

bool has_returned(const Box& before, const Box& after) {
    const bool restarted = before.incarnation != 0 && before.incarnation != after.incarnation;
    return restarted || (after.serves() && !before.serves() && after.strikes > 0);
}

}  // namespace

Jury::Witness& Jury::witness_of(BoxId box) {
    if (box >= witnesses_.size()) witnesses_.resize(std::size_t{box} + 1);
    return witnesses_[box];
}

bool Jury::take(BoxId from, agent_frame::Report report, Instant now) {
    Witness& witness = witness_of(from);
    const agent_frame::Report& last = witness.report;
    if (report.incarnation == last.incarnation && report.sequence <= last.sequence) return false;
    if (report.incarnation != last.incarnation || now - witness.received > reports_missed * tuning_.report) {
        witness.well_since = far_ahead;
    }
    const bool news = witness.is_down || report.accused != last.accused || report.petitions != last.petitions ||
                      report.in_touch != last.in_touch || report.incarnation != report.recorded ||
                      is_stuck(report, tuning_) != is_stuck(last, tuning_);
    for (const Stall& stall : report.stalls) stalled_pairs_[std::minmax(from, stall.box)] = now;
    for (const Stall& lag : report.copy_lags) stalled_pairs_[std::minmax(from, lag.box)] = now;
    if (report.since_overwork) witness.worked = now - std::clamp(*report.since_overwork, {}, tuning_.longest_stall);
    witness.report = std::move(report);
    witness.received = now;
    return news;
}

void Jury::on_new_map(const Map* before, const Map& map, Instant now) {
    if (before == nullptr || before->boxes != map.boxes) boxes_changed_at_ = now;
    for (const BoxId box : box_ids(map.boxes.size())) {
        witness_of(box).is_down = map.boxes[box].state == BoxState::down;
        const bool known = before != nullptr && box < before->boxes.size();
        // What its observers say for a moment yet may be about its absence, or about the host that it replaced.
        if (has_returned(known ? before->boxes[box] : Box{}, map.boxes[box])) witness_of(box).returned = now;
    }
    patience_.on_new_map(before, map, now);
}

bool Jury::hears_majority(Instant now) const {
    const auto count = std::ranges::count_if(roster_.counted(), [&](BoxId box) {
        return box < witnesses_.size() && now - witnesses_[box].received < tuning_.silence / 2;
    });
    return roster_.is_majority(static_cast<std::size_t>(count));
}

std::vector<Standing> Jury::judge(const Map& map, Instant now) {
    witnesses_.resize(std::max(witnesses_.size(), map.boxes.size()));
    std::vector<Standing> standings(map.boxes.size());
    for (const BoxId box : roster_.boxes()) {
        const Witness& witness = witnesses_[box];
        if (now - witness.received <= reports_missed * tuning_.report) standings[box].report = &witness.report;
    }
    judge_silence(map, standings, now);
    note_overload(standings, now);
    lossy_.observe(gather(standings, &agent_frame::Report::losses), now);
    judge_slowness(map, standings, now);
    judge_copies(standings, now);
    for (const BoxId box : roster_.boxes()) {
        Standing& standing = standings[box];
        const agent_frame::Report* report = standing.report;
        Witness& witness = witnesses_[box];
        if (standing.fault != BoxFault::none || witness.silent_at == now) witness.at_fault = now;
        // A report from before the fault may be the last words of a host that has since been replaced.
        standing.usable = witness.received > witness.at_fault && report != nullptr && report->in_touch &&
                          report->ready && !is_stuck(*report, tuning_);
        standing.well = standing.usable && !(witness.is_down && has_slow_disk(*report));
        witness.well_since = standing.well ? std::min(witness.well_since, now) : far_ahead;
        standing.lossy = lossy_.contains(box);
        if (standing.well && standing.lossy) witness.well_since = now;
        // Only up to its last word, or a box that has died since would end its probation.
        standing.well_for = std::max(witness.received, witness.well_since) - witness.well_since;
    }
    return standings;
}

bool Jury::has_slow_disk(const agent_frame::Report& report) const {
    return report.slow_syncs.longest > Duration{} && patience_.is_outlier(report.slow_syncs.longest);
}

void Jury::judge_silence(const Map& map, std::vector<Standing>& standings, Instant now) {
    for (const BoxId box : roster_.boxes()) {
        Witness& witness = witnesses_[box];
        if (!is_silent(box, map, standings, now)) {
            witness.silent_since = far_ahead;
            continue;
        }
        witness.silent_at = now;
        witness.silent_since = std::min(witness.silent_since, now);
        if (now - witness.silent_since >= patience_.with_silence()) standings[box].fault = BoxFault::silent;
    }
}

bool Jury::is_silent(BoxId box, const Map& map, const std::vector<Standing>& standings, Instant now) const {
    const auto takes_part = [&](BoxId witness) {
        return standings[witness].report != nullptr && standings[witness].report->in_touch;
    };
    // This catches a box whose observers are gone with it. News over many slow hops must not outweigh its own word.
    const Duration calm_for = now - std::max(calm_since_, boxes_changed_at_);
    if (!roster_.hears_of(box, now) && !takes_part(box) && calm_for > tuning_.out_of_touch) return true;
    if (now - witnesses_[box].returned < tuning_.silence) return false;
    std::size_t observers = 0;
    std::size_t accusers = 0;
    for (const BoxId neighbour : roster_.neighbours(box)) {
        // Those unheard count too, or two boxes that were cut off together would be enough on their return.
        if (!map.boxes[neighbour].serves() && !roster_.hears_of(neighbour, now)) continue;
        ++observers;
        if (takes_part(neighbour) && std::ranges::count(standings[neighbour].report->accused, box) > 0) ++accusers;
    }
    return accusers >= std::clamp(observers / 2 + 1, fewest_accusers, enough_accusers);
}

void Jury::note_overload(std::vector<Standing>& standings, Instant now) {
    std::size_t lagging = 0;
    for (Standing& standing : standings) {
        standing.strained = standing.report != nullptr && standing.report->node_lag >= tuning_.stall / 2;
        lagging += standing.strained ? 1 : 0;
    }
    if (lagging > std::max(faulty_at_once, standings.size() / overloaded_one_in)) patience_.on_overload(now);
}

// A box that is silent or has restarted is about to be taken down, and explains every stall with it.
std::vector<bool> Jury::find_at_work(const Map& map, const std::vector<Standing>& standings) const {
    std::vector<bool> at_work(standings.size());
    for (const BoxId box : roster_.boxes()) {
        const agent_frame::Report* report = standings[box].report;
        const bool restarted = report != nullptr && report->incarnation != map.boxes[box].incarnation;
        at_work[box] = map.boxes[box].serves() && witnesses_[box].silent_since == far_ahead && !restarted;
    }
    return at_work;
}

std::vector<Trouble> Jury::find_troubles(const std::vector<Standing>& standings, const std::vector<bool>& at_work,
                                         Instant now) const {
    std::vector<Trouble> troubles;
    const auto add = [&](Trouble trouble, Instant explained) {
        // A disk that is still stuck well after this box's pause was not waiting for that.
        const bool outlasts_pause = trouble.fault == BoxFault::stuck_disk && now - calm_since_ >= tuning_.stall;
        if (!outlasts_pause) trouble.length = std::min(trouble.length, now - std::max(explained, calm_since_));
        trouble.may_blame_waiter = now - witnesses_[trouble.awaited].received < trouble.length;
        if (trouble.length > tuning_.stall / 4) troubles.push_back(trouble);
    };
    for (const BoxId box : roster_.boxes()) {
        const agent_frame::Report* report = standings[box].report;
        if (report == nullptr || !at_work[box]) continue;
        add(own_trouble(box, *report, tuning_), long_ago);
        for (const Stall& stall : report->stalls) {
            if (stall.box == box || stall.box >= at_work.size() || !at_work[stall.box]) continue;
            // A box that was silent or restarted, but was never seen down, explains the stall up to then.
            const Witness& awaited = witnesses_[stall.box];
            add({box, stall.box, stall.length},
                std::max({witnesses_[box].silent_at, awaited.silent_at, awaited.returned}));
        }
    }
    return troubles;
}

Instant Jury::worked_in(const Trouble& trouble) const {
    return std::max(witnesses_[trouble.waiting].worked, witnesses_[trouble.awaited].worked);
}

std::vector<Trouble> Jury::overdue(std::vector<Trouble> troubles, Duration usual, Instant now) const {
    std::erase_if(troubles, [&](const Trouble& trouble) {
        return !patience_.has_run_out(trouble, usual, worked_in(trouble), now);
    });
    return troubles;
}

std::vector<Jury::Slow> Jury::find_unreachable(const Map& map, const std::vector<Trouble>& troubles,
                                               const std::vector<bool>& at_work, Instant now) const {
    // Reports from just after a box came or went still tell of the stalls that it caused.
    if (troubles.empty() || now - boxes_changed_at_ < tuning_.stall) return {};
    std::vector<std::size_t> past(at_work.size());
    for (const auto& [pair, when] : stalled_pairs_) {
        if (pair.second >= at_work.size() || !at_work[pair.first] || !at_work[pair.second]) continue;
        ++past[pair.first];
        ++past[pair.second];
    }
    std::vector<Trouble> shared = overdue(troubles, tuning_.stall, now);
    std::vector<Trouble> lone = overdue(troubles, tuning_.lone_stall, now);
    std::vector<Slow> slow;
    while (slow.size() < faulty_at_once) {
        std::optional<BoxId> culprit = likeliest_culprit(shared, 2, past, map);
        if (!culprit) culprit = likeliest_culprit(lone, 1, past, map);
        if (!culprit) break;
        const auto involved = [&](const Trouble& trouble) { return trouble.involves(*culprit); };
        slow.push_back({*culprit, *std::ranges::find_if(shared, involved)});
        forget_troubles_of(*culprit, shared);
        forget_troubles_of(*culprit, lone);
    }
    return slow;
}

void Jury::judge_slowness(const Map& map, std::vector<Standing>& standings, Instant now) {
    std::erase_if(stalled_pairs_, [&](const auto& pair) { return now - pair.second > stalls_remembered; });
    const std::vector<bool> at_work = find_at_work(map, standings);
    std::vector<Trouble> troubles = find_troubles(standings, at_work, now);
    std::vector<Trouble> among_living;
    std::vector<Trouble> stuck;
    for (const Trouble& trouble : troubles) {
        standings[trouble.waiting].strained = standings[trouble.awaited].strained = true;
        if (trouble.may_blame_waiter) among_living.push_back(trouble);
        if (trouble.is_own() && (trouble.length >= own_limit(tuning_) || trouble.is_lasting)) stuck.push_back(trouble);
    }
    patience_.observe(std::move(among_living), now);

    for (const Trouble& trouble : stuck) forget_troubles_of(trouble.waiting, troubles);
    std::erase_if(troubles, std::mem_fn(&Trouble::is_own));
    // Whoever waits for two slow disks has two stalled links, but is not the cause of either.
    for (Trouble& trouble : troubles) {
        const agent_frame::Report* awaited = standings[trouble.awaited].report;
        if (awaited != nullptr && awaited->slow_syncs.longest > Duration{}) trouble.may_blame_waiter = false;
    }
    std::vector<Slow> slow = find_unreachable(map, troubles, at_work, now);
    const auto serving = static_cast<std::size_t>(std::ranges::count(at_work, true));
    if (2 * (stuck.size() + slow.size()) >= serving) return patience_.on_most_stuck(now);
    for (const Trouble& trouble : overdue(stuck, own_limit(tuning_), now)) slow.push_back({trouble.waiting, trouble});
    // A slow box is better than too few. One on probation is let in as soon as it is needed.
    std::size_t at_hand = serving;
    std::size_t lossy_spares = 0;
    for (const BoxId box : roster_.boxes()) {
        if (standings[box].report == nullptr || !witnesses_[box].is_down || witnesses_[box].well_since == far_ahead)
            continue;
        ++(lossy_.contains(box) ? lossy_spares : at_hand);
    }
    if (at_hand + lossy_spares - slow.size() < copies_per_shard) return;
    std::ranges::copy(gather(standings, &agent_frame::Report::copy_lags), std::back_inserter(troubles));
    for (const Slow& lossy : find_lossy(troubles, at_work, now)) {
        const bool is_spare = slow.size() < faulty_at_once && at_hand > slow.size() + copies_per_shard;
        if (!is_spare || std::ranges::count(slow, lossy.box, &Slow::box) > 0) continue;
        const auto stays = [&](BoxId box) {
            return at_work[box] && box != lossy.box && std::ranges::count(slow, box, &Slow::box) == 0;
        };
        if (has_last_copy(map, lossy.box, stays)) continue;
        TANDEM_RARE("jury: a box loses packets");
        slow.push_back(lossy);
    }
    for (const auto& [box, trouble] : slow) {
        standings[box].fault = trouble.fault;
        standings[box].evidence = describe(trouble, map, now) + (lossy_.contains(box) ? "; it loses packets" : "");
    }
}

// Copying and overwork are no excuse for such a box, and it is plain which end of its links is at fault.
std::vector<Jury::Slow> Jury::find_lossy(const std::vector<Trouble>& troubles, const std::vector<bool>& at_work,
                                         Instant now) const {
    std::vector<Slow> lossy;
    for (const Trouble& trouble : troubles) {
        if (trouble.is_own() || trouble.length < tuning_.stall / 2) continue;
        if (!at_work[trouble.waiting] || !at_work[trouble.awaited]) continue;
        for (const BoxId box : {trouble.waiting, trouble.awaited}) {
            const bool has_settled = now - witnesses_[box].returned >= tuning_.stall;
            if (lossy_.contains(box) && has_settled && patience_.allows_a_fall({box, box}))
                lossy.push_back({box, trouble});
        }
    }
    return lossy;
}

std::vector<Trouble> Jury::gather(const std::vector<Standing>& standings,
                                  std::vector<Stall> agent_frame::Report::*kind) const {
    std::vector<Trouble> troubles;
    for (const BoxId box : roster_.boxes()) {
        if (standings[box].report == nullptr) continue;
        for (const Stall& stall : standings[box].report->*kind) {
            if (stall.box < standings.size()) troubles.push_back({box, stall.box, stall.length});
        }
    }
    return troubles;
}

// Where every link or disk is slow, a copy that starts again elsewhere only loses what it had.
void Jury::judge_copies(std::vector<Standing>& standings, Instant now) {
    const std::vector<Trouble> lags = gather(standings, &agent_frame::Report::copy_lags);
    common_copy_lag_.observe(lags, now);
    for (const Trouble& lag : lags) standings[lag.waiting].copies_crawl |= common_copy_lag_.is_outlier(lag.length);
}

std::string Jury::describe(const Trouble& trouble, const Map& map, Instant now) const {
    constexpr std::chrono::milliseconds ms{1};
    const auto name = [&](BoxId box) { return map.boxes[box].name; };
    return fmt::format(" ({}for {} ms{}; sound boxes waited {} ms)",
                       trouble.is_own() ? "" : name(trouble.waiting) + " waited on " + name(trouble.awaited) + " ",
                       trouble.length / ms, now - worked_in(trouble) < trouble.length ? ", though running" : "",
                       patience_.common_stall() / ms);
}

}  // namespace tandem
