// How quickly, and how rarely in error, boxes are taken down. All times are simulated, with the default timeouts.
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Detection, WithNoSpareASilentDeathIsHiddenInHalfASecondWhoeverDies) {
    for (std::uint64_t seed = 0; seed < 20; ++seed) {
        Story story(with_spares(0, with_boxes(25, seed)), busy);
        story.workload.start();
        story.cluster.run_for(story.cluster.world().random().between(300ms, 400ms));
        const std::array victims{story.cluster.host(0)->agent().coordinator().value_or(0),
                                 story.cluster.map_store().leader().value_or(0), story.member(0),
                                 story.workload.client(0).box()};
        story.cluster.power_off(victims.at(seed % victims.size()));
        story.cluster.run_for(600ms);
        EXPECT_LT(story.finish(), 500ms) << "seed " << seed;
        EXPECT_EQ(story.cluster.map().failovers, 1);
    }
}

TEST(Detection, TheCoordinatorAndItsDeputyDyingTogetherCostNoSecondTimeout) {
    Story story(with_boxes(12), busy);
    story.workload.start();
    story.cluster.power_off(0);
    story.cluster.power_off(1);
    story.cluster.run_for(1s);
    EXPECT_LT(story.finish(), 500ms);
    EXPECT_THAT(story.boxes_ever_down(), ElementsAre(0, 1));
}

TEST(Detection, OnceSeveralBoxesHaveComeBackOneMustBeAwayForASecond) {
    Story story(with_boxes(12), busy);
    story.workload.start();
    for (BoxId box = 4; box < 12; ++box) {
        story.cluster.pause(box, 600ms);
        story.cluster.run_for(1500ms);
    }
    EXPECT_THAT(story.boxes_ever_down(), ElementsAre(4, 5, 6));
    story.cluster.power_off(11);
    story.cluster.run_for(1200ms);
    EXPECT_FALSE(story.cluster.map().boxes[11].serves());
    EXPECT_EQ(story.cluster.bytes_copied(), 0);
    EXPECT_LT(story.finish(), 150ms);
}

TEST(Detection, AResetCountsAtOnce) {
    Story story(with_boxes(12));
    story.cluster.crash(11);
    story.cluster.run_for(30ms);
    EXPECT_THAT(story.boxes_ever_down(), ElementsAre(11));
}

TEST(Detection, ACrashAndAQuickRestartAreOneFailover) {
    for (Duration gap = 5ms; gap < 100ms; gap += 5ms) {
        Story story;
        story.cluster.crash(3);
        story.cluster.machine(3).disk = {};
        story.cluster.run_for(gap);
        story.cluster.start(3);
        story.cluster.run_for(1s);
        EXPECT_EQ(story.cluster.map().failovers, 1) << seconds(gap);
    }
}

TEST(Detection, LateAccusationsOfADeadHostSpareItsSuccessor) {
    for (std::uint64_t seed = 0; seed < 40; ++seed) {
        Options options = with_boxes(5, seed);
        options.wake_delay = 20ms;
        options.network_delay = 8ms;
        Story story(options);
        story.cluster.run_for(300ms);
        story.cluster.crash(3);
        story.cluster.run_for(static_cast<int>(seed) * 8ms);
        story.cluster.start(3);
        story.cluster.run_for(1s);
        EXPECT_EQ(story.cluster.map().failovers, 1) << "seed " << seed;
    }
}

TEST(Detection, ABoxThatRestartsWhileTheMapStoreIsDownCostsNoPartnerItsPlace) {
    for (BoxId box = 0; box < 5; ++box) {
        Options options = with_boxes(5);
        options.shards = 1;
        Story story(options);
        story.workload.start();
        story.cluster.map_store().set_down(true);
        story.cluster.crash(box);
        story.cluster.start(box);
        story.cluster.run_for(4s);
        story.cluster.map_store().set_down(false);
        story.cluster.run_for(1s);
        EXPECT_THAT(story.boxes_ever_down(), ElementsAre(box));
    }
}

