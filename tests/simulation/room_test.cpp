// Work follows room: primaries leave a box that is short, and do not swing back and forth.
#include "base/box_ids.hpp"
#include "cluster/health.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

constexpr BoxId robbed = 4;

// Its lanes are about a third busy with `loaded`.
Options costly_sites(int spares = 2) {
    Options options = with_spares(spares, with_boxes(9));
    options.lanes = 1;
    options.zones = 3;
    options.zone_distances = {2500us, 2500us, 2500us};
    options.sync_delay = 1ms;
    options.entries_per_snapshot = 2000;
    options.node_costs = {.cores = 2, .per_kilobyte = 4ms, .per_lane_kilobyte = 1500us};
    return options;
}

constexpr Load loaded{.cells = 200, .gap = 8ms};

std::ptrdiff_t led_by(const Cluster& cluster, BoxId box) {
    return std::ranges::count(cluster.map().shards, box, &ShardPlan::primary);
}

std::ptrdiff_t most_led(const Cluster& cluster) {
    std::ptrdiff_t most = 0;
    for (const BoxId box : box_ids(cluster.box_count())) most = std::max(most, led_by(cluster, box));
    return most;
}

TEST(Room, PrimariesLeaveABoxThatLosesCoresWithinASecondAndReturnWhenItHasThemBack) {
    Story story(costly_sites(), loaded);
    Cluster& cluster = story.cluster;
    story.workload.start();
    cluster.run_for(2s);
    const std::uint64_t loads = cluster.loads();
    ASSERT_EQ(led_by(cluster, robbed), 4);
    ASSERT_EQ(cluster.primaries_replaced(), 0);

    cluster.machine(robbed).stolen_percent = 65;
    cluster.run_for(900ms);
    EXPECT_LE(led_by(cluster, robbed), 1);
    cluster.run_for(7s);
    EXPECT_EQ(cluster.host(robbed)->lane(0).moves().for_cores, 4);
    EXPECT_EQ(cluster.host(robbed)->lane(0).look_at_work().counts.successions[work::Succession::hand_over], 0);
    EXPECT_LE(cluster.primaries_replaced(), 2 * 4) << "each of its partners may pass one on";
    EXPECT_LE(most_led(cluster), 6);

    cluster.machine(robbed).stolen_percent = 0;
    EXPECT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }, 15s));
    const std::uint64_t replaced = cluster.primaries_replaced();
    cluster.run_for(3s);
    EXPECT_EQ(cluster.primaries_replaced(), replaced);
    EXPECT_EQ(cluster.loads(), loads);
    EXPECT_LT(story.finish(), 400ms);
}

// Its partners would otherwise lead so much that they were the last in the next storm.
TEST(Room, ABoxThatLosesSomeOfItsCoresKeepsSomeOfItsPrimariesThoughTheTheftFlickers) {
    Story story(costly_sites(), loaded);
    Cluster& cluster = story.cluster;
    story.workload.start();
    for (int look = 0; look < 100; ++look) {
        cluster.machine(robbed).stolen_percent = 20 + static_cast<int>(cluster.world().random().below(40));
        cluster.run_for(100ms);
    }
    EXPECT_THAT(led_by(cluster, robbed), testing::AnyOf(1, 2, 3));
    EXPECT_LE(cluster.primaries_replaced(), 4);
}

TEST(Room, LittleMovesWhenEveryBoxBecomesEquallyShort) {
    Story story(costly_sites(), loaded);
    Cluster& cluster = story.cluster;
    story.workload.start();
    cluster.run_for(2s);
    for (const BoxId box : box_ids(cluster.box_count())) cluster.machine(box).stolen_percent = 55;
    cluster.run_for(2s);  // The first to notice still take the others for sound.
    const std::uint64_t replaced = cluster.primaries_replaced();
    cluster.run_for(4s);
    EXPECT_TRUE(cluster.host(robbed)->lane(0).room().is_short());
    EXPECT_LE(cluster.primaries_replaced() - replaced, 4);
}

