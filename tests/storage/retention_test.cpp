#include "io/storage/retention.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <set>

namespace tandem::storage {
namespace {

// A lane of 480 shards whose journal has a target of 1,600 writes, in segments of 100.
class RetentionTest : public testing::Test {
protected:
    static constexpr ShardId shards = 480;
    static constexpr std::uint64_t write_bytes = 1000;
    static constexpr std::uint64_t writes_in_segment = 100;
    static constexpr std::uint64_t writes_in_lap = 1600;

    struct Lap {
        int asks = 0;
        int most_asks_at_once = 0;
        std::size_t most_segments = 0;
    };

    Lap run_lap(ShardId active_shards) {
        Lap lap;
        for (std::uint64_t write = 0; write < writes_in_lap; ++write) {
            if (write % writes_in_segment == 0) retention.begin_segment(*segments.insert(++serial).first);
            position.index = position.index + 1;
            for (ShardId shard = 0; shard < active_shards; ++shard) retention.note_entry(shard, position);
            retention.note_written(write_bytes);
            if (unasked_bytes != 0 && write % 10 == 0)
                retention.end_save(0, retention.begin_save(0, unasked_bytes), position);
            const int asks = gives_way ? 0 : answer_asks();
            std::erase_if(segments, [&](Serial segment) { return retention.release(segment); });
            lap = {lap.asks + asks, std::max(lap.most_asks_at_once, asks),
                   std::max(lap.most_segments, segments.size())};
        }
        return lap;
    }

    int answer_asks() {
        int asks = 0;
        for (; const auto shard = retention.next_to_ask(); ++asks) {
            if (ignore_once.erase(*shard) != 0) continue;
            answers.emplace_back(position.index + writes_until_answer, *shard);
        }
        for (; !answers.empty() && answers.front().first <= position.index; answers.pop_front()) {
            const ShardId shard = answers.front().second;
            retention.end_save(shard, retention.begin_save(shard, snapshot_bytes), position);
        }
        most_unanswered = std::max(most_unanswered, answers.size());
        return asks;
    }

    // They make the journal six times its target, and 80 of them are due in each lap of that.
    void settle_with_large_snapshots() {
        snapshot_bytes = 4 * writes_in_lap * write_bytes / shards;
        for (int count = 0; count < 20; ++count) run_lap(shards);
    }

