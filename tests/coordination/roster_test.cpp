#include "cluster/liveness/roster.hpp"

#include <gmock/gmock.h>

#include "cluster/coordinator/coordinator.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

TEST(Roster, ABoxIsInTouchForJustAsLongAsItHasHeardOfAMajority) {
    const Instant start{1h};
    Roster roster(0, 5, 1s);
    roster.merge(1, {}, start);
    roster.merge(2, {}, start + 100ms);
    roster.merge(3, {}, start + 200ms);
    roster.digest(start + 200ms);
    EXPECT_TRUE(roster.in_touch(start + 1099ms));
    EXPECT_FALSE(roster.in_touch(start + 1100ms));

    Map larger;
    larger.boxes.assign(9, {.state = BoxState::up});
    roster.follow(larger);
    EXPECT_FALSE(roster.in_touch(start + 200ms));
}

TEST(Roster, TheCoordinatorsAreTheFirstServingBoxesThatAreHeardAndHaveFailedLeast) {
    const Instant now{1h};
    Map map;
    map.boxes.assign(6, {.state = BoxState::up});
    map.boxes[0].strikes = 2;
    map.boxes[1].strikes = map.boxes[5].strikes = 1;
    map.boxes[2].state = BoxState::down;
    Roster roster(0, 6, 1s);
    roster.follow(map);
    for (const BoxId box : {1, 2, 4, 5}) roster.merge(box, {}, now);
    EXPECT_THAT(coordinators_of(map, roster, now), testing::ElementsAre(4, 1, 5));
}

}  // namespace
}  // namespace tandem
