// Slowness that a copy cannot cure must not cause one, and must not hide a box that has really stopped.
#include <set>

#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

std::uint64_t inputs_held_or_refused() {
    return rare_paths_taken()["an input waits at its primary"] + rare_paths_taken()["request refused as busy"];
}

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

bool takes_a_copy(const Map& map, BoxId box) {
    return std::ranges::any_of(
        map.shards, [&](const ShardPlan& plan) { return plan.find(box) != nullptr && !plan.find(box)->complete; });
}

// For `length`, calls `burden` with each running box that takes a copy and has not yet had its turn. Counts them.
std::size_t burden_joiners(Cluster& cluster, Duration length, const std::function<void(BoxId)>& burden) {
    std::set<BoxId> burdened;
    for (const Instant end = cluster.world().now() + length; cluster.world().now() < end; cluster.run_for(1ms)) {
        for (BoxId box = 0; box < cluster.box_count(); ++box) {
            if (cluster.host(box) != nullptr && takes_a_copy(cluster.map(), box) && burdened.insert(box).second)
                burden(box);
        }
    }
    return burdened.size();
}

class Overload : public EitherWay {
protected:
    Overload() {
        story.workload.start();
        cluster.run_for(2s);
    }

    Story story{boxes(12), busy};
    Cluster& cluster = story.cluster;
    World& world = cluster.world();
};

INSTANTIATE_TEST_SUITE_P(Spares, Overload, testing::Values(0, 1), testing::PrintToStringParamName());

TEST_P(EitherWay, ALaneThatRunsForLongIsHiddenAndASpareSavesItsCopies) {
    Story story(boxes(12), busy);
    Cluster& cluster = story.cluster;
    for (std::size_t client = 0; client < 3; ++client) story.workload.client(client).reconnect(0);
    story.workload.start();
    cluster.run_for(2s);
    cluster.host(4)->overwork_until(cluster.world().now() + 1800ms);
    cluster.run_for(4s);
    if (has_spare()) {
        EXPECT_EQ(cluster.bytes_copied(), 0);
    }
    cluster.host(4)->overwork_until(cluster.world().now() + 10s);
    cluster.run_for(2200ms);
    EXPECT_THAT(story.boxes_ever_down(), ElementsAre(4));
    EXPECT_FALSE(cluster.map().boxes[4].serves());
    EXPECT_LT(story.finish(), has_spare() ? 600ms : 1s);
}

class SlowBackups : public testing::Test {
protected:
    static Options with_one_shard() {
        Options options = with_spares(0, with_boxes(3));
        options.shards = 1;
        options.entries_per_snapshot = 10'000;
        options.lane_tuning.load_bytes = 256;
        return options;
    }
    void slow_down(Duration per_turn) {
        for (const std::size_t place : {1, 2}) cluster.host(story.member(place))->slow_nodes_down(per_turn);
    }

    Story story{with_one_shard()};
    Cluster& cluster = story.cluster;
};

TEST_F(SlowBackups, DoNotStopTimers) {
    story.workload.start();
    slow_down(1500ms);
    cluster.run_for(15s);
    cluster.end_faults();
    EXPECT_LT(story.finish(), 500ms);
}

TEST_F(SlowBackups, HoldNoInputsBackWhileTheyReplayTheirDisks) {
    story.workload.start();
    cluster.run_for(10s);
    for (const std::size_t place : {1, 2}) {
        for (const NodeId node : {0, 1}) cluster.host(story.member(place))->lane(0).kill_node(node);
    }
    for (Duration passed{}; passed < 50ms; passed += 1ms, cluster.run_for(1ms)) slow_down(100ms);  // The new nodes.
    const std::uint64_t held_before = inputs_held_or_refused();
    cluster.run_for(1500ms);
    for (int input = 0; input < 20; ++input) story.workload.send(story.workload.client(0), story.cell);
    cluster.run_for(500ms);
    EXPECT_EQ(inputs_held_or_refused(), held_before);
}

TEST_P(Overload, EveryBoxBeingSlowCondemnsNoneButAStuckDiskAmongThemIsFound) {
    story.promise_no_pause();
    const auto labour = [&](Duration length) {
        for (Duration done{}; done < length; done += 100ms) {
            const auto box = static_cast<BoxId>(done / 100ms % 12);
            cluster.host(box)->lane(0).pause_until(world.now() + world.random().between(300ms, 1100ms));
            cluster.host(box)->pause_until(world.now() + world.random().between(0ms, done < 2s ? 100ms : 350ms));
            cluster.run_for(100ms);
        }
    };
    labour(30s);
    EXPECT_THAT(story.boxes_ever_down(), IsEmpty());
    cluster.set_disk_stuck(7, true);
    labour(5500ms);
    EXPECT_EQ(cluster.map().boxes[7].fault, BoxFault::stuck_disk);
    EXPECT_THAT(story.boxes_ever_down(), ElementsAre(7));
    story.finish();
}

