// What one failure costs clients when a shard has its spare, and which further failures the cluster then survives.
#include "base/box_ids.hpp"
#include "simulation/story.hpp"
#include "support/known_bug.hpp"

namespace tandem::sim {
namespace {

using testing::IsEmpty;

constexpr Duration hidden = 150ms;

void run_under_load(Story& story) {
    story.workload.start();
    story.cluster.run_for(story.cluster.world().random().between(300ms, 400ms));
}

// Calls `tell` with each pair of the boxes below `count`, other than `except`.
void for_each_pair(BoxId count, BoxId except, const std::function<void(BoxId, BoxId)>& tell) {
    for (BoxId one = 0; one < count; ++one) {
        for (BoxId other = 0; other < one; ++other) {
            SCOPED_TRACE(fmt::format("b{} and b{}", one, other));
            if (one != except && other != except) tell(one, other);
        }
    }
}

class SilentKills : public testing::TestWithParam<std::uint64_t> {};

TEST_P(SilentKills, AreHiddenWhoeverDiesAndCopyNothing) {
    for (std::uint64_t seed = GetParam(); seed < GetParam() + 20; ++seed) {
        SCOPED_TRACE(seed);
        Story story(with_boxes(25, seed), busy);
        run_under_load(story);
        const std::array victims{story.cluster.host(0)->agent().coordinator().value_or(0),
                                 story.cluster.map_store().leader().value_or(0), story.member(0),
                                 story.workload.client(0).box()};
        story.cluster.power_off(victims.at(seed % victims.size()));
        story.cluster.run_for(600ms);
        EXPECT_LT(story.finish(), hidden);
        EXPECT_EQ(story.cluster.map().failovers, 1);
        EXPECT_EQ(story.cluster.bytes_copied(), 0);
    }
}

INSTANTIATE_TEST_SUITE_P(AHundred, SilentKills, testing::Range<std::uint64_t>(0, 100, 20));

TEST(Hiding, CostsNoQuickHeartbeatsForTheProbesOfIdleShards) {
    Story story(with_boxes(7), busy);
    const auto packets_in_a_second = [&] {
        const std::uint64_t before = story.cluster.network().packets(story.member(0));
        story.cluster.run_for(1s);
        return story.cluster.network().packets(story.member(0)) - before;
    };
    story.cluster.run_for(3s);
    const std::uint64_t undisturbed = packets_in_a_second();
    story.client_at(story.member(0)).call(story.cluster.shard_of(story.cell), request::WhichModules{}, [](const auto&) {
    });
    EXPECT_LT(packets_in_a_second(), undisturbed * 5 / 4);
}

TEST(Hiding, ALateOrDeadBackupAddsTenMillisecondsAtMost) {
    const auto longest_wait = [](const std::function<void(Cluster&, BoxId)>& inflict) {
        Options options = with_boxes(7);
        options.shards = 1;
        Story story(options, busy);
        for (std::size_t client = 0; client < 3; ++client) story.workload.client(client).reconnect(story.outsider());
        run_under_load(story);
        inflict(story.cluster, story.member(1));
        story.cluster.run_for(3s);
        return story.finish();
    };
    const Duration limit = longest_wait([](Cluster& /*cluster*/, BoxId /*box*/) {}) + 10ms;
    EXPECT_LT(longest_wait([](Cluster& cluster, BoxId box) { cluster.power_off(box); }), limit);
    EXPECT_LT(longest_wait([](Cluster& cluster, BoxId box) { cluster.crash(box); }), limit);
    EXPECT_LT(longest_wait([](Cluster& cluster, BoxId box) { cluster.pause(box, 150ms); }), limit);
    EXPECT_LT(longest_wait([](Cluster& cluster, BoxId box) { cluster.pause(box, 1s); }), limit);
    EXPECT_LT(longest_wait([](Cluster& cluster, BoxId box) { cluster.partition({box}); }), limit);
    EXPECT_LT(longest_wait([](Cluster& cluster, BoxId box) { cluster.set_disk_stuck(box, true); }), limit);
    EXPECT_LT(longest_wait([](Cluster& cluster, BoxId box) { cluster.host(box)->slow_nodes_down(300ms); }), limit);
    EXPECT_LT(longest_wait([](Cluster& cluster, BoxId box) { cluster.network().set_weather(box, {.delay = 60ms}); }),
              limit);
}

TEST_P(EitherWay, ADeadNodeHandsItsShardsOverWhileItIsLoadedAgain) {
    for (std::uint64_t seed = 0; seed < 10; ++seed) {
        Story story(boxes(7, seed), busy);
        run_under_load(story);
        Host& host = *story.cluster.host(story.member(0));
        host.lane(0).kill_node(static_cast<NodeId>(seed % 2));
        story.cluster.run_for(2s);
        EXPECT_LT(story.finish(), hidden) << "seed " << seed;
        EXPECT_THAT(story.boxes_ever_down(), IsEmpty());
        EXPECT_EQ(story.cluster.bytes_copied(), 0);
    }
}

// Returns the size of the state of which box 4 is a member.
std::uint64_t load_with_large_cells(Story& story) {
    std::uint64_t state = 0;
    for (std::size_t number = 0; number < 40; ++number) {
        for (std::size_t client = 0; client < 3; ++client)
            story.workload.send(story.workload.client(client), cell_name(number));
        state += story.cluster.plan_of(cell_name(number)).find(4) != nullptr ? 100'000 : 0;
    }
    for (std::size_t client = 0; client < 3; ++client) story.workload.client(client).reconnect(0);
    story.cluster.run_for(1s);
    run_under_load(story);
    return state;
}

TEST(KnownBugSpares, ABoxThatRestartsIsSentUnderATenthOfItsStateWithItsCheckpoints) {
    Options options = with_spares(2, with_boxes(5));
    options.entries_per_snapshot = 200;
    Story story(options, {.cells = 40, .gap = 10ms, .ballast = 100'000});
    Network& network = story.cluster.network();
    const std::uint64_t state = load_with_large_cells(story);
    story.cluster.crash(4);
    story.cluster.run_for(2s);
    const std::uint64_t before = network.log_bytes_to(4) + network.bulk_bytes_to(4);
    story.cluster.start(4);
    story.cluster.run_for(3s);
    KNOWN_BUG(EXPECT_LT(network.log_bytes_to(4) + network.bulk_bytes_to(4) - before, state / 10));
}

TEST(ReturningBox, ReadsItsJournalAtLeisureWhileTheOthersServe) {
    Story story(with_boxes(5));
    story.cluster.crash(4);
    story.cluster.run_for(2s);
    story.cluster.start(4);
    Host& host = *story.cluster.host(4);
    ASSERT_TRUE(story.cluster.run_until([&] { return host.lane(0).store().reads_waiting() != 0; }));
    story.cluster.set_disk_stuck(4, true);  // So that its reads last until it has heard from the others.
    story.cluster.run_for(200ms);
    EXPECT_TRUE(story.cluster.machine(4).disk.is_read_at_leisure);
}

TEST(ReturningBox, ReadsItsJournalAtFullSpeedAfterABlackout) {
    Story story(with_boxes(5));
    story.promise_no_pause();
    for (BoxId box = 0; box < 5; ++box) story.cluster.power_off(box);
    for (BoxId box = 0; box < 5; ++box) story.cluster.start(box);
    Host& host = *story.cluster.host(4);
    ASSERT_TRUE(story.cluster.run_until([&] { return host.lane(0).store().reads_waiting() != 0; }));
    story.cluster.set_disk_stuck(4, true);
    story.cluster.run_for(200ms);
    EXPECT_FALSE(story.cluster.machine(4).disk.is_read_at_leisure);
}

// A spare is sent checkpoints in any case, so those are held against the same story without the restart.
TEST(Hiding, ABoxThatRestartsWithItsDiskIsSentUnderATenthOfItsState) {
    Options options = with_boxes(5);
    options.entries_per_snapshot = 200;
    const Load load{.cells = 40, .gap = 10ms, .ballast = 100'000};
    const auto usual_bulk_bytes_in = [&](Duration time) {
        Story story(options, load);
        load_with_large_cells(story);
        const std::uint64_t before = story.cluster.network().bulk_bytes_to(4);
        story.cluster.run_for(time);
        return story.cluster.network().bulk_bytes_to(4) - before;
    };
    for (const bool is_silent : {false, true}) {
        Duration away{};
        std::uint64_t state = 0;
        std::uint64_t bulk_bytes = 0;
        {
            Story story(options, load);
            Cluster& cluster = story.cluster;
            state = load_with_large_cells(story);
            const Instant left = cluster.world().now();
            is_silent ? cluster.power_off(4) : cluster.crash(4);
            cluster.run_for(2s);

            const std::uint64_t log_before = cluster.network().log_bytes_to(4);
            const std::uint64_t bulk_before = cluster.network().bulk_bytes_to(4);
            cluster.start(4);
            ASSERT_TRUE(cluster.run_until([&] { return cluster.map().boxes[4].serves() && cluster.at_rest(); }));
            away = cluster.world().now() - left;
            bulk_bytes = cluster.network().bulk_bytes_to(4) - bulk_before;
            EXPECT_LT(cluster.network().log_bytes_to(4) - log_before, state / 10);
            EXPECT_EQ(cluster.bytes_copied(), 0);
            EXPECT_LT(story.finish(), hidden);
        }
        EXPECT_LT(bulk_bytes, usual_bulk_bytes_in(away) + state / 100);
    }
}

TEST_P(EitherWay, OneDeathAndTwoMoreThreeSecondsLaterAreSurvived) {
    for_each_pair(7, 0, [](BoxId one, BoxId other) {
        Story story(boxes(7, one * 7U + other), {.cells = 40, .gap = 20ms});
        run_under_load(story);
        story.cluster.power_off(0);
        story.cluster.run_for(3s);
        for (const BoxId box : {one, other}) story.cluster.power_off(box);
        story.cluster.run_for(1s);
        EXPECT_LT(story.finish(), 1s);
    });
}

TEST_P(EitherWay, FourOrFiveBoxesServeOnWithThreeLeft) {
    for (const BoxId count : std::to_array<BoxId>({4, 5})) {
        for_each_pair(count + 1, count == 4 ? count + 1 : count, [&](BoxId one, BoxId other) {
            if (count == 4 && one != count) return;
            Story story(boxes(count, one * 7U + other), busy);
            run_under_load(story);
            if (one < count) story.cluster.power_off(one);
            story.cluster.power_off(other);
            story.cluster.run_for(1s);
            EXPECT_LT(story.finish(), has_spare() && count == 4 ? hidden : 1s);
        });
    }
}

TEST_P(EitherWay, ThreeBoxesAcknowledgeNothingWithTwoAndSurviveTheLossOfTwoDisks) {
    for (BoxId kept = 0; kept < 3; ++kept) {
        Story story(boxes(3, kept), busy);
        Cluster& cluster = story.cluster;
        story.promise_no_pause();
        run_under_load(story);
        cluster.power_off((kept + 1) % 3);
        Client& client = story.client_at(kept);
        story.workload.send(client, story.cell);
        cluster.run_for(1s);
        EXPECT_EQ(story.workload.acknowledged(client), 0);

        cluster.power_off((kept + 2) % 3);
        for (const int step : {1, 2}) cluster.machine((kept + step) % 3).disk = {};
        cluster.end_faults();
        story.finish();
        EXPECT_EQ(story.workload.acknowledged(client), 1);
    }
}

TEST_P(EitherWay, TheLossOfAWholeZoneIsSurvived) {
    for (const BoxId zones : std::to_array<BoxId>({3, 4})) {
        for (BoxId lost = 0; lost < zones; ++lost) {
            SCOPED_TRACE(fmt::format("zone {} of {}", lost, zones));
            Options options = boxes(12, lost);
            options.zones = zones;
            Story story(options, busy);
            run_under_load(story);
            for (BoxId box = lost; box < 12; box += zones) story.cluster.power_off(box);
            story.cluster.run_for(1500ms);
            // With four zones no shard loses more than its spare.
            EXPECT_LT(story.finish(), has_spare() && zones == 4 ? hidden : 1500ms);
            EXPECT_TRUE(story.cluster.run_until([&] { return story.cluster.at_rest(); }));
        }
    }
}

TEST_P(EitherWay, TwoDeathsJustAfterACutHasHealedAreSurvived) {
    for_each_pair(5, 4, [](BoxId one, BoxId other) {
        Story story(boxes(5, one * 7U + other), {.cells = 40, .gap = 20ms});
        Cluster& cluster = story.cluster;
        run_under_load(story);
        cluster.partition({4});
        cluster.run_for(3s);
        cluster.reconnect(4);
        ASSERT_TRUE(cluster.run_until([&] { return cluster.map().boxes[4].serves(); }, 1s));
        for (const BoxId box : {one, other}) cluster.power_off(box);
        cluster.run_for(1s);
        EXPECT_LT(story.finish(), 1500ms);
    });
}

TEST_P(EitherWay, TwoDeathsDuringOrJustAfterADrainAreSurvived) {
    const ExpectRarePath rare_path("map: a drained box is called back");
    for (const Duration delay : {0ms, 150ms, 3000ms}) {
        SCOPED_TRACE(seconds(delay));
        for_each_pair(5, 4, [&](BoxId one, BoxId other) {
            Story story(boxes(5, one * 7U + other), {.cells = 40, .gap = 20ms});
            run_under_load(story);
            ASSERT_EQ(story.cluster.change(change::DrainBox{"b4"}), std::nullopt);
            story.cluster.run_for(delay);
            for (const BoxId box : {one, other}) story.cluster.power_off(box);
            story.cluster.run_for(1s);
            EXPECT_LT(story.finish(), 1500ms);
        });
    }
}

// The successor's claim needs a round trip to reach the last primary, which must not claim the shard back meanwhile.
TEST(HandOver, ReachesTheHomeBoxThoughARoundTripIsLongerThanTheTurnsToClaim) {
    Options options = with_spares(0, with_boxes(5));
    options.shards = 1;
    options.network_delay = 12ms;
    options.lane_tuning.claim_stagger = 500us;
    Story story(options);
    Cluster& cluster = story.cluster;
    const BoxId home = story.member(0);
    cluster.pause(home, 1s);
    cluster.run_for(1s);
    ASSERT_NE(story.member(0), home);
    EXPECT_TRUE(cluster.run_until([&] { return cluster.map().boxes[home].serves() && cluster.at_rest(); }));
}

TEST(HomeBox, GetsItsShardsBackThoughEveryDiskIsSlowerThanAProbe) {
    Options options = with_spares(1, with_boxes(4));
    options.shards = 4;
    options.sync_delay = 30ms;
    options.lane_tuning.probe_after = 10ms;
    Story story(options, {.cells = 40, .gap = 10ms});
    story.workload.start();
    story.cluster.crash(3);
    story.cluster.run_for(1s);
    story.cluster.start(3);
    EXPECT_TRUE(
        story.cluster.run_until([&] { return story.cluster.map().boxes[3].serves() && story.cluster.at_rest(); }, 15s));
}

}  // namespace
}  // namespace tandem::sim
