// A box that loses packets is taken out and kept out, unless the cluster cannot do without it.
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

constexpr Weather lossy{.loss = 0.2};

// The box is never silent for long enough to be accused, so only its losses can tell against it.
Options slow_to_accuse(BoxId boxes) {
    Options options = with_boxes(boxes);
    options.cluster_tuning.silence = 3s;
    options.cluster_tuning.out_of_touch = 3s;
    return options;
}

TEST(PacketLoss, ABoxGoesOnceAndReturnsWhenItsLinksAreSound) {
    Story story(slow_to_accuse(5), {.cells = 40, .gap = 20ms});
    Cluster& cluster = story.cluster;
    story.workload.start();
    cluster.network().set_weather(3, lossy);
    cluster.run_for(30s);
    EXPECT_THAT(story.boxes_ever_down(), testing::ElementsAre(3));
    EXPECT_FALSE(cluster.map().boxes[3].serves());
    EXPECT_EQ(cluster.map().failovers, 1);
    cluster.network().heal_all();
    EXPECT_TRUE(cluster.run_until([&] { return cluster.map().boxes[3].serves(); }, 5s));
    story.finish();
}

TEST(PacketLoss, TwoOfFourBoxesDoNotTakeEachOthersPlace) {
    Story story(slow_to_accuse(4), {.cells = 40, .gap = 20ms});
    story.workload.start();
    story.promise_no_pause();
    for (const BoxId box : {2, 3}) story.cluster.network().set_weather(box, lossy);
    story.cluster.run_for(30s);
    EXPECT_LE(story.cluster.map().failovers, 4);
    story.cluster.network().heal_all();
    story.finish();
}

}  // namespace
}  // namespace tandem::sim