TEST_P(Overload, WhileManyNodesLagALaneThatBlocksCostsNoOtherBox) {
    story.promise_no_pause();
    const auto slow_nodes = [&](Duration per_turn) {
        for (BoxId box = 0; box < 12; ++box) cluster.host(box)->lane(0).node(0).slow_down(per_turn);
    };
    slow_nodes(450ms);
    cluster.run_for(2s);
    cluster.host(4)->lane(0).pause_until(world.now() + 1800ms);
    cluster.run_for(3s);
    slow_nodes({});
    EXPECT_THAT(story.boxes_ever_down(), testing::IsSubsetOf({4}));
    if (has_spare()) {
        EXPECT_EQ(cluster.bytes_copied(), 0);
    }
    story.finish();
}

TEST_P(Overload, ASharedDiskThatStallsForLongCondemnsNone) {
    story.promise_no_pause();
    for (const Duration length : {5s, 20s}) {
        for (BoxId box = 0; box < 12; ++box) cluster.set_disk_stuck(box, true);
        cluster.run_for(length);
        for (BoxId box = 0; box < 12; ++box) {
            cluster.set_disk_stuck(box, false);
            cluster.run_for(50ms);
        }
        cluster.run_for(1s);
        EXPECT_THAT(story.boxes_ever_down(), IsEmpty()) << seconds(length);
    }
    story.finish();
}

TEST_P(Overload, ThreeDisksThatStickForGoodAreRemovedInTheEnd) {
    story.promise_no_pause();
    for (const BoxId box : {3, 6, 9}) cluster.set_disk_stuck(box, true);
    cluster.run_for(16s);
    EXPECT_THAT(story.boxes_ever_down(), ElementsAre(3, 6, 9));
}

TEST_P(EitherWay, ACopyThatStallsItsTakerIsHandedOnOnlyOnce) {
    for (const bool is_disk : {false, true}) {
        Options options = boxes(12);
        options.shards = 1;
        Story story(options);
        Cluster& cluster = story.cluster;
        if (!has_spare()) story.promise_no_pause();
        story.workload.start();
        const BoxId victim = story.member(1);
        cluster.power_off(victim);
        const std::size_t takers = burden_joiners(cluster, 25s, [&](BoxId box) {
            if (!is_disk) return cluster.host(box)->overwork_until(cluster.world().now() + 8s);
            cluster.set_disk_stuck(box, true);
            cluster.world().after(8s, [&cluster, box] { cluster.set_disk_stuck(box, false); });
        });
        EXPECT_THAT(story.boxes_ever_down(), SizeIs(testing::Le(2)));
        EXPECT_THAT(takers, testing::AllOf(testing::Ge(1), testing::Le(has_spare() ? 2 : 3)));
        EXPECT_TRUE(cluster.healthy());
    }
}

// A box whose disk is stuck saves no map, so its term never hears of the member that returns.
void stick_primary_as_a_member_returns(int spares) {
    Story story(with_spares(spares, with_boxes(7)));
    Cluster& cluster = story.cluster;
    const auto serves = [&](BoxId box) { return cluster.map().boxes[box].serves(); };
    const BoxId primary = story.member(0);
    const BoxId backup = story.member(1);
    const BoxId absent = story.member(3);
    const BoxId earlier = story.outsider();
    story.workload.start();
    // Takers are excused only after a box has been set aside.
    cluster.set_disk_stuck(earlier, true);
    ASSERT_TRUE(cluster.run_until([&] { return !serves(earlier); }));
    cluster.set_disk_stuck(earlier, false);
    ASSERT_TRUE(cluster.run_until([&] { return serves(earlier) && cluster.at_rest(); }));
    cluster.power_off(absent);
    cluster.run_for(1s);
    ASSERT_EQ(cluster.primary_of(story.cell), primary);

    cluster.set_disk_stuck(primary, true);
    // The split gives the primary's box copies to take.
    ASSERT_EQ(cluster.change(change::SplitShards{2 * cluster.map().shard_count()}), std::nullopt);
    cluster.start(absent);
    if (spares == 2) cluster.power_off(backup);
    EXPECT_TRUE(cluster.run_until([&] { return !serves(primary); }, 3s));
    cluster.run_for(4s);
    cluster.end_faults();
    EXPECT_LT(story.finish(), 5s);
}

TEST(StuckPrimary, IsNotExcusedForACopyThoughAFourthMemberReturns) {
    stick_primary_as_a_member_returns(1);
}

TEST(StuckPrimary, IsNotExcusedForACopyThoughAMemberReturnsAsAnotherDies) {
    stick_primary_as_a_member_returns(2);
}

std::vector<std::set<BoxId>> holders_of(const Map& map) {
    std::vector<std::set<BoxId>> holders;
    for (const ShardPlan& plan : map.shards) {
        std::set<BoxId>& boxes = holders.emplace_back();
        for (const Member& member : plan.members()) boxes.insert(member.box);
    }
    return holders;
}

bool is_placed_alike(const Map& one, const Map& other) {
    return holders_of(one) == holders_of(other) &&
           std::ranges::equal(one.shards, other.shards, {}, &ShardPlan::primary, &ShardPlan::primary);
}

