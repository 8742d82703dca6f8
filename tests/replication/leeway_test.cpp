#include "replication/repair/leeway.hpp"

#include <gtest/gtest.h>

namespace tandem {
namespace {

using namespace std::chrono_literals;

enum class Lane : std::uint8_t { calm, pressed };

class LeewayOfALane : public testing::Test {
protected:
    // What a sender that always has more gets, as a part of the modest rate.
    double send_for(Duration length, Lane lane) {
        constexpr std::size_t chunk = 10'000;
        std::size_t sent = 0;
        for (const Instant end = now + length; now < end;) {
            sweep(lane);
            for (; leeway.allows(Leeway::Use::sending); sent += chunk) leeway.spend(Leeway::Use::sending, chunk);
        }
        return static_cast<double>(sent) / static_cast<double>(tuning.repair_bytes_per_ms * (length / 1ms));
    }
    void sweep(Lane lane) {
        leeway.judge(lane == Lane::pressed, logged += logged_in_a_sweep, now += tuning.sweep_interval);
    }

    Tuning tuning;
    Leeway leeway{tuning};
    Instant now{1h};
    std::uint64_t logged = 0;
    std::uint64_t logged_in_a_sweep = 1;
};

TEST_F(LeewayOfALane, BeginsModestlyAndGrowsWhileItIsUsedUp) {
    EXPECT_NEAR(send_for(500ms, Lane::calm), 1.1, 0.1);
    send_for(10s, Lane::calm);
    EXPECT_GT(send_for(1s, Lane::calm), 10);
}

TEST_F(LeewayOfALane, SavesNothingUpForABurst) {
    for (int round = 0; round < 1000; ++round) sweep(Lane::calm);
    now += 1s;
    EXPECT_LT(send_for(100ms, Lane::calm), 1.5);
}

TEST_F(LeewayOfALane, FallsToItsLeastShareAtOnceAndIsSoonRegained) {
    send_for(10s, Lane::calm);
    send_for(200ms, Lane::pressed);
    EXPECT_NEAR(send_for(1s, Lane::pressed), 1.0 / 16, 0.01);
    send_for(1s, Lane::calm);
    EXPECT_GE(send_for(500ms, Lane::calm), 1);
}

TEST_F(LeewayOfALane, RisesToAHalfWhileThePressureLasts) {
    EXPECT_LT(send_for(5s, Lane::pressed), 1.0 / 8);
    send_for(10s, Lane::pressed);
    EXPECT_NEAR(send_for(60s, Lane::pressed), 0.5, 0.01);
}

TEST_F(LeewayOfALane, RisesTooWhileThePressureComesAndGoes) {
    double rate = 0;
    for (int round = 0; round < 100; ++round) {
        send_for(100ms, Lane::pressed);
        rate = send_for(200ms, Lane::calm);
    }
    EXPECT_NEAR(rate, 0.5, 0.05);
}

TEST_F(LeewayOfALane, KeepsUpWithAnEighthOfTheLogHoweverLongItIsPressed) {
    logged_in_a_sweep = 6 * tuning.repair_bytes_per_ms * (tuning.sweep_interval / 1ms);
    EXPECT_NEAR(send_for(60s, Lane::pressed), 0.75, 0.01);
}

TEST_F(LeewayOfALane, PutsABeginningOffOnlyForSoLong) {
    const Instant asked = now;
    send_for(tuning.repair_yields_for / 2, Lane::pressed);
    EXPECT_FALSE(leeway.lets_begin(asked));
    send_for(tuning.repair_yields_for / 2, Lane::pressed);
    EXPECT_TRUE(leeway.lets_begin(asked));
    EXPECT_FALSE(leeway.lets_begin(now));
    send_for(1s, Lane::calm);
    EXPECT_TRUE(leeway.lets_begin(now));
}

TEST_F(LeewayOfALane, HasNoBoundWhileNothingIsLogged) {
    logged_in_a_sweep = 0;
    sweep(Lane::calm);
    leeway.spend(Leeway::Use::fetching, 1U << 30U);
    EXPECT_TRUE(leeway.allows(Leeway::Use::fetching));
}

}  // namespace
}  // namespace tandem
