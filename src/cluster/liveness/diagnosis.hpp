// Weighs the boxes' reports, and says which boxes should be taken down and which are fit for work.
// A shard hides one late member by itself, so nothing here is urgent, and a wrong verdict costs no copy. A box is down
// if
//  - several of its neighbours, or all the cluster, cannot hear it;
//  - its disk, a lane or its links have stood still for long, and for much longer than those of sound boxes;
//  - it keeps standing aside for its bad links, and a shard cannot commit without it.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <ranges>
#include <vector>

#include "cluster/frames.hpp"
#include "cluster/liveness/roster.hpp"
#include "cluster/liveness/troubles.hpp"
#include "cluster/liveness/zone_cuts.hpp"
#include "cluster/post.hpp"

namespace tandem {

struct Condition {
    BoxFault fault = BoxFault::none;              // Why it should stop serving.
    std::string evidence;                         // Of a stall, for the log.
    bool well = false;                            // It reports, is in touch, and nothing counts against it.
    bool is_let_in = false;                       // It is needed now, though it may not reach every box.
    Duration well_for{};                          // For how long, at its last report, but for trouble that all had.
    const agent_frame::Report* report = nullptr;  // Its latest, if that is recent. Valid until another is taken.
};

class Diagnosis {
public:
    Diagnosis(const ClusterTuning& tuning, const Roster& roster) : tuning_(tuning), roster_(roster) {}

    // True if the report has anything in it that may call for a new map soon.
    bool take(BoxId from, agent_frame::Report report, Instant now);
    void take_stuck(const std::vector<ShardId>& shards, Instant now);
    void note_reset(BoxId box, Instant now) { witness_of(box).was_reset = now; }
    void on_new_map(const Map* before, const Map& map, Instant now);
    // Stalls of links, and absences, count only from now: they may stem from this box's own pause.
    void start_afresh(Instant now) { calm_since_ = now; }

    // By BoxId.
    std::vector<Condition> judge(const Map& map, Instant now);
    // As of the last `judge`: those that cannot commit. Each is to get a further member, whoever is to blame.
    [[nodiscard]] auto stuck_shards() const { return std::views::keys(stuck_at_); }
    // The boxes to ask for a report before any is taken down: all, or in a large cluster a sample of those heard of.
    [[nodiscard]] std::vector<BoxId> roll(Instant now) const;
    // Whether most of the roll has reported so lately that it cannot be beyond a partition that silenced the accused.
    [[nodiscard]] bool hears_majority(Instant now) const;

private:
    struct Witness {
        agent_frame::Report report;
        Instant received = long_ago;
        Instant well_since = far_ahead;
        Duration well_before{};  // In earlier spells, which ended only because every box had trouble.
        Duration forfeited{};    // It gets that back if the others' trouble shows a moment later.
        Instant forfeited_at = long_ago;
        Instant was_ready = long_ago;
        Instant failed_trial = long_ago;
        Instant seemed_lossy = long_ago;  // Several of its links were late, and at most one was cut.
        Instant stood_aside = long_ago;
        Instant missed_many = long_ago;  // It accused more boxes than are ever taken to be faulty.
        Instant at_fault = long_ago;
        Instant silent_since = far_ahead;
        Instant was_silent = long_ago;
        Instant was_reset = long_ago;     // Its link to this box, which no stall does.
        Instant disk_stalled = long_ago;  // The stall of its disk has grown since then.
        Instant lane_stalled = long_ago;
        Duration longest_lately{};  // Of its lanes' stalls.
        Instant longest_at = long_ago;
        Instant taken_down = long_ago;
        Instant set_aside = long_ago;
        Instant excused = long_ago;  // When a stall of it was last put down to a copy.
        Instant returned = long_ago;
        bool is_down = false;
        std::optional<BoxId> other_end;  // Of the link for which it was last blamed, if no other link was stalled.

        // Only up to its last word, or a box that has died since would end its probation.
        [[nodiscard]] Duration well_for() const { return well_before + (std::max(received, well_since) - well_since); }
        void begin_probation() {
            well_since = far_ahead;
            well_before = forfeited = {};
        }
    };

    // A box that would be taken down if enough were left, and the troubles in which it has a part.
    struct Unmended {
        std::optional<BoxId> culprit;
        BoxFault fault = BoxFault::none;
        std::string evidence;
        std::vector<Trouble> troubles;
    };

    Witness& witness_of(BoxId box);
    [[nodiscard]] bool has_reported_lately(const Witness& witness, Instant now) const;
    void interrupt_probation(Witness& witness, Instant now) const;
    [[nodiscard]] bool is_overloaded(const Map& map, Instant now) const;
    [[nodiscard]] bool is_ailing(BoxId box, Instant now) const;
    [[nodiscard]] bool is_relied_on(const Map& map, BoxId box, Instant now,
                                    std::size_t others = copies_per_shard) const;
    [[nodiscard]] bool may_only_stall(const Map& map, BoxId box, Instant now) const;
    [[nodiscard]] std::vector<BoxId> fit_to_return(const Map& map, const std::vector<Condition>& conditions) const;
    void judge_zones(const Map& map, std::vector<Condition>& conditions, Duration patience, Instant now);
    [[nodiscard]] bool is_silent(BoxId box, const Map& map, const std::vector<Condition>& conditions,
                                 Instant now) const;
    [[nodiscard]] std::vector<Trouble> find_troubles(const Map& map, const std::vector<Condition>& conditions,
                                                     Instant now) const;
    [[nodiscard]] Duration usual_stall(Instant now) const;
    void learn_stall_limit(std::vector<Trouble> troubles, Instant now);
    [[nodiscard]] std::size_t boxes_at_hand(const Map& map, const std::vector<Condition>& conditions, BoxFault to_cure,
                                            BoxId culprit) const;
    void excuse_takers(const Map& map, std::vector<Trouble>& troubles, Instant now);
    [[nodiscard]] std::vector<BoxId> cut_ends(const Map& map, const std::vector<Condition>& conditions,
                                              Instant now) const;
    Unmended judge_stalls(const Map& map, std::vector<Condition>& conditions, Instant now);
    void let_in_for_stuck_shards(const Map& map, std::vector<Condition>& conditions, Instant now);
    void try_exchange(const Map& map, std::vector<Condition>& conditions, const Unmended& unmended, Instant now);

    ClusterTuning tuning_;
    const Roster& roster_;
    std::vector<Witness> witnesses_;
    ZoneCuts zone_cuts_;
    ZoneVerdict zone_verdict_;
    std::map<ShardId, Instant> stuck_at_;
    std::deque<std::pair<Instant, Duration>> recent_limits_;  // Ever newer and ever shorter.
    Duration stall_limit_ = tuning_.stall;
    Instant calm_since_ = long_ago;
    Instant most_stalled_at_ = long_ago;
    Instant boxes_changed_at_ = long_ago;
};

}  // namespace tandem
