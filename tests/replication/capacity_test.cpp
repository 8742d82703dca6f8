#include "replication/election/capacity.hpp"

#include <gtest/gtest.h>

namespace tandem {
namespace {

using namespace std::chrono_literals;

class CapacityOfALane : public testing::Test {
protected:
    void look_for(Duration length) {
        for (; length > 0ms; length -= 25ms) capacity.look(room, 25'000, partners, 25ms);
    }
    void steal(std::uint32_t percent) { room.cores = {.all = 800, .idle = 400, .stolen = 4 * percent}; }

    Room room;
    Capacity::Partners partners;
    Capacity capacity;
};

TEST_F(CapacityOfALane, FallsInHalfASecondOfHeavyTheftAndRisesSlowly) {
    steal(65);
    look_for(500ms);
    EXPECT_LT(capacity.percent(), 50);
    look_for(10s);
    steal(0);
    look_for(2s);
    EXPECT_TRUE(capacity.is_slowed());
    look_for(8s);
    EXPECT_FALSE(capacity.is_slowed());
}

TEST_F(CapacityOfALane, IsNotSlowedByWhatItsPartnersSufferToo) {
    steal(50);
    room.link_delay = 150ms;
    partners = {.common_delay = 100ms, .best_capacity = 60};
    look_for(20s);
    EXPECT_FALSE(capacity.is_slowed());
    partners.common_delay = {};
    look_for(25ms);
    EXPECT_TRUE(capacity.is_slowed());
}

TEST_F(CapacityOfALane, IsLowerOnASlowerMachineWhichIsNotSlowedForThat) {
    room.lane.running_percent = 40;
    look_for(30s);
    partners.good_cost = capacity.cost() * 7 / 10;
    look_for(25ms);
    EXPECT_EQ(capacity.percent(), 70);
    EXPECT_FALSE(capacity.is_slowed());
}

}  // namespace
}  // namespace tandem