TEST(Detection, StaysAsQuickWhileNearlyHalfTheBoxesDieInTurn) {
    Story story(with_boxes(45));
    for (BoxId box = 44; box > 23; --box) {
        story.cluster.power_off(box);
        story.cluster.run_for(300ms);
        EXPECT_FALSE(story.cluster.map().boxes[box].serves()) << box;
    }
}

TEST(Detection, ThreadsDescheduledForTensOfMillisecondsCauseNoFailover) {
    Story story(with_boxes(12));
    story.workload.start();
    World& world = story.cluster.world();
    for (int step = 0; step < 2000; ++step) {
        Host& host = *story.cluster.host(static_cast<BoxId>(step % 12));
        host.pause_until(world.now() + world.random().between(0ms, 90ms));
        story.cluster.run_for(10ms);
    }
    EXPECT_THAT(story.boxes_ever_down(), IsEmpty());
    story.finish();
}

TEST(Detection, AStallOfEveryBoxOrEveryDiskCondemnsNone) {
    Story story(with_boxes(12), busy);
    story.workload.start();
    for (BoxId box = 0; box < 12; ++box) story.cluster.pause(box, 2s + box * 5ms);
    story.cluster.run_for(4s);
    for (BoxId box = 0; box < 12; ++box) story.cluster.set_disk_stuck(box, true);
    story.cluster.run_for(2s);
    for (BoxId box = 0; box < 12; ++box) {
        story.cluster.set_disk_stuck(box, false);
        story.cluster.run_for(20ms);
    }
    story.cluster.run_for(2s);
    EXPECT_THAT(story.boxes_ever_down(), IsEmpty());
    story.finish();
}

TEST_P(EitherWay, EachFaultOfOneBoxIsHidden) {
    const std::map<std::string, std::function<void(Cluster&)>> faults{
        {"stuck disk", [](Cluster& cluster) { cluster.set_disk_stuck(0, true); }},
        {"stuck lane", [](Cluster& cluster) { cluster.host(0)->lane(0).pause_until(cluster.world().now() + 15s); }},
        {"pause", [](Cluster& cluster) { cluster.pause(0, 2s); }},
        {"cannot send",
         [](Cluster& cluster) {
             for (BoxId box = 1; box < 7; ++box) cluster.network().cut(0, box);
         }},
        {"cannot receive",
         [](Cluster& cluster) {
             for (BoxId box = 1; box < 7; ++box) cluster.network().cut(box, 0);
         }},
    };
    for (const auto& [name, inflict] : faults) {
        Story story(boxes(7), busy);
        for (std::size_t number = 0; number < 3; ++number) story.workload.client(number).reconnect(1 + number);
        story.workload.start();
        story.cluster.run_for(1s);
        inflict(story.cluster);
        story.cluster.run_for(3s);
        // A lane whose box still answers may only be busy, so its members wait for the map to drop it.
        const Duration with_spare = name == "stuck lane" ? 600ms : 250ms;
        EXPECT_LT(story.finish(), has_spare() ? with_spare : 1s) << name;
        EXPECT_THAT(story.boxes_ever_down(), ElementsAre(0)) << name;
    }
}

TEST_P(EitherWay, ASlowDiskCostsOnePauseAndStaysOutUntilItIsQuickAgain) {
    for (const Duration per_sync : {350ms, 800ms}) {
        for (BoxId slow = 0; slow < 4; ++slow) {
            SCOPED_TRACE(fmt::format("b{}, {} s", slow, seconds(per_sync)));
            const bool is_busy = per_sync == 800ms ? slow == 3 : slow < 3;  // The others are lighter, to save time.
            Story story(boxes(5), is_busy ? busy : Load{.cells = 40, .gap = 15ms});
            Cluster& cluster = story.cluster;
            story.workload.start();
            cluster.host(slow)->slow_disk_down(per_sync);
            cluster.run_for(2500ms);
            if (!has_spare()) story.workload.history().excuse({}, cluster.world().now());
            EXPECT_THAT(story.boxes_ever_down(), ElementsAre(slow));
            cluster.run_for(37500ms);
            EXPECT_EQ(cluster.map().failovers, 1);
            EXPECT_FALSE(cluster.map().boxes[slow].serves());
            const std::uint64_t copied = cluster.bytes_copied();
            EXPECT_THAT(story.boxes_ever_down(), ElementsAre(slow));
            cluster.host(slow)->slow_disk_down({});
            EXPECT_TRUE(cluster.run_until([&] { return cluster.map().boxes[slow].serves(); }, 2s));
            EXPECT_LT(story.finish(), 100ms);
            EXPECT_LE(copied, story.bytes_of_share(slow));
        }
    }
}