TEST(Room, NothingMovesWhileEveryBoxIsEquallyShort) {
    Story story(costly_sites(), loaded);
    Cluster& cluster = story.cluster;
    story.workload.start();
    for (const BoxId box : box_ids(cluster.box_count())) cluster.machine(box).stolen_percent = 55;
    cluster.run_for(1s);  // The first to notice may still take the others for sound.
    const std::uint64_t replaced = cluster.primaries_replaced();
    cluster.run_for(4s);
    EXPECT_EQ(cluster.primaries_replaced(), replaced);
}

TEST(Room, OnlyTheShardsOfABoxThatLosesCoresMoveAndEachOnceEitherWay) {
    Story story(costly_sites(), loaded);
    Cluster& cluster = story.cluster;
    story.workload.start();
    cluster.run_for(2s);
    const std::ptrdiff_t share = led_by(cluster, robbed);
    cluster.machine(robbed).stolen_percent = 65;
    cluster.run_for(7800ms);
    cluster.machine(robbed).stolen_percent = 0;
    EXPECT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }, 15s));
    EXPECT_LE(cluster.primaries_replaced(), 2 * share);
}

TEST(Room, NothingMovesWhileThereIsNoWork) {
    Options options = costly_sites();
    options.node_costs = {.cores = 1, .per_lane_kilobyte = 8ms};  // So that heartbeats ask for time that can be stolen.
    Story story(options, {.cells = 0});
    Cluster& cluster = story.cluster;
    cluster.run_for(2s);
    cluster.machine(robbed).stolen_percent = 65;
    cluster.run_for(4s);
    EXPECT_TRUE(cluster.host(robbed)->lane(0).room().share.is_slowed);
    EXPECT_EQ(cluster.host(robbed)->lane(0).moves().kept[Hindrance::little_work], 4);
    EXPECT_EQ(cluster.primaries_replaced(), 0);
}

// Though every backup is short too.
TEST(Room, PrimariesLeaveTheBoxThatIsWorstOffAndNoneIsHandedBack) {
    Story story(costly_sites(), loaded);
    Cluster& cluster = story.cluster;
    story.workload.start();
    for (const BoxId box : box_ids(cluster.box_count())) cluster.machine(box).stolen_percent = 45;
    cluster.run_for(3s);
    cluster.machine(robbed).stolen_percent = 70;
    EXPECT_TRUE(cluster.run_until([&] { return led_by(cluster, robbed) == 0; }, 2s));
    cluster.run_for(3s);
    EXPECT_EQ(cluster.host(robbed)->lane(0).look_at_work().counts.successions[work::Succession::hand_over], 0);
    EXPECT_EQ(cluster.host(robbed)->lane(0).moves().for_cores, 4);
    EXPECT_EQ(cluster.host(robbed)->lane(0).moves().came_back, 0);
}

TEST(Room, ASpareWakesAndLeadsWhileEveryLiveCopyIsRobbedAndThenRests) {
    Story story(costly_sites(), loaded);
    Cluster& cluster = story.cluster;
    const ShardId shard = cluster.shard_of(story.cell);
    const std::array live{story.member(0), story.member(1), story.member(2)};
    const auto spares = [&] {
        std::uint64_t count = 0;
        for (const BoxId box : box_ids(cluster.box_count()))
            count += cluster.host(box)->lane(0).look_at_work().copies[work::Role::spare];
        return count;
    };
    story.workload.start();
    cluster.run_for(1s);
    const std::uint64_t usual_spares = spares();
    for (const BoxId box : live) cluster.machine(box).stolen_percent = 65;
    EXPECT_TRUE(cluster.run_until([&] { return !cluster.map().executes(shard, *cluster.primary_of(story.cell)); }, 5s));
    for (const BoxId box : live) cluster.machine(box).stolen_percent = 0;
    EXPECT_TRUE(cluster.run_until([&] { return cluster.at_rest() && spares() == usual_spares; }, 20s));
}

// The boxes that lead for a robbed one must inherit less of a lost site.
TEST(Room, ASitesLossLeavesTheSoundBoxesAboutEqualWork) {
    Story story(costly_sites(), loaded);
    Cluster& cluster = story.cluster;
    story.workload.start();
    cluster.machine(robbed).stolen_percent = 65;
    const ExpectRarePath rare_path("a primary names an heir");
    cluster.run_for(4s);
    for (const BoxId box : {0, 3, 6}) cluster.power_off(box);
    cluster.run_for(200ms);
    std::vector<double> strains;
    for (const BoxId box : {1, 2, 5, 7, 8}) strains.push_back(cluster.host(box)->lane(0).room().share.strain());
    EXPECT_LT(std::ranges::max(strains), 1.3 * std::ranges::min(strains));
}

