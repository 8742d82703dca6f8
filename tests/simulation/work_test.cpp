// What boxes count of their work names the trouble that a story has made.
#include "base/ages.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

using work::Queue;

work::OfLane work_of(Story& story, BoxId box) {
    return story.cluster.host(box)->lane(0).look_at_work();
}

Options one_shard_on_three_boxes() {
    Options options = with_spares(0, with_boxes(3));
    options.shards = 1;
    options.lanes = 1;
    return options;
}

TEST(Ages, TellWhenTheOldestWaitingItemCame) {
    const Instant start{1s};
    Ages ages;
    EXPECT_EQ(ages.oldest_of(0), std::nullopt);
    ages.add(3, start);
    ages.add(2, start + 10ms);
    EXPECT_EQ(ages.oldest_of(3), start);
    EXPECT_EQ(ages.oldest_of(2), start + 10ms);
    EXPECT_EQ(ages.oldest_of(0), std::nullopt);
}

TEST(Ages, ErrByASixteenthOfTheOldestAtMost) {
    Ages ages;
    for (std::uint64_t item = 1; item <= 100'000; ++item) ages.reach(item, Instant(item * 1ms));
    for (std::uint64_t item = 1; item <= 100'000; item += 997) {
        const Instant told = ages.arrival_after(item - 1).value_or(Instant::max());
        EXPECT_LE(told, Instant(item * 1ms));
        EXPECT_GE(told, Instant(item * 1ms - item * 1ms / 16));
    }
}

TEST(Work, OfACalmClusterHasNoLongWaitAndNoLoad) {
    Story story;
    const std::uint64_t loads = story.cluster.loads();
    const std::uint64_t replaced = story.cluster.primaries_replaced();
    story.workload.start();
    for (int look = 0; look < 20; ++look) {
        story.cluster.run_for(work::Waits::interval);
        for (const work::Oldest& oldest : work_of(story, 0).waits.oldest.values) EXPECT_EQ(oldest.long_waits, 0);
    }
    EXPECT_EQ(story.cluster.loads(), loads);
    EXPECT_EQ(story.cluster.primaries_replaced(), replaced);
}

TEST(Work, NamesTheBoxForWhichACommitWaits) {
    Story story(one_shard_on_three_boxes());
    const BoxId primary = story.member(0);
    const BoxId late = story.member(2);
    story.cluster.set_disk_stuck(late, true);
    story.client_at(primary).send(story.cell + "-other", encode_message(Start{}));
    story.cluster.run_for(300ms);
    const work::Oldest commit = work_of(story, primary).waits.oldest[Queue::commit];
    EXPECT_GT(commit.age, 250ms);
    EXPECT_LE(commit.age, 300ms);
    EXPECT_EQ(commit.awaited, late);
    EXPECT_EQ(commit.shard, 0);
}

TEST(Work, ShowsInputsThatWaitForASlowNode) {
    Options options = one_shard_on_three_boxes();
    options.lane_tuning.first_inputs = options.lane_tuning.least_inputs = 2;
    Story story(options);
    const BoxId primary = story.member(0);
    for (BoxId box = 0; box < options.boxes; ++box) story.cluster.host(box)->slow_nodes_down(60ms);
    Client& client = story.client_at(primary);
    for (int input = 0; input < 30; ++input) client.send(fmt::format("cell/other{}", input), encode_message(Start{}));
    story.cluster.run_for(300ms);
    const work::Waits waits = work_of(story, primary).waits;
    EXPECT_GT(waits.oldest[Queue::admission].age, 250ms);
    EXPECT_LT(waits.oldest[Queue::commit].age, 50ms);
}

TEST(Work, NamesTheShardForWhichLettersWait) {
    Story story(with_spares(0, with_boxes(7)), busy);
    story.promise_no_pause();
    story.workload.start();
    const std::vector<BoxId> stopped{story.member(0), story.member(1), story.member(2)};
    story.cluster.run_for(500ms);
    for (const BoxId box : stopped) story.cluster.pause(box, 1s);
    story.cluster.run_for(700ms);
    work::Oldest letters;
    for (BoxId box = 0; box < story.cluster.box_count(); ++box) {
        if (std::ranges::count(stopped, box) == 0) letters += work_of(story, box).waits.oldest[Queue::letters];
    }
    EXPECT_GT(letters.age, 200ms);
    const ShardPlan& receiver = story.cluster.map().shards.at(letters.shard.value_or(-1));
    EXPECT_TRUE(std::ranges::any_of(stopped, [&](BoxId box) { return receiver.find(box) != nullptr; }));
}

TEST(Work, CountsATakeOverAndTheLoadAfterANodesDeath) {
    Options options = with_spares(1, with_boxes(4));
    options.shards = options.lanes = options.nodes_per_lane = 1;
    Story story(options);
    const BoxId primary = story.member(0);
    const BoxId backup = story.member(1);
    story.cluster.host(backup)->lane(0).kill_node(0);
    story.cluster.run_for(1s);
    EXPECT_EQ(work_of(story, backup).counts.loads[work::LoadCause::node_restarted], 1);

    story.cluster.power_off(primary);
    story.cluster.run_for(2s);
    const work::Counts successor = work_of(story, story.member(0)).counts;
    EXPECT_EQ(successor.successions[work::Succession::take_over], 1);
    const auto appends = std::get<wire::tag_of<peer::Any, peer::Append>>(successor.sent);
    EXPECT_GT(appends.frames, 0);
    EXPECT_GT(appends.bytes, appends.frames);
}

}  // namespace
}  // namespace tandem::sim
