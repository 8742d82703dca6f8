// A box that is slow, loads or stalls never costs clients much more than its death would.
#include "base/box_ids.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

constexpr Load steady{.cells = 100, .gap = 700us, .steps = 0};

// Its nodes are about a fifth busy with `steady`.
Options five_busy_boxes(std::uint64_t seed) {
    Options options = with_spares(2, with_boxes(5, seed));
    options.shards = 5;
    options.entries_per_snapshot = 2000;
    options.node_costs = {.cores = 8, .per_kilobyte = 2ms};
    options.lane_tuning.least_inputs = 4;
    return options;
}

// The slow boxes stay so for long enough that any wait which they cause shows.
Duration longest_wait_from_now(Story& story) {
    Cluster& cluster = story.cluster;
    const Instant began = cluster.world().now();
    cluster.run_for(12s);
    const Instant ended = cluster.world().now();
    for (const BoxId box : box_ids(cluster.box_count())) cluster.machine(box).node_slowness = 1;
    story.finish();
    return story.workload.history().waits_begun(began, ended).back();
}

TEST(SlowBoxes, TwoThatAreAShardsBackupsMakeItsPrimaryCallASpare) {
    const ExpectRarePath rare_path("a spare is called in place of slow backups");
    Story story(five_busy_boxes(1), steady);
    story.workload.start();
    for (const BoxId box : {story.member(1), story.member(2)}) story.cluster.machine(box).node_slowness = 30;
    EXPECT_LT(longest_wait_from_now(story), 3s);
}

TEST(SlowBoxes, OneThatIsTheLastBackupAfterADeathMakesASpareWakeAtOnce) {
    Story story(five_busy_boxes(1), steady);
    story.workload.start();
    const BoxId dying = story.member(2);
    story.cluster.machine(story.member(1)).node_slowness = 30;
    story.cluster.run_for(5s);
    story.cluster.crash(dying);
    EXPECT_LT(longest_wait_from_now(story), 2s);
}

TEST(SlowBoxes, NoSpareIsCalledWhileEveryBoxIsAsSlow) {
    Story story(five_busy_boxes(1), steady);
    story.promise_no_pause();
    story.workload.start();
    for (const BoxId box : box_ids(5)) story.cluster.machine(box).node_slowness = 8;
    longest_wait_from_now(story);
    EXPECT_EQ(story.cluster.loads(work::LoadCause::woken), 0U);
}

constexpr Load large_cells{.cells = 20, .gap = 20ms, .steps = 0, .ballast = 100'000};

Options one_shard(BoxId boxes, int spares, std::uint64_t seed) {
    Options options = with_spares(spares, with_boxes(boxes, seed));
    options.shards = 1;
    return options;
}

void fill_cells(Story& story) {
    story.promise_no_pause();
    for (std::size_t cell = 0; cell < large_cells.cells; ++cell) {
        for (std::size_t client = 0; client < large_cells.clients; ++client)
            story.workload.send(story.workload.client(client), cell_name(cell));
    }
    story.workload.start();
    story.cluster.run_for(3s);
}

Duration time_to_save_an_input(Story& story, BoxId through) {
    const Instant began = story.cluster.world().now();
    Client& client = story.client_at(through);
    story.workload.send(client, story.cell);
    EXPECT_TRUE(story.cluster.run_until([&] { return client.unanswered() == 0; }));
    return story.cluster.world().now() - began;
}

TEST(SlowBoxes, AnAwaitedJoinerDoesNotWaitForASourceThatIsLoading) {
    Options options = one_shard(6, 1, 1);
    options.cluster_tuning.grace = 1s;
    options.cluster_tuning.slow_repair = 1min;  // A second joiner would ask another source.
    options.lane_tuning.repair_bytes_per_ms = 200;
    Story story(options, large_cells);
    Cluster& cluster = story.cluster;
    fill_cells(story);
    const std::array members{story.member(0), story.member(1), story.member(2), story.member(3)};
    cluster.host(members[3])->lane(0).store().hold_reads_until(cluster.world().now() + 20s);
    cluster.crash(members[1]);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.bytes_copied() > 0; }));
    cluster.crash(members[2]);
    EXPECT_LT(time_to_save_an_input(story, members[0]), 800ms);
}

TEST(SlowBoxes, OneThatHasStalledOftenReturnsAtOnceIfInputsWaitForItsCopy) {
    for (const bool is_disk : {true, false}) {
        Options options = one_shard(4, 0, 1);
        options.lane_tuning.chunk_bytes = 512;  // A copy to the distant box then takes 20 s.
        options.lane_tuning.copy_bytes_per_ms = 1;
        Story story(options, large_cells);
        Cluster& cluster = story.cluster;
        fill_cells(story);
        cluster.network().set_weather(story.outsider(), {.delay = 20ms});
        const BoxId primary = story.member(0);
        const BoxId stalling = story.member(1);
        for (int stall = 1; stall <= 5; ++stall) {
            is_disk ? cluster.set_disk_stuck(stalling, true) : cluster.pause(stalling, 1s);
            cluster.run_for(1s);
            cluster.set_disk_stuck(stalling, false);
            EXPECT_LT(time_to_save_an_input(story, primary), 1500ms) << is_disk << ", stall " << stall;
            cluster.run_for(500ms);
        }
    }
}

}  // namespace
}  // namespace tandem::sim
