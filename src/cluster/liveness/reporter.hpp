// Tells the coordinators what this box sees: at once when there is news, and otherwise a few times a second.
#pragma once

#include <map>
#include <vector>

#include "cluster/post.hpp"

namespace tandem {

class Reporter {
public:
    Reporter(const AgentConfig& config, Post& post) : config_(config), post_(post) {}

    void on_lane_report(LaneId lane, LaneReport report, Instant now);
    void on_roll_call(BoxId from) { callers_.push_back(from); }
    void excuse(Duration own_stall, Instant now);

    // `seen` has all that does not come from the lanes. Returns when the next report is due.
    Instant tick(agent_frame::Report seen, const std::vector<BoxId>& coordinators, Instant now);

private:
    struct Lane {
        LaneReport report;
        Instant received;
    };

    struct SlowSyncs {
        Instant first_began = far_ahead;
        Instant last_seen = long_ago;
        Duration longest{};
    };

    Duration weigh_syncs(Duration latest, Instant now);
    [[nodiscard]] Duration gap_before(const agent_frame::Report& seen, const std::vector<BoxId>& coordinators) const;
    void add_lanes(agent_frame::Report& report, Instant now) const;

    AgentConfig config_;
    Post& post_;
    std::map<LaneId, Lane> lanes_;
    bool new_petitions_ = false;
    std::vector<BoxId> callers_;
    std::vector<BoxId> coordinators_;
    agent_frame::Report last_;
    Instant sent_ = long_ago;
    SlowSyncs slow_syncs_;
    std::uint64_t sequence_ = 0;
};

}  // namespace tandem
