// Consumers whose backlogs grow long or full. The random seeds put every fault across one that keeps up.
#include "simulation/historian.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

void black_out(Story& story) {
    for (BoxId box = 0; box < story.cluster.box_count(); ++box) story.cluster.power_off(box);
    story.cluster.end_faults();
    story.settle();
}

void split(Story& story, std::uint32_t shards) {
    ASSERT_EQ(story.cluster.change(change::SplitShards{shards}), std::nullopt);
    ASSERT_TRUE(story.cluster.run_until([&] { return story.cluster.map().shard_count() >= shards; }));
}

Options few_shards() {
    Options options = with_boxes(5);
    options.shards = 2;
    options.entries_per_snapshot = 20;
    options.snapshots.most_increments_percent = 1000;
    return options;
}

TEST(Consumers, AnUnreadBacklogOutlastsALostDiskSplitsAndABlackout) {
    Story story(few_shards(), {.cells = 30, .gap = 20ms});
    story.promise_no_pause();
    Historian historian(story.cluster, story.workload);
    story.workload.start();
    story.cluster.run_for(3s);
    const BoxId victim = story.member(0);
    story.cluster.crash(victim);
    story.cluster.machine(victim).disk = {};
    split(story, 7);
    story.cluster.run_for(3s);
    black_out(story);
    story.cluster.run_for(1s);
    story.finish();

    const std::uint64_t kept = historian.backlog().records;
    EXPECT_GT(kept, 1000);
    historian.start();
    historian.finish();
    EXPECT_EQ(historian.records(), kept);
}

TEST(Consumers, AFullBacklogStopsItsProducersAndLosesNothing) {
    const ExpectRarePath rare_path("a full backlog holds a process");
    constexpr std::uint64_t quota = 20'000;
    Story story(few_shards(), {.cells = 30, .gap = 40ms});
    story.promise_no_pause();
    Historian historian(story.cluster, story.workload, quota);
    story.workload.start();
    story.cluster.run_for(8s);
    const BacklogTotal full = historian.backlog();
    EXPECT_GE(full.quota_percent, 100);
    EXPECT_LE(full.bytes, 2 * quota);

    story.cluster.run_for(2s);
    EXPECT_EQ(historian.backlog().records, full.records);
    EXPECT_GT(story.workload.client(0).unanswered(), 0);

    // Those that are held are let go by whichever shard has them by then.
    split(story, 4);
    black_out(story);
    historian.start();
    story.finish();
    historian.finish();
    EXPECT_GT(historian.records(), 2 * full.records);
}

TEST(Consumers, APartGoesOnWhileTheShardsOfOtherPartsAreStopped) {
    Options options = with_spares(0, with_boxes(7));
    options.shards = 8;
    Story story(options, {.cells = 0});
    Cluster& cluster = story.cluster;
    story.promise_no_pause();
    const Historian historian(cluster, story.workload);
    const Members stopped = cluster.map().shards[0].members();
    const auto shares_a_box = [&](ShardId shard) {
        return std::ranges::any_of(stopped, [&](Member each) { return cluster.map().shards[shard].names(each.box); });
    };
    ShardId sound = 0;
    while (shares_a_box(sound)) ASSERT_LT(++sound, options.shards);
    std::size_t cell = 0;
    while (cluster.shard_of(cell_name(cell)) != sound) ++cell;

    Client& reader = story.client_at(cluster.map().shards[sound].home);
    RecordNumber last = 0;
    reader.consume(
        "historian", [&](const KeptRecord& record, StreamPosition) { EXPECT_EQ(record.number, ++last); },
        cluster.map().layout().range_of(sound));
    cluster.run_for(500ms);
    for (const Member& member : stopped) cluster.power_off(member.box);
    for (RecordNumber sent = 1; sent <= 20; ++sent) {
        reader.send(cell_name(cell), encode_message(Start{}));
        cluster.run_for(200ms);
        ASSERT_EQ(last, sent);
    }
}

}  // namespace
}  // namespace tandem::sim
