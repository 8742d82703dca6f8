#include "cluster/liveness/reporter.hpp"

#include "base/multiples.hpp"

namespace tandem {
namespace {

constexpr Duration time_for_each_report = std::chrono::milliseconds(5);
constexpr int most_stretch = 8;

bool shows_trouble(const agent_frame::Report& report, Duration limit) {
    return !report.stalls.empty() || !report.petitions.empty() ||
           std::max(report.disk_stall, report.lane_stall) > limit;
}

}  // namespace

Duration quiet_report_gap(const ClusterTuning& tuning, const Roster& roster) {
    return std::clamp(time_for_each_report * std::ssize(roster.boxes()), tuning.report, most_stretch * tuning.report);
}

void Reporter::on_lane_report(LaneId lane, LaneReport report, Instant now) {
    Lane& known = lanes_[lane];
    new_petitions_ = new_petitions_ || report.petitions != known.report.petitions ||
                     report.stuck_shards != known.report.stuck_shards;
    known = {std::move(report), now};
}

void Reporter::excuse(Duration own_stall, Instant now) {
    for (auto& [id, lane] : lanes_) lane.received = std::min(now, lane.received + own_stall);
    if (own_stall >= config_.tuning.silence) pause_ = {own_stall, now};
}

bool Reporter::stands_aside() const {
    return std::ranges::any_of(lanes_, [](const auto& lane) { return lane.second.report.stands_aside; });
}

void Reporter::tell_of_stuck_shards(const std::vector<BoxId>& coordinators) {
    agent_frame::StuckShards stuck;
    for (const auto& [id, lane] : lanes_) std::ranges::copy(lane.report.stuck_shards, std::back_inserter(stuck.shards));
    if (stuck.shards.empty()) return;
    for (const BoxId box : coordinators) post_.send(box, stuck);
}

Instant Reporter::due_for(const agent_frame::Report& seen, const std::vector<BoxId>& coordinators) const {
    const ClusterTuning& tuning = config_.tuning;
    const bool news = seen.accused != last_.accused || seen.in_touch != last_.in_touch || seen.ready != last_.ready ||
                      seen.fails_trial != last_.fails_trial || seen.recorded != last_.recorded ||
                      coordinators != coordinators_;
    if (news) return sent_;
    if (new_petitions_) return sent_ + tuning.swap_gap / 4;
    const Duration limit = tuning.stall / 4;
    const Duration quiet = quiet_report_gap(tuning, roster_);
    // With the heartbeats, for which this box wakes anyway.
    if (!shows_trouble(seen, limit) && !shows_trouble(last_, limit))
        return last_multiple(sent_ + quiet, tuning.heartbeat);
    return sent_ + tuning.heartbeat * quiet.count() / tuning.report.count();
}

void Reporter::add_lanes(agent_frame::Report& report, Instant now) const {
    for (const auto& [id, lane] : lanes_) {
        std::ranges::copy(lane.report.petitions, std::back_inserter(report.petitions));
        std::ranges::copy(lane.report.stalls, std::back_inserter(report.stalls));
        report.disk_stall = std::max(report.disk_stall, lane.report.disk_stall);
        report.lane_stall = std::max(report.lane_stall, now - lane.received);
    }
}

// Syncs that are slow one after another count double, since an entry waits for the one in flight and then for its own.
Duration Reporter::weigh_syncs(Duration latest, Instant now) {
    if (now - slow_syncs_.last_seen > config_.tuning.stall) slow_syncs_ = {};
    if (latest > config_.tuning.stall / 2)
        slow_syncs_ = {std::min(slow_syncs_.first_began, now - latest), now, std::max(slow_syncs_.longest, latest)};
    if (slow_syncs_.longest == Duration{}) return latest;
    return std::min(slow_syncs_.last_seen - slow_syncs_.first_began, 2 * slow_syncs_.longest);
}

Instant Reporter::tick(agent_frame::Report seen, const std::vector<BoxId>& coordinators, Instant now) {
    add_lanes(seen, now);
    // A write that was under way when the whole box froze is as old as that pause, through no fault of the disk.
    const Duration excused = std::clamp(seen.disk_stall - (now - pause_.ended), Duration{}, pause_.length);
    seen.disk_stall = weigh_syncs(seen.disk_stall - excused, now);
    const Instant due = due_for(seen, coordinators);
    if (now < due && callers_.empty()) return due;
    seen.incarnation = config_.incarnation;
    seen.sequence = ++sequence_;
    for (const BoxId caller : std::exchange(callers_, {})) post_.send(caller, seen);
    if (now < due) return due;
    for (const BoxId box : coordinators) post_.send(box, seen);
    tell_of_stuck_shards(coordinators);
    last_ = std::move(seen);
    coordinators_ = coordinators;
    sent_ = now;
    new_petitions_ = false;
    return due_for(last_, coordinators);
}

}  // namespace tandem
