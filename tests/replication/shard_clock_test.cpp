#include "replication/log/shard_clock.hpp"

#include <gtest/gtest.h>

namespace tandem {
namespace {

using namespace std::chrono_literals;

TEST(ShardClock, DoesNotRunAheadAfterAStallInTheMiddleOfATurn) {
    const Instant turn(1h);
    const WallTime wall(500'000h);
    ShardClock clock;
    clock.advance_to(wall + 2s, turn, turn + 2s);
    EXPECT_EQ(clock.read(wall, turn), wall + 2s);
    EXPECT_EQ(clock.read(wall + 3s, turn + 3s), wall + 3s);
}

TEST(ShardClock, RunsOnlyATenthSlowInABusyPrimaryAfterAStepBack) {
    const Instant start(1h);
    const WallTime logged(500'000h);
    const WallTime stepped_back = logged - 1h;
    ShardClock clock;
    clock.advance_to(logged, start, start);
    for (Instant turn = start; turn < start + 1s; turn += 10ms)
        clock.advance_to(clock.read(stepped_back, turn), turn, turn + 9ms);
    EXPECT_EQ(clock.read(stepped_back, start + 1s), logged + 900ms);
}

}  // namespace
}  // namespace tandem
