// Weighs the boxes' reports and says which boxes are at fault and which are fit for work. No one box's word condemns
// another for silence, and slowness condemns a box only once it has outlasted the jury's patience.
#pragma once

#include <map>
#include <vector>

#include "cluster/frames.hpp"
#include "cluster/liveness/lossy_boxes.hpp"
#include "cluster/liveness/patience.hpp"
#include "cluster/liveness/roster.hpp"
#include "cluster/post.hpp"

namespace tandem {

struct Standing {
    BoxFault fault = BoxFault::none;              // Why it should stop serving.
    std::string evidence;                         // Of slowness, for the log.
    bool well = false;                            // It reports, is in touch, and nothing counts against it.
    bool usable = false;                          // It is well, or would be but for a slow disk.
    Duration well_for{};                          // How long that had been so at its last report.
    bool strained = false;                        // It waits, is waited for or lags, if only briefly.
    bool lossy = false;                           // It loses packets, so its probation does not run.
    bool copies_crawl = false;                    // Its repairs lag far more than those of sound boxes.
    const agent_frame::Report* report = nullptr;  // Its latest, if that is recent. Valid until the jury takes another.
};

class Jury {
public:
    Jury(const ClusterTuning& tuning, const Roster& roster, const CopySpells& copying)
        : tuning_(tuning), roster_(roster), patience_(tuning, copying) {}

    // True if the report has anything in it that may call for a new map soon.
    bool take(BoxId from, agent_frame::Report report, Instant now);
    void on_new_map(const Map* before, const Map& map, Instant now);
    // Stalls and absences count only from now: they may stem from this box's own pause.
    void start_afresh(Instant now) { calm_since_ = now; }

    // By BoxId.
    std::vector<Standing> judge(const Map& map, Instant now);
    // Whether a majority has reported so lately that it cannot be beyond a partition that silenced the accused.
    [[nodiscard]] bool hears_majority(Instant now) const;

private:
    struct Witness {
        agent_frame::Report report;
        Instant received = long_ago;
        Instant worked = long_ago;  // When a late lane of its was last seen running.
        Instant well_since = far_ahead;
        Instant at_fault = long_ago;
        Instant silent_since = far_ahead;
        Instant silent_at = long_ago;
        Instant returned = long_ago;
        bool is_down = false;
    };
    struct Slow {
        BoxId box = 0;
        Trouble trouble;
    };

    Witness& witness_of(BoxId box);
    [[nodiscard]] bool is_silent(BoxId box, const Map& map, const std::vector<Standing>& standings, Instant now) const;
    [[nodiscard]] bool has_slow_disk(const agent_frame::Report& report) const;
    void judge_silence(const Map& map, std::vector<Standing>& standings, Instant now);
    void note_overload(std::vector<Standing>& standings, Instant now);
    [[nodiscard]] std::string describe(const Trouble& trouble, const Map& map, Instant now) const;
    void judge_slowness(const Map& map, std::vector<Standing>& standings, Instant now);
    [[nodiscard]] std::vector<Trouble> gather(const std::vector<Standing>& standings,
                                              std::vector<Stall> agent_frame::Report::*kind) const;
    [[nodiscard]] std::vector<Slow> find_lossy(const std::vector<Trouble>& troubles, const std::vector<bool>& at_work,
                                               Instant now) const;
    void judge_copies(std::vector<Standing>& standings, Instant now);
    [[nodiscard]] std::vector<bool> find_at_work(const Map& map, const std::vector<Standing>& standings) const;
    [[nodiscard]] std::vector<Trouble> find_troubles(const std::vector<Standing>& standings,
                                                     const std::vector<bool>& at_work, Instant now) const;
    [[nodiscard]] Instant worked_in(const Trouble& trouble) const;
    [[nodiscard]] std::vector<Trouble> overdue(std::vector<Trouble> troubles, Duration usual, Instant now) const;
    [[nodiscard]] std::vector<Slow> find_unreachable(const Map& map, const std::vector<Trouble>& troubles,
                                                     const std::vector<bool>& at_work, Instant now) const;

    ClusterTuning tuning_;
    const Roster& roster_;
    Patience patience_;
    CommonTrouble common_copy_lag_{2 * tuning_.busy_stall};
    LossyBoxes lossy_{tuning_};
    std::vector<Witness> witnesses_;
    std::map<std::pair<BoxId, BoxId>, Instant> stalled_pairs_;  // When each was last reported, however briefly.
    Instant calm_since_ = long_ago;
    Instant boxes_changed_at_ = long_ago;
};

}  // namespace tandem