    Retention retention{writes_in_lap * write_bytes};
    std::set<Serial> segments;
    Serial serial = 0;
    Position position{Term{1}, {}};
    std::uint64_t snapshot_bytes = 10;
    std::uint64_t unasked_bytes = 0;  // What shard 0 saves after every tenth write.
    std::set<ShardId> ignore_once;
    bool gives_way = false;
    std::uint64_t writes_until_answer = 0;
    std::deque<std::pair<LogIndex, ShardId>> answers;
    std::size_t most_unanswered = 0;
};

TEST_F(RetentionTest, AShardThatSavesAgainAndAgainKeepsNoOtherFromItsTurn) {
    unasked_bytes = 20 * write_bytes;
    for (int count = 0; count < 6; ++count) EXPECT_LE(run_lap(shards).most_segments, 20) << count;
}

TEST_F(RetentionTest, EachShardIsAskedAboutOnceALapAndNeverInABurst) {
    for (int count = 0; count < 6; ++count) {
        const Lap lap = run_lap(shards);
        EXPECT_NEAR(lap.asks, shards, shards * 0.2);
        EXPECT_EQ(lap.most_asks_at_once, 1);
        EXPECT_LE(lap.most_segments, 18);
    }
}

TEST_F(RetentionTest, ShardsThatFellIdleDoNotSlowTheTrimmingOrGetAskedAgain) {
    run_lap(shards);
    EXPECT_LE(run_lap(1).most_segments, 20);
    run_lap(1);
    const Lap lap = run_lap(1);
    EXPECT_LE(lap.asks, 2);
    EXPECT_LE(lap.most_segments, 18);
}

TEST_F(RetentionTest, LargeSnapshotsAreAskedForLessOften) {
    snapshot_bytes = 4 * writes_in_lap * write_bytes / shards;
    for (int count = 0; count < 8; ++count) run_lap(shards);
    EXPECT_NEAR(run_lap(shards).asks, shards / 6.0, shards * 0.05);
}

TEST_F(RetentionTest, TheJournalShrinksAgainOnceSnapshotsAreSmall) {
    snapshot_bytes = 4 * writes_in_lap * write_bytes / shards;
    for (int count = 0; count < 8; ++count) run_lap(shards);
    EXPECT_GT(run_lap(shards).most_segments, 80);
    snapshot_bytes = 10;
    for (int count = 0; count < 3; ++count) run_lap(shards);
    EXPECT_LE(run_lap(shards).most_segments, 20);
}

TEST_F(RetentionTest, SnapshotsThatAreSlowToComeAreNotAskedForInBursts) {
    settle_with_large_snapshots();
    writes_until_answer = 90;  // At the pace for catching up, seven fall due meanwhile.
    for (int count = 0; count < 4; ++count) EXPECT_NEAR(run_lap(shards).asks, 80, 5);
    EXPECT_LE(most_unanswered, 7);
}

TEST_F(RetentionTest, ASnapshotAtHandIsWorthSavingOnlyInTheSecondHalfOfItsShardsLap) {
    settle_with_large_snapshots();
    int ripe = 0;
    for (ShardId shard = 0; shard < shards; ++shard) ripe += retention.is_ripe(shard) ? 1 : 0;
    EXPECT_NEAR(ripe, shards / 2.0, 20);
}

TEST_F(RetentionTest, SavesThatOtherBoxesBringAboutAreChargedInFull) {
    settle_with_large_snapshots();
    for (ShardId shard = 0, saved = 0; saved < 60; ++shard) {
        if (!retention.is_ripe(shard)) continue;
        retention.end_save(shard, retention.begin_save(shard, snapshot_bytes), position);
        ++saved;
    }
    EXPECT_LE(run_lap(shards).asks, 120 - 60);  // 120 are as large as what the journal has written.
}

TEST_F(RetentionTest, SnapshotsThatGaveWayClaimMoreAsTheJournalGrowsAndThenCatchUp) {
    settle_with_large_snapshots();
    EXPECT_LT(retention.least_share(), 0.05);
    gives_way = true;
    for (int count = 0; count < 3; ++count) run_lap(shards);
    EXPECT_NEAR(retention.least_share(), 0.5, 0.05);
    gives_way = false;
    const Lap lap = run_lap(shards);
    EXPECT_NEAR(lap.asks, 120, 5);
    EXPECT_EQ(lap.most_asks_at_once, 1);
    for (int count = 0; count < 6; ++count) run_lap(shards);
    EXPECT_LT(retention.least_share(), 0.05);
    EXPECT_NEAR(run_lap(shards).asks, 80, 5);
}

TEST_F(RetentionTest, ADiskThatIsShortOfRoomKeepsASmallerJournalAndAtLastCeasesToGiveWay) {
    retention.note_space(FreeSpace::tight);
    settle_with_large_snapshots();
    EXPECT_LE(run_lap(shards).most_segments, 70);  // With room it has 96.
    retention.note_space(FreeSpace::scarce);
    settle_with_large_snapshots();
    EXPECT_LE(run_lap(shards).most_segments, 36);
    EXPECT_EQ(retention.least_share(), 0);
    retention.note_space(FreeSpace::nearly_gone);
    EXPECT_EQ(retention.least_share(), 2);
}

TEST_F(RetentionTest, ALostRequestIsRepeated) {
    ignore_once = {7};
    for (int count = 0; count < 3; ++count) EXPECT_LE(run_lap(shards).most_segments, 24);
    EXPECT_TRUE(ignore_once.empty());
}

}  // namespace
}  // namespace tandem::storage
