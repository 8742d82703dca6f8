// Faults that users of similar systems have met. Story::finish checks order, exactly-once and the pause in each.
#include <numeric>

#include "cluster/map/map_codec.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::IsSubsetOf;

TEST(Scenario, TwentyFirstMessagesStartOneProcess) {
    Story story;
    std::vector<std::uint64_t> replies;
    story.cluster.add_box();
    story.cluster.power_off(story.cluster.primary_of("cell/new").value());
    for (BoxId number = 0; number < 20; ++number) {
        Client& client = story.cluster.add_client(fmt::format("first{}", number), number % 6);
        client.send("cell/new", encode_message(Start{}), [&, sender = &client](const answer::Any& answer) {
            // Only a client that has itself sent the input twice may hear that it is a repeat.
            const auto* repeat = sender->has_reconnected() ? std::get_if<answer::Duplicate>(&answer) : nullptr;
            const ByteView reply = repeat != nullptr ? repeat->reply : std::get<answer::Saved>(answer).reply;
            replies.push_back(decode_message<Mark>(reply).value_or(Mark{}).notes);
        });
    }
    std::size_t events = 0;
    story.workload.client(0).follow("cell/new", [&](RecordNumber /*number*/, ByteView /*message*/) { ++events; });
    story.cluster.run_for(5s);

    EXPECT_EQ(events, 20);
    std::vector<std::uint64_t> one_to_twenty(20);
    std::iota(one_to_twenty.begin(), one_to_twenty.end(), 1);
    EXPECT_THAT(replies, testing::UnorderedElementsAreArray(one_to_twenty));
    story.finish();
}

TEST(Scenario, TheSmallSideOfASplitAcknowledgesAndEmitsNothing) {
    Story story;
    Client& small = story.client_at(story.member(0));
    Client& large = story.client_at(story.member(2));
    std::size_t records_on_small_side = 0;
    small.follow(story.cell, [&](RecordNumber /*number*/, ByteView /*message*/) { ++records_on_small_side; });
    const std::vector<BoxId> side{story.member(0), story.member(1)};
    story.promise_no_pause();

    story.cluster.partition(side);
    story.workload.send(small, story.cell);
    story.workload.send(large, story.cell);
    story.cluster.run_for(30s);
    EXPECT_EQ(story.workload.acknowledged(small), 0);
    EXPECT_EQ(records_on_small_side, 0);
    EXPECT_EQ(story.workload.acknowledged(large), 1);
    EXPECT_FALSE(story.cluster.host(side[0])->may_serve());

    story.cluster.network().heal_all();
    story.finish();
    EXPECT_EQ(story.workload.acknowledged(small), 1);
}

TEST(Scenario, ABoxIsolatedThirtyTimesIsReadmittedEverMoreSlowly) {
    Story story;
    story.workload.start();
    const BoxId box = story.member(0);
    for (int outage = 0; outage < 30; ++outage) {
        story.cluster.partition({box});
        story.cluster.run_for(outage % 2 == 0 ? 130ms : 330ms);
        story.cluster.reconnect(box);
        story.cluster.run_for(400ms);
    }
    EXPECT_LE(story.cluster.map().failovers, 4);
    EXPECT_TRUE(story.cluster.run_until([&] { return story.cluster.map().boxes[box].serves(); }));
    story.settle();
    EXPECT_LT(story.finish(), 1s);
}

TEST(Scenario, MessagesSurviveTheDeathOfBothEndsAndThenOfTheirSuccessors) {
    Story story(with_boxes(9), {.cells = 6, .gap = 10ms, .steps = 6});
    story.workload.start();
    for (int round = 0; round < 2; ++round) {
        story.cluster.run_for(2s);
        story.cluster.power_off(story.cluster.primary_of(cell_name(0)).value());
        story.cluster.power_off(story.cluster.primary_of(cell_name(1)).value());
        story.cluster.run_for(1s);
        story.settle();
    }
    story.finish();
}