TEST(Rebalancing, TwentyKillsAndRejoinsLeaveEveryShardWhereItBegan) {
    Story story(with_boxes(12));
    Cluster& cluster = story.cluster;
    const Map first = cluster.map();
    int among_moves = 0;
    for (int kill = 0; kill < 20; ++kill) {
        const auto box = static_cast<BoxId>(cluster.world().random().below(12));
        among_moves += is_placed_alike(first, cluster.map()) ? 0 : 1;
        cluster.power_off(box);
        cluster.run_for(500ms);
        story.settle();
        cluster.start(box);
        // A box that is killed again and again is on probation for long. The next kill falls among its moves.
        ASSERT_TRUE(cluster.run_until([&] { return cluster.map().boxes[box].serves(); }));
        cluster.run_for(200ms);
        story.settle();
    }
    EXPECT_TRUE(cluster.run_until([&] { return is_placed_alike(first, cluster.map()); }, 10s));
    EXPECT_EQ(cluster.map().failovers, 20);
    EXPECT_GE(among_moves, 10);
}

TEST(Rebalancing, KillsOnProbationCostNoFailoverAndLeaveEveryShardWhereItBegan) {
    Story story(with_boxes(12));
    Cluster& cluster = story.cluster;
    const Map first = cluster.map();
    int serving_victims = 0;
    for (int kill = 0; kill < 20; ++kill) {
        const auto box = static_cast<BoxId>(cluster.world().random().below(4));
        serving_victims += cluster.map().boxes[box].serves() ? 1 : 0;
        cluster.power_off(box);
        cluster.run_for(500ms);
        cluster.start(box);
        cluster.run_for(500ms);
    }
    ASSERT_LT(serving_victims, 20);
    // The longest probation is 30 s.
    EXPECT_TRUE(cluster.run_until([&] { return is_placed_alike(first, cluster.map()); }, 40s));
    EXPECT_EQ(cluster.map().failovers, serving_victims);
}

TEST(Rebalancing, AReturningBoxRestsForLongerThanItCopies) {
    Options options = with_boxes(5);
    options.shards = 100;
    options.sync_delay = 40ms;
    Story story(options);
    Cluster& cluster = story.cluster;
    const Map first = cluster.map();
    cluster.power_off(4);
    cluster.run_for(5s);
    cluster.start(4);
    int copying = 0;
    int samples = 0;
    EXPECT_TRUE(cluster.run_until(
        [&] {
            ++samples;
            copying += takes_a_copy(cluster.map(), 4) ? 1 : 0;
            return is_placed_alike(first, cluster.map());
        },
        20s));
    EXPECT_LT(2 * copying, samples);
}

TEST(Overload, ALateNodeWithManyCopiesDoesNotStopTheOtherNodesOfItsBox) {
    Options options = with_boxes(4);
    options.lanes = 1;
    options.nodes_per_lane = 2;
    options.shards = 40;
    Story story(options, {.cells = 200, .gap = 3ms});
    story.workload.start();
    story.cluster.run_for(1s);
    const std::uint64_t before = inputs_held_or_refused();
    story.cluster.host(0)->lane(0).node(1).pause_until(story.cluster.world().now() + 450ms);
    story.cluster.run_for(450ms);
    EXPECT_EQ(inputs_held_or_refused(), before);
    story.finish();
}

// Their lag stays under each shard's own limit.
TEST(Overload, NodesThatStallHoldNoInputBackWhileTheirShardsAreWithinBounds) {
    Options options = with_boxes(4);
    options.nodes_per_lane = 8;
    options.lanes = 1;
    Story story(options, {.cells = 200, .gap = 3ms});
    story.workload.start();
    // The workload alone is too thin to be sure of reaching the box while its nodes are paused.
    Client& prober = story.cluster.add_client("prober");
    std::size_t probes = 0;
    const auto probe_every_shard = [&] {
        // Enough of them that the prober is no light client.
        for (std::size_t nth = 0; nth < 2 * CallLimits().light_inputs; ++nth) {
            std::string name;
            do name = fmt::format("cell/probe{}", ++probes);
            while (story.cluster.shard_of(name) != nth % options.shards);
            prober.send(name, encode_message(Start{}));
        }
    };
    const auto waits_with_paused = [&](NodeId nodes) {
        story.cluster.run_for(1s);
        const std::uint64_t before = inputs_held_or_refused();
        for (NodeId node = 0; node < nodes; ++node)
            story.cluster.host(0)->lane(0).node(node).pause_until(story.cluster.world().now() + 450ms);
        probe_every_shard();
        story.cluster.run_for(400ms);
        probe_every_shard();
        story.cluster.run_for(50ms);
        return inputs_held_or_refused() - before;
    };
    EXPECT_EQ(waits_with_paused(1), 0);
    EXPECT_EQ(waits_with_paused(8), 0);
    story.finish();
}

}  // namespace
}  // namespace tandem::sim
