// A lane holds only a few snapshots in memory, however many are wanted of it.
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

TEST(SnapshotRoom, WhenAllOfALanesSnapshotsAreWantedAtOnceTheyTakeTurns) {
    const ExpectRarePath waits("a snapshot waits for room");
    constexpr std::size_t cells = 400;
    Options options = with_spares(2, with_boxes(5));
    options.shards = 40;
    options.lanes = 1;
    options.entries_per_snapshot = 100'000;
    options.lane_tuning.snapshot_room = 80'000;  // That is four shards.
    Story story(options, {.cells = cells, .steps = 0, .ballast = 2'000});
    for (std::size_t cell = 0; cell < cells; ++cell) story.workload.send(story.workload.client(0), cell_name(cell));
    story.cluster.run_for(2s);

    LaneThread& lane = story.cluster.host(0)->lane(0);
    lane.shelf().take_most_bins();
    for (ShardId shard = 0; shard < options.shards; ++shard) lane.store().note_snapshot_due(shard);
    story.cluster.run_for(3s);
    EXPECT_LE(lane.shelf().take_most_bins(), 10);
    for (ShardId shard = 0; shard < options.shards; ++shard)
        EXPECT_NE(story.cluster.machine(0).disk.shards[shard].snapshot, nullptr) << shard;
}

}  // namespace
}  // namespace tandem::sim
