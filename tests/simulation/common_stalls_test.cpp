// Machines on which everything stalls now and then, as it does where tests share processors and a disk.
#include "base/box_ids.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

// The boxes tell of a stall for half a second after its end, so at some moment only the last two still do.
TEST(CommonStall, CondemnsNoDiskAtCoordinatorsThatSleptThroughIt) {
    for (const Duration length : {2s, 5s}) {
        for (Duration oversleep = 200ms; oversleep < 700ms; oversleep += 100ms) {
            Story story(with_boxes(5), busy);
            Cluster& cluster = story.cluster;
            story.promise_no_pause();
            story.workload.start();
            cluster.run_for(200ms);
            for (const BoxId box : box_ids(5)) cluster.set_disk_stuck(box, true);
            for (const BoxId box : box_ids(3)) cluster.pause(box, length + oversleep);
            cluster.run_for(length);
            for (const BoxId box : box_ids(5)) {
                cluster.set_disk_stuck(box, false);
                cluster.run_for(50ms);
            }
            cluster.run_for(1500ms);
            EXPECT_THAT(story.boxes_ever_down(), testing::IsSubsetOf({0, 1, 2})) << seconds(length + oversleep);
        }
    }
}

// Meanwhile any box may pause for long enough to be taken down.
void limp_for(Cluster& cluster, Duration length) {
    for (Duration done{}; done < length; done += 50ms) {
        for (const BoxId box : box_ids(cluster.box_count())) {
            if (cluster.world().random().chance(0.04))
                cluster.pause(box, cluster.world().random().between(50ms, 1500ms));
        }
        cluster.run_for(50ms);
    }
}

TEST(CommonStall, ABlackoutWithAnEmptyAndAnOldDiskEndsThoughBoxesComeAndGo) {
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
        SCOPED_TRACE(seed);
        Story story(with_boxes(5, seed));
        Cluster& cluster = story.cluster;
        const auto limp = [&] { limp_for(cluster, cluster.world().random().between(50ms, 2500ms)); };
        story.promise_no_pause();
        story.workload.start();
        limp();
        cluster.crash(1);
        const Disk old_disk = cluster.machine(1).disk;
        cluster.start(1);
        limp();
        for (const BoxId box : box_ids(5)) cluster.power_off(box);
        cluster.machine(0).disk = {};
        cluster.machine(1).disk = old_disk;
        for (const BoxId box : box_ids(4)) cluster.start(box);
        limp();
        cluster.start(4);
        limp();
        story.settle();
    }
}

}  // namespace
}  // namespace tandem::sim
