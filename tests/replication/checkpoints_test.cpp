#include "replication/spares/checkpoints.hpp"

#include <gtest/gtest.h>

#include "replication/lane_in_a_split.hpp"

namespace tandem::stepped {
namespace {

// Box 3 is the spare of shard 1, a newborn child of shard 0. No checkpoint ever reaches it.
bool does_spare_execute_within(Duration time, std::size_t complete_in_parent) {
    Map map = map_with_child(Birth::awaited);
    for (std::size_t place = 0; place < complete_in_parent; ++place)
        map.shards[0].line_ups.back().members[place].complete = true;

    Box box(3);
    LaneContext lane{{3, 0}, box, box, Tuning{}};
    give_map(lane, map);
    Replica replica(lane, 1, 0, false);
    Checkpoints checkpoints(lane, replica);
    replica.request_snapshot(true);
    for (const Instant end = lane.now + time; lane.now < end; lane.now += lane.tuning.sweep_interval)
        checkpoints.sweep();
    return replica.executes();
}

TEST(Checkpoints, ThatFailHoldUpNoRepairOfANewShardsParent) {
    EXPECT_TRUE(does_spare_execute_within(std::chrono::seconds(1), 2));
    EXPECT_FALSE(does_spare_execute_within(std::chrono::seconds(10), 3));
}

}  // namespace
}  // namespace tandem::stepped
