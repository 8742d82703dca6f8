#include "cluster/jury.hpp"

#include <map>
#include <set>
#include <tuple>

#include "base/box_ids.hpp"
#include "base/rare.hpp"

namespace tandem {
namespace {

constexpr std::size_t fewest_accusers = 2;
constexpr std::size_t enough_accusers = 3;  // More than the two boxes that may be sick at once.
constexpr std::size_t few_slow = 2;
constexpr int reports_missed = 3;
constexpr std::chrono::seconds stalls_remembered{10};

// A box's word on itself needs no partner to confirm it, and so counts sooner. A frozen disk can show as either stall.
Duration own_limit(const ClusterTuning& tuning) {
    return tuning.stall * 3 / 4;
}

bool is_stuck(const agent_frame::Report& report, const ClusterTuning& tuning) {
    return std::max(report.disk_stall, report.lane_stall) >= own_limit(tuning);
}

// Starting up keeps every box busy, and so does copying a large state for a lane. Taking the box down would only make
// another do the same work.
bool work_explains_stalls(const Map& map, const std::vector<Standing>& standings, Duration lag) {
    const bool a_lane_lags = std::ranges::any_of(standings, [&](const Standing& standing) {
        return standing.fault == BoxFault::none && standing.report != nullptr && standing.report->lane_stall >= lag;
    });
    return std::ranges::any_of(map.shards, [&](const ShardPlan& plan) {
        const bool is_copied = plan.complete_count() < std::max(copies_per_shard, plan.members.size());
        return plan.phase == Phase::unborn || (a_lane_lags && is_copied);
    });
}

// Pairs of boxes of which one waits for the other. Either may be to blame.
class StallGraph {
public:
    void add(BoxId waiting, const Stall& stall) { edges_.push_back({waiting, stall.box, stall.length}); }

    // Where one link stalls, the end that has lately had trouble with others too is the likelier culprit.
    void add_past_trouble(BoxId box) { ++past_trouble_[box]; }

    // Removes and returns the box that has such stalls with most others, if it has them with `partners` or more.
    std::optional<BoxId> take_worst(const Map& map, Duration length, std::size_t partners) {
        std::map<BoxId, Blame> blames;
        for (const Edge& edge : edges_) {
            if (edge.length < length) continue;
            blames[edge.waiting].partners.insert(edge.awaited);
            blames[edge.awaited].partners.insert(edge.waiting);
            ++blames[edge.awaited].accusers;
        }
        const auto worst = std::ranges::max_element(blames, {}, [&](const auto& entry) {
            const auto& [box, blame] = entry;
            return std::tuple(blame.partners.size(), past_trouble_[box], blame.accusers, map.boxes[box].strikes, box);
        });
        if (worst == blames.end() || worst->second.partners.size() < partners) return std::nullopt;
        remove(worst->first);
        return worst->first;
    }