TEST(Scenario, AnInputRetriedAfterAFailoverAndAMoveCountsOnce) {
    Story story;
    const std::string message = encode_message(Start{"meter", 1});
    const request::Input input{"cell/read", producer_id("meter"), 1, message};
    std::vector<std::uint64_t> counts;
    const auto send = [&](BoxId through) {
        story.cluster.add_client("meter", through)
            .call(story.cluster.shard_of(input.process), input, [&](const answer::Any& answer) {
                const auto* saved = std::get_if<answer::Saved>(&answer);
                const ByteView reply = saved != nullptr ? saved->reply : std::get<answer::Duplicate>(answer).reply;
                counts.push_back(decode_message<Mark>(reply).value_or(Mark{}).notes);
            });
        story.cluster.run_for(2s);
    };
    send(0);
    story.cluster.power_off(story.cluster.primary_of(input.process).value());
    send(1);
    const BoxId successor = story.cluster.primary_of(input.process).value();
    EXPECT_EQ(story.cluster.change(change::DrainBox{story.cluster.map().boxes[successor].name}), std::nullopt);
    story.cluster.run_for(3s);
    EXPECT_EQ(story.cluster.plan_of(input.process).find(successor), nullptr);
    send(2);

    EXPECT_THAT(counts, ElementsAre(1, 1, 1));
    story.finish();
}

TEST(Scenario, PoisonParksOnlyItsOwnProcess) {
    Options options = with_boxes(5);
    options.shards = 1;
    Story story(options);
    story.workload.start();
    story.workload.poison();
    story.cluster.run_for(2s);
    story.finish();
    EXPECT_THAT(story.cluster.alerts(), IsEmpty());
}

TEST(Scenario, ADamagedSnapshotIsRefusedAndSentAgain) {
    Story story(with_spares(0, with_boxes(5)), {.ballast = 5000});
    story.workload.start();
    story.cluster.run_for(2s);
    for (BoxId box = 0; box < 5; ++box) story.cluster.network().set_weather(box, {.garble = 0.4});
    const ExpectRarePath rare_path("transfer failed its checksum");
    story.cluster.power_off(story.member(0));
    story.cluster.run_for(1s);
    story.settle();
    story.finish();
}

TEST(Scenario, ADeploySurvivesAFailoverHalfway) {
    Story story;
    story.workload.start();
    story.cluster.run_for(1s);
    story.workload.deploy();
    story.cluster.run_for(8ms);
    story.cluster.power_off(story.member(0));
    story.cluster.run_for(2s);
    EXPECT_LT(story.finish(), 1s);
}

TEST(Scenario, AMessageFromNewCodeSwitchesAShardWhoseOrderIsLate) {
    const ExpectRarePath rare_path("switched by a message");
    for (std::uint64_t seed = 0; seed < 5; ++seed) {
        Story story(with_boxes(7, seed), busy);
        for (BoxId box = 0; box < 3; ++box) story.workload.client(box).reconnect(box);
        story.workload.start();
        story.cluster.network().set_weather(1, {.delay = 20ms});
        story.cluster.run_for(300ms);
        story.workload.deploy();
        story.cluster.run_for(1s);
    }
}

TEST(Scenario, DrainingAndRestartingEveryBoxCausesNoFailover) {
    Story story;
    story.workload.start();
    const auto always_three = [&] {
        for (const ShardPlan& plan : story.cluster.map().shards) EXPECT_GE(plan.complete_count(), 3);
    };
    for (BoxId box = 0; box < 5; ++box) {
        const auto reaches = [&](BoxState state) {
            return story.cluster.run_until([&] {
                always_three();
                return story.cluster.map().boxes[box].state == state;
            });
        };
        EXPECT_EQ(story.cluster.change(change::DrainBox{fmt::format("b{}", box)}), std::nullopt);
        ASSERT_TRUE(reaches(BoxState::drained));
        story.cluster.crash(box);
        story.cluster.start(box);
        ASSERT_TRUE(reaches(BoxState::up));
        story.settle();
    }
    EXPECT_EQ(story.cluster.map().failovers, 0);
    EXPECT_LT(story.finish(), 300ms);
}

TEST(Scenario, ARefusedChangeIsNotMadeLaterByAnotherCoordinator) {
    Story story;
    EXPECT_THAT(story.cluster.change(change::RemoveBox{"b0"}), testing::Optional(testing::HasSubstr("drain it first")));
    EXPECT_EQ(story.cluster.change(change::DrainBox{"b0"}), std::nullopt);
    story.cluster.run_for(3s);
    EXPECT_EQ(story.cluster.map().boxes[0].state, BoxState::drained);
    EXPECT_EQ(story.cluster.change(change::RemoveBox{"b0"}), std::nullopt);
    EXPECT_EQ(story.cluster.map().boxes[0].state, BoxState::removed);
}

