#include "host/pace.hpp"

#include <gtest/gtest.h>

namespace tandem {
namespace {

using namespace std::chrono_literals;

void run_cycles(Pace& pace, std::uint64_t wakeups, Duration work) {
    for (int cycle = 0; cycle < 100; ++cycle) pace.note_cycle(wakeups, work);
}

Duration time_to_release(Pace pace) {
    const Pace::Beat beat = pace.next_beat({}, {});
    return beat.release_step - beat.start;
}

TEST(Pace, AnIdleLaneNeverWaitsEvenAfterABurst) {
    Pace pace;
    pace.note_cycle(500, 20ms);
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

TEST(Pace, AStrainedLaneHalvesItsBeatUntilTheStrainEnds) {
    Pace pace;
    run_cycles(pace, 80, 3ms);
    ASSERT_TRUE(pace.keeps_the_beat());
    const Duration usual = time_to_release(pace);
    run_cycles(pace, 80, 8ms);
    EXPECT_EQ(time_to_release(pace), 2 * usual);
    run_cycles(pace, 80, 5ms);
    EXPECT_EQ(time_to_release(pace), usual);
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
