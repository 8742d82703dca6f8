// Open bugs in how soon a cluster gets over its faults. Each test asserts what should hold, and fails.
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

TEST(KnownBugSickBoxes, OneThatLosesOnlyLargePacketsStaysOut) {
    Story story(with_boxes(5), {.cells = 40, .gap = 20ms, .ballast = 2000});
    Cluster& cluster = story.cluster;
    story.workload.start();
    cluster.run_for(1s);
    cluster.network().set_weather(3, {.loses_large_packets = true});
    ASSERT_TRUE(cluster.run_until([&] { return !cluster.map().boxes[3].serves(); }));
    EXPECT_FALSE(cluster.run_until([&] { return cluster.map().boxes[3].serves(); }, 10s));
}

// A change in the product's timing may lead this seed elsewhere.
TEST(KnownBugSickBoxes, TheSoundEndOfALossyLinkIsNotReplaced) {
    EXPECT_THAT(run_trial(1667).problems, testing::IsEmpty());
}

}  // namespace
}  // namespace tandem::sim
