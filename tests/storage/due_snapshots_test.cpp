#include "io/storage/due_snapshots.hpp"

#include <gtest/gtest.h>

#include <map>

namespace tandem::storage {
namespace {

using namespace std::chrono_literals;

constexpr ShardId shards = 40;

// Every shard says all the time that a snapshot is due. Returns how often each saves one in 100 s.
std::map<ShardId, int> saves_of(std::uint64_t bytes, Duration save_time, std::optional<ShardId> silent = {}) {
    DueSnapshots due(1);
    std::map<ShardId, int> saves;
    for (Instant now; now < Instant(100s); now += 10ms) {
        for (ShardId shard = 0; shard < shards; ++shard) due.add(shard, now);
        const std::optional<ShardId> asked = due.take_turn(now);
        if (!asked || asked == silent) continue;
        now += save_time;
        EXPECT_FALSE(due.is_turn(now));
        due.on_saved(*asked, bytes, now);
        ++saves[*asked];
    }
    return saves;
}

int total(const std::map<ShardId, int>& saves) {
    int sum = 0;
    for (const auto& [shard, count] : saves) sum += count;
    return sum;
}

TEST(DueSnapshots, LargeOnesTakeTurnsAtSixteenMegabytesASecond) {
    const auto saves = saves_of(20'000'000, 20ms);
    EXPECT_EQ(saves.size(), shards);
    EXPECT_NEAR(total(saves), 80, 8);
}

TEST(DueSnapshots, ASlowDiskSpendsAFifthOfItsTimeOnThem) {
    EXPECT_NEAR(total(saves_of(1000, 200ms)), 100, 10);
}

TEST(DueSnapshots, NeitherAHugeOneNorASilentShardHoldsUpTheOthersForLong) {
    EXPECT_GE(total(saves_of(std::uint64_t{1} << 30U, 1s)), 11);
    EXPECT_EQ(saves_of(1000, 1ms, 0).size(), shards - 1);
}

TEST(DueSnapshots, ASaveForAnotherReasonWillDo) {
    DueSnapshots due(1);
    due.add(3, {});
    due.on_saved(3, 1000, {});
    EXPECT_EQ(due.take_turn(Instant(10s)), std::nullopt);
}

}  // namespace
}  // namespace tandem::storage