TEST(Detection, ASlowDiskThatIsOutStillGivesItsFilesToARecovery) {
    Options options = with_boxes(5);
    options.shards = 200;
    Story story(options, busy);
    Cluster& cluster = story.cluster;
    story.workload.start();
    story.promise_no_pause();
    cluster.run_for(1s);
    for (BoxId box = 0; box < 5; ++box) cluster.power_off(box);
    for (BoxId box = 0; box < 5; ++box) cluster.start(box);
    cluster.host(3)->slow_disk_down(800ms);
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.healthy(); }));
    story.finish();
}

TEST(Detection, OneSlowDiskDoesNotProlongABlackout) {
    Options options = with_boxes(5);
    options.shards = 200;
    Story story(options);
    Cluster& cluster = story.cluster;
    const ExpectRarePath rare_path("a box votes before it has read its copy");
    for (BoxId box = 0; box < 5; ++box) cluster.power_off(box);
    cluster.end_faults();
    cluster.host(3)->slow_disk_down(800ms);
    cluster.run_for(1s);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.healthy(); }, 5s));
}

TEST(Detection, ASlowDiskIsReadOnceForEachShardAndRecoveriesTakeTurns) {
    Options options = with_boxes(5);
    options.shards = 200;
    Story story(options);
    Cluster& cluster = story.cluster;
    for (BoxId box = 0; box < 5; ++box) cluster.power_off(box);
    for (BoxId box = 0; box < 5; ++box) cluster.start(box);
    cluster.host(3)->slow_disk_down(800ms);
    cluster.run_for(1s);
    const auto shards_held =
        std::ranges::count_if(cluster.map().shards, [](const ShardPlan& plan) { return plan.names(3); });
    std::size_t most_reads = 0;
    EXPECT_TRUE(cluster.run_until([&] {
        most_reads = std::max(most_reads, cluster.host(3)->lane(0).store().reads_waiting());
        return cluster.healthy();
    }));
    EXPECT_GT(most_reads, 0);
    EXPECT_LE(most_reads, shards_held + 4 * Tuning{}.copies_at_once);
}

TEST(Detection, ADiskThatSticksInARecoveryHoldsUpOnlyTheShardsThatNeedIt) {
    Options options = with_boxes(5, 2);
    options.shards = 200;
    Story story(options);
    Cluster& cluster = story.cluster;
    const std::uint32_t founding = cluster.map().founding;
    for (BoxId box = 0; box < 5; ++box) cluster.power_off(box);
    for (BoxId box = 0; box < 5; ++box) cluster.start(box);
    for (const BoxId box : {3, 4}) cluster.host(box)->slow_disk_down(800ms);
    ASSERT_TRUE(cluster.run_until(
        [&] { return cluster.map().founding > founding && cluster.map().boxes[4].fault == BoxFault::stuck_disk; }));
    cluster.set_disk_stuck(4, true);
    const auto is_served = [](const ShardPlan& plan) { return epoch_of(plan.led) == plan.epoch || plan.lists(4); };
    EXPECT_TRUE(cluster.run_until([&] { return std::ranges::all_of(cluster.map().shards, is_served); }, 150s));
}