TEST_P(EitherWay, ARebuildOverSlowLinksCondemnsNoSurvivorAndEndsInBalance) {
    Options options = boxes(10);
    options.link_bytes_per_second = 1U << 20U;
    Story story(options, {.cells = 100, .gap = 10ms, .ballast = 20'000});
    const std::vector<ShardPlan> before = story.cluster.map().shards;
    story.workload.start();
    story.cluster.run_for(3s);

    story.cluster.power_off(4);
    story.cluster.run_for(5s);
    EXPECT_TRUE(story.cluster.healthy());
    story.cluster.machine(4).disk = {};
    story.cluster.start(4);
    story.cluster.run_for(5s);

    for (ShardId shard = 0; shard < before.size(); ++shard) {
        const ShardPlan& after = story.cluster.map().shards[shard];
        EXPECT_EQ(after.primary(), before[shard].primary());
        EXPECT_THAT(after.members(), testing::UnorderedElementsAreArray(before[shard].members()));
    }
    EXPECT_THAT(story.boxes_ever_down(), ElementsAre(4));
    story.finish();
}

TEST(Scenario, ALargeStateReachesItsNewBackupOverASlowLinkThatBreaks) {
    Options options = with_spares(0, with_boxes(5));
    options.link_bytes_per_second = 2U << 20U;
    options.lane_tuning.chunk_bytes = 32U << 10U;
    Story story(options, {.cells = 1, .ballast = 900'000});
    story.workload.send(story.workload.client(0), story.cell);
    story.cluster.run_for(3s);

    story.cluster.crash(story.member(1));
    ASSERT_TRUE(story.cluster.run_until([&] { return story.cluster.plan_of(story.cell).complete_count() == 2; }));
    story.workload.send(story.workload.client(0), story.cell);
    story.cluster.run_for(100ms);
    story.cluster.network().set_weather(story.member(2), {.scramble = 1});
    story.cluster.run_for(50ms);
    story.cluster.network().heal_all();
    EXPECT_EQ(story.cluster.plan_of(story.cell).complete_count(), 2);
    EXPECT_EQ(story.workload.acknowledged(story.workload.client(0)), 1);

    story.settle();
    story.finish();
}

// Twice a second, and with no reads, which would carry whole states over the links.
void feed_every_cell(Story& story, int rounds) {
    for (int round = 0; round < rounds; ++round) {
        for (std::size_t cell = 0; cell < story.workload.load().cells; ++cell)
            story.workload.send(story.workload.client(0), cell_name(cell));
        story.cluster.run_for(500ms);
    }
}

// Commits are small and get through, so nothing counts against the box. Each of its copies would take ten seconds.
TEST_P(EitherWay, ARepairGoesAroundABoxWithANarrowLinkWhicheverEndItIs) {
    for (BoxId narrow = 0; narrow < 4; ++narrow) {
        SCOPED_TRACE(narrow);
        Story story(boxes(5), {.cells = 20, .ballast = 500'000});
        feed_every_cell(story, 1);
        story.cluster.network().set_weather(narrow, {.per_kilobyte = 20ms});
        story.cluster.power_off(4);
        feed_every_cell(story, 24);
        story.cluster.network().heal_all();
        EXPECT_THAT(story.boxes_ever_down(), ElementsAre(4));
        EXPECT_LT(story.finish(), 3s);
    }
}

TEST_P(EitherWay, ARepairStaysWhereItIsIfEveryLinkIsSlow) {
    for (const BoxId count : std::to_array<BoxId>({5, 8})) {
        SCOPED_TRACE(count);
        Options options = boxes(count);
        options.shards = 8;
        options.entries_per_snapshot = 1000;
        Story story(options, {.cells = 40, .ballast = 1'000'000});
        feed_every_cell(story, 1);
        for (BoxId box = 0; box < count; ++box) story.cluster.network().set_weather(box, {.per_kilobyte = 150us});
        story.cluster.power_off(4);
        feed_every_cell(story, 20);
        story.cluster.network().heal_all();
        EXPECT_THAT(story.boxes_ever_down(), ElementsAre(4));
        story.finish();
    }
}

TEST(Scenario, OnlySickBoxesAreTakenDown) {
    Story story(with_boxes(9));
    story.workload.start();
    for (BoxId other = 1; other < 9; ++other) story.cluster.network().cut(other, 0);
    story.cluster.network().set_weather(1, {.loss = 0.05});
    for (int second = 0; second < 40; ++second) {
        story.cluster.pause(2, 120ms);
        story.cluster.run_for(500ms);
    }
    EXPECT_THAT(story.boxes_ever_down(), IsSubsetOf({0, 1, 2}));
    EXPECT_FALSE(story.cluster.map().boxes[0].serves());
    EXPECT_LE(story.cluster.map().failovers, 6);
    story.finish();
}

// One slow node is left behind. The shard slows only once it has no copy that keeps up.
TEST_P(EitherWay, AFloodedShardPushesItsClientsBackAndOthersKeepTheirPace) {
    Story story(boxes(12), {.cells = 1, .steps = 0});
    Cluster& cluster = story.cluster;
    const ExpectRarePath rare_path("an input waits at its primary");
    std::string name = "cell/flooded";
    while (cluster.plan_of(name).find(story.member(0)) != nullptr) name += '+';
    const ShardPlan flooded = cluster.plan_of(name);
    for (const Member& member : flooded.members()) cluster.host(member.box)->slow_nodes_down(900ms);
    Client& flooder = cluster.add_client("flooder", flooded.primary().value());
    std::size_t saved = 0;
    for (int input = 0; input < 20'000; ++input) {
        flooder.send(name, encode_message(Start{}), [&](const answer::Any& /*answer*/) { ++saved; });
    }
    story.workload.start();
    // The flood's inputs come just after each turn of the node. These come in between too, and are more than
    // the few that a light client may always send.
    Client& trickler = cluster.add_client("trickler", flooded.primary().value());
    for (int input = 0; input < 30; ++input) {
        for (int burst = 0; burst < 10; ++burst) trickler.send(name, encode_message(Start{}));
        cluster.run_for(100ms);
    }
    EXPECT_LT(saved, 20'000);

    cluster.end_faults();
    EXPECT_TRUE(cluster.run_until([&] { return saved == 20'000; }));
    EXPECT_LT(story.finish(), 1s);
}

void keep_up_with_a_slow_process_on_a_slow_node(Protocol protocol) {
    Options options = with_boxes(5);
    options.protocol = protocol;
    options.handler_clock = hasty_clock;
    Story story(options, {.cells = 1, .gap = 30ms, .steps = 4});
    for (NodeId node = 0; node < 2; ++node) story.cluster.host(story.member(0))->lane(0).node(node).slow_down(110ms);
    story.workload.start();
    story.cluster.run_for(10s);
    story.finish();
}

TEST(Scenario, APacedProcessOnASlowNodeKeepsUp) {
    const ExpectRarePath rare_path("a slow process is paced");
    keep_up_with_a_slow_process_on_a_slow_node(oldest_protocol);
}

TEST(Scenario, AProcessWithSlowHandlersOnASlowNodeKeepsUp) {
    keep_up_with_a_slow_process_on_a_slow_node(newest_protocol);
}

TEST(Scenario, AReaderThatStopsResumesAtTheNextRecordOrIsToldWhatItMissed) {
    Story story(with_boxes(5), {.cells = 1, .gap = 5ms, .steps = 0});
    Client& slow = story.cluster.add_client("slow", story.outsider());
    RecordNumber seen = 0;
    RecordNumber missed = 0;
    slow.follow(
        story.cell, [&](RecordNumber /*number*/, ByteView /*message*/) { ++seen; },
        [&](RecordNumber first, RecordNumber last) { missed += last - first + 1; });
    story.workload.start();
    slow.set_reading(false);
    story.cluster.run_for(1s);
    story.cluster.power_off(story.member(0));
    story.cluster.run_for(1s);
    const RecordNumber emitted = story.workload.history().notes_seen(story.cell);
    EXPECT_LT(seen, emitted / 2);
    slow.set_reading(true);
    story.cluster.run_for(100ms);
    EXPECT_GE(seen, emitted);
    EXPECT_EQ(missed, 0);

    slow.set_reading(false);
    story.cluster.run_for(6s);
    EXPECT_LT(story.finish(), 1s);
    story.cluster.run_for(6min);
    slow.set_reading(true);
    story.cluster.run_for(1s);
    EXPECT_GT(missed, 0);
    EXPECT_EQ(seen + missed, story.workload.history().notes_seen(story.cell));
}

TEST(Recover, ABoxThatWasOnlyCutOffKeepsItsFilesWhenItLearnsOfItsRemoval) {
    Story story;
    Cluster& cluster = story.cluster;
    story.workload.start();
    cluster.run_for(1s);
    cluster.partition({4});
    cluster.run_for(1500ms);
    ASSERT_EQ(cluster.change(change::Recover{{"b4"}}), std::nullopt);
    const std::size_t shards = cluster.machine(4).disk.shards.size();
    ASSERT_GT(shards, 0);

    const std::string map = encode_map(cluster.map());
    cluster.host(4)->on_stored_map(std::make_shared<const std::string>(map), cluster.world().now());
    cluster.reconnect(4);
    cluster.run_for(2s);
    EXPECT_FALSE(cluster.host(4)->may_serve());
    EXPECT_EQ(cluster.machine(4).disk.shards.size(), shards);
    story.finish();
}

}  // namespace
}  // namespace tandem::sim
