// Weighs the boxes' reports and says which boxes are at fault and which are fit for work. No one box's word condemns
// another for silence, and where many boxes look slow at once it suspects a common cause and holds back.
#pragma once

#include <map>
#include <vector>

#include "cluster/frames.hpp"
#include "cluster/post.hpp"
#include "cluster/roster.hpp"
#include "cluster/tuning.hpp"

namespace tandem {

struct Standing {
    BoxFault fault = BoxFault::none;              // Why it should stop serving.
    bool well = false;                            // It reports, is in touch, and nothing counts against it.
    Duration well_for{};                          // How long that has been so.
    const agent_frame::Report* report = nullptr;  // Its latest, if that is recent. Valid until the jury takes another.
};

class Jury {
public:
    Jury(const ClusterTuning& tuning, const Roster& roster) : tuning_(tuning), roster_(roster) {}

    // True if the report has anything in it that may call for a new map soon.
    bool take(BoxId from, agent_frame::Report report, Instant now);
    // Stalls and absences count only from now: they may stem from this box's own pause,
    void start_afresh(Instant now) { calm_since_ = now; }
    // or from a box that just came or went.
    void on_boxes_changed(Instant now) { boxes_changed_at_ = now; }
    // What its observers say for a moment yet may be about its absence, or about the host that it replaced.
    void welcome_back(BoxId box, Instant now) { witness_of(box).returned = now; }

    // By BoxId.
    std::vector<Standing> judge(const Map& map, Instant now);
    // Whether a majority has reported so lately that it cannot be beyond a partition that silenced the accused.
    [[nodiscard]] bool hears_majority(Instant now) const;

private:
    struct Witness {
        agent_frame::Report report;
        Instant received = long_ago;
        Instant well_since = far_ahead;
        Instant at_fault = long_ago;
        Instant silent_at = long_ago;
        Instant returned = long_ago;
    };
    struct Slow {
        BoxId box = 0;
        BoxFault fault = BoxFault::none;
    };
    struct Limits {
        Duration own;     // For a box that is stuck itself.
        Duration shared;  // For one that stalls with several others.
        Duration lone;
    };

    Witness& witness_of(BoxId box);
    [[nodiscard]] bool is_silent(BoxId box, const std::vector<Standing>& standings, Instant now) const;
    [[nodiscard]] Limits limits_at(Instant now) const;
    void judge_slowness(const Map& map, std::vector<Standing>& standings, Instant now);
    [[nodiscard]] std::vector<Slow> find_slow(const Map& map, const std::vector<Standing>& standings, Limits limits,
                                              Instant now) const;

    ClusterTuning tuning_;
    const Roster& roster_;
    std::vector<Witness> witnesses_;
    std::map<std::pair<BoxId, BoxId>, Instant> stalled_pairs_;  // When each was last reported, however briefly.
    Instant calm_since_ = long_ago;
    Instant boxes_changed_at_ = long_ago;
    Instant widely_slow_at_ = long_ago;
};

}  // namespace tandem
