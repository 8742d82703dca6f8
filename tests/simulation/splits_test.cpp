// Shards that split under a checked load. The random seeds put every fault across a split; these tell what must follow.
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

void ask_for(Story& story, std::uint32_t shards) {
    ASSERT_EQ(story.cluster.change(change::SplitShards{shards}), std::nullopt);
}

void await_first_round(Cluster& cluster) {
    ASSERT_TRUE(cluster.run_until([&] { return !cluster.map().splits.empty(); }));
}

// So that every shard has messages on their way when it splits.
void send_until_first_round(Story& story) {
    for (std::size_t turn = 0; story.cluster.map().splits.empty(); ++turn) {
        story.workload.send(story.workload.client(turn), cell_name(turn % busy.cells), 1);
        story.cluster.run_for(50us);
    }
}

void come_to_rest(Story& story) {
    story.cluster.end_faults();
    story.cluster.run_for(1s);
    ASSERT_TRUE(story.cluster.run_until([&] { return story.cluster.at_rest(); }));
}

Options one_shard_on(BoxId boxes) {
    Options options = with_boxes(boxes);
    options.shards = 1;
    return options;
}

TEST(Layout, GivesEveryPointToTheShardWhoseRangeHasIt) {
    Random random(7);
    Splits splits;
    for (int round = 0; round < 300; ++round) {
        const Layout layout(7, splits);
        ASSERT_EQ(layout.size(), 7 + splits.size());
        std::uint64_t width = 0;
        for (ShardId shard = 0; shard < layout.size(); ++shard) {
            const Range range = layout.range_of(shard);
            width += range.width();
            ASSERT_EQ(layout.shard_at(static_cast<Point>(range.from)), shard);
            ASSERT_EQ(layout.shard_at(static_cast<Point>(range.to - 1)), shard);
        }
        ASSERT_EQ(width, std::uint64_t{1} << 32U);
        const auto parent = static_cast<ShardId>(random.below(layout.size()));
        const Range range = layout.range_of(parent);
        if (range.width() > 1)
            splits.push_back({parent, static_cast<Point>(range.from + 1 + random.below(range.width() - 1))});
    }
    EXPECT_THAT(Layout(2, {{0, 100}, {1, 0xF0000000}, {2, 200}}).heirs_of(0, 2), testing::ElementsAre(0, 2, 4));
    EXPECT_EQ(Layout(2, {{1, 100}}).size(), 2) << "a split outside its parent's range";
}

TEST(Splits, CostNoProcessMoreThanAFewRoundTrips) {
    Story story(with_boxes(5), busy);
    story.workload.start();
    const std::vector<ShardPlan> before = story.cluster.map().shards;
    ask_for(story, 64);
    come_to_rest(story);
    EXPECT_EQ(story.cluster.map().shard_count(), 64);
    for (ShardId shard = 0; shard < before.size(); ++shard)
        EXPECT_EQ(story.cluster.map().shards[shard].epoch, before[shard].epoch) << "only children move";
    EXPECT_LT(story.finish(), 100ms);
}

// Children may move later, to even out the boxes. With as many boxes as members, they have nowhere to go.
TEST(Splits, CopyNothing) {
    Story story(with_spares(2, with_boxes(5)), busy);
    story.workload.start();
    ask_for(story, 64);
    come_to_rest(story);
    EXPECT_EQ(story.cluster.map().shard_count(), 64);
    EXPECT_EQ(story.cluster.bytes_copied(), 0);
    EXPECT_LT(story.finish(), 100ms);
}

TEST(Splits, FollowTheClustersGrowth) {
    Options options = with_boxes(5);
    options.shards = 10;
    Story story(options, busy);
    story.workload.start();
    for (int added = 0; added < 10; ++added) story.cluster.add_box();
    story.cluster.run_for(2s);
    come_to_rest(story);
    EXPECT_GE(story.cluster.map().shard_count(), 24);
    EXPECT_LE(story.cluster.map().shard_count(), 30);
}

TEST(Splits, ALargeShardGivesUpAPieceAtATime) {
    Options options = one_shard_on(5);
    options.splits.large_bytes = 40'000;
    Story story(options, {.cells = 200, .gap = 2ms, .ballast = 1000});
    story.workload.start();
    story.cluster.run_for(15s);
    come_to_rest(story);
    const Layout layout = story.cluster.map().layout();
    std::vector<int> cells(layout.size());
    for (std::size_t cell = 0; cell < 200; ++cell) ++cells[layout.shard_of(cell_name(cell))];
    EXPECT_THAT(cells, testing::Each(testing::Le(42)));
    EXPECT_LT(layout.size(), 20);
}

TEST(Splits, AShardThatKeepsItsNodeBusyForLongIsSplitUnlessOneProcessHasTheWork) {
    const auto shards_after = [](Duration time, Instant (*clock)(), std::uint32_t cells) {
        Options options = one_shard_on(5);
        options.snapshots.clock = clock;
        Story story(options, {.cells = cells, .gap = 5ms});
        story.workload.start();
        story.cluster.run_for(time);
        return story.cluster.map().shard_count();
    };
    EXPECT_GT(shards_after(16s, hasty_clock, 40), 1);
    EXPECT_EQ(shards_after(8s, hasty_clock, 40), 1);
    EXPECT_EQ(shards_after(16s, hasty_clock, 1), 1);
    EXPECT_EQ(shards_after(
                  16s, [] { return Instant{}; }, 40),
              1);
}

