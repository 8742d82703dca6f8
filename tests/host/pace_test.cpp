#include "host/pace.hpp"

#include <gtest/gtest.h>

namespace tandem {
namespace {

using namespace std::chrono_literals;

void run_cycles(Pace& pace, std::uint64_t wakeups, Duration work, std::uint64_t letters = 0) {
    for (int cycle = 0; cycle < 100; ++cycle) pace.note({2ms, work, wakeups, letters});
}

TEST(Pace, AnIdleLaneNeverWaitsEvenAfterABurst) {
    Pace pace;
    pace.note({.length = 2ms, .cpu_time = 20ms, .wakeups = 500, .letters = 100'000});
    EXPECT_FALSE(pace.keeps_the_beat());
    run_cycles(pace, 2, 50us);
    EXPECT_EQ(pace.rest(), 0us);
}

TEST(Pace, ALaneThatWritesToManyPeersKeepsTheBeat) {
    Pace pace;
    run_cycles(pace, 6, 200us);
    EXPECT_LT(pace.rest(), 500us);
    run_cycles(pace, 18, 500us);  // The row and the column of a hundred boxes.
    EXPECT_TRUE(pace.keeps_the_beat());
}

TEST(Pace, ALaneWithFewPeersKeepsTheBeatWhileItPassesOnManyLetters) {
    Pace pace;
    run_cycles(pace, 6, 200us, 30);
    EXPECT_FALSE(pace.keeps_the_beat());
    run_cycles(pace, 6, 200us, 60);
    EXPECT_TRUE(pace.keeps_the_beat());
    run_cycles(pace, 6, 200us, 30);
    EXPECT_TRUE(pace.keeps_the_beat());
    run_cycles(pace, 6, 200us, 10);
    EXPECT_FALSE(pace.keeps_the_beat());
}

TEST(Pace, ASmallClusterHasAShorterBeat) {
    Pace pace;
    for (const auto& [lanes, beat] : {std::pair(3, 4500us), {10, 4500us}, {20, 7500us}, {25, 9000us}, {400, 9000us}}) {
        pace.set_cluster_size(lanes);
        EXPECT_EQ(pace.cycle_length(), beat);
    }
}

TEST(Pace, AStarvedLaneStretchesTheBeatAsFarAsItsClustersSizeCallsFor) {
    for (const auto& [lanes, longest] : {std::pair(5, 4500us), {25, 9000us}, {50, 18'000us}, {4000, 72'000us}}) {
        Pace pace;
        pace.set_cluster_size(lanes);
        for (int look = 0; look < 10; ++look) pace.note_starvation(0.9);
        EXPECT_EQ(pace.beat(), longest);
        EXPECT_EQ(pace.keeps_the_beat(), lanes > 25);
    }
}

TEST(Pace, AStretchedBeatEndsWithAStepForRelaying) {
    Pace pace;
    pace.set_cluster_size(400);
    EXPECT_FALSE(pace.next_beat(Instant{9s}, WallTime{9s}).relay_step);
    for (int look = 0; look < 10; ++look) pace.note_starvation(0.5);
    ASSERT_EQ(pace.beat(), 36ms);
    const Pace::Beat beat = pace.next_beat(Instant{18s}, WallTime{18s});
    EXPECT_GT(beat.relay_step, beat.release_step);
    EXPECT_LT(beat.relay_step, beat.start + 36ms);
}

TEST(Pace, AStretchedBeatShrinksOnlyOnceTheLaneHasLongHadItsCore) {
    Pace pace;
    pace.set_cluster_size(400);
    for (int look = 0; look < 2; ++look) pace.note_starvation(0.6);
    for (int look = 0; look < 40; ++look) pace.note_starvation(look % 4 == 0 ? 0.2 : 0.0);
    EXPECT_EQ(pace.beat(), 18ms);
    for (int look = 0; look < 16; ++look) pace.note_starvation(0.0);
    EXPECT_EQ(pace.beat(), 9ms);
    EXPECT_FALSE(pace.keeps_the_beat());
}

TEST(Pace, AStrainedLaneTakesTwoBeatsForACycleUntilTheStrainEnds) {
    Pace pace;
    Instant now{5s};
    const auto cycles_in_ten_beats = [&] {
        int cycles = 0;
        for (int count = 0; count < 10; ++count) {
            const Pace::Beat beat = pace.next_beat(now, WallTime{now.time_since_epoch()});
            EXPECT_EQ(beat.release_step - beat.start, 7500us);
            cycles += beat.ends_cycle ? 1 : 0;
            now = beat.release_step;
        }
        return cycles;
    };
    run_cycles(pace, 80, 3ms);
    ASSERT_TRUE(pace.keeps_the_beat());
    EXPECT_EQ(cycles_in_ten_beats(), 10);
    run_cycles(pace, 80, 8ms);
    EXPECT_EQ(cycles_in_ten_beats(), 5);
    run_cycles(pace, 80, 5ms);
    EXPECT_EQ(cycles_in_ten_beats(), 10);
}

TEST(Pace, LanesAgreeOnTheBeatWhateverTheirOwnClocksSay) {
    const Instant early{5s};
    const Instant late{900s};
    // A beat can be joined until its release step.
    EXPECT_EQ(Pace().next_beat(early, WallTime{7400us}).start, early - 7400us);
    EXPECT_EQ(Pace().next_beat(early, WallTime{7600us}).start, early + 1400us);
    EXPECT_EQ(Pace().next_beat(late, WallTime{8ms}).start, late + 1ms);
    EXPECT_EQ(Pace().next_beat(late, WallTime{10ms}).start, late - 1ms);
}

TEST(Pace, AClockThatSlipsBackBringsNoBeatTwice) {
    Pace pace;
    const Instant start{5s};
    EXPECT_EQ(pace.next_beat(start, WallTime{9ms}).start, start);
    EXPECT_EQ(pace.next_beat(start + 8ms, WallTime{16ms}).start, start + 10ms);
}

}  // namespace
}  // namespace tandem
