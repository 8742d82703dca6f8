#include "cluster/map/map_spread.hpp"

#include <gtest/gtest.h>

#include "coordination/placed_map.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

struct RightToServe : testing::Test {
    RightToServe() {
        roster.follow(map);
        spread.on_new_map(std::make_shared<Map>(map), now);
    }

    // Boxes 1 and 2 have this box's map, and box 3 has that one, or is silent.
    void hear_for(Duration length, std::optional<std::uint64_t> version_at_3) {
        for (const Instant end = now + length; now < end; now += 40ms) {
            for (const BoxId box : {1, 2, 3}) {
                if (box == 3 && !version_at_3) continue;
                roster.merge(box, {}, now);
                spread.on_heartbeat(box, box == 3 ? version_at_3.value_or(0) : map.version, now);
            }
            spread.tick(now);
        }
    }
    [[nodiscard]] bool serves() const { return now < spread.current_until(); }

    Map map = placed_map(5, 5);
    Roster roster{0, 5, ClusterTuning().out_of_touch};
    MapSpread spread{{}, roster};
    Instant now{1h};
};

TEST_F(RightToServe, LapsesWhileAMapThatWasHeardOfDoesNotCome) {
    hear_for(1s, map.version);
    hear_for(900ms, map.version + 1);
    EXPECT_TRUE(serves());
    hear_for(200ms, map.version + 1);
    EXPECT_FALSE(serves());
}

TEST_F(RightToServe, LastsThroughARunOfMapsThatEachComeLate) {
    hear_for(1s, map.version);
    for (int round = 0; round < 10; ++round) {
        hear_for(200ms, map.version + 1);
        hear_for(200ms, map.version + 2);
        EXPECT_TRUE(serves()) << round;
        ++map.version;
        spread.on_new_map(std::make_shared<Map>(map), now);
    }
}

TEST_F(RightToServe, ReturnsIfTheOnlyBoxWithALaterMapDies) {
    hear_for(2s, map.version + 1);
    hear_for(1100ms, std::nullopt);
    EXPECT_TRUE(serves());
}

}  // namespace
}  // namespace tandem
