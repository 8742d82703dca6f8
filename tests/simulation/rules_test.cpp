// Each story is a counterexample to an earlier, simpler draft of the rules.
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

void send_and_wait(Story& story, Duration length = 1s) {
    story.workload.send(story.workload.client(0), story.cell, 2);
    story.cluster.run_for(length);
}

void power_off_all(Story& story) {
    story.promise_no_pause();
    for (BoxId box = 0; box < story.cluster.box_count(); ++box) story.cluster.power_off(box);
    story.cluster.run_for(100ms);
}

void start_all(Story& story) {
    for (BoxId box = 0; box < story.cluster.box_count(); ++box) story.cluster.start(box);
}

// It may lead once it has caught up, which takes a few round trips.
TEST(Rules, APrimarysDeathJustAsAStaleMemberIsReadmittedLosesNothing) {
    for (Duration delay{}; delay < 10ms; delay += 1ms) {
        Story story;
        const BoxId stale = story.member(1);
        story.cluster.pause(stale, 2s);
        send_and_wait(story, 1900ms);
        while (story.cluster.plan_of(story.cell).find(stale) == nullptr && story.cluster.world().now() < Instant(5s))
            story.cluster.run_for(100us);
        ASSERT_NE(story.cluster.plan_of(story.cell).find(stale), nullptr);
        story.cluster.run_for(delay);
        story.cluster.crash(story.member(0));
        send_and_wait(story);
        story.finish();
        EXPECT_EQ(story.workload.acknowledged(story.workload.client(0)), 2);
    }
}

TEST(Rules, ALostMessageIsNotConfirmedWithThoseBehindIt) {
    Story story(with_boxes(5), {.gap = 5ms, .steps = 4});
    story.promise_no_pause();
    story.workload.start();
    story.cluster.network().set_weather(story.member(0), {.scramble = 0.1});
    story.cluster.run_for(2s);
    story.cluster.network().heal_all();
    story.cluster.power_off(story.member(0));
    story.finish();
}

TEST(Rules, AWronglySuspectedMemberKeepsItsFilesUntilThreeAreComplete) {
    Story story;
    send_and_wait(story);
    const std::array boxes{story.member(0), story.member(1), story.member(2)};
    story.cluster.pause(boxes[2], 1s);
    ASSERT_TRUE(story.cluster.run_until([&] { return story.cluster.plan_of(story.cell).find(boxes[2]) == nullptr; }));
    story.promise_no_pause();
    for (const BoxId box : {boxes[0], boxes[1]}) {
        story.cluster.power_off(box);
        story.cluster.machine(box).disk = {};
    }
    story.cluster.run_for(2s);
    start_all(story);
    story.settle();
    story.finish();
}

TEST(Rules, ALoneCompleteMemberThatRestartsWithAnOldDiskTakesItsJoinersEntries) {
    Options options = with_spares(0, with_boxes(7));
    options.shards = 1;
    Story story(options, {.ballast = 1000});
    story.promise_no_pause();
    send_and_wait(story);
    const BoxId lone = story.member(0);
    const Disk old_disk = story.cluster.machine(lone).disk;
    for (BoxId box = 0; box < 7; ++box) story.cluster.network().set_weather(box, {.garble = 1});
    story.cluster.crash(story.member(1));
    story.cluster.crash(story.member(2));
    send_and_wait(story);
    ASSERT_EQ(story.cluster.plan_of(story.cell).complete_count(), 1);
    ASSERT_GE(story.workload.history().notes_seen(story.cell), 2);

    story.cluster.crash(lone);
    story.cluster.machine(lone).disk = old_disk;
    story.cluster.network().heal_all();
    start_all(story);
    story.settle();
    story.finish();
}

TEST(Rules, APausedOrKilledNodeParksNothing) {
    Story story;
    story.workload.start();
    LaneThread& lane = story.cluster.host(story.member(0))->lane(0);
    lane.node(0).pause_until(story.cluster.world().now() + 15s);
    lane.kill_node(1);
    story.cluster.run_for(16s);
    story.finish();
    EXPECT_THAT(story.boxes_ever_down(), ElementsAre());
    EXPECT_THAT(story.cluster.alerts(), ElementsAre());
}

// Members keep only so much of the log in memory for a node that lags.
TEST(Rules, ABackupsNodeThatFallsBehindTheLogIsLoadedFromItsOwnDisk) {
    const ExpectRarePath rare_path("a late node is loaded again");
    for (std::uint64_t seed = 0; seed < 5; ++seed) {
        Options options = with_boxes(5, seed);
        options.shards = 1;
        options.lane_tuning.kept_bytes = 0;
        options.lane_tuning.tail_that_slows = 2000;
        options.lane_tuning.tail_that_stops = 4000;
        options.lane_tuning.lag_that_stops = 300ms;
        Story story(options, {.gap = 10ms});
        story.workload.start();
        story.cluster.host(story.member(1))->slow_nodes_down(1500ms);
        story.cluster.run_for(4s);
        story.cluster.end_faults();
        story.cluster.run_for(2s);
        EXPECT_LT(story.finish(), 100ms);
        EXPECT_THAT(story.cluster.alerts(), ElementsAre());
    }
}

