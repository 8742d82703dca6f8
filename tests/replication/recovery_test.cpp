#include "replication/repair/recovery.hpp"

#include <gtest/gtest.h>

#include "replication/stepped_shard.hpp"

namespace tandem::stepped {
namespace {

// The child's copies cannot end before its half has been made from the parent's disks.
TEST(Recovery, OfAParentWaitsForNoTurnWhileItsChildIsBeingBorn) {
    for (const Birth birth : {Birth::awaited, Birth::whole}) {
        Map map;
        map.boxes.assign(2, {.state = BoxState::up});
        map.shards.resize(2);
        map.shards[1].birth = birth;
        map.splits = {{.parent = 0}};
        map.later.since_9.children = {{.parent = 0}};

        Box box(0);
        LaneContext lane{{0, 0}, box, box, Tuning{}};
        lane.map = std::make_shared<const Map>(map);
        lane.downloads = lane.tuning.copies_at_once;
        Recovery recovery(lane, 0);
        EXPECT_FALSE(recovery.advance(std::array{Vote{.box = 1}}));
        EXPECT_EQ(lane.downloads > lane.tuning.copies_at_once, birth == Birth::awaited);
    }
}

}  // namespace
}  // namespace tandem::stepped
