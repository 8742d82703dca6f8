#include "replication/repair/recovery.hpp"

#include <gtest/gtest.h>

#include "replication/lane_in_a_split.hpp"

namespace tandem::stepped {
namespace {

// The child's copies cannot end before its half has been made from the parent's disks.
TEST(Recovery, OfAParentWaitsForNoTurnWhileItsChildIsBeingBorn) {
    for (const Birth birth : {Birth::awaited, Birth::whole}) {
        Box box(0);
        LaneContext lane{{0, 0}, box, box, Tuning{}};
        give_map(lane, map_with_child(birth));
        lane.downloads = lane.tuning.copies_at_once;
        Recovery recovery(lane, 0);
        EXPECT_FALSE(recovery.advance(std::array{Vote{.box = 1}}));
        EXPECT_EQ(lane.downloads > lane.tuning.copies_at_once, birth == Birth::awaited);
    }
}

}  // namespace
}  // namespace tandem::stepped
