// Boxes that stand still for a moment, or whose links are full. They are sound, so these tests count what that costs in
// loads, take-overs and boxes taken down.
#include "base/box_ids.hpp"
#include "base/protocol_11.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

using testing::IsEmpty;

constexpr BoxId boxes_in_three_sites = 9;

Options three_near_sites(std::uint64_t seed = 1) {
    Options options = with_spares(2, with_boxes(boxes_in_three_sites, seed));
    options.zones = 3;
    options.zone_distances = {2500us, 2500us, 2500us};
    return options;
}

enum class Stalled : std::uint8_t { box, links };

void hiccup(Cluster& cluster, Stalled what, Duration length) {
    Random& random = cluster.world().random();
    const auto box = static_cast<BoxId>(random.below(cluster.box_count()));
    if (what == Stalled::box) {
        cluster.pause(box, length);
    } else {
        cluster.network().hold_until(box, cluster.world().now() + length);
    }
    cluster.run_for(random.between(500ms, 900ms));
}

std::size_t shards_led_by(Cluster& cluster, const std::function<bool(BoxId)>& is_meant) {
    const auto is_led = [&](const ShardPlan& plan) { return is_meant(plan.primary().value()); };
    return static_cast<std::size_t>(std::ranges::count_if(cluster.map().shards, is_led));
}

// Until some other box has won a claim for the story's cell.
Duration time_to_replace_primary(Story& story, const std::vector<BoxId>& victims) {
    Cluster& cluster = story.cluster;
    const Instant began = cluster.world().now();
    for (const BoxId box : victims) cluster.power_off(box);
    while (!cluster.primary_of(story.cell) && cluster.world().now() < began + 5s) cluster.run_for(1ms);
    return cluster.world().now() - began;
}

// The first cannot be told from a death.
TEST(Hiccups, AfterTheFirstCostNoTakeOverAndNoLoad) {
    for (const Stalled what : {Stalled::box, Stalled::links}) {
        Story story(three_near_sites(), {.cells = 100, .gap = 15ms});
        Cluster& cluster = story.cluster;
        story.workload.start();
        cluster.run_for(1s);
        hiccup(cluster, what, 120ms);
        cluster.run_for(3s);
        const std::uint64_t loads = cluster.loads();
        const std::uint64_t replaced = cluster.primaries_replaced();
        for (int round = 0; round < 12; ++round)
            hiccup(cluster, what, cluster.world().random().between(30ms, round < 6 ? 120ms : 150ms));
        EXPECT_EQ(cluster.loads(), loads);
        EXPECT_EQ(cluster.primaries_replaced(), replaced);
        EXPECT_THAT(story.boxes_ever_down(), IsEmpty());
    }
}

TEST(Hiccups, TheFirstCostsNoLoadEither) {
    Story story(three_near_sites(), {.cells = 100, .gap = 5ms});
    story.workload.start();
    story.cluster.run_for(1s);
    hiccup(story.cluster, Stalled::links, 120ms);
    EXPECT_EQ(story.cluster.loads(work::LoadCause::log_cut), 0);
}

TEST(Hiccups, ThatGrowLongerThanACalmClustersSilenceTakeNoBoxDown) {
    Story story(three_near_sites(), {.cells = 100, .gap = 15ms});
    story.workload.start();
    story.cluster.run_for(1s);
    for (Duration length = 100ms; length <= 400ms; length += 30ms) hiccup(story.cluster, Stalled::box, length);
    EXPECT_THAT(story.boxes_ever_down(), IsEmpty());
}

// The mean of several runs, since the moment of the deaths matters by a heartbeat and a turn to claim.
Duration time_to_replace_a_site(int hiccups) {
    constexpr int runs = 4;
    Duration sum{};
    for (std::uint64_t seed = 1; seed <= runs; ++seed) {
        Story story(three_near_sites(seed), {.cells = 100, .gap = 5ms});
        story.workload.start();
        story.cluster.run_for(1s);
        for (int round = 0; round < hiccups; ++round) hiccup(story.cluster, Stalled::box, 120ms);
        std::vector<BoxId> site;
        for (BoxId box = story.member(0) % 3; box < boxes_in_three_sites; box += 3) site.push_back(box);
        sum += time_to_replace_primary(story, site);
    }
    return sum / runs;
}