TEST(Room, AShardThatFillsALaneByItselfStaysWhereItIs) {
    Options options = with_spares(0, with_boxes(3));
    options.shards = options.lanes = 1;
    options.node_costs = {.cores = 4, .per_lane_kilobyte = 1800us};
    Story story(options, {.cells = 40, .gap = 5ms});
    Cluster& cluster = story.cluster;
    const BoxId primary = story.member(0);
    story.workload.start();
    cluster.run_for(5s);
    EXPECT_TRUE(cluster.host(primary)->lane(0).room().is_short());
    EXPECT_EQ(cluster.primaries_replaced(), 0);
}

TEST(Room, ATakeOverPassesABoxThatIsShort) {
    Story story(costly_sites(), loaded);
    Cluster& cluster = story.cluster;
    story.workload.start();
    cluster.machine(robbed).stolen_percent = 65;
    cluster.run_for(2s);
    for (const BoxId box : {0, 3, 6}) cluster.power_off(box);
    cluster.run_for(1s);
    EXPECT_EQ(cluster.host(robbed)->lane(0).look_at_work().counts.successions[work::Succession::take_over], 0);
    EXPECT_EQ(led_by(cluster, 0) + led_by(cluster, 3) + led_by(cluster, 6), 0);
}

TEST(Room, ASoundPrimaryTakesInputsThoughItsLastBackupsAreRobbedAndFallBehind) {
    Options options = costly_sites();
    options.node_costs.per_lane_kilobyte = {};
    Story story(options, loaded);
    Cluster& cluster = story.cluster;
    story.workload.start();
    for (const BoxId box : {4, 5}) cluster.machine(box).stolen_percent = 96;
    cluster.run_for(3s);
    const Instant lost = cluster.world().now();
    for (const BoxId box : {0, 3, 6}) cluster.power_off(box);
    cluster.run_for(8s);
    const Instant end = cluster.world().now();
    for (const BoxId box : {4, 5}) cluster.machine(box).stolen_percent = 0;
    story.finish();
    EXPECT_LT(story.workload.history().waits_begun(lost, end).back(), 700ms);
}

// With five members, two shards in three would have only three left, and would wait for it.
TEST(SixMembers, CommitPastABoxThatIsSlowAfterASitesLossAndNeedNoNewCopy) {
    Story story(costly_sites(3), {.cells = 200, .gap = 40ms});
    Cluster& cluster = story.cluster;
    for (std::size_t client = 0; client < story.workload.load().clients; ++client)
        story.workload.client(client).reconnect(1);
    story.workload.start();
    cluster.run_for(1s);
    for (const BoxId box : {0, 3, 6}) cluster.power_off(box);
    cluster.run_for(2s);
    const std::uint64_t copied = cluster.bytes_copied();
    cluster.network().set_weather(robbed, {.delay = 150ms});
    cluster.run_for(2s);
    const Instant relieved = cluster.world().now();
    cluster.run_for(cluster.options().cluster_tuning.grace);
    const Instant end = cluster.world().now();
    EXPECT_EQ(cluster.bytes_copied(), copied);
    EXPECT_THAT(story.boxes_ever_down(), testing::ElementsAre(0, 3, 6));
    story.finish();
    EXPECT_LT(story.workload.history().waits_begun(relieved, end).back(), 100ms);
}

TEST(SixMembers, AreNotGivenWhereAZoneWouldHaveThree) {
    Options options = with_spares(3, with_boxes(6));
    options.zones = 3;
    options.boxes_dealt_at_once = 2;
    Story story(options);
    Cluster& cluster = story.cluster;
    EXPECT_EQ(cluster.plan_of(story.cell).complete_count(), 6);
    options.zones = 2;
    Story in_two_zones(options);
    EXPECT_EQ(in_two_zones.cluster.plan_of(story.cell).complete_count(), 5);
    EXPECT_EQ(health_of(in_two_zones.cluster.map()).without_spare, 0);
}

