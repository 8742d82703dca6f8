#include "cluster/liveness/reporter.hpp"

namespace tandem {
namespace {

bool shows_trouble(const agent_frame::Report& report, Duration limit) {
    return !report.stalls.empty() || !report.petitions.empty() ||
           std::max(report.disk_stall, report.lane_stall) > limit;
}

}  // namespace

void Reporter::on_lane_report(LaneId lane, LaneReport report, Instant now) {
    Lane& known = lanes_[lane];
    new_petitions_ = new_petitions_ || report.petitions != known.report.petitions;
    known = {std::move(report), now};
}

void Reporter::excuse(Duration own_stall, Instant now) {
    for (auto& [id, lane] : lanes_) lane.received = std::min(now, lane.received + own_stall);
}

bool Reporter::has_stalls() const {
    return std::ranges::any_of(lanes_, [](const auto& lane) {
        return !lane.second.report.stalls.empty() || !lane.second.report.copy_lags.empty();
    });
}

Duration Reporter::gap_before(const agent_frame::Report& seen, const std::vector<BoxId>& council) const {
    const ClusterTuning& tuning = config_.tuning;
    const bool news = seen.accused != last_.accused || seen.in_touch != last_.in_touch ||
                      seen.recorded != last_.recorded || council != council_;
    if (news) return {};
    if (new_petitions_) return tuning.swap_gap / 4;
    const Duration limit = tuning.stall / 4;
    return has_stalls() || shows_trouble(seen, limit) || shows_trouble(last_, limit) ? tuning.heartbeat : tuning.report;
}

void Reporter::add_lanes(agent_frame::Report& report) const {
    for (const auto& [id, lane] : lanes_) {
        std::ranges::copy(lane.report.petitions, std::back_inserter(report.petitions));
        std::ranges::copy(lane.report.stalls, std::back_inserter(report.stalls));
        std::ranges::copy(lane.report.copy_lags, std::back_inserter(report.copy_lags));
    }
}

void Reporter::watch_lanes(agent_frame::Report& report, Instant now) {
    const ClusterTuning& tuning = config_.tuning;
    const bool may_look = now - lanes_looked_at_ >= tuning.heartbeat / 2;
    for (const auto& [id, lane] : lanes_) {
        report.disk_stall = std::max(report.disk_stall, lane.report.disk_stall);
        report.lane_stall = std::max(report.lane_stall, now - lane.received);
        report.node_lag = std::max(report.node_lag, lane.report.node_lag);
        if (!may_look || now - lane.received < tuning.stall / 4) continue;
        lanes_looked_at_ = now;
        if (shell_.is_lane_running(id)) overworked_at_ = now;
    }
    report.slow_syncs = disk_.observe(report.disk_stall, tuning, now);
    if (now - overworked_at_ < tuning.busy_stall) report.since_overwork = now - overworked_at_;
}

Instant Reporter::tick(agent_frame::Report seen, const std::vector<BoxId>& council, Instant now) {
    watch_lanes(seen, now);
    const Instant due = sent_ + gap_before(seen, council);
    if (now < due && callers_.empty()) return due;
    seen.incarnation = config_.incarnation;
    seen.sequence = ++sequence_;
    add_lanes(seen);
    for (const BoxId caller : std::exchange(callers_, {})) post_.send(caller, seen);
    if (now < due) return due;
    for (const BoxId box : council) post_.send(box, seen);
    last_ = std::move(seen);
    council_ = council;
    sent_ = now;
    new_petitions_ = false;
    return now + gap_before(last_, council);
}

}  // namespace tandem