TEST(Detection, ASlowDiskThatIsOutComesBackIfTooFewAreLeft) {
    Story story(with_boxes(4), {.gap = 400ms});
    Cluster& cluster = story.cluster;
    story.workload.start();
    story.promise_no_pause();
    cluster.host(3)->slow_disk_down(800ms);
    cluster.run_for(5s);
    ASSERT_THAT(story.boxes_ever_down(), ElementsAre(3));
    cluster.power_off(1);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.healthy(); }));
    cluster.run_for(10s);
    EXPECT_EQ(cluster.map().failovers, 2);
    cluster.start(1);
    EXPECT_TRUE(cluster.run_until([&] { return !cluster.map().boxes[3].serves(); }, 20s));
    EXPECT_THAT(story.boxes_ever_down(), ElementsAre(1, 3));
}

TEST(Detection, ADiskThatTurnsSlowWhileItsBoxIsCopyingIsNotExcusedForLong) {
    Story story(with_boxes(5), busy);
    story.workload.start();
    story.cluster.crash(4);
    story.cluster.run_for(1s);
    story.cluster.start(4);
    ASSERT_TRUE(story.cluster.run_until([&] { return story.cluster.map().boxes[4].serves(); }));
    story.cluster.host(4)->slow_disk_down(1200ms);
    story.cluster.run_for(3500ms);
    EXPECT_EQ(story.cluster.map().boxes[4].fault, BoxFault::stuck_disk);
    story.cluster.run_for(10s);
    story.cluster.host(4)->slow_disk_down({});
    story.finish();
}

TEST(Detection, ADiskThatFailedOnceIsNotKeptOutByAnOccasionalSlowSync) {
    Story story(with_boxes(5), {.gap = 400ms});
    story.workload.start();
    story.cluster.set_disk_stuck(3, true);
    story.cluster.run_for(2s);
    story.cluster.set_disk_stuck(3, false);
    for (int round = 0; round < 12; ++round) {
        story.cluster.run_for(5s);
        story.cluster.host(3)->slow_disk_down(330ms);
        story.cluster.run_for(100ms);
        story.cluster.host(3)->slow_disk_down({});
    }
    EXPECT_EQ(story.cluster.map().failovers, 1);
    EXPECT_TRUE(story.cluster.map().boxes[3].serves());
    story.finish();
}

TEST(Detection, ABoxOnProbationTakesThePlaceOfAStuckOneAmongTheLastThree) {
    Story story(with_boxes(5), busy);
    story.workload.start();
    story.cluster.power_off(4);
    for (int strikes = 0; strikes < 7; ++strikes) {
        ASSERT_TRUE(story.cluster.run_until([&] { return story.cluster.map().boxes[3].serves(); }));
        story.cluster.pause(3, 500ms);
        story.cluster.run_for(1s);
    }
    ASSERT_FALSE(story.cluster.map().boxes[3].serves());
    story.cluster.set_disk_stuck(1, true);
    story.cluster.run_for(2500ms);
    EXPECT_FALSE(story.cluster.map().boxes[1].serves());
    EXPECT_TRUE(story.cluster.map().boxes[3].serves());
    story.cluster.set_disk_stuck(1, false);
    story.finish();
}

TEST(Detection, TwoDisksThatStickTogetherCostNoThirdBox) {
    for (std::uint64_t seed = 0; seed < 40; ++seed) {
        Options options = with_boxes(5, seed);
        options.shards = 2;
        options.network_delay = 8ms;
        Story story(options, busy);
        story.workload.start();
        story.cluster.run_for(story.cluster.world().random().between(600ms, 700ms));
        const std::array stuck{story.member(1), story.member(2)};
        for (const BoxId box : stuck) story.cluster.set_disk_stuck(box, true);
        story.cluster.run_for(1s);
        EXPECT_THAT(story.boxes_ever_down(), testing::UnorderedElementsAreArray(stuck)) << "seed " << seed;
    }
}

