// More disks go back in time than a shard can survive. It must stop, and not answer from what is left.
#include "base/box_ids.hpp"
#include "simulation/marks.hpp"

namespace tandem::sim {
namespace {

void save_one_input(Story& story) {
    Client& client = story.workload.client(0);
    const std::size_t before = story.workload.acknowledged(client);
    story.workload.send(client, story.cell);
    ASSERT_TRUE(story.cluster.run_until([&] { return story.workload.acknowledged(client) > before; }));
    story.cluster.run_for(500ms);
}

void black_out(Cluster& cluster, const std::map<BoxId, Disk>& put_back) {
    for (const BoxId box : box_ids(cluster.box_count())) cluster.power_off(box);
    for (const auto& [box, disk] : put_back) cluster.machine(box).disk = disk;
    cluster.end_faults();
    cluster.run_for(4s);
}

void expect_a_stop_until_recovery(Story& story) {
    Cluster& cluster = story.cluster;
    story.expect_loss();
    EXPECT_THAT(cluster.map().lost, testing::Contains(cluster.shard_of(story.cell)));
    black_out(cluster, {});
    EXPECT_THAT(cluster.map().lost, testing::Contains(cluster.shard_of(story.cell))) << "after another restart";
    EXPECT_EQ(cluster.change(change::Recover{}), std::nullopt);
    story.settle();
    black_out(cluster, {});
    story.settle();
}

TEST_P(EitherWay, AnOldDiskBesideTwoEmptyOnesStopsTheShard) {
    Story story(boxes(with_an_outsider()));
    save_one_input(story);
    std::map<BoxId, Disk> put_back{{story.member(0), {}}, {story.member(1), {}}};
    for (const Member& member : story.cluster.plan_of(story.cell).members())
        put_back.try_emplace(member.box, story.cluster.machine(member.box).disk);
    save_one_input(story);
    black_out(story.cluster, put_back);
    expect_a_stop_until_recovery(story);
}

TEST(OldDisks, OneThatStartsOftenBeforeItsWitnessesStillStopsTheShard) {
    Story story(with_spares(0, with_boxes(5)));
    Cluster& cluster = story.cluster;
    story.expect_loss();
    save_one_input(story);
    const BoxId old = story.member(2);
    const std::map<BoxId, Disk> emptied{{story.member(0), {}}, {story.member(1), {}}};
    const Disk copy = cluster.machine(old).disk;
    save_one_input(story);
    for (const BoxId box : box_ids(cluster.box_count())) cluster.power_off(box);
    cluster.machine(old).disk = copy;
    for (int start = 0; start < 30; ++start) {
        cluster.start(old);
        cluster.run_for(3s);
        cluster.power_off(old);
        ++cluster.machine(old).disk.ages[0].own;  // A real store writes a mark as it opens.
    }
    black_out(cluster, emptied);
    EXPECT_THAT(cluster.map().lost, testing::Contains(cluster.shard_of(story.cell)));
}

TEST(OldDisks, OneBesideTwoEmptyOnesWaitsForWitnessesThatStartLate) {
    Story story(with_spares(0, with_boxes(5)));
    Cluster& cluster = story.cluster;
    story.expect_loss();
    save_one_input(story);
    const BoxId old = std::ranges::max(cluster.plan_of(story.cell).members(), {}, &Member::box).box;
    std::map<BoxId, Disk> put_back{{old, cluster.machine(old).disk}};
    for (const Member& member : cluster.plan_of(story.cell).members()) put_back.try_emplace(member.box);
    save_one_input(story);
    const Term led = cluster.plan_of(story.cell).led;
    for (const BoxId box : box_ids(5)) cluster.power_off(box);
    for (const auto& [box, disk] : put_back) cluster.machine(box).disk = disk;
    for (const BoxId box : box_ids(5)) {
        cluster.start(box);
        if (!put_back.contains(box)) cluster.host(box)->lane(0).pause_until(cluster.world().now() + 8s);
    }
    cluster.run_for(40s);
    EXPECT_EQ(cluster.plan_of(story.cell).led, led);
    EXPECT_THAT(cluster.map().lost, testing::Contains(cluster.shard_of(story.cell)));
}

TEST_P(EitherWay, AHoleAmongEntriesThatOnlyTwoDisksHadStopsNothing) {
    Story story(boxes(5));
    Cluster& cluster = story.cluster;
    const ExpectRarePath rare_path("entries beyond a hole are left out");
    story.promise_no_pause();
    save_one_input(story);
    const std::set<BoxId> damaged{story.member(0), story.member(1)};
    const auto entries_of = [&](BoxId box) -> auto& {
        return cluster.machine(box).disk.shards[cluster.shard_of(story.cell)].entries;
    };
    const LogIndex hole = entries_of(story.member(0)).back().position.index + 1;
    for (const BoxId box : box_ids(5)) cluster.set_disk_stuck(box, !damaged.contains(box));
    for (int input = 0; input < 3; ++input) {
        story.workload.send(story.workload.client(0), story.cell);
        cluster.run_for(30ms);
    }
    std::map<BoxId, Disk> put_back;
    for (const BoxId box : box_ids(5)) {
        std::erase_if(entries_of(box),
                      [&](const auto& entry) { return entry.position.index == hole && damaged.contains(box); });
        put_back[box] = cluster.machine(box).disk;  // So that no torn write brings the entry back.
    }
    black_out(cluster, put_back);
    story.settle();
    EXPECT_THAT(cluster.alerts(), testing::Contains(testing::HasSubstr("beyond a damaged part")));
}

// The hole is among committed entries, though only one disk reaches beyond it.
TEST(OldDisks, TwoBesideADamagedOneStopTheShard) {
    for (const bool is_blackout : {true, false}) {
        Options options = with_spares(0, with_boxes(3));
        options.lanes = 1;
        options.nodes_per_lane = 1;
        Story story(options);
        Cluster& cluster = story.cluster;
        story.expect_loss();
        save_one_input(story);
        const ShardId shard = cluster.shard_of(story.cell);
        const BoxId damaged = story.member(0);
        std::map<BoxId, Disk> put_back;
        for (const BoxId box : {story.member(1), story.member(2)}) put_back[box] = cluster.machine(box).disk;
        auto& entries = cluster.machine(damaged).disk.shards[shard].entries;
        const std::ptrdiff_t before = std::ssize(entries);
        save_one_input(story);
        save_one_input(story);
        const Term led = cluster.plan_of(story.cell).led;
        for (const auto& [box, disk] : put_back) cluster.power_off(box);
        entries.erase(entries.begin() + before);
        is_blackout ? cluster.power_off(damaged) : cluster.host(damaged)->lane(0).kill_node(0);
        for (const auto& [box, disk] : put_back) cluster.machine(box).disk = disk;
        cluster.end_faults();
        cluster.run_for(10s);
        EXPECT_EQ(cluster.plan_of(story.cell).led, led);
        EXPECT_THAT(cluster.map().lost, testing::Contains(shard)) << is_blackout;
    }
}

// No other box has yet been told that these disks have grown older, so they are those of an earlier blackout.
TEST(OldDisks, ThreeFromTheLastMomentBeforeABlackoutServeOnButNotTheClientThatSawMore) {
    Options options = with_spares(0, with_boxes(5));
    options.shards = 1;
    Story story(options);
    Cluster& cluster = story.cluster;
    story.expect_loss();
    save_one_input(story);
    std::map<BoxId, Disk> put_back;
    for (const Member& member : cluster.plan_of(story.cell).members())
        put_back[member.box] = cluster.machine(member.box).disk;
    cluster.partition({story.member(0), story.member(1), story.member(2)});
    Client& client = story.client_at(story.member(0));
    story.workload.send(client, story.cell);
    ASSERT_TRUE(cluster.run_until([&] { return story.workload.acknowledged(client) == 1; }));
    const HistoryMark mark = highest_mark(cluster);
    black_out(cluster, put_back);
    EXPECT_THAT(cluster.map().lost, testing::IsEmpty());
    EXPECT_EQ(verdict_on(cluster, mark), MarkVerdict::is_lost);
}

TEST(OldDisks, CopiesOfEveryDiskFromDifferentMomentsStopTheShards) {
    Story story(with_boxes(5), {.cells = 40, .gap = 20ms});
    story.workload.start();
    std::map<BoxId, Disk> put_back;
    for (const BoxId box : box_ids(5)) {
        story.cluster.run_for(500ms);
        put_back[box] = story.cluster.machine(box).disk;
    }
    story.finish();
    black_out(story.cluster, put_back);
    EXPECT_EQ(story.cluster.map().lost.size(), story.cluster.map().shards.size());
    expect_a_stop_until_recovery(story);
}

TEST_P(EitherWay, DisksThatGoBackTwoAtATimeStopNothing) {
    Story story(boxes(5));
    story.promise_no_pause();
    for (const BoxId one : box_ids(5)) {
        const auto other = static_cast<BoxId>((one + 1) % 5);
        const std::map<BoxId, Disk> put_back{{one, {}}, {other, story.cluster.machine(other).disk}};
        save_one_input(story);
        black_out(story.cluster, put_back);
        ASSERT_TRUE(story.cluster.run_until([&] { return story.cluster.at_rest(); }));
    }
}

}  // namespace
}  // namespace tandem::sim
