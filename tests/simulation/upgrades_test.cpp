// Boxes that restart with another program. Every simulated box runs this code, and only says that it is another.
#include "base/box_ids.hpp"
#include "base/rare.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

using testing::HasSubstr;

void restart_with(Story& story, BoxId box, Protocol protocol) {
    story.cluster.crash(box);
    story.cluster.machine(box).protocol = protocol;
    story.cluster.start(box);
    story.cluster.run_for(500ms);
}

TEST(Upgrade, WaitsForEveryBoxAndThenAdmitsNoOlderOne) {
    constexpr Protocol next = newest_protocol + 1;
    Story story(with_boxes(5), busy);
    Cluster& cluster = story.cluster;
    story.workload.start();
    for (const BoxId box : box_ids(5)) {
        if (box != 0) {
            EXPECT_THAT(cluster.change(change::Upgrade{}).value_or(""), HasSubstr("b4"));
        }
        restart_with(story, box, next);
        story.settle();
    }
    restart_with(story, 2, newest_protocol);
    story.settle();
    EXPECT_THAT(cluster.change(change::Upgrade{}).value_or(""), HasSubstr("b2"));
    EXPECT_EQ(cluster.map().protocol, newest_protocol);

    restart_with(story, 2, next);
    EXPECT_EQ(cluster.change(change::Upgrade{}), std::nullopt);
    EXPECT_EQ(cluster.map().protocol, next);
    for (const Protocol unfit : {newest_protocol, next + 2}) {
        restart_with(story, 3, unfit);
        cluster.run_for(2s);
        EXPECT_FALSE(cluster.map().boxes[3].serves());
    }
    restart_with(story, 3, next);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.at_rest() && cluster.map().boxes[3].serves(); }));
}

TEST(Upgrade, OutlastsABlackoutBetweenSplits) {
    const auto short_events = [] { return rare_paths_taken()["a shard is told only of the new splits"]; };
    Options options = with_boxes(5);
    options.protocol = oldest_protocol;
    Story story(options, busy);
    Cluster& cluster = story.cluster;
    const auto split_to = [&](std::uint32_t shards) {
        ASSERT_EQ(cluster.change(change::SplitShards{shards}), std::nullopt);
        ASSERT_TRUE(cluster.run_until([&] { return cluster.map().shard_count() == shards && cluster.at_rest(); }));
    };
    story.promise_no_pause();
    story.workload.start();
    split_to(25);
    EXPECT_EQ(cluster.map().protocol, oldest_protocol);

    ASSERT_EQ(cluster.change(change::Upgrade{}), std::nullopt);
    const std::uint64_t before = short_events();
    split_to(30);
    EXPECT_GT(short_events(), before);
    for (const BoxId box : box_ids(5)) cluster.power_off(box);
    cluster.end_faults();
    story.settle();
    split_to(35);
    EXPECT_EQ(cluster.map().protocol, newest_protocol);
    EXPECT_THAT(cluster.alerts(), testing::IsEmpty());
}

TEST(Upgrade, AProgramThatIsTwoAheadNeverServes) {
    constexpr Protocol two_ahead = newest_protocol + 2;
    Story story(with_boxes(5), busy);
    Cluster& cluster = story.cluster;
    story.workload.start();
    restart_with(story, 0, two_ahead);
    cluster.run_for(3s);
    EXPECT_EQ(cluster.map().protocol, newest_protocol);
    EXPECT_FALSE(cluster.map().boxes[0].serves());

    restart_with(story, 0, newest_protocol);
    story.settle();
}

}  // namespace
}  // namespace tandem::sim
