#include "control/departure.hpp"

#include <gmock/gmock.h>

namespace tandem {
namespace {

using namespace std::chrono_literals;
using Next = Departure::Next;

class DepartureTest : public testing::Test {
protected:
    void SetUp() override { ASSERT_THAT(departure.begin(map, now, 30s), testing::ElementsAre(4, 5, 6, 0, 1, 2)); }
    Next after(Duration wait) { return departure.next(facts, now += wait); }

    std::shared_ptr<Map> map =
        std::make_shared<Map>(Map{.boxes = std::vector<Box>(7, {.incarnation = 1, .state = BoxState::up})});
    Departure::Facts facts{.map = map, .incarnation = 1, .map_can_change = true, .can_pass_seat_on = true};
    Departure departure{3};
    Instant now{1h};
};

TEST_F(DepartureTest, WaitsAWhileForSilentSeatsToGoIfTheQuorumNeedsItsOwn) {
    for (const BoxId box : {0, 1, 2, 6}) map->boxes[box].state = BoxState::down;
    facts.is_needed_beside_silent_seats = true;
    EXPECT_EQ(after(1s), Next::wait);
    EXPECT_EQ(after(5s), Next::leave);
}

TEST_F(DepartureTest, AsksOnceAndLeavesWhenItHoldsNoShardAndNoSeat) {
    EXPECT_EQ(after(0s), Next::wait);
    EXPECT_EQ(after(1s), Next::ask_for_drain);
    EXPECT_EQ(after(1s), Next::wait);
    map->boxes[3].state = BoxState::drained;
    EXPECT_EQ(after(1s), Next::wait);
    facts.can_pass_seat_on = false;
    EXPECT_EQ(after(0s), Next::leave);
}

TEST_F(DepartureTest, GivesUpAtTheLimit) {
    map->boxes[3].state = BoxState::draining;
    EXPECT_EQ(after(29s), Next::wait);
    EXPECT_EQ(after(1s), Next::leave);
}

TEST_F(DepartureTest, WaitsForAsLongAsCopiesLeave) {
    map->boxes[3].state = BoxState::draining;
    map->shards.assign(5, {.line_ups = {{Epoch{}, {{3, true}}}}});
    for (std::size_t shard = 0; shard < 4; ++shard) {
        map->shards[shard].line_ups = {{Epoch{}, {{4, true}}}};
        ++map->version;
        EXPECT_EQ(after(20s), Next::wait) << shard;
    }
    ++map->version;
    EXPECT_EQ(after(29s), Next::wait);
    EXPECT_EQ(after(1s), Next::leave);
    EXPECT_EQ(departure.copies_left(), 1);
}

TEST_F(DepartureTest, WaitsLongerForACopyThatIsOnItsWay) {
    map->boxes[3].state = BoxState::draining;
    map->shards.assign(1, {.line_ups = {{Epoch{}, {{3, true}, {4, false}}}}});
    ++map->version;
    EXPECT_EQ(after(0s), Next::wait);
    EXPECT_EQ(after(299s), Next::wait);
    EXPECT_EQ(after(1s), Next::leave);
}

TEST_F(DepartureTest, LeavesAtOnceWhenTooManyOthersStopToo) {
    for (const BoxId box : {0, 1, 2, 4}) departure.on_box_leaving(box, 1);
    EXPECT_EQ(after(0s), Next::leave);
}

TEST_F(DepartureTest, DrainsInACrowdThatLeavesEnoughBoxes) {
    for (const BoxId box : {0, 1, 2}) departure.on_box_leaving(box, 1);
    EXPECT_EQ(after(500ms), Next::wait);
    EXPECT_EQ(after(500ms), Next::ask_for_drain);
}

TEST_F(DepartureTest, BoxesThatHaveComeBackAreNotLeaving) {
    for (const BoxId box : {0, 1, 2, 4}) {
        departure.on_box_leaving(box, 1);
        map->boxes[box].incarnation = 2;
    }
    EXPECT_EQ(after(1s), Next::ask_for_drain);
}

TEST_F(DepartureTest, LeavesAtOnceWhenTooFewBoxesWouldStay) {
    for (const BoxId box : {0, 1, 2, 4}) map->boxes[box].state = BoxState::down;
    EXPECT_EQ(after(0s), Next::leave);
}

TEST_F(DepartureTest, ADrainOutlastsAShortLossOfEtcd) {
    ASSERT_EQ(after(1s), Next::ask_for_drain);
    facts.map_can_change = false;
    EXPECT_EQ(after(1s), Next::wait);
    EXPECT_EQ(after(1s), Next::leave);
}

TEST_F(DepartureTest, LeavesAtOnceWhenTheMapCannotChange) {
    facts.map_can_change = false;
    EXPECT_EQ(after(0s), Next::leave);
}

}  // namespace
}  // namespace tandem