// The boxes' stalls alone would have earned 240 ms.
TEST(Hiccups, DoNotDelayTheTakeOverFromASilentSite) {
    EXPECT_LT(time_to_replace_a_site(3), time_to_replace_a_site(0) + 20ms);
}

TEST(Hiccups, FourInARowLeaveTheTakeOverFromASilentSiteUnder80Ms) {
    Story story(three_near_sites(), {.cells = 100, .gap = 5ms});
    story.workload.start();
    story.cluster.run_for(1s);
    for (int round = 0; round < 4; ++round) hiccup(story.cluster, Stalled::box, 120ms);
    const BoxId primary = story.member(0);
    const auto site = static_cast<BoxId>(primary % 3);
    EXPECT_LT(time_to_replace_primary(story, {site, static_cast<BoxId>(site + 3), static_cast<BoxId>(site + 6)}), 80ms);
}

TEST(Hiccups, AreForgottenAndADeathIsThenNoticedAsQuicklyAsEver) {
    Story story(with_spares(2, with_boxes(5)), busy);
    for (int round = 0; round < 4; ++round) hiccup(story.cluster, Stalled::box, 150ms);
    story.cluster.run_for(2min);
    story.workload.start();
    story.cluster.run_for(1s);
    EXPECT_LT(time_to_replace_primary(story, {story.member(0)}), 60ms);
}

TEST(Hiccups, OfUnderHalfASecondTakeNoBoxDownWhileItsShardsHaveTwoSpares) {
    Story story(three_near_sites(), {.cells = 100, .gap = 15ms});
    Cluster& cluster = story.cluster;
    story.workload.start();
    cluster.run_for(1s);
    for (int round = 0; round < 4; ++round) hiccup(cluster, Stalled::box, 400ms);
    EXPECT_THAT(story.boxes_ever_down(), IsEmpty());
}

TEST(Hiccups, DoNotDelayTheVerdictOnAResetOrOnASilentSite) {
    Story story(three_near_sites());
    Cluster& cluster = story.cluster;
    cluster.crash(8);
    cluster.run_for(60ms);
    EXPECT_THAT(story.boxes_ever_down(), testing::ElementsAre(8));
    cluster.start(8);
    story.settle();
    for (const BoxId box : {1, 4, 7}) cluster.power_off(box);
    cluster.run_for(300ms);
    EXPECT_THAT(story.boxes_ever_down(), testing::ElementsAre(1, 4, 7, 8));
}

// With shared packets, an answer can be lost on a link that its gateway's lane is no end of.
TEST(Hiccups, OfOneConnectionLeaveNoInputToItsTimeout) {
    for (const bool shares_packets : {false, true}) {
        Options options = three_near_sites();
        options.lanes = 2;
        options.lane_tuning.always_shares_packets = shares_packets;
        Story story(options, {.cells = 100});
        Cluster& cluster = story.cluster;
        const BoxId box = story.outsider();
        const Endpoint primary{story.member(0), cluster.map().lane_of(cluster.shard_of(story.cell))};
        std::vector<Client*> clients(8);  // Each draws one of the box's gateways.
        std::ranges::generate(clients, [&] { return &story.client_at(box); });
        cluster.run_for(1s);
        cluster.replace_connection(primary, {box, primary.lane}, 100ms);
        for (Client* client : clients) story.workload.send(*client, story.cell);
        EXPECT_TRUE(cluster.run_until([&] { return std::ranges::none_of(clients, &Client::unanswered); }, 200ms))
            << shares_packets;
    }
}

