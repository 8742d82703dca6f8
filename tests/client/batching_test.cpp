#include "client/batching.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace tandem::client {
namespace {

using namespace std::chrono_literals;

// A program that adds inputs and polls at a steady pace.
struct Poller {
    // Returns how many of the polls sent something.
    int run(int polls) {
        int sends = 0;
        for (; polls > 0; --polls, now += gap) {
            for (; !sent.empty() && sent.front() + round_trip <= now; sent.pop_front()) ++answers;
            queued.inputs += inputs_in_poll;
            queued.bytes += inputs_in_poll * input_bytes;
            if (now < batching.hold_until(now, queued, answers, sent.size() + queued.inputs)) continue;
            sent.insert(sent.end(), std::exchange(queued.inputs, 0), now);
            queued.bytes = 0;
            batching.on_sent(now);
            ++sends;
        }
        return sends;
    }
    int sends_in_100_polls() {
        run(400);
        return run(100);
    }

    Duration gap = 1ms;
    Duration round_trip = 60ms;
    std::size_t inputs_in_poll = 10;
    std::size_t input_bytes = 50;
    Batching batching{8ms};
    Batching::Queued queued;
    std::deque<Instant> sent;
    std::uint64_t answers = 0;
    Instant now{1h};
};

TEST(Batching, ABusyClientSendsAFewTimesInARoundTripAndAtLeastEveryLongestHold) {
    EXPECT_NEAR(Poller{.round_trip = 42ms}.sends_in_100_polls(), 20, 3);
    EXPECT_NEAR(Poller{.round_trip = 200ms}.sends_in_100_polls(), 12, 1);
}

TEST(Batching, AnyOtherSendsInEachPoll) {
    EXPECT_EQ(Poller{.round_trip = 4ms}.sends_in_100_polls(), 100);
    EXPECT_EQ(Poller{.round_trip = 24ms}.sends_in_100_polls(), 100);
    EXPECT_EQ((Poller{.gap = 2ms, .inputs_in_poll = 1}.sends_in_100_polls()), 100);
    EXPECT_EQ(Poller{.input_bytes = 4096}.sends_in_100_polls(), 100);
    EXPECT_EQ(Poller{.batching = Batching(0ms)}.sends_in_100_polls(), 100);
    EXPECT_EQ(Poller{.queued = {.has_other_calls = true}}.sends_in_100_polls(), 100);
}

TEST(Batching, AProgramThatPausesBetweenBurstsHasNothingHeld) {
    Poller poller{.inputs_in_poll = 100};
    for (int burst = 0; burst < 10; ++burst, poller.now += 20ms) EXPECT_EQ(poller.run(50), 50);
}

}  // namespace
}  // namespace tandem::client
