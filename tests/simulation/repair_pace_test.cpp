// Repairs that no client waits for take only what readings leave.
#include "base/box_ids.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

constexpr Load large_cells{.cells = 60, .gap = 10ms, .ballast = 100'000};
constexpr Duration late_turn = 300ms;

Options with_little_leeway(BoxId boxes, int spares) {
    Options options = with_spares(spares, with_boxes(boxes));
    options.shards = 24;  // So that a further box splits none.
    options.entries_per_snapshot = 1'000'000;
    options.lane_tuning.repair_bytes_per_ms = 200;
    options.lane_tuning.chunk_bytes = 8192;
    return options;
}

// A client's first input to a cell has the ballast, and a heavy log would raise the least share.
void start_load(Story& story) {
    story.promise_no_pause();
    for (std::size_t cell = 0; cell < large_cells.cells; ++cell) {
        for (std::size_t client = 0; client < large_cells.clients; ++client)
            story.workload.send(story.workload.client(client), cell_name(cell));
    }
    story.workload.start();
    story.cluster.run_for(4s);
}

// The new box leads nothing yet, so only the sources can be pressed.
Duration time_to_copy_a_megabyte_to_a_new_box(Duration turn_of_nodes) {
    Story story(with_little_leeway(4, 1), large_cells);
    start_load(story);
    for (const BoxId box : box_ids(4)) story.cluster.host(box)->slow_nodes_down(turn_of_nodes);
    story.cluster.add_box();
    EXPECT_TRUE(story.cluster.run_until([&] { return story.cluster.bytes_copied() > 0; }));
    const Instant began = story.cluster.world().now();
    EXPECT_TRUE(story.cluster.run_until([&] { return story.cluster.bytes_copied() > 1'000'000; }));
    return story.cluster.world().now() - began;
}

TEST(RepairPace, ASourceThatIsPressedSlowsACopyAndDoesNotStopIt) {
    const ExpectRarePath at_the_source("a source holds a chunk back");
    const ExpectRarePath at_the_receiver("a copy is fetched at leisure");
    EXPECT_GT(time_to_copy_a_megabyte_to_a_new_box(late_turn), 3 * time_to_copy_a_megabyte_to_a_new_box({}));
}

TEST(RepairPace, ACopyThatAcknowledgementsWaitForIsNotPaced) {
    Story story(with_little_leeway(5, 0), large_cells);
    start_load(story);
    story.cluster.power_off(0);
    story.cluster.run_for(1500ms);
    EXPECT_TRUE(story.cluster.healthy());
    EXPECT_GT(story.cluster.bytes_copied(), 2'000'000);
}

// The map names the dead as complete members and as sources, and the paced copies have taken every turn.
TEST(RepairPace, CopiesThatTwoDeathsMakeUrgentDoNotWaitForTheMap) {
    Story story(with_little_leeway(5, 2), large_cells);
    Cluster& cluster = story.cluster;
    start_load(story);
    cluster.crash(0);
    cluster.machine(0).disk = {};
    cluster.start(0);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.bytes_copied() > 0; }));
    cluster.map_store().set_down(true);
    cluster.power_off(1);
    cluster.power_off(2);
    const Instant died_at = cluster.world().now();
    Client& client = story.client_at(3);
    for (std::size_t cell = 0; cell < large_cells.cells; ++cell) story.workload.send(client, cell_name(cell));
    EXPECT_TRUE(cluster.run_until([&] { return story.workload.acknowledged(client) == large_cells.cells; }));
    EXPECT_LT(cluster.world().now() - died_at, 800ms);
    EXPECT_GT(cluster.bytes_copied(), 2'000'000);
}

TEST(RepairPace, UnderLastingPressureOnlyTheFirstCopiesWaitToBegin) {
    Options options = with_spares(2, with_boxes(5));
    options.shards = 40;
    Story story(options, {.cells = 120, .gap = 5ms});
    Cluster& cluster = story.cluster;
    story.promise_no_pause();
    story.workload.start();
    for (const BoxId box : box_ids(5)) cluster.host(box)->slow_nodes_down(late_turn);
    cluster.run_for(4s);
    cluster.crash(0);
    cluster.machine(0).disk = {};
    cluster.start(0);
    cluster.run_for(1s);
    const auto is_whole = [](const ShardPlan& plan) { return plan.complete_count() == 5; };
    EXPECT_TRUE(cluster.run_until([&] { return std::ranges::all_of(cluster.map().shards, is_whole); }, 15s));
}

// The shard still has three complete members, so only its primary can tell that clients wait for the joiner.
TEST(RepairPace, ACopyThatWouldReplaceASlowMemberIsNotPaced) {
    const ExpectRarePath rare_path("acknowledgements wait for a slow member beside a joiner");
    Options options = with_little_leeway(5, 1);
    options.shards = 1;
    options.lanes = 1;
    options.lane_tuning.window_bytes = 100;
    options.cluster_tuning.grace = 1s;
    Story story(options, large_cells);
    Cluster& cluster = story.cluster;
    start_load(story);
    const BoxId joiner = story.outsider();
    cluster.power_off(story.member(3));
    cluster.network().set_weather(story.member(2), {.delay = 20ms});  // With that window it falls ever further behind.
    const auto joiner_as_member = [&] { return cluster.plan_of(story.cell).find(joiner); };
    ASSERT_TRUE(cluster.run_until([&] { return joiner_as_member() != nullptr; }));
    const Instant joined = cluster.world().now();
    EXPECT_TRUE(cluster.run_until([&] { return joiner_as_member()->complete; }));
    EXPECT_LT(cluster.world().now() - joined, 3s);
    EXPECT_GT(cluster.bytes_copied(), 2'000'000);
}

TEST(RepairPace, NewSparesWaitUntilTheOldOnesHaveWoken) {
    const ExpectRarePath rare_path("a new member waits until the spares have woken");
    Options options = with_little_leeway(6, 2);
    options.cluster_tuning.grace = 1500ms;
    Story story(options, {.cells = 60, .gap = 10ms});
    Cluster& cluster = story.cluster;
    start_load(story);
    for (const BoxId box : box_ids(6)) cluster.host(box)->slow_nodes_down(late_turn);
    cluster.power_off(0);
    cluster.run_for(3s);
    for (BoxId box = 1; box < 6; ++box) cluster.host(box)->slow_nodes_down({});
    std::map<BoxId, std::uint64_t> woken_before_copying;
    const auto woken_on = [&](BoxId box) {
        return cluster.host(box)->lane(0).look_at_work().counts.loads[work::LoadCause::woken];
    };
    EXPECT_TRUE(cluster.run_until([&] {
        for (BoxId box = 1; box < 6; ++box) {
            if (cluster.host(box)->lane(0).figures().bytes_copied > 0) woken_before_copying.emplace(box, woken_on(box));
        }
        return cluster.at_rest();
    }));
    EXPECT_FALSE(woken_before_copying.empty());
    for (const auto& [box, woken] : woken_before_copying) EXPECT_EQ(woken_on(box), woken) << "box " << box;
}

}  // namespace
}  // namespace tandem::sim
