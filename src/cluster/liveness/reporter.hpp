// Tells the council what this box sees: at once when there is news, and otherwise a few times a second.
#pragma once

#include <map>
#include <vector>

#include "cluster/liveness/disk_watch.hpp"
#include "cluster/post.hpp"

namespace tandem {

class Reporter {
public:
    Reporter(const AgentConfig& config, Post& post, AgentShell& shell) : config_(config), post_(post), shell_(shell) {}

    void on_lane_report(LaneId lane, LaneReport report, Instant now);
    void on_roll_call(BoxId from) { callers_.push_back(from); }
    void excuse(Duration own_stall, Instant now);

    // `seen` has all that does not come from the lanes. Returns when the next report is due.
    Instant tick(agent_frame::Report seen, const std::vector<BoxId>& council, Instant now);
    [[nodiscard]] bool has_stalls() const;

private:
    struct Lane {
        LaneReport report;
        Instant received;
    };

    [[nodiscard]] Duration gap_before(const agent_frame::Report& seen, const std::vector<BoxId>& council) const;
    void watch_lanes(agent_frame::Report& report, Instant now);
    void add_lanes(agent_frame::Report& report) const;

    AgentConfig config_;
    Post& post_;
    AgentShell& shell_;
    std::map<LaneId, Lane> lanes_;
    bool new_petitions_ = false;
    std::vector<BoxId> callers_;
    std::vector<BoxId> council_;
    agent_frame::Report last_;
    Instant sent_ = long_ago;
    Instant lanes_looked_at_ = long_ago;
    DiskWatch disk_;
    Instant overworked_at_ = long_ago;
    std::uint64_t sequence_ = 0;
};

}  // namespace tandem
