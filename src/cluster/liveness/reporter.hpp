// Tells the coordinators what this box sees: at once when there is news, and otherwise a few times a second, or less
// often in a large cluster.
#pragma once

#include <map>
#include <vector>

#include "cluster/liveness/roster.hpp"
#include "cluster/post.hpp"

namespace tandem {

// Between the reports of a box that has no news. It grows with the cluster, so that a coordinator's work does not.
Duration quiet_report_gap(const ClusterTuning& tuning, const Roster& roster);

class Reporter {
public:
    Reporter(const AgentConfig& config, const Roster& roster, Post& post)
        : config_(config), roster_(roster), post_(post) {}

    void on_lane_report(LaneId lane, LaneReport report, Instant now);
    void on_roll_call(BoxId from) { callers_.push_back(from); }
    void excuse(Duration own_stall, Instant now);
    // Whether any lane does (replication/own_links.hpp).
    [[nodiscard]] bool stands_aside() const;

    // `seen` has all that does not come from the lanes. Returns when the next report is due.
    Instant tick(agent_frame::Report seen, const std::vector<BoxId>& coordinators, Instant now);

private:
    struct Lane {
        LaneReport report;
        Instant received;
    };

    struct Pause {
        Duration length{};
        Instant ended = long_ago;
    };

    struct SlowSyncs {
        Instant first_began = far_ahead;
        Instant last_seen = long_ago;
        Duration longest{};
    };

    Duration weigh_syncs(Duration latest, Instant now);
    [[nodiscard]] Instant due_for(const agent_frame::Report& seen, const std::vector<BoxId>& coordinators) const;
    void add_lanes(agent_frame::Report& report, Instant now) const;
    void tell_of_stuck_shards(const std::vector<BoxId>& coordinators);

    AgentConfig config_;
    const Roster& roster_;
    Post& post_;
    std::map<LaneId, Lane> lanes_;
    bool new_petitions_ = false;
    std::vector<BoxId> callers_;
    std::vector<BoxId> coordinators_;
    agent_frame::Report last_;
    Instant sent_ = long_ago;
    Pause pause_;  // The latest of this whole box.
    SlowSyncs slow_syncs_;
    std::uint64_t sequence_ = 0;
};

}  // namespace tandem