TEST(SixMembers, WaitForTheUpgrade) {
    Options options = with_spares(2, with_boxes(6));
    options.protocol = since::third_spares - 1;
    Story story(options);
    EXPECT_THAT(story.cluster.change(change::SetSpares{3}), testing::Optional(testing::HasSubstr("tandem upgrade")));
}

TEST(Room, ABoxThatStallsAfterASitesLossIsNotTakenDown) {
    for (const int spares : {2, 3}) {
        Story story(costly_sites(spares));
        for (const BoxId box : {0, 3, 6}) story.cluster.power_off(box);
        story.cluster.run_for(2s);
        story.cluster.pause(robbed, 400ms);
        story.cluster.run_for(1s);
        EXPECT_THAT(story.boxes_ever_down(), testing::ElementsAre(0, 3, 6));
    }
}

// Two busy shards of the first box have the same successor.
struct TwoBusyShards {
    static Options with_slow_lanes() {
        Options options = with_spares(2, with_boxes(5));
        options.shards = 40;
        options.lanes = 1;
        options.node_costs = {.cores = 4, .per_lane_kilobyte = 800us};
        return options;
    }

    explicit TwoBusyShards(Options options) : story(std::move(options)) {
        for (int number = 0; number < 400; ++number) {
            const std::string cell = fmt::format("cell/busy{}", number);
            const ShardPlan& plan = cluster.plan_of(cell);
            if (plan.home == 0 && plan.members()[1].box == 1) cells[cluster.shard_of(cell)] = cell;
        }
        EXPECT_EQ(cells.size(), 2);
    }

    std::set<std::optional<BoxId>> primaries_after(Duration length) {
        for (; length > 0ms; length -= 20ms) {
            for (const auto& [shard, cell] : cells) {
                for (char& letter : start.ballast) letter = static_cast<char>(cluster.world().random().below(128));
                clients.at(length / 20ms % 3)->send(cell, encode_message(start));
            }
            cluster.run_for(20ms);
        }
        return {cluster.primary_of(cells.begin()->second), cluster.primary_of(cells.rbegin()->second)};
    }

    Story story;
    Cluster& cluster = story.cluster;
    std::map<ShardId, std::string> cells;
    std::array<Client*, 3> clients{&story.client_at(2), &story.client_at(3), &story.client_at(4)};
    Start start{.ballast = std::string(2000, ' ')};
};

TEST(Room, ADeadBoxsBusyPrimariesAreSharedOutUntilItReturns) {
    TwoBusyShards shards(TwoBusyShards::with_slow_lanes());
    shards.cluster.power_off(0);
    shards.cluster.run_for(1s);
    EXPECT_THAT(shards.primaries_after(100ms), testing::ElementsAre(1));
    const auto shared_out = shards.primaries_after(4s);
    EXPECT_EQ(shared_out.size(), 2);
    EXPECT_EQ(shards.primaries_after(4s), shared_out);
    shards.cluster.start(0);
    EXPECT_THAT(shards.primaries_after(5s), testing::ElementsAre(0));
    EXPECT_LT(shards.story.finish(), 150ms);
}

TEST(Room, AReturningBoxGetsBothOfItsBusyShardsBackAndNoBoxIsTakenDown) {
    Options options = TwoBusyShards::with_slow_lanes();
    options.lane_tuning.window_bytes = 32U << 10U;  // It takes these lanes as long as the usual one takes real ones.
    TwoBusyShards shards(options);
    shards.cluster.power_off(0);
    shards.cluster.run_for(1s);
    shards.primaries_after(8100ms);
    shards.cluster.start(0);
    // The two take nine tenths of its lane, so it may later give one away again.
    bool has_both_back = false;
    for (int look = 0; look < 10; ++look)
        has_both_back |= shards.primaries_after(500ms) == std::set<std::optional<BoxId>>{0};
    EXPECT_TRUE(has_both_back);
    EXPECT_THAT(shards.story.boxes_ever_down(), testing::ElementsAre(0));
    EXPECT_EQ(shards.cluster.map().boxes[0].strikes, 1);
}

}  // namespace
}  // namespace tandem::sim
