// When a box that has failed often is let back in.
#include "base/box_ids.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

constexpr BoxId failing = 4;

// Its next wait is the longest.
void fail_often(Story& story, const std::function<void()>& fail, const std::function<void()>& recover) {
    Cluster& cluster = story.cluster;
    story.promise_no_pause();
    story.workload.start();
    do {
        ASSERT_TRUE(cluster.run_until([&] { return cluster.map().boxes[failing].serves() && cluster.healthy(); }));
        fail();
        ASSERT_TRUE(cluster.run_until([&] { return !cluster.map().boxes[failing].serves(); }));
        recover();
    } while (cluster.map().boxes[failing].strikes < 8);
}

void crash_often(Story& story) {
    fail_often(
        story, [&] { story.cluster.crash(failing); }, [&] { story.cluster.start(failing); });
}

// Within its longest wait, and the time of the trouble.
bool returns_despite(Cluster& cluster, const std::function<void()>& trouble) {
    for (int round = 0; round < 6; ++round) {
        if (cluster.run_until([&] { return cluster.map().boxes[failing].serves(); }, 8s)) return true;
        trouble();
    }
    return false;
}

constexpr Load light{.gap = 200ms};

TEST(Probation, GoesOnThroughPausesOfEveryBox) {
    Story story(with_boxes(5), light);
    crash_often(story);
    EXPECT_TRUE(returns_despite(story.cluster, [&] {
        for (const BoxId box : box_ids(5)) story.cluster.pause(box, 1s + box * 100ms);
    }));
}

TEST(Probation, GoesOnThroughOutagesOfTheWholeNetwork) {
    Story story(with_boxes(5), light);
    Cluster& cluster = story.cluster;
    crash_often(story);
    EXPECT_TRUE(returns_despite(cluster, [&] {
        for (const BoxId box : box_ids(5)) cluster.partition({box});
        cluster.run_for(900ms);
        for (const BoxId box : box_ids(5)) cluster.reconnect(box);
    }));
}

TEST(Probation, GoesOnThroughStallsOfEveryDisk) {
    Story story(with_boxes(5), light);
    Cluster& cluster = story.cluster;
    fail_often(
        story, [&] { cluster.set_disk_stuck(failing, true); }, [&] { cluster.set_disk_stuck(failing, false); });
    EXPECT_TRUE(returns_despite(cluster, [&] {
        for (const BoxId box : box_ids(5)) cluster.set_disk_stuck(box, true);
        cluster.run_for(1s);
        for (const BoxId box : box_ids(5)) cluster.set_disk_stuck(box, false);
    }));
}

TEST(Probation, BeginsAgainAtEachPauseOfThatBoxAlone) {
    Story story(with_boxes(5), light);
    crash_often(story);
    EXPECT_FALSE(returns_despite(story.cluster, [&] { story.cluster.pause(failing, 1s); }));
}

}  // namespace
}  // namespace tandem::sim
