#include "replication/beat_vote.hpp"

#include <gtest/gtest.h>

namespace tandem {
namespace {

using namespace std::chrono_literals;

constexpr Duration shortest = 4500us;

// Lanes on the beat whose commits all take the same time.
struct Lanes {
    void run(Duration length, Duration commit_takes) {
        for (const WallTime end = wall + length; wall < end;) {
            const Duration beat = lanes.front().beat(shortest, wall);
            const Instant start(wall.time_since_epoch());
            for (BeatVote& lane : lanes) {
                lane.beat(shortest, wall);
                lane.watch(0, LogIndex{1}, start);
                lane.look(commit_takes <= beat * 5 / 6 && &lane != always_late, start + beat * 5 / 6);
                const std::optional<peer::BeatReport> report = lane.end_beat(wall);
                lane.look(true, start + commit_takes);
                for (BeatVote& other : lanes) {
                    if (report && &other != deaf) other.on(*report);
                }
            }
            wall += beat;
        }
    }
    Duration beat_of(std::size_t lane) { return lanes[lane].beat(shortest, wall); }

    std::vector<BeatVote> lanes{5};
    const BeatVote* deaf = nullptr;
    const BeatVote* always_late = nullptr;
    WallTime wall{1'800'000'000s};
};

TEST(BeatVote, TheBeatGrowsUntilACommitFitsAndShrinksAgain) {
    Lanes cluster;
    cluster.run(2s, 3ms);
    EXPECT_EQ(cluster.beat_of(0), shortest);
    cluster.run(2s, 6ms);
    EXPECT_GT(cluster.beat_of(0), 6700us);
    EXPECT_LT(cluster.beat_of(0), 8200us);
    for (std::size_t lane = 1; lane < 5; ++lane) EXPECT_EQ(cluster.beat_of(lane), cluster.beat_of(0));
    cluster.run(6s, 3ms);
    EXPECT_EQ(cluster.beat_of(0), shortest);
}

TEST(BeatVote, OneLateLaneInFiveDoesNotLengthenTheBeatForAll) {
    Lanes cluster;
    cluster.always_late = &cluster.lanes[2];
    cluster.run(3s, 3ms);
    EXPECT_EQ(cluster.beat_of(0), shortest);
}

TEST(BeatVote, CommitsThatNoBeatCouldHoldLeaveItShortForAMinute) {
    Lanes cluster;
    cluster.run(3s, 8500us);
    for (int second = 0; second < 50; ++second) {
        ASSERT_EQ(cluster.beat_of(0), shortest);
        cluster.run(1s, 8500us);
    }
    cluster.run(15s, 6ms);
    EXPECT_GT(cluster.beat_of(0), 6700us);
}

TEST(BeatVote, ALaneThatHasMissedReportsIsBackInStepAfterOneRound) {
    Lanes cluster;
    cluster.deaf = &cluster.lanes[3];
    cluster.run(2s, 6ms);
    ASSERT_NE(cluster.beat_of(3), cluster.beat_of(0));
    cluster.deaf = nullptr;
    cluster.run(2 * BeatVote::round, 6ms);
    EXPECT_EQ(cluster.beat_of(3), cluster.beat_of(0));
}

}  // namespace
}  // namespace tandem