// Its parent's last messages to the stopped shard must go first, and nothing else waits for them.
TEST(Splits, AChildServesWhileItsParentOwesAStoppedShard) {
    Options options = with_boxes(12);
    options.shards = 6;
    Story story(options, busy);
    story.promise_no_pause();
    story.workload.start();
    const ExpectRarePath rare_path("a child holds its sends to a shard that lags");
    ask_for(story, 12);
    Cluster& cluster = story.cluster;
    send_until_first_round(story);
    for (const Member& member : Members(cluster.map().shards[0].members())) cluster.pause(member.box, 3s);
    cluster.run_for(4s);
    come_to_rest(story);
    EXPECT_EQ(cluster.map().shard_count(), 12);
}

// The parent's next primary has only the old sends that it owes, and the parent never sends another.
TEST(Splits, AChildIsLetGoByAQuietParentWhosePrimaryChangedWhileItOwedAStoppedShard) {
    Options options = with_boxes(12);
    options.shards = 6;
    Story story(options, busy);
    story.promise_no_pause();
    Cluster& cluster = story.cluster;
    ask_for(story, 12);
    send_until_first_round(story);
    const Members stopped = cluster.map().shards[0].members();
    for (const Member& member : stopped) cluster.pause(member.box, 4s);
    cluster.run_for(2s);
    for (BoxId box = 0; box < cluster.box_count(); ++box) {
        if (std::ranges::count(stopped, box, &Member::box) != 0) continue;
        for (NodeId node = 0; node < options.nodes_per_lane; ++node) cluster.host(box)->lane(0).kill_node(node);
    }
    cluster.run_for(3s);
    come_to_rest(story);
}

// The log tells the new primary's node of the child, while its box has yet to hear that there is such a shard.
TEST(Splits, APrimaryWhoseMapLagsKeepsWhatItSendsToTheChild) {
    const ExpectRarePath rare_path("a send waits for the map that has its receiver");
    for (BoxId slow = 0; slow < 5; ++slow) {
        for (const BoxId step : {1, 2}) {
            Options options = with_boxes(5);
            options.shards = 5;
            Story story(options, {.cells = 40, .gap = 1ms});
            story.workload.start();
            story.cluster.host(slow)->slow_maps_down(420ms);
            ask_for(story, 6);
            await_first_round(story.cluster);
            story.cluster.run_for(20ms);
            story.cluster.pause((slow + step) % 5, 120ms);
            story.cluster.run_for(500ms);
        }
    }
}

TEST(Splits, OutlastABlackoutAtAnyMoment) {
    for (Duration delay = 0ms; delay < 60ms; delay += 4ms) {
        Story story(one_shard_on(5), busy);
        story.promise_no_pause();
        story.workload.start();
        ask_for(story, 4);
        await_first_round(story.cluster);
        story.cluster.run_for(delay);
        for (BoxId box = 0; box < 5; ++box) story.cluster.power_off(box);
        come_to_rest(story);
        EXPECT_EQ(story.cluster.map().shard_count(), 4);
    }
}

TEST(Splits, AChildThatLosesEveryDiskServesAgainOnceAnOperatorAcceptsThat) {
    Story story(one_shard_on(5));
    ask_for(story, 2);
    come_to_rest(story);
    story.expect_loss();
    Cluster& cluster = story.cluster;
    const ExpectRarePath rare_path("a child goes on without its parent's half");
    for (BoxId box = 0; box < 5; ++box) {
        cluster.power_off(box);
        cluster.machine(box).disk.shards.erase(1);
    }
    cluster.end_faults();
    // The operator learns of it from the box that it then asks.
    ASSERT_TRUE(cluster.run_until([&] { return !cluster.host(0)->agent().newest()->lost.empty(); }));
    ASSERT_EQ(cluster.change(change::Recover{}), std::nullopt);
    come_to_rest(story);
    std::string name = "cell/new";
    while (cluster.shard_of(name) != 1) name += 'w';
    bool is_saved = false;
    cluster.add_client("late").send(name, encode_message(Start{}), [&](const answer::Any& answer) {
        is_saved = std::holds_alternative<answer::Saved>(answer);
    });
    EXPECT_TRUE(cluster.run_until([&] { return is_saved; }));
}

TEST(Splits, AHalfThatIsLargeForItsLinkPausesNobodyForFiveSeconds) {
    Options options = one_shard_on(5);
    options.link_bytes_per_second = 2'000'000;
    options.entries_per_snapshot = 10'000;
    Story story(options);
    Client& client = story.cluster.add_client("filler");
    Random random(1);
    std::string ballast(100'000, ' ');
    for (std::size_t cell = 1000; cell < 1300; ++cell) {
        for (char& letter : ballast) letter = static_cast<char>('a' + random.below(26));
        client.send(cell_name(cell), encode_message(Start{"filler", 1, {}, ballast}));
        ASSERT_TRUE(story.cluster.run_until([&] { return client.unanswered() == 0; }));
    }
    story.workload.start();
    ask_for(story, 2);
    story.cluster.run_for(10s);
    EXPECT_EQ(story.cluster.map().shard_count(), 2);
    EXPECT_LE(story.finish(), 5s);
}

}  // namespace
}  // namespace tandem::sim