    void remove(BoxId box) {
        std::erase_if(edges_, [&](const Edge& edge) { return edge.waiting == box || edge.awaited == box; });
    }

private:
    struct Edge {
        BoxId waiting = 0;
        BoxId awaited = 0;
        Duration length{};
    };
    struct Blame {
        std::set<BoxId> partners;
        std::size_t accusers = 0;
    };
    std::vector<Edge> edges_;
    std::map<BoxId, std::size_t> past_trouble_;
};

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
    const bool news = report.accused != last.accused || report.petitions != last.petitions ||
                      report.in_touch != last.in_touch || report.incarnation != report.recorded ||
                      is_stuck(report, tuning_) != is_stuck(last, tuning_);
    for (const Stall& stall : report.stalls) stalled_pairs_[std::minmax(from, stall.box)] = now;
    witness.report = std::move(report);
    witness.received = now;
    return news;
}

bool Jury::hears_majority(Instant now) const {
    const auto count = std::ranges::count_if(roster_.boxes(), [&](BoxId box) {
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
    for (const BoxId box : roster_.boxes()) {
        if (!is_silent(box, standings, now)) continue;
        standings[box].fault = BoxFault::silent;
        witnesses_[box].silent_at = now;
    }
    judge_slowness(map, standings, now);
    for (const BoxId box : roster_.boxes()) {
        Standing& standing = standings[box];
        const agent_frame::Report* report = standing.report;
        Witness& witness = witnesses_[box];
        if (standing.fault != BoxFault::none) witness.at_fault = now;
        // A report from before the fault may be the last words of a host that has since been replaced.
        standing.well = witness.received > witness.at_fault && report != nullptr && report->in_touch &&
                        report->reaches_all && !is_stuck(*report, tuning_);
        witness.well_since = standing.well ? std::min(witness.well_since, now) : far_ahead;
        standing.well_for = now - witness.well_since;
    }
    return standings;
}

bool Jury::is_silent(BoxId box, const std::vector<Standing>& standings, Instant now) const {
    // This catches a box whose observers are gone with it.
    const Duration calm_for = now - std::max(calm_since_, boxes_changed_at_);
    if (!roster_.hears_of(box, now) && calm_for > tuning_.out_of_touch) return true;
    if (now - witnesses_[box].returned < tuning_.silence) return false;
    std::size_t observers = 0;
    std::size_t accusers = 0;
    for (const BoxId neighbour : roster_.neighbours(box)) {
        if (!roster_.hears_of(neighbour, now)) continue;
        ++observers;
        const agent_frame::Report* report = standings[neighbour].report;
        if (report != nullptr && report->in_touch && std::ranges::count(report->accused, box) > 0) ++accusers;
    }
    return accusers >= std::clamp(observers / 2 + 1, fewest_accusers, enough_accusers);
}

// The fewest boxes, found greedily, that explain every stall beyond the limits.
std::vector<Jury::Slow> Jury::find_slow(const Map& map, const std::vector<Standing>& standings, Limits limits,
                                        Instant now) const {
    const auto at_work = [&](BoxId box) {
        if (box >= standings.size() || !map.boxes[box].serves()) return false;
        // A box that has restarted is about to be taken down, and explains every stall with it.
        const agent_frame::Report* report = standings[box].report;
        const bool restarted = report != nullptr && report->incarnation != map.boxes[box].incarnation;
        return standings[box].fault == BoxFault::none && !restarted;
    };
    std::vector<Slow> slow;
    StallGraph graph;
    for (const BoxId box : box_ids(standings.size())) {
        const agent_frame::Report* report = standings[box].report;
        if (report == nullptr || !at_work(box)) continue;
        if (report->disk_stall >= limits.own) {
            slow.push_back({box, BoxFault::stuck_disk});
        } else if (report->lane_stall >= limits.own) {
            slow.push_back({box, BoxFault::stuck_lane});
        }
        for (const Stall& stall : report->stalls) {
            if (stall.box == box || !at_work(stall.box)) continue;
            // A box that was silent, but could not be taken down, explains the stall up to then.
            const Instant explained = std::max(witnesses_[box].silent_at, witnesses_[stall.box].silent_at);
            graph.add(box, {stall.box, std::min(stall.length, now - explained)});
        }
    }
    for (const auto& [pair, when] : stalled_pairs_) {
        if (!at_work(pair.first) || !at_work(pair.second)) continue;
        graph.add_past_trouble(pair.first);
        graph.add_past_trouble(pair.second);
    }
    for (const Slow& stuck : slow) graph.remove(stuck.box);
    while (const auto box = graph.take_worst(map, limits.shared, 2)) slow.push_back({*box, BoxFault::unreachable});
    while (const auto box = graph.take_worst(map, limits.lone, 1)) slow.push_back({*box, BoxFault::unreachable});
    return slow;
}

// A stall that began while many were slow, or before the last upset, proves nothing until it has outlasted that.
Jury::Limits Jury::limits_at(Instant now) const {
    const Duration clear_for = now - std::max(calm_since_, widely_slow_at_);
    const Duration settled_for = now - boxes_changed_at_;
    const Duration own = clear_for >= own_limit(tuning_) ? own_limit(tuning_) : tuning_.wide_stall;
    // A failover keeps everyone busy. Meanwhile only a box that was stuck well before it is at fault.
    if (settled_for < tuning_.stall) {
        return {std::max(own, settled_for + tuning_.stall / 4), Duration::max(), Duration::max()};
    }
    const auto limit = [&](Duration usual) {
        return std::min(clear_for, settled_for) >= usual ? usual : tuning_.wide_stall;
    };
    return {own, limit(tuning_.stall), limit(tuning_.lone_stall)};
}

void Jury::judge_slowness(const Map& map, std::vector<Standing>& standings, Instant now) {
    std::erase_if(stalled_pairs_, [&](const auto& pair) { return now - pair.second > stalls_remembered; });
    const Duration lag = tuning_.stall / 2;
    const std::size_t lagging = find_slow(map, standings, {lag, lag, lag}, now).size();
    if (lagging == 0) return;
    if (lagging > few_slow) {
        TANDEM_RARE("jury: many boxes are slow at once");
        widely_slow_at_ = now;
    }
    if (work_explains_stalls(map, standings, lag)) widely_slow_at_ = now;
    if (now - calm_since_ < tuning_.stall) return;
    const std::vector<Slow> slow = find_slow(map, standings, limits_at(now), now);
    std::size_t serving = 0;
    for (const BoxId box : roster_.boxes()) {
        serving += map.boxes[box].serves() && standings[box].fault == BoxFault::none ? 1 : 0;
    }
    // A slow box is better than too few.
    if (2 * slow.size() >= serving || serving - slow.size() < copies_per_shard) return;
    for (const Slow& found : slow) standings[found.box].fault = found.fault;
}

}  // namespace tandem
