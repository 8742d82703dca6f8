#include "replication/long_beat.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tandem {
namespace {

using namespace std::chrono_literals;

// Lanes in three zones, whose steady clocks are up to an hour apart. Reports wait for up to 2 ms on their way.
struct DistantLanes {
    struct One {
        LongBeat beat;
        Duration clock_ahead{};
        std::uint64_t letters = 0;
    };

    explicit DistantLanes(std::size_t count) : lanes(count), living(count) {
        for (One& lane : lanes) lane.clock_ahead = Duration(random() % 3'600'000'000);
    }

    void run(Duration length) {
        for (const Instant end = now + length; now < end; now += 10ms) {
            for (std::size_t from = 0; from < living; ++from) end_beat(from);
        }
    }
    void end_beat(std::size_t from) {
        One& lane = lanes[from];
        lane.beat.note_commit(round_trip + work);
        lane.letters += letters_per_second / 100;
        const auto report = lane.beat.end_beat(now + lane.clock_ahead, {lane.letters, is_pressed}, lanes.size());
        for (std::size_t to = 0; report && to < living; ++to) {
            const Duration there_and_back = 3 * to / lanes.size() == 3 * from / lanes.size() ? Duration{} : round_trip;
            const Instant arrival = now + there_and_back / 2 + Duration(random() % 2000) + lanes[to].clock_ahead;
            lanes[to].beat.on({static_cast<BoxId>(from), 0}, *report, there_and_back, arrival);
        }
    }

    // That all living lanes have.
    Duration length() {
        const Duration first = lanes.front().beat.length(now + lanes.front().clock_ahead);
        for (const One& lane : std::span(lanes).first(living))
            EXPECT_EQ(lane.beat.length(now + lane.clock_ahead), first);
        return first;
    }
    // How far any lane's beats are from the first lane's.
    Duration spread() {
        const auto start_of = [&](One& lane) {
            return lane.beat.next(now + lane.clock_ahead).start - lane.clock_ahead;
        };
        const Duration beat = length();
        const Instant first = start_of(lanes.front());
        Duration furthest{};
        for (One& lane : std::span(lanes).first(living).subspan(1)) {
            const Duration apart = std::chrono::abs(start_of(lane) - first) % beat;
            furthest = std::max(furthest, std::min(apart, beat - apart));
        }
        return furthest;
    }

    std::mt19937_64 random{7};  // NOLINT(cert-msc*): the test is to be the same each time.
    std::vector<One> lanes;
    std::size_t living;
    Duration round_trip = 10ms;
    Duration work = 6ms;
    std::uint64_t letters_per_second = 50'000;
    bool is_pressed = false;
    Instant now{1h};
};

TEST(LongBeat, LanesWithUnlikeClocksFallIntoStepAndStayThereWhenAZoneDies) {
    DistantLanes cluster(48);
    cluster.run(2s);
    ASSERT_NE(cluster.length(), Duration{});
    EXPECT_LT(cluster.spread(), 1500us);

    const Duration before = cluster.length();
    cluster.living = 32;
    cluster.run(2s);
    EXPECT_EQ(cluster.length(), before);
    EXPECT_LT(cluster.spread(), 1500us);
}

TEST(LongBeat, WhatACommitLetsOutReachesEveryZoneByTheStartOfABeat) {
    for (const Duration round_trip : {4ms, 10ms, 30ms, 80ms}) {
        for (const std::size_t lanes : {9U, 48U}) {
            DistantLanes cluster(lanes);
            cluster.round_trip = round_trip;
            cluster.run(3s);
            const Duration beat = cluster.length();
            ASSERT_GE(beat, 10ms);
            EXPECT_LE(beat, 21ms);
            const LongBeat::Steps steps = cluster.lanes[0].beat.next(cluster.now);
            Duration released = steps.release - steps.start;
            while (released < round_trip + cluster.work - 1ms) released += beat;
            const Duration hop = (released + round_trip / 2) / beat * beat + beat;
            EXPECT_LE(hop, (round_trip * 3 / 2 + cluster.work + 3ms) * 9 / 8) << round_trip.count() << ' ' << lanes;
        }
    }
}

TEST(LongBeat, AClusterThatIsQuietOrCloseTogetherKeepsNone) {
    DistantLanes near(12);
    near.round_trip = 1ms;
    near.run(2s);
    EXPECT_EQ(near.length(), Duration{});

    DistantLanes far(12);
    far.run(2s);
    EXPECT_NE(far.length(), Duration{});
    far.letters_per_second = 1000;
    far.run(1s);
    EXPECT_EQ(far.length(), Duration{});
}

TEST(LongBeat, ItIsLongerWhileMostLanesArePressed) {
    DistantLanes cluster(9);
    cluster.run(2s);
    const Duration calm = cluster.length();
    cluster.is_pressed = true;
    cluster.run(1s);
    EXPECT_GT(cluster.length(), calm * 4 / 3);
    cluster.is_pressed = false;
    cluster.run(3s);
    EXPECT_EQ(cluster.length(), calm);
}

}  // namespace
}  // namespace tandem
