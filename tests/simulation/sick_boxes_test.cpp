// Boxes that are sick and not dead. Their shards and clients go on without waiting for a verdict, or for a right one.
#include "base/box_ids.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

// Every box has a client, and the first input to each cell is a large packet.
constexpr Load on_every_box{.cells = 100, .clients = 5, .gap = 10ms, .ballast = 2000};

void start_on_every_box(Story& story) {
    for (const BoxId box : box_ids(5)) story.workload.client(box).reconnect(box);
    story.workload.start();
    story.cluster.run_for(1500ms);
}

Duration longest_wait_with(const std::function<void(Cluster&, BoxId)>& sickness, bool another_dies) {
    Story story(with_spares(2, with_boxes(5)), on_every_box);
    start_on_every_box(story);
    const auto sick = static_cast<BoxId>(story.cluster.world().random().below(5));
    if (another_dies) story.cluster.power_off((sick + 2) % 5);
    sickness(story.cluster, sick);
    story.cluster.run_for(2s);
    story.cluster.end_faults();
    return story.finish();
}

void expect_short_waits(const std::function<void(Cluster&, BoxId)>& sickness, Duration alone) {
    EXPECT_LT(longest_wait_with(sickness, /*another_dies=*/false), alone);
    EXPECT_LT(longest_wait_with(sickness, /*another_dies=*/true), 800ms);
}

TEST(SickBoxes, OneThatIsCutOffSendsItsClientsAway) {
    const ExpectRarePath rare_path("a lane with bad links stands aside");
    expect_short_waits([](Cluster& cluster, BoxId box) { cluster.partition({box}); }, 250ms);
}

TEST(SickBoxes, ALossyOneStandsAside) {
    expect_short_waits([](Cluster& cluster, BoxId box) { cluster.network().set_weather(box, {.loss = 0.3}); }, 250ms);
}

TEST(SickBoxes, OneThatLosesOnlyLargePacketsStandsAside) {
    expect_short_waits(
        [](Cluster& cluster, BoxId box) { cluster.network().set_weather(box, {.loses_large_packets = true}); }, 500ms);
}

TEST(SickBoxes, AStuckNodeHandsItsShardsOver) {
    expect_short_waits(
        [](Cluster& cluster, BoxId box) { cluster.host(box)->lane(0).node(0).pause_until(cluster.world().now() + 3s); },
        300ms);
}

TEST(SickBoxes, OneThatLosesOnlyLargePacketsStaysOut) {
    Story story(with_boxes(5), {.cells = 40, .gap = 20ms, .ballast = 2000});
    Cluster& cluster = story.cluster;
    story.workload.start();
    cluster.run_for(1s);
    cluster.network().set_weather(3, {.loses_large_packets = true});
    ASSERT_TRUE(cluster.run_until([&] { return !cluster.map().boxes[3].serves(); }));
    EXPECT_FALSE(cluster.run_until([&] { return cluster.map().boxes[3].serves(); }, 10s));
    cluster.network().heal_all();
    EXPECT_TRUE(cluster.run_until([&] { return cluster.map().boxes[3].serves(); }, 5s));
}

// Three boxes have lately come and gone, so a silence gets a late verdict. The last of them still tells of its stalls.
TEST_P(EitherWay, NoSoundBoxIsBlamedBesideADeadBoxAndOneThatLosesLargePackets) {
    for (const Duration between : {100ms, 400ms}) {
        Story story(boxes(5), on_every_box);
        Cluster& cluster = story.cluster;
        start_on_every_box(story);
        for (const BoxId box : {3, 0, 4, 4}) {
            cluster.pause(box, 1200ms);
            cluster.run_for(1300ms);
            ASSERT_TRUE(cluster.run_until([&] { return cluster.map().boxes[box].serves() && cluster.at_rest(); }));
        }
        for (int flap = 0; flap < 4 && has_spare(); ++flap) {
            cluster.partition({4});
            cluster.run_for(350ms);
            cluster.network().heal_all();
            cluster.run_for(400ms);
        }
        ASSERT_TRUE(cluster.run_until([&] { return cluster.map().boxes[4].serves(); }));
        const std::uint32_t failovers = cluster.map().failovers;
        story.workload.history().excuse({}, cluster.world().now());
        cluster.power_off(1);
        cluster.run_for(between);
        cluster.network().set_weather(2, {.loses_large_packets = true});
        cluster.run_for(5s);
        EXPECT_EQ(cluster.map().failovers, failovers + 2);
        EXPECT_FALSE(cluster.map().boxes[2].serves());
        cluster.end_faults();
        EXPECT_LT(story.finish(), 1s);
    }
}