TEST_P(EitherWay, ADiskThatSticksWhileItsOnlyShardIsLoadedAgainIsHidden) {
    Options options = boxes(with_an_outsider());
    options.shards = 1;
    options.nodes_per_lane = 1;
    Story story(options);
    story.cluster.run_for(1s);
    const BoxId box = story.member(0);
    story.cluster.host(box)->lane(0).kill_node(0);
    story.cluster.set_disk_stuck(box, true);
    story.cluster.run_for(40ms);
    story.workload.send(story.client_at(story.outsider()), story.cell);
    story.cluster.run_for(1s);
    EXPECT_LT(story.finish(), has_spare() ? no_pause : 1s);
    EXPECT_THAT(story.boxes_ever_down(), ElementsAre(box));
}

TEST(Detection, ACutBetweenTwoBoxesTakesOneDownForAsLongAsItLasts) {
    Story story(with_boxes(25), {.cells = 200, .gap = 5ms});
    const BoxId one = story.member(0);
    const auto shares_a_shard = [&](BoxId box) {
        return std::ranges::any_of(story.cluster.map().shards, [&](const ShardPlan& plan) {
            return plan.find(one) != nullptr && plan.find(box) != nullptr;
        });
    };
    BoxId other = 0;
    while (shares_a_shard(other)) ++other;
    story.workload.start();
    story.cluster.network().cut(one, other);
    story.cluster.run_for(10s);
    EXPECT_EQ(story.cluster.map().failovers, 1);
    EXPECT_THAT(story.boxes_ever_down(), testing::IsSubsetOf({one, other}));

    story.cluster.network().heal_all();
    story.cluster.run_for(3s);
    EXPECT_TRUE(std::ranges::all_of(story.cluster.map().boxes, &Box::serves));
    story.finish();
}

TEST(Detection, TwoBoxesThatWereCutOffTogetherCondemnNobodyOnTheirReturn) {
    for (Duration length = 950ms; length < 1100ms; length += 1ms) {
        Story story(with_boxes(5, static_cast<std::uint64_t>(length.count())));
        story.cluster.partition({1, 2});
        story.cluster.run_for(length);
        story.cluster.network().heal_all();
        story.cluster.run_for(300ms);
        EXPECT_THAT(story.boxes_ever_down(), ElementsAre(1, 2)) << seconds(length);
    }
}

TEST(Detection, NobodyFailsOverIfTheMajoritiesAreOnDifferentSides) {
    Story story(with_boxes(12));
    story.cluster.partition({0, 1, 2, 3, 4});  // All the seats of the map store.
    story.cluster.run_for(5s);
    EXPECT_THAT(story.boxes_ever_down(), IsEmpty());
    EXPECT_FALSE(story.cluster.host(0)->may_serve());
    EXPECT_TRUE(story.cluster.host(5)->may_serve());
}

TEST(Detection, AHealthyClusterRunsOnWithoutItsMapStore) {
    Story story;
    story.cluster.map_store().set_down(true);
    story.workload.start();
    story.cluster.run_for(5s);
    EXPECT_LT(story.finish(), 100ms);
}

TEST(Clock, ABoxGetsNoShardWhileItHasReadOnlyItsOwnClockAndOneOther) {
    Cluster cluster(with_boxes(3));
    cluster.network().cut(1, 2);
    cluster.run_for(1s);
    EXPECT_FALSE(cluster.map().boxes[2].serves());
    EXPECT_TRUE(cluster.map().boxes[0].serves());
    cluster.network().heal_all();
    cluster.run_for(500ms);
    EXPECT_TRUE(cluster.map().boxes[2].serves());
}

TEST(Clock, FollowsTheMedianWhenOneBoxSteps) {
    Story story;
    story.workload.start();
    for (const Duration step : {Duration(1h), Duration(-2h)}) {
        story.cluster.machine(story.member(0)).clock_error += step;
        story.cluster.run_for(1s);
    }
    EXPECT_LT(story.finish(), 100ms);
}

}  // namespace
}  // namespace tandem::sim