// Its own gateway gives it an input before it has heard of its successor.
TEST(DeposedPrimary, RunsNothingOnWakingAndKeepsItsState) {
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
        Options options = three_near_sites(seed);
        options.shards = 1;
        Story story(options);
        Cluster& cluster = story.cluster;
        const BoxId primary = story.member(0);
        Client& client = story.client_at(primary);
        story.workload.send(client, story.cell);
        cluster.run_for(200ms);
        const std::uint64_t loads = cluster.loads();
        cluster.pause(primary, 130ms);
        cluster.network().hold_until(primary, cluster.world().now() + 140ms);
        story.workload.send(client, story.cell);
        cluster.run_for(120ms);
        ASSERT_NE(story.member(0), primary);
        cluster.run_for(3s);
        EXPECT_EQ(cluster.loads(), loads) << "seed " << seed;
    }
}

// Its own gateway gives it an input for the story's cell, which it runs and no other member ever gets.
void depose_with_an_entry_run(Story& story) {
    Cluster& cluster = story.cluster;
    const BoxId primary = story.member(0);
    cluster.network().hold_until(primary, cluster.world().now() + 150ms);
    story.workload.send(story.client_at(primary), story.cell);
    cluster.run_for(140ms);
    ASSERT_NE(story.member(0), primary);
}

Options one_shard_in_three_sites() {
    Options options = three_near_sites();
    options.shards = 1;
    return options;
}

