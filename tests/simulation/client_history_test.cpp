// Clients as witnesses: one is turned away if the cluster has lost what it saw, and never otherwise.
#include "simulation/marks.hpp"
#include "simulation/nemesis.hpp"

namespace tandem::sim {
namespace {

HistoryMark mark_after_an_input(Story& story) {
    Client& client = story.workload.client(0);
    const std::size_t before = story.workload.acknowledged(client);
    story.workload.send(client, story.cell);
    EXPECT_TRUE(story.cluster.run_until([&] { return story.workload.acknowledged(client) > before; }));
    return highest_mark(story.cluster);
}

void restart_every_box(Story& story, const std::function<void(BoxId, Machine&)>& meanwhile) {
    Cluster& cluster = story.cluster;
    story.promise_no_pause();
    for (const BoxId box : box_ids(cluster.box_count())) cluster.power_off(box);
    for (const BoxId box : box_ids(cluster.box_count())) meanwhile(box, cluster.machine(box));
    cluster.run_for(1s);
    cluster.end_faults();
    cluster.run_for(3s);
    story.settle();
}

TEST(ClientsAsWitnesses, ShowThatEveryDiskHasGoneBackByOneInput) {
    Story story(with_boxes(5));
    Cluster& cluster = story.cluster;
    story.expect_loss();
    const HistoryMark kept = mark_after_an_input(story);
    cluster.run_for(2ms);
    std::map<BoxId, Disk> copies;
    for (const BoxId box : box_ids(5)) copies[box] = cluster.machine(box).disk;
    const HistoryMark lost = mark_after_an_input(story);
    restart_every_box(story, [&](BoxId box, Machine& machine) { machine.disk = copies[box]; });
    EXPECT_EQ(verdict_on(cluster, lost), MarkVerdict::is_lost);
    EXPECT_EQ(verdict_on(cluster, kept), MarkVerdict::stands);

    ASSERT_EQ(cluster.change(change::SplitShards{24}), std::nullopt);
    story.settle();
    restart_every_box(story, [](BoxId, Machine&) {});
    EXPECT_EQ(verdict_on(cluster, lost), MarkVerdict::is_lost) << "after a split and a blackout";
}

// Returns the mark of an input that the disks then lack.
HistoryMark put_every_disk_back(Story& story, Duration clock_error) {
    mark_after_an_input(story);
    std::map<BoxId, Disk> copies;
    for (const BoxId box : box_ids(story.cluster.box_count())) copies[box] = story.cluster.machine(box).disk;
    story.cluster.run_for(20s);
    const HistoryMark lost = mark_after_an_input(story);
    restart_every_box(story, [&](BoxId box, Machine& machine) {
        machine.disk = copies[box];
        machine.clock_error = clock_error;
    });
    return lost;
}

TEST(ClientsAsWitnesses, ShowALossThatLiesFortyBlackoutsBack) {
    Options options = with_boxes(3);
    options.shards = 1;
    Story story(options);
    story.expect_loss();
    const HistoryMark lost = put_every_disk_back(story, {});
    for (int blackouts = 0; blackouts < 40; ++blackouts) restart_every_box(story, [](BoxId, Machine&) {});
    EXPECT_EQ(verdict_on(story.cluster, lost), MarkVerdict::is_lost);
}

TEST(ClientsAsWitnesses, AreJudgedByTheLatestPausesAndTheLongest) {
    const LogPause longest{WallTime(), WallTime(1h)};
    std::vector<LogPause> all{longest};
    std::vector<LogPause> kept = all;
    for (int count = 1; count < 500; ++count) {
        all.push_back({WallTime(count * 1h), WallTime(count * 1h + (500 - count) * 1s)});
        note_pause(kept, all.back());
    }
    ASSERT_EQ(kept.size(), 128);
    EXPECT_EQ(kept.front(), longest);
    EXPECT_TRUE(std::equal(kept.end() - 32, kept.end(), all.end() - 32));
}

TEST(ClientsAsWitnesses, ShowThatEveryDiskHasGoneBackTogetherWithItsClock) {
    Story story(with_boxes(3));
    story.expect_loss();
    const HistoryMark lost = put_every_disk_back(story, -20s);
    EXPECT_EQ(verdict_on(story.cluster, lost), MarkVerdict::is_lost);
}

TEST(ClientsAsWitnesses, ShowALossOnceTheClocksThatWentBackHavePassedIt) {
    Story story(with_boxes(3));
    story.expect_loss();
    const HistoryMark lost = put_every_disk_back(story, -20s);
    story.cluster.run_for(20s);
    EXPECT_EQ(verdict_on(story.cluster, lost), MarkVerdict::is_lost);
}

// Those disks are the disks of a blackout, after which the cluster must serve.
TEST(ClientsAsWitnesses, AreTheOnlyOnesWhoAreTurnedAway) {
    Story story(with_boxes(3));
    story.expect_loss();
    const HistoryMark lost = put_every_disk_back(story, {});
    EXPECT_EQ(verdict_on(story.cluster, 0), MarkVerdict::stands);
    EXPECT_EQ(verdict_on(story.cluster, highest_mark(story.cluster)), MarkVerdict::stands);
    EXPECT_EQ(verdict_on(story.cluster, lost), MarkVerdict::is_lost);
}

TEST(ClientsAsWitnesses, AreNotMisledByClocksThatStepInABlackout) {
    Story story(with_boxes(5));
    story.expect_loss();
    std::vector<HistoryMark> marks;
    for (const Duration error : {1h, -1h, 0h, 2h}) {
        marks.push_back(mark_after_an_input(story));
        restart_every_box(story, [&](BoxId, Machine& machine) { machine.clock_error = error; });
        for (const HistoryMark mark : marks) EXPECT_EQ(verdict_on(story.cluster, mark), MarkVerdict::stands);
    }
}

// A child inherits its parent's branches, so none of its own entries may fall between those.
TEST(ClientsAsWitnesses, AreNotMisledByAChildThatIsBornAfterTheClocksStepBack) {
    Options options = with_boxes(5);
    options.shards = 1;
    Story story(options);
    Cluster& cluster = story.cluster;
    story.expect_loss();
    for (const Duration error : {2h, 1h})
        restart_every_box(story, [&](BoxId, Machine& machine) { machine.clock_error = error; });
    ASSERT_EQ(cluster.change(change::SplitShards{8}), std::nullopt);
    cluster.run_for(10s);
    ASSERT_EQ(cluster.map().shard_count(), 8);
    std::set<HistoryMark> marks;
    for (const BoxId box : box_ids(5)) {
        story.client_at(box).call(7 - box, request::ListBranches{}, [](const answer::Any&) {});
        cluster.run_for(100ms);
        marks.insert(client_history_at(cluster, box).mark());
    }
    restart_every_box(story, [](BoxId, Machine& machine) { machine.clock_error = 1h; });
    for (const HistoryMark mark : marks) EXPECT_EQ(verdict_on(cluster, mark), MarkVerdict::stands);
}

TEST(ClientsAsWitnesses, AreGivenNoTimeThatARecoveryHasLost) {
    Options options = with_boxes(9);
    options.shards = 1;
    Story story(options);
    Cluster& cluster = story.cluster;
    story.expect_loss();
    const BoxId away = story.member(1);
    cluster.power_off(away);
    cluster.run_for(1s);
    BoxId survivor = 0;
    while (survivor == away || cluster.map().shards[0].lists(survivor)) ++survivor;
    story.client_at(survivor).call(0, request::ListBranches{}, [](const answer::Any&) {});
    cluster.run_for(100ms);
    change::Recover recover;
    for (const Member& member : Members(cluster.map().shards[0].members())) {
        cluster.power_off(member.box);
        recover.gone.push_back(cluster.map().boxes[member.box].name);
    }
    cluster.start(away);
    cluster.run_for(3s);
    ASSERT_EQ(cluster.change(recover), std::nullopt);
    std::set<HistoryMark> marks;  // As new clients get them with the status.
    for (int turn = 0; turn < 10'000; ++turn) {
        cluster.run_for(1ms);
        marks.insert(client_history_at(cluster, survivor).mark());
    }
    const BoxId judge = judging_box(cluster);
    cluster.power_off(judge);
    cluster.start(judge);
    cluster.run_for(10s);
    for (const HistoryMark mark : marks) EXPECT_EQ(verdict_on(cluster, mark), MarkVerdict::stands);
}

class WitnessesOfFaults : public testing::TestWithParam<std::uint64_t> {};

TEST_P(WitnessesOfFaults, AreNeverTurnedAway) {
    Story story(options_for(Shape::small, GetParam()));
    Cluster& cluster = story.cluster;
    const auto marks = std::make_shared<std::set<HistoryMark>>();
    for (Duration delay{}; delay < 30s; delay += 7ms)
        cluster.world().after(delay, [marks, &cluster] { marks->insert(highest_mark(cluster)); });
    story.workload.start();
    Nemesis nemesis(cluster, story.workload);
    for (int round = 0; round < 3; ++round) nemesis.play_round();
    nemesis.await_repair();
    marks->insert(highest_mark(cluster));
    restart_every_box(story, [](BoxId, Machine&) {});
    EXPECT_GT(marks->size(), 10);
    for (const HistoryMark mark : std::set(*marks)) ASSERT_EQ(verdict_on(cluster, mark), MarkVerdict::stands);
}

INSTANTIATE_TEST_SUITE_P(Fixed, WitnessesOfFaults, testing::Range<std::uint64_t>(1, 9));

}  // namespace
}  // namespace tandem::sim
