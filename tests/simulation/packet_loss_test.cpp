// A box that loses packets is taken out and kept out, unless the cluster cannot do without it.
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

constexpr Weather lossy{.loss = 0.2};

// The box is never silent for long enough to be accused, so only its losses can tell against it.
Options slow_to_accuse(Options options) {
    options.cluster_tuning.silence = 3s;
    options.cluster_tuning.out_of_touch = 3s;
    return options;
}

TEST_P(EitherWay, ALossyBoxGoesOnceAndReturnsWhenItsLinksAreSound) {
    Story story(slow_to_accuse(boxes(5)), {.cells = 40, .gap = 20ms});
    Cluster& cluster = story.cluster;
    story.workload.start();
    cluster.network().set_weather(3, lossy);
    cluster.run_for(30s);
    EXPECT_THAT(story.boxes_ever_down(), testing::ElementsAre(3));
    EXPECT_FALSE(cluster.map().boxes[3].serves());
    EXPECT_EQ(cluster.map().failovers, 1);
    const std::uint64_t copied = cluster.bytes_copied();
    cluster.network().heal_all();
    EXPECT_TRUE(cluster.run_until([&] { return cluster.map().boxes[3].serves(); }, 5s));
    story.finish();
    EXPECT_LE(copied, story.bytes_of_share(3));
}

// Only one link is given a large packet, and that alone would tell against the sound end as much as the sick one.
TEST(LargePackets, TheBoxThatLosesThemIsFoundByItsOtherLinks) {
    for (const bool is_sender_sick : {true, false}) {
        Story story(with_boxes(5));
        const std::string name(2000, 'x');
        const BoxId receiver = story.cluster.primary_of(name).value_or(0);
        const auto sender = static_cast<BoxId>((receiver + 1) % 5);
        const BoxId sick = is_sender_sick ? sender : receiver;
        story.cluster.network().set_weather(sick, {.loses_large_packets = true});
        story.client_at(sender).call(story.cluster.shard_of(name), request::Read{name}, [](const answer::Any&) {});
        story.cluster.run_for(2s);
        EXPECT_THAT(story.boxes_ever_down(), testing::ElementsAre(sick));
    }
}

TEST_P(EitherWay, TwoLossyBoxesOfFourSeldomTakeEachOthersPlace) {
    Story story(slow_to_accuse(boxes(4)), {.cells = 40, .gap = 20ms});
    story.workload.start();
    story.promise_no_pause();
    for (const BoxId box : {2, 3}) story.cluster.network().set_weather(box, lossy);
    story.cluster.run_for(30s);
    EXPECT_LE(story.cluster.map().failovers, 4);
    const std::uint64_t copied = story.cluster.bytes_copied();
    story.cluster.network().heal_all();
    story.finish();
    EXPECT_LE(copied, has_spare() ? 0 : 2 * story.bytes_of_share(3));
}

}  // namespace
}  // namespace tandem::sim
