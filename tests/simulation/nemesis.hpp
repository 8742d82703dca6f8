// Inflicts rounds of random faults, alone and overlapping, and undoes each in the end. It knows what the cluster owes
// in return: with two boxes affected at most, no long pause and no sound box replaced; and always a full recovery.
#pragma once

#include <set>

#include "simulation/workload.hpp"

namespace tandem::sim {

class Nemesis {
public:
    Nemesis(Cluster& cluster, Workload& workload)
        : cluster_(cluster), workload_(workload), world_(cluster.world()), random_(world_.random()) {}

    // Runs until the round's faults are over. It may leave their repair unfinished for the next round.
    void play_round();
    // A round aimed at the election of one shard. No pause is promised in it, but every answer must be right.
    void play_contest();
    // A round aimed at the order of messages through a split. No pause is promised in it either.
    void split_behind_a_cut();
    // Makes the first round fall while the cluster is being founded and its shards born.
    void strike_at_birth();
    // Runs until the cluster is healthy again.
    void await_repair();
    // And then until the work in the background is done too.
    void await_rest();
    // Fails the run if a box's state was copied away, or a copy given up, that no fault accounts for.
    void check_bystanders();

private:
    using Fault = void (Nemesis::*)(BoxId victim, Duration length);

    BoxId pick_victim();
    BoxId pick_member();
    Duration pick_length();
    void strike(BoxId victim, Duration delay);
    void affect(BoxId box);
    bool may_spoil(BoxId victim);
    void go_beyond_promise();
    void excuse_outage(Instant start, Instant end);
    void undo_after(Duration length, Job undo);
    [[nodiscard]] std::size_t tolerance() const;
    static std::uint64_t unreproduced_faults();

    // Faults of one box.
    void kill(BoxId victim, Duration length);
    void spoil_disk(BoxId victim, Duration length);
    void pause(BoxId victim, Duration length);
    void isolate(BoxId victim, Duration length);
    void cut_one_way(BoxId victim, Duration length);
    void cut_pair(BoxId victim, Duration length);
    void cut_from_member(BoxId victim, Duration length);
    void cut_between(BoxId victim, BoxId other, Duration length, bool both_ways);
    void flap(BoxId victim, Duration length);
    void bad_weather(BoxId victim, Duration length);
    void stick_disk(BoxId victim, Duration length);
    void slow_disk(BoxId victim, Duration length);
    void trouble_lane(BoxId victim, Duration length);
    void step_clock(BoxId victim, Duration length);
    // Faults of the whole, and an operator's doings.
    void black_out();
    void split();
    void lose_zone();
    void cut_two_zones_apart();
    void stop_map_store();
    void change_boxes();
    void split_shards();
    void upgrade();
    void change_spares();
    // Contests for the lead of the favourite shard.
    void harry_members();
    void corner_laggard();
    void let_partner_answer_late(BoxId primary, BoxId laggard, BoxId partner);
    void press_favourite();

    Cluster& cluster_;
    Workload& workload_;
    World& world_;
    Random& random_;
    Random for_splits_{cluster_.options().seed};
    Random for_upgrades_{cluster_.options().seed + 1};
    Random for_spares_{cluster_.options().seed + 2};
    Random for_zones_{cluster_.options().seed + 37};
    std::set<BoxId> affected_;  // Since the cluster was last healthy.
    std::set<BoxId> ever_affected_;
    std::set<BoxId> spoilt_;  // Boxes whose disks have ever lost something synced.
    std::optional<BoxId> wrong_clock_;
    std::optional<Instant> beyond_promise_since_;
    std::map<BoxId, Disk> old_disks_;
    std::size_t pending_ = 0;
    ShardId favourite_ = 0;
    std::uint64_t unreproduced_before_ = unreproduced_faults();
    bool went_beyond_promise_ = false;
};

}  // namespace tandem::sim