TEST(DeposedPrimary, IsMendedWithLittleOfItsStateAndLeadsAgain) {
    Options options = one_shard_in_three_sites();
    options.entries_per_snapshot = 1'000'000;
    Story story(options, {.cells = 100, .steps = 1, .ballast = 20'000});
    Cluster& cluster = story.cluster;
    for (std::size_t cell = 0; cell < 100; ++cell) story.workload.send(story.workload.client(0), cell_name(cell));
    cluster.run_for(2s);
    const BoxId primary = story.member(0);
    const std::uint64_t loads = cluster.loads();
    const std::uint64_t bytes = cluster.network().bulk_bytes_to(primary);
    depose_with_an_entry_run(story);
    cluster.run_for(200ms);
    EXPECT_EQ(cluster.mends(), 1);
    EXPECT_LT(cluster.network().bulk_bytes_to(primary) - bytes, 100'000);
    story.workload.start();
    EXPECT_TRUE(cluster.run_until([&] { return cluster.primary_of(story.cell) == primary; }));
    cluster.run_for(1s);
    EXPECT_EQ(cluster.loads(), loads);
}

TEST(DeposedPrimary, LoadsItsStateIfNoPatchComes) {
    Options options = one_shard_in_three_sites();
    options.zones = 0;  // So that the patch travels unpacked, in packets that are large enough to be garbled.
    Story story(options, {.ballast = 100'000});
    Cluster& cluster = story.cluster;
    story.workload.send(story.workload.client(0), story.cell);
    cluster.run_for(1s);
    cluster.network().set_weather(story.member(0), {.garble = 1});
    depose_with_an_entry_run(story);
    cluster.run_for(4s);
    EXPECT_EQ(cluster.mends(), 0);
    EXPECT_EQ(cluster.loads(work::LoadCause::log_cut), 1);
}

TEST(DeposedPrimary, LoadsItsStateWhileTheClusterHasTheEarlierProtocol) {
    Options options = one_shard_in_three_sites();
    options.protocol = options.program = since::mended_copies - 1;
    Story story(options);
    story.workload.send(story.workload.client(0), story.cell);
    story.cluster.run_for(1s);
    depose_with_an_entry_run(story);
    story.cluster.run_for(1s);
    EXPECT_EQ(story.cluster.mends(), 0);
    EXPECT_EQ(story.cluster.loads(work::LoadCause::log_cut), 1);
}

TEST(DeposedPrimary, ThatRunsOnlyCommittedEntriesKeepsItsStateThoughItsLinksStall) {
    Options options = three_near_sites();
    options.lane_tuning.runs_only_committed = true;
    Story story(options, {.cells = 100, .gap = 15ms});
    story.workload.start();
    story.cluster.run_for(1s);
    for (int round = 0; round < 6; ++round) hiccup(story.cluster, Stalled::links, 400ms);
    EXPECT_GT(story.cluster.map().takeovers, 0);
    EXPECT_EQ(story.cluster.loads(work::LoadCause::log_cut), 0);
}

TEST(DeposedPrimary, ThatHandsOverAmidABurstKeepsItsState) {
    const ExpectRarePath rare_path("a successor is sent the rest of the log");
    Options options = with_spares(2, with_boxes(5));
    options.shards = 1;
    options.link_bytes_per_second = 10'000'000;
    options.lane_tuning.entry_bytes = 1;
    Story story(options);
    Cluster& cluster = story.cluster;
    const BoxId primary = story.member(0);
    std::vector<Client*> clients;  // One gateway would send too little at once.
    for (BoxId box = 0; box < options.boxes; ++box) clients.push_back(&story.client_at(box));
    Start start{.ballast = std::string(50'000, ' ')};
    for (int input = 0; input < 30; ++input) {
        for (char& letter : start.ballast) letter = static_cast<char>(cluster.world().random().below(128));
        clients[input % clients.size()]->send("cell/large", encode_message(start));
    }
    cluster.run_for(10ms);
    ASSERT_EQ(cluster.change(change::DrainBox{cluster.map().boxes[primary].name}), std::nullopt);
    EXPECT_TRUE(cluster.run_until([&] { return std::ranges::none_of(clients, &Client::unanswered); }));
    cluster.run_for(1s);
    EXPECT_NE(story.member(0), primary);
    EXPECT_EQ(cluster.loads(work::LoadCause::log_cut), 0);
}

TEST(FullLinks, RelieveTheirBoxOfItsPrimariesAndDoNotTakeItDown) {
    Story story(three_near_sites(), {.cells = 100, .gap = 15ms});
    Cluster& cluster = story.cluster;
    constexpr BoxId full = 4;
    const auto is_full = [](BoxId box) { return box == full; };
    story.workload.start();
    cluster.run_for(1s);
    ASSERT_GT(shards_led_by(cluster, is_full), 0);
    const std::uint64_t loads = cluster.loads();
    for (Duration queue = 2ms; queue <= 200ms; queue += 2ms) {
        cluster.network().set_weather(full, {.delay = queue});
        cluster.run_for(50ms);
    }
    cluster.run_for(5s);
    EXPECT_EQ(shards_led_by(cluster, is_full), 0);
    EXPECT_THAT(story.boxes_ever_down(), IsEmpty());
    EXPECT_EQ(cluster.loads(), loads);
    cluster.network().heal_all();
    EXPECT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }, 10s));
}

TEST(FullLinks, RelieveTheirBoxThoughEveryOtherIsRebuildingSpares) {
    Story story(three_near_sites(), {.cells = 100, .gap = 15ms, .ballast = 2000});
    Cluster& cluster = story.cluster;
    constexpr BoxId full = 4;
    const auto is_full = [](BoxId box) { return box == full; };
    story.workload.start();
    cluster.run_for(3s);
    for (const BoxId box : box_ids(boxes_in_three_sites)) cluster.network().set_weather(box, {.garble = 1});
    for (const BoxId box : {0, 3, 6}) cluster.power_off(box);
    cluster.run_for(13s);  // No copy ends.
    ASSERT_GT(shards_led_by(cluster, is_full), 0);
    for (Duration queue = 2ms; queue <= 100ms; queue += 2ms) {
        cluster.network().set_weather(full, {.delay = queue, .garble = 1});
        cluster.run_for(50ms);
    }
    cluster.run_for(3s);
    EXPECT_EQ(shards_led_by(cluster, is_full), 0);
}

}  // namespace
}  // namespace tandem::sim
