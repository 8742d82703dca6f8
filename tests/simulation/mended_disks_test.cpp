// A disk that was lost some time ago is no bad disk in a later blackout.
#include "base/box_ids.hpp"
#include "base/protocol_12.hpp"
#include "cluster/health.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

void write_to_every_shard(Story& story) {
    Client& client = story.workload.client(0);
    const std::size_t wanted = story.workload.acknowledged(client) + busy.cells;
    for (std::size_t cell = 0; cell < busy.cells; ++cell) story.workload.send(client, cell_name(cell));
    ASSERT_TRUE(story.cluster.run_until([&] { return story.workload.acknowledged(client) >= wanted; }));
    story.cluster.run_for(500ms);
}

void expect_to_resume_from_a_blackout(Story& story, const std::vector<BoxId>& emptied) {
    Cluster& cluster = story.cluster;
    for (const BoxId box : box_ids(cluster.box_count())) cluster.power_off(box);
    for (const BoxId box : emptied) cluster.machine(box).disk = {};
    cluster.end_faults();
    cluster.run_for(4s);
    EXPECT_THAT(cluster.map().lost, testing::IsEmpty());
    if (!cluster.map().lost.empty()) story.expect_loss();
}

void replace_disks_while_a_witness_is_down(Story& story, const std::vector<BoxId>& replaced) {
    Cluster& cluster = story.cluster;
    story.promise_no_pause();
    write_to_every_shard(story);
    cluster.crash(4);
    for (const BoxId box : replaced) {
        ASSERT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }));
        cluster.crash(box);
        cluster.machine(box).disk = {};
        cluster.start(box);
        cluster.run_for(1s);
        ASSERT_TRUE(cluster.run_until([&] { return cluster.map().boxes[box].serves() && cluster.at_rest(); }));
        write_to_every_shard(story);
    }
}

TEST_P(EitherWay, ThreeDisksThatWereReplacedInTurnStopNothingWhenAStaleWitnessReturns) {
    Story story(boxes(5), busy);
    replace_disks_while_a_witness_is_down(story, {0, 1, 2});
    expect_to_resume_from_a_blackout(story, {});
}

TEST_P(EitherWay, ADiskThatWasReplacedTwiceIsNotTheThirdBadOneWhenAStaleWitnessReturns) {
    Story story(boxes(5), busy);
    replace_disks_while_a_witness_is_down(story, {0, 0});
    expect_to_resume_from_a_blackout(story, {1, 2});
}

enum class Harm : std::uint8_t { emptied, put_back, damaged };

// Box 4 returns so harmed. The map has it back in its line-ups, and its disk is too slow to have synced any entry.
void return_with_a_bad_disk(Story& story, Harm harm) {
    Cluster& cluster = story.cluster;
    story.promise_no_pause();
    const Disk copy = cluster.machine(4).disk;
    write_to_every_shard(story);
    cluster.crash(4);
    cluster.run_for(2s);
    Disk& disk = cluster.machine(4).disk;
    if (harm == Harm::damaged) {
        for (auto& [shard, files] : disk.shards) files = {.high_water = files.high_water};
    } else {
        disk = harm == Harm::emptied ? Disk{} : copy;
    }
    cluster.start(4);
    cluster.host(4)->lane(0).store().slow_down(200ms);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.map().boxes[4].serves() && cluster.healthy(); }));
}

TEST(MendedDisks, OneThatHasRecordedItsLossIsSoundInTheLineUpsThatItJoinsAfterwards) {
    for (const Harm harm : {Harm::emptied, Harm::put_back, Harm::damaged}) {
        SCOPED_TRACE(static_cast<int>(harm));
        Story story(with_spares(2, with_boxes(5)), busy);
        return_with_a_bad_disk(story, harm);
        for (ShardId shard = 0; shard < story.cluster.map().shard_count(); ++shard) {
            const Position& mark = story.cluster.machine(4).disk.shards[shard].high_water;
            const Epoch returned = story.cluster.map().shards[shard].epoch;
            ASSERT_TRUE(story.cluster.run_until([&] { return next(epoch_of(mark.term)) >= returned; }));
        }
        expect_to_resume_from_a_blackout(story, {0, 1});
    }
}

TEST_P(EitherWay, ABlackoutMayTakeAsManyDisksAsTheStatusSaysWhileABadOneReturns) {
    for (std::uint64_t seed = 1; seed <= 8; ++seed) {
        SCOPED_TRACE(seed);
        Story story(boxes(5, seed), busy);
        Random& random = story.cluster.world().random();
        return_with_a_bad_disk(story, seed % 2 == 0 ? Harm::emptied : Harm::put_back);
        if (seed > 2) story.cluster.run_for(random.between(0ms, 1500ms));
        std::vector<BoxId> emptied{0, 1};
        emptied.resize(health_of(story.cluster.map()).spare_boxes);
        expect_to_resume_from_a_blackout(story, emptied);
    }
}

TEST(MendedDisks, BeforeTheUpgradeTheStatusCountsOneUntilEachOfItsCopiesIsComplete) {
    Options options = with_spares(2, with_boxes(5));
    options.protocol = since::voters_judge_their_disks - 1;
    Story story(options, busy);
    return_with_a_bad_disk(story, Harm::emptied);
    const auto is_complete = [](const ShardPlan& plan) { return plan.find(4) != nullptr && plan.find(4)->complete; };
    ASSERT_TRUE(story.cluster.run_until([&] { return std::ranges::any_of(story.cluster.map().shards, is_complete); }));
    ASSERT_FALSE(std::ranges::all_of(story.cluster.map().shards, is_complete));
    EXPECT_EQ(health_of(story.cluster.map()).spare_boxes, 1U);
    EXPECT_TRUE(story.cluster.run_until([&] { return health_of(story.cluster.map()).spare_boxes == 2; }));
}

TEST(MendedDisks, ANewBoxTakesNothingFromWhatCanBeLost) {
    Story story(with_spares(2, with_boxes(5)));
    const BoxId added = story.cluster.add_box();
    const auto has_joined = [&](const ShardPlan& plan) { return plan.find(added) != nullptr; };
    ASSERT_TRUE(story.cluster.run_until([&] { return std::ranges::any_of(story.cluster.map().shards, has_joined); }));
    EXPECT_EQ(health_of(story.cluster.map()).spare_boxes, 2U);
}

}  // namespace
}  // namespace tandem::sim
