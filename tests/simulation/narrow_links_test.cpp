// Links that are sound, but too narrow for what they are given at once.
#include "simulation/story.hpp"
#include "support/known_bug.hpp"

namespace tandem::sim {
namespace {

Options one_shard_on_narrow_links(int spares) {
    Options options = with_spares(spares, with_boxes(5));
    options.shards = 1;
    options.link_bytes_per_second = 2'000'000;
    return options;
}

// The client is at the primary's box, so only the log crosses the links.
void log_a_burst(Story& story, std::size_t megabytes) {
    Client& client = story.client_at(story.member(0));
    Start start{.ballast = std::string(50'000, ' ')};
    for (std::size_t input = 0; input < 20 * megabytes; ++input) {
        for (char& letter : start.ballast) letter = static_cast<char>(story.cluster.world().random().below(128));
        client.send("cell/large", encode_message(start));
    }
    EXPECT_TRUE(story.cluster.run_until([&] { return client.unanswered() == 0; }));
}

TEST(NarrowLinks, CarryABurstInTheLogWithNoTakeOver) {
    Options options = one_shard_on_narrow_links(2);
    options.lane_tuning.entry_bytes = 1;
    Story story(options);
    const Term led = story.cluster.plan_of(story.cell).led;
    log_a_burst(story, 4);
    EXPECT_EQ(story.cluster.plan_of(story.cell).led, led);
    EXPECT_THAT(story.boxes_ever_down(), testing::IsEmpty());
}

// Four copies need 6 s, and the two that a commit waits for need 3.
TEST(NarrowLinks, ThatShareAnUplinkCommitABurstWithinFiveSeconds) {
    Options options = one_shard_on_narrow_links(2);
    options.link_bytes_per_second = 20'000'000;
    options.lane_tuning.entry_bytes = 1;
    Story story(options);
    for (BoxId box = 0; box < options.boxes; ++box) story.cluster.network().share_uplink(box);
    const Instant began = story.cluster.world().now();
    const Term led = story.cluster.plan_of(story.cell).led;
    log_a_burst(story, 30);
    EXPECT_EQ(story.cluster.plan_of(story.cell).led, led);
    EXPECT_LT(story.cluster.world().now() - began, 5s);
}

TEST(NarrowLinks, CarryABurstFirstToThoseThatCommitItAndThenToTheRest) {
    for (const bool primary_dies : {false, true}) {
        Options options = one_shard_on_narrow_links(2);
        options.lane_tuning.entry_bytes = 1;
        options.lane_tuning.kept_bytes = 1U << 20U;
        options.entries_per_snapshot = 100'000;
        Story story(options);
        const ExpectRarePath rare_path("a follower gives way on full links");
        const Instant began = story.cluster.world().now();
        log_a_burst(story, 3);
        EXPECT_LT(story.cluster.world().now() - began, 4s);
        const std::uint64_t copied = story.cluster.bytes_copied();
        if (primary_dies) story.cluster.power_off(story.member(0));
        story.workload.start();
        story.cluster.run_for(5s);
        EXPECT_EQ(story.cluster.bytes_copied(), copied) << "the rest are to get the log, and no snapshot";
        EXPECT_LT(story.finish(), 5s);
    }
}

TEST(NarrowLinks, ToABackupThatCatchesUpDelayNoVerdictOnAFailedHandler) {
    for (const std::size_t place : {1, 2}) {
        Options options = one_shard_on_narrow_links(2);
        options.lane_tuning.entry_bytes = 1;
        options.lane_tuning.window_bytes = 1000;
        options.entries_per_snapshot = 100'000;
        Story story(options);
        const BoxId laggard = story.member(place);
        story.cluster.crash(laggard);
        log_a_burst(story, 3);
        story.cluster.run_for(3s);
        story.cluster.network().set_link_speed(500'000);
        story.cluster.start(laggard);
        story.cluster.run_for(1s);
        story.workload.start();
        story.workload.poison();
        story.cluster.run_for(2s);
        EXPECT_LT(story.finish(), 1s) << place;
    }
}

TEST(KnownBugNarrowLinks, ABurstInTheLogHoldsUpNoOtherProcessForFiveSeconds) {
    for (const std::size_t megabytes : {4, 5, 6}) {
        Options options = one_shard_on_narrow_links(2);
        options.link_bytes_per_second /= 4;
        options.lane_tuning.entry_bytes = 1;
        Story story(options);
        story.workload.start();
        log_a_burst(story, megabytes);
        if (KNOWN_BUG(EXPECT_LT(story.finish_however_long_clients_wait(), 5s) << megabytes)) return;
    }
}

// Each input causes some six messages, and the shard takes inputs for longer than its channel keeps up with those.
TEST(KnownBugFullWindows, LetNoBacklogOfMessagesGrowBeyondFiveSeconds) {
    for (std::uint64_t seed = 1; seed <= 5; ++seed) {
        Options options = with_boxes(5, seed);
        options.shards = 2;
        options.sync_delay = 30ms;
        options.network_delay = 8ms;
        options.lane_tuning.window_bytes = 750;
        options.lane_tuning.tail_that_slows = 1500;
        options.lane_tuning.tail_that_stops = 3000;
        Story story(options, {.cells = 60, .gap = 4ms, .steps = 4});
        story.workload.start();
        story.cluster.run_for(10s);
        KNOWN_BUG(EXPECT_LT(story.finish_however_long_clients_wait(), 5s) << "seed " << seed);
    }
}

constexpr Load twenty_megabytes{.cells = 100, .ballast = 200'000};

void fill_slowly(Story& story) {
    for (std::size_t cell = 0; cell < story.workload.load().cells; ++cell) {
        story.workload.send(story.workload.client(0), cell_name(cell));
        story.cluster.run_for(200ms);
    }
}

bool acknowledges_in_time(Story& story, Client& client) {
    const std::size_t before = story.workload.acknowledged(client);
    story.workload.send(client, story.cell);
    const bool is_in_time = story.cluster.run_until([&] { return story.workload.acknowledged(client) > before; }, 5s);
    story.cluster.network().set_link_speed(Options{}.link_bytes_per_second);  // For the story's last check.
    return is_in_time;
}

TEST(KnownBugNarrowLinks, LargeReadsHoldUpNoInputForFiveSeconds) {
    Story story(one_shard_on_narrow_links(2), twenty_megabytes);
    story.promise_no_pause();  // The marked assertion judges that.
    fill_slowly(story);
    Client& reader = story.client_at(story.member(1));
    for (std::size_t cell = 0; cell < twenty_megabytes.cells; ++cell) story.workload.read(reader, cell_name(cell));
    story.cluster.run_for(50ms);
    KNOWN_BUG(EXPECT_TRUE(acknowledges_in_time(story, story.client_at(story.member(1)))));
}

TEST(KnownBugNarrowLinks, TwoDeathsWithOneSpareHoldUpNoInputForFiveSeconds) {
    Story story(one_shard_on_narrow_links(1), twenty_megabytes);
    story.promise_no_pause();  // The marked assertion judges that.
    fill_slowly(story);
    for (const BoxId box : {story.member(0), story.member(1)}) story.cluster.power_off(box);
    KNOWN_BUG(EXPECT_TRUE(acknowledges_in_time(story, story.workload.client(0))));
}

}  // namespace
}  // namespace tandem::sim