TEST(Rules, AJoinerWhoseCopyIsOlderThanItsLogInMemoryCatchesUpFromItsJournal) {
    const ExpectRarePath rare_path("joiner catches up from its journal");
    Options options = with_spares(0, with_boxes(5));
    options.shards = 1;
    options.lane_tuning.kept_bytes = 0;
    options.lane_tuning.tail_that_slows = 2000;
    options.lane_tuning.tail_that_stops = 4000;
    Story story(options, {.gap = 10ms});
    story.workload.start();
    story.cluster.run_for(1s);
    for (BoxId box = 0; box < 5; ++box) story.cluster.network().set_weather(box, {.garble = 1});
    story.cluster.crash(story.member(1));
    story.cluster.run_for(1s);
    story.cluster.network().heal_all();
    story.settle();
}

TEST(Rules, NoSnapshotHoldsEntriesThatAreLaterCut) {
    Options options = with_boxes(5);
    options.entries_per_snapshot = 1;
    Story story(options);
    send_and_wait(story);
    const BoxId primary = story.member(0);
    Client& beside = story.client_at(primary);
    story.cluster.partition({primary});
    story.workload.send(beside, story.cell);
    story.cluster.run_for(100ms);
    const Disk::Files& files = story.cluster.machine(primary).disk.shards.at(story.cluster.shard_of(story.cell));
    EXPECT_FALSE(files.entries.empty());
    send_and_wait(story);

    power_off_all(story);
    story.cluster.network().heal_all();
    start_all(story);
    story.settle();
    story.finish();
}

TEST(Rules, AReplacedPrimaryGivesNoAnswerOfAnyKind) {
    Story story;
    const BoxId zombie = story.member(0);
    story.cluster.partition({zombie});
    story.cluster.pause(zombie, 15s);
    send_and_wait(story, 15s);

    // By its stale tables it would answer "not found", and "gap" to the second input of a producer that has sent one.
    const std::string message = encode_message(Start{});
    GatewayThread& gateway = story.cluster.host(zombie)->lane(0).gateway();
    const ShardId shard = story.cluster.shard_of(story.cell);
    struct Counter final : Caller {
        void on_answer(std::uint64_t /*tag*/, const answer::Any& /*answer*/) override { ++answers; }
        void on_failure(std::uint64_t /*tag*/, Failure failure) override {
            unknown += failure == Failure::unknown ? 1 : 0;
        }
        int answers = 0;
        int unknown = 0;
    };
    const auto counter = std::make_shared<Counter>();
    gateway.post_soon([&] {
        gateway.dispatcher().calls().call(shard, request::Input{story.cell, producer_id("client0"), 2, message},
                                          counter);
        gateway.dispatcher().calls().call(shard, request::Read{story.cell}, counter);
    });
    story.cluster.run_for(11s);
    EXPECT_EQ(counter->answers, 0);
    EXPECT_EQ(counter->unknown, 2);
    story.finish();
}

TEST(Blackout, TheClusterResumesByItselfWithTwoOldDisks) {
    Story story;
    story.workload.start();
    story.cluster.run_for(1s);
    const std::array boxes{story.member(0), story.member(1)};
    const std::array old_disks{story.cluster.machine(boxes[0]).disk, story.cluster.machine(boxes[1]).disk};
    story.cluster.run_for(1s);
    power_off_all(story);
    for (const std::size_t place : {0, 1}) story.cluster.machine(boxes.at(place)).disk = old_disks.at(place);
    start_all(story);
    story.settle();
    story.finish();
}

TEST(Blackout, TheClusterWaitsForAMissingDiskUntilAnOperatorNamesItGone) {
    Story story;
    send_and_wait(story);
    const BoxId gone = story.member(0);
    power_off_all(story);
    for (BoxId box = 0; box < 5; ++box) {
        if (box != gone) story.cluster.start(box);
    }
    send_and_wait(story, 10s);
    EXPECT_EQ(story.workload.acknowledged(story.workload.client(0)), 1);

    story.cluster.map_store().found_without({{story.cluster.map().boxes[gone].name}});
    story.settle();
    EXPECT_EQ(story.cluster.map().boxes[gone].state, BoxState::removed);
    story.finish();
}

TEST(Blackout, AShardWhoseDisksAreAllEmptyStaysStoppedAndSaysSo) {
    Story story;
    send_and_wait(story);
    story.expect_loss();
    const ExpectRarePath rare_path("recovery found a hole");
    power_off_all(story);
    for (const Member& member : story.cluster.plan_of(story.cell).members())
        story.cluster.machine(member.box).disk = {};
    start_all(story);
    story.cluster.run_for(10s);
    EXPECT_THAT(story.cluster.map().lost, testing::Contains(story.cluster.shard_of(story.cell)));
    EXPECT_THAT(story.cluster.alerts(), testing::Contains(HasSubstr("is stopped")));

    EXPECT_EQ(story.cluster.change(change::Recover{}), std::nullopt);
    story.settle();
}

}  // namespace
}  // namespace tandem::sim