// A change in the product's timing may lead this seed elsewhere.
TEST(SickBoxes, TheSoundEndOfALossyLinkIsNotReplaced) {
    EXPECT_THAT(run_trial(1667).problems, testing::IsEmpty());
}

TEST(SickBoxes, NoneStaysAsideWhenTheWholeNetworkIsLossy) {
    Story story(with_spares(2, with_boxes(5)), on_every_box);
    Cluster& cluster = story.cluster;
    story.promise_no_pause();
    start_on_every_box(story);
    for (const BoxId box : box_ids(5)) cluster.network().set_weather(box, {.loss = 0.02});
    cluster.run_for(1500ms);
    for (int look = 0; look < 100; ++look) {
        cluster.run_for(50ms);
        EXPECT_GE(std::ranges::count_if(box_ids(5), [&](BoxId box) { return cluster.host(box)->may_serve(); }), 3);
    }
}

TEST(SickBoxes, NoneStandsAsideForPartnersThatOnlyPause) {
    Story story(with_spares(2, with_boxes(5)), on_every_box);
    start_on_every_box(story);
    for (BoxId box = 1; box < 5; ++box) story.cluster.pause(box, 700ms);
    EXPECT_FALSE(story.cluster.run_until([&] { return !story.cluster.host(0)->may_serve(); }, 1s));
}

// No stall ever gets a verdict.
Options blind_to_stalls(BoxId boxes) {
    Options options = with_spares(1, with_boxes(boxes));
    options.cluster_tuning.stall = options.cluster_tuning.longest_stall = 1h;
    return options;
}

TEST(SickBoxes, AStuckDiskGivesUpItsPrimariesThoughItIsNotBlamed) {
    Story story(blind_to_stalls(5), on_every_box);
    start_on_every_box(story);
    const BoxId sick = story.member(0);
    story.cluster.set_disk_stuck(sick, true);
    story.workload.send(story.workload.client(0), story.cell);
    story.cluster.run_for(1s);
    EXPECT_NE(story.member(0), sick);
    EXPECT_THAT(story.boxes_ever_down(), testing::IsEmpty());
}

TEST(StuckShards, GetAJoinerThoughNoBoxIsBlamed) {
    const ExpectRarePath rare_path("map: a shard that cannot commit gets a joiner");
    Story story(blind_to_stalls(5), on_every_box);
    start_on_every_box(story);
    story.cluster.power_off(4);
    story.cluster.run_for(1s);
    story.cluster.host(3)->lane(0).store().set_stuck(true);
    story.cluster.run_for(4s);
    EXPECT_THAT(story.boxes_ever_down(), testing::ElementsAre(4));
    story.cluster.end_faults();
    EXPECT_LT(story.finish(), 1s);
}

TEST(StuckShards, GetBackAMemberThatIsOnProbation) {
    Options options = blind_to_stalls(4);
    options.cluster_tuning.probation = 10s;
    Story story(options, {.cells = 100, .gap = 10ms});
    Cluster& cluster = story.cluster;
    story.workload.start();
    for (int strike = 0; strike < 2; ++strike) {
        cluster.pause(3, 500ms);
        cluster.run_for(1500ms);
    }
    ASSERT_FALSE(cluster.map().boxes[3].serves());
    cluster.host(2)->lane(0).store().set_stuck(true);
    cluster.run_for(4s);
    EXPECT_TRUE(cluster.map().boxes[3].serves());
    cluster.end_faults();
    EXPECT_LT(story.finish(), 1s);
}

}  // namespace
}  // namespace tandem::sim
