// Open bugs in how soon a cluster gets over its faults. Each test asserts what should hold, and fails.
#include "base/box_ids.hpp"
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

TEST(KnownBugRepair, OneSlowDiskDoesNotProlongABlackout) {
    Options options = with_boxes(5);
    options.shards = 200;
    Story story(options);
    Cluster& cluster = story.cluster;
    for (const BoxId box : box_ids(5)) cluster.power_off(box);
    cluster.end_faults();
    cluster.host(3)->slow_disk_down(800ms);
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.healthy(); }, 5s));
}

}  // namespace
}  // namespace tandem::sim
