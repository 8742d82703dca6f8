// Proposes the next map. The first three boxes in line weigh the same reports, so when the first of them dies the
// second acts on the very reports that condemn it. Two that act at once are harmless, since only one swap can win.
#pragma once

#include <map>
#include <vector>

#include "cluster/coordinator/usage_book.hpp"
#include "cluster/liveness/diagnosis.hpp"
#include "cluster/map/draft.hpp"
#include "cluster/placement/placement.hpp"

namespace tandem {

// The boxes to which all report, the coordinator first.
std::vector<BoxId> coordinators_of(const Map& map, const Roster& roster, Instant now);

class Coordinator {
public:
    Coordinator(const AgentConfig& config, const Roster& roster, Post& post, AgentShell& shell, Instant now);

    void on_report(BoxId from, agent_frame::Report report, Instant now);
    void on_usage(BoxId from, const BoxUsage& usage) { usage_.take(from, usage); }
    void on_link_broke(BoxId box, Instant now) { diagnosis_.note_reset(box, now); }
    void on_stuck_shards(const std::vector<ShardId>& shards, Instant now) { diagnosis_.take_stuck(shards, now); }
    void on_request(BoxId from, const agent_frame::RequestChange& request, Instant now);
    void on_new_map(const Map* before, const Map& map, Instant now);
    void on_own_stall(Instant now);

    // Returns when it next has something to do.
    Instant tick(const Map& map, const std::vector<BoxId>& coordinators, Instant now, WallTime time);

private:
    struct Request {
        BoxId from = 0;
        std::uint64_t map_version = 0;
        change::Any change;
        Instant received;
    };
    // The swaps tried, until a newer map is seen.
    struct Attempt {
        Instant first;
        Instant last;
        std::uint32_t failovers = 0;
        std::map<std::uint64_t, std::vector<std::string>> notes;  // By proposal, since an early try may win late.
    };

    void plan(const Map& map, const std::vector<BoxId>& coordinators, Instant now, WallTime time);
    void plan_shards(Draft& draft, const std::vector<Condition>& conditions, bool leads, Instant now, WallTime time);
    void plan_changes(Draft& draft, bool leads, Instant now, WallTime time);
    [[nodiscard]] std::optional<std::string> objection_to(const change::Any& change, const Map& map, Instant now) const;
    [[nodiscard]] Instant earliest_swap(const Draft& draft, std::size_t rank, Instant now);
    void call_roll(Instant now);
    void propose(Draft& draft, Instant now);

    AgentConfig config_;
    const Roster& roster_;
    Post& post_;
    AgentShell& shell_;
    Diagnosis diagnosis_;
    Placement placement_;
    UsageBook usage_;
    std::map<std::uint64_t, Request> requests_;
    std::optional<Attempt> attempt_;
    std::uint64_t proposals_ = 0;
    Instant due_;
    Instant in_touch_since_;
    Instant planned_ = long_ago;
    Instant swapped_ = long_ago;
    Instant moved_ = long_ago;
    Instant roll_called_ = long_ago;
    Instant quiet_until_ = long_ago;
    Instant work_since_ = far_ahead;
    bool awaits_roll_ = false;
};

}  // namespace tandem
