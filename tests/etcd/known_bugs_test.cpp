// Promises that etcd's seats do not keep yet. The README's known issues describe each.
#include <gmock/gmock.h>

#include "etcd/seat_world.hpp"
#include "support/known_bug.hpp"

namespace tandem::etcd {
namespace {

class KnownBugSeats : public testing::Test {
protected:
    KnownBugSeats() { world.run_for(3s); }

    SeatWorld world{5};
};

TEST_F(KnownBugSeats, ARestartBesideTwoSilentBoxesKeepsTheQuorum) {
    world.kill(3);
    world.kill(4);
    world.run_for(5s);
    world.kill(2);
    world.start(2);
    world.run_for(20s);
    KNOWN_BUG(EXPECT_THAT(world.voters(), testing::Contains(2)));
}

}  // namespace
}  // namespace tandem::etcd
