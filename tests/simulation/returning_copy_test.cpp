// A box that returns with its disk, and has missed more of the log than the others keep in memory.
#include "simulation/expect_rare_path.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

constexpr std::size_t cells = 60;
constexpr std::size_t ballast = 20'000;

Options with_one_shard(std::uint64_t seed) {
    Options options = with_boxes(4, seed);
    options.shards = 1;
    options.lane_tuning.kept_bytes = 0;
    return options;
}

// Returns how many bytes the box is sent.
std::uint64_t bytes_for_returning_box(std::uint64_t seed, bool is_damaged) {
    Story story(with_one_shard(seed), {.cells = cells, .steps = 0, .ballast = ballast});
    const auto send_to = [&](std::size_t first, std::size_t count, int rounds) {
        for (int round = 0; round < rounds; ++round) {
            for (std::size_t cell = first; cell < first + count; ++cell) {
                story.workload.send(story.workload.client(0), cell_name(cell));
            }
            story.cluster.run_for(20ms);
        }
    };
    send_to(0, cells, 1);
    send_to(0, 1, 150);  // Long enough for every copy to save a snapshot, more than once.

    const BoxId away = story.member(1);
    story.cluster.crash(away);
    send_to(1, 2, 100);
    if (is_damaged) story.cluster.machine(away).disk.shards[0].snapshot = std::make_shared<std::string>("damaged");
    story.cluster.start(away);
    story.cluster.run_for(3s);
    EXPECT_TRUE(story.cluster.run_until([&] { return story.cluster.at_rest(); }));
    const std::uint64_t bytes = story.cluster.host(away)->lane(0).figures().bytes_copied;

    send_to(0, cells, 1);
    if (is_damaged) {
        story.loses_data = true;  // So that the next check stands in for the usual one, which allows no problem.
        story.finish();
        EXPECT_THAT(story.cluster.problems(), testing::Each(testing::EndsWith("the snapshot fails its checksum")));
    } else {
        story.finish();
    }
    return bytes;
}

TEST(ReturningCopy, IsSentOnlyTheProcessesThatChanged) {
    for (std::uint64_t seed = 1; seed <= 3; ++seed) {
        const std::uint64_t bytes = bytes_for_returning_box(seed, false);
        EXPECT_GT(bytes, 2 * ballast);
        EXPECT_LT(bytes, cells * ballast / 10);
    }
}

TEST(ReturningCopy, IsSentEverythingIfItsOwnSnapshotCannotBeLoaded) {
    for (std::uint64_t seed = 1; seed <= 3; ++seed) EXPECT_GT(bytes_for_returning_box(seed, true), cells * ballast);
}

// With pieces of one entry, every load spans many turns.
TEST(ReturningCopy, LoadsInPiecesAndLosesNothing) {
    Options options = with_boxes(4, 1);
    options.lane_tuning.load_bytes = 1;
    options.lane_tuning.replays_at_once = 1;
    Story story(options);
    const ExpectRarePath paced("a replay goes in pieces");
    story.cluster.run_for(1s);
    const BoxId away = story.member(1);
    for (const Duration alive : {Duration(60ms), Duration(3s)}) {
        story.cluster.crash(away);
        story.cluster.run_for(200ms);
        story.cluster.start(away);
        story.cluster.run_for(alive);
    }
    story.finish();
}

// Their logs are long, and the lane has room for one of them at a time.
TEST(ReturningCopy, WaitsForItsTurnToReadItsLogEvenAfterABlackout) {
    // A box that returns alone may have been dropped from the line-ups, and then has nothing to replay at first.
    const ExpectRarePath waits("a restarted copy waits to read its log");
    for (const bool is_blackout : {false, true}) {
        Options options = with_boxes(5, 1);
        options.shards = 10;
        options.entries_per_snapshot = 100'000;
        options.lane_tuning.load_bytes = 256;
        options.lane_tuning.unreplayed_bytes = 1;
        Story story(options, {.cells = 30, .gap = 5ms});
        if (is_blackout) story.promise_no_pause();
        story.workload.start();
        story.cluster.run_for(2s);
        const BoxId cut_off = is_blackout ? 5 : 1;
        for (BoxId box = 0; box < cut_off; ++box) story.cluster.power_off(box);
        story.cluster.run_for(200ms);
        story.cluster.end_faults();
        story.settle();
    }
}

}  // namespace
}  // namespace tandem::sim
