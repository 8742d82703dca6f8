// Clusters in three sites that lie far apart: the loss of one, its return, and cuts between two.
#include "base/box_ids.hpp"
#include "cluster/health.hpp"
#include "simulation/story.hpp"
#include "support/known_bug.hpp"

namespace tandem::sim {
namespace {

constexpr BoxId site_count = 3;

Options in_three_sites(BoxId boxes, std::uint64_t seed, Duration round_trip = 10ms) {
    Options options = with_spares(2, with_boxes(boxes, seed));
    options.zones = site_count;
    options.zone_distances.assign(site_count, round_trip / 4);
    // An operator may as well number the boxes site by site.
    options.boxes_dealt_at_once = seed % 2 == 0 ? (boxes + site_count - 1) / site_count : 1;
    return options;
}

std::vector<BoxId> boxes_of_site(const Story& story, BoxId site) {
    std::vector<BoxId> boxes;
    for (const BoxId box : box_ids(story.cluster.box_count())) {
        if (story.cluster.options().zone_of(box) == site % site_count) boxes.push_back(box);
    }
    return boxes;
}

void start_site_load(Story& story) {
    story.workload.start();
    story.cluster.run_for(story.cluster.world().random().between(300ms, 400ms));
}

std::ptrdiff_t boxes_serving(const Story& story) {
    return std::ranges::count_if(story.cluster.map().boxes, &Box::serves);
}

std::vector<std::vector<BoxId>> members_in_order(const Map& map) {
    std::vector<std::vector<BoxId>> all(map.shards.size());
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
        for (const Member& member : map.shards[shard].members()) all[shard].push_back(member.box);
    }
    return all;
}

// The three near members commit before the far one has heard of an entry, and they also set each other's patience.
TEST(FarBox, IsHandedItsShardsBackUnderLoad) {
    for (const Duration round_trip : {70ms, 95ms}) {
        Options options = with_spares(1, with_boxes(4));
        options.zones = 4;
        options.zone_distances = {{}, {}, {}, round_trip / 2};
        Story story(options, {.cells = 40, .gap = 20ms});
        start_site_load(story);
        story.cluster.crash(3);
        story.cluster.run_for(1s);
        story.cluster.start(3);
        EXPECT_TRUE(story.cluster.run_until([&] { return boxes_serving(story) == 4 && story.cluster.at_rest(); }, 15s))
            << seconds(round_trip);
    }
}

class Sites : public testing::TestWithParam<BoxId> {};

TEST_P(Sites, TheLossOfOneCostsAQuarterOfASecondAndCopiesNothing) {
    for (BoxId seed = 0; seed < 6; ++seed) {
        SCOPED_TRACE(seed);
        Story story(in_three_sites(GetParam(), seed), busy);
        start_site_load(story);
        const std::vector<BoxId> lost = boxes_of_site(story, seed);
        for (const BoxId box : lost) story.cluster.power_off(box);
        story.cluster.run_for(700ms);
        EXPECT_EQ(story.boxes_ever_down(), lost);
        EXPECT_LT(story.finish(), 250ms);
        EXPECT_EQ(story.cluster.bytes_copied(), 0);
    }
}

TEST_P(Sites, ACutBetweenTwoTakesOneOfThemOutUntilItHeals) {
    for (BoxId seed = 0; seed < 4; ++seed) {
        SCOPED_TRACE(seed);
        Story story(in_three_sites(GetParam(), seed), {.cells = 40, .gap = 20ms});
        start_site_load(story);
        const std::vector<BoxId> one = boxes_of_site(story, seed);
        const std::vector<BoxId> other = boxes_of_site(story, seed + 1);
        for (const BoxId from : one) {
            for (const BoxId to : other) {
                story.cluster.network().cut(from, to);
                if (seed < 3) story.cluster.network().cut(to, from);
            }
        }
        story.cluster.run_for(4s);
        EXPECT_THAT(story.boxes_ever_down(), testing::AnyOf(one, other));
        EXPECT_EQ(story.cluster.map().failovers, story.boxes_ever_down().size());
        story.cluster.network().heal_all();
        EXPECT_TRUE(story.cluster.run_until([&] { return boxes_serving(story) == GetParam(); }, 5s));
        // A site of one box is judged as any single box is.
        EXPECT_LT(story.finish(), std::min(one.size(), other.size()) > 1 ? 1s : 2s);
    }
}

INSTANTIATE_TEST_SUITE_P(Boxes, Sites, testing::Values(5, 9, 24), testing::PrintToStringParamName());

void move_cut_to(Story& story, BoxId one, BoxId other) {
    Network& network = story.cluster.network();
    network.heal_all();
    story.cluster.world().trace("z{} and z{} are cut apart", one % site_count, other % site_count);
    for (const BoxId from : boxes_of_site(story, one)) {
        for (const BoxId to : boxes_of_site(story, other)) {
            network.cut(from, to);
            network.cut(to, from);
        }
    }
}

Duration longest_wait_with_a_moving_cut(BoxId boxes) {
    Story story(in_three_sites(boxes, 1), {.cells = 40, .gap = 20ms});
    Cluster& cluster = story.cluster;
    start_site_load(story);
    for (int failure = 0; failure < 4; ++failure) {
        cluster.network().heal_all();
        EXPECT_TRUE(cluster.run_until([&] { return boxes_serving(story) == boxes && cluster.at_rest(); }));
        move_cut_to(story, 0, 1);
        cluster.run_for(1500ms);
    }
    const BoxId still_in = cluster.map().boxes[boxes_of_site(story, 0).front()].serves() ? 0 : 1;
    move_cut_to(story, still_in, 2);
    cluster.run_for(10s);
    cluster.end_faults();
    return story.finish();
}

TEST(ACutBetweenSites, ThatMovesLetsTheSiteOnProbationBackIn) {
    EXPECT_LT(longest_wait_with_a_moving_cut(6), 800ms);
    EXPECT_LT(longest_wait_with_a_moving_cut(9), 800ms);
}

// A box of a site that has over two of the shard's members.
std::optional<BoxId> box_in_crowded_site(const Map& map, ShardId shard) {
    const auto zone_of = [&](Member member) -> const std::string& { return map.boxes[member.box].zone; };
    const Members& members = map.shards[shard].members();
    for (const Member member : members) {
        if (std::ranges::count(members, zone_of(member), zone_of) > 2) return member.box;
    }
    return std::nullopt;
}

// A shard that is short of members takes back whatever box it can get, and is excused from then on.
bool has_three_members_in_a_zone(const Map& map, std::set<ShardId>& excused) {
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
        const Members& members = map.shards[shard].members();
        if (excused.contains(shard) || !box_in_crowded_site(map, shard)) continue;
        if (members.size() == most_members && std::ranges::count(members, true, &Member::has_held) > 3) return true;
        excused.insert(shard);
    }
    return false;
}

Story story_for_moving_cuts(std::uint64_t seed) {
    Options options = in_three_sites(seed % 3 == 0 ? 12 : 9, seed);
    options.shards = 6;
    options.cluster_tuning.grace = 2s;
    return Story(options, {.cells = 40, .gap = 30ms});
}

void split_and_move_cut(Story& story, const std::function<void(Duration)>& watch_for) {
    Cluster& cluster = story.cluster;
    Random& random = cluster.world().random();
    cluster.change(change::SplitShards{cluster.map().shard_count() + 3});
    watch_for(random.between(0ms, 400ms));
    const auto site = static_cast<BoxId>(random.below(site_count));
    move_cut_to(story, site, site + 1);
    watch_for(random.one_of<Duration>({100ms, 300ms, 500ms, 1s, 3s}));
}

// Such a shard would stop when that site is taken down next.
void split_amid_moving_cuts(std::uint64_t seed) {
    SCOPED_TRACE(seed);
    Story story = story_for_moving_cuts(seed);
    Cluster& cluster = story.cluster;
    std::set<ShardId> excused;
    const auto watch_for = [&](Duration length) {
        EXPECT_FALSE(cluster.run_until([&] { return has_three_members_in_a_zone(cluster.map(), excused); }, length));
    };
    start_site_load(story);
    for (int move = 0; move < 4; ++move) split_and_move_cut(story, watch_for);
    watch_for(3s);
    cluster.end_faults();
    watch_for(5s);
    EXPECT_LT(story.finish(), 2s);
}

TEST(ACutBetweenSites, LeavesNoThirdMemberInASiteThoughShardsSplitAndMove) {
    for (std::uint64_t seed = 2; seed <= 5; ++seed) split_amid_moving_cuts(seed);
}

// About one seed in five gives a shard a third member in one site. The first that does is used.
TEST(KnownBugThirdMember, ThatHasJustLeftASiteLetsThatSiteBeLost) {
    for (std::uint64_t seed = 1; seed <= 100; ++seed) {
        Story story = story_for_moving_cuts(seed);
        Cluster& cluster = story.cluster;
        std::optional<BoxId> crowding;
        ShardId shard = 0;
        const auto finds_crowded_site = [&] {
            for (shard = 0; shard < cluster.map().shard_count(); ++shard) {
                crowding = box_in_crowded_site(cluster.map(), shard);
                if (crowding) return true;
            }
            return false;
        };
        start_site_load(story);
        for (int move = 0; move < 4 && !crowding; ++move)
            split_and_move_cut(story, [&](Duration length) { cluster.run_until(finds_crowded_site, length); });
        if (!crowding) continue;
        cluster.end_faults();
        ASSERT_TRUE(cluster.run_until([&] { return !box_in_crowded_site(cluster.map(), shard); }));
        if (!health_of(cluster.map()).can_lose_zone) continue;
        for (const BoxId box : boxes_of_site(story, cluster.options().zone_of(*crowding).value()))
            cluster.power_off(box);
        cluster.run_for(10s);
        cluster.end_faults();
        KNOWN_BUG(EXPECT_LT(seconds(story.finish_however_long_clients_wait()), 5));
        return;
    }
    FAIL() << "no seed has crowded a site";
}

// On real machines, each split's snapshots and copies then compete with the repair and with the clients.
TEST(KnownBugLostSite, PutsOffTheSplitsThatNobodyHasAskedFor) {
    Options options = in_three_sites(9, 1);
    options.shards = 3;
    options.splits.large_bytes = 40'000;
    Story story(options, {.cells = 200, .gap = 2ms, .ballast = 1000});
    Cluster& cluster = story.cluster;
    for (const BoxId box : boxes_of_site(story, 0)) cluster.power_off(box);
    story.workload.start();
    cluster.run_for(options.cluster_tuning.grace);  // Its repair has not even begun by then.
    KNOWN_BUG(EXPECT_EQ(cluster.map().shard_count(), options.shards));
}

TEST(ALostSite, LeavesNoThirdMemberInAnotherAndGetsItsOwnBackWithAnyDisks) {
    for (BoxId seed = 0; seed < 3; ++seed) {
        SCOPED_TRACE(seed);
        Story story(in_three_sites(9, seed), {.cells = 40, .gap = 20ms, .ballast = 1000});
        Cluster& cluster = story.cluster;
        const auto before = members_in_order(cluster.map());
        std::map<BoxId, Disk> old_disks;
        for (const BoxId box : boxes_of_site(story, seed)) old_disks[box] = cluster.machine(box).disk;
        start_site_load(story);
        for (const BoxId box : boxes_of_site(story, seed)) cluster.power_off(box);
        cluster.run_for(14s);
        for (const ShardPlan& plan : cluster.map().shards) EXPECT_EQ(plan.complete_count(), 4);

        for (const auto& [box, old_disk] : old_disks) {
            if (seed > 0) cluster.machine(box).disk = seed == 1 ? old_disk : Disk{};
            cluster.start(box);
        }
        EXPECT_TRUE(cluster.run_until([&] { return members_in_order(cluster.map()) == before && cluster.at_rest(); }));
        EXPECT_TRUE(health_of(cluster.map()).can_lose_zone);
        EXPECT_LT(story.finish(), 500ms);
    }
}

// Every shard then claims a term for the members that it has left.
TEST(ALostSite, CostsNoSecondPauseWhenTheMapDropsIt) {
    Options options = in_three_sites(9, 1, 40ms);
    options.cluster_tuning.silence = 600ms;  // So that the take-overs are long over.
    Story story(options, {.cells = 100, .gap = 2ms, .steps = 0});
    Cluster& cluster = story.cluster;
    for (std::size_t client = 0; client < story.workload.load().clients; ++client)
        story.workload.client(client).reconnect(1);
    start_site_load(story);
    for (const BoxId box : boxes_of_site(story, 0)) cluster.power_off(box);
    cluster.run_for(400ms);
    const Instant taken_over = cluster.world().now();
    ASSERT_TRUE(cluster.run_until([&] { return boxes_serving(story) < 9; }));
    const Instant dropped = cluster.world().now();
    cluster.run_for(400ms);
    for (const ShardPlan& plan : cluster.map().shards) EXPECT_EQ(plan.line_ups.size(), 1);
    story.finish();
    const History& history = story.workload.history();
    const Duration usual = history.waits_begun(taken_over, dropped - 100ms).back();
    EXPECT_LT(history.waits_begun(dropped - 100ms, dropped + 400ms).back(), usual + 15ms);
}

TEST(ALostSite, IsNotCopiedToBoxesThatLackRoom) {
    Story story(in_three_sites(9, 1), {.cells = 40, .ballast = 1000});
    Cluster& cluster = story.cluster;
    for (const BoxId box : box_ids(9)) cluster.machine(box).lacks_room = true;
    start_site_load(story);
    for (const BoxId box : boxes_of_site(story, 0)) cluster.power_off(box);
    cluster.run_for(14s);
    EXPECT_EQ(cluster.bytes_copied(), 0);
    EXPECT_TRUE(cluster.healthy());

    // Acknowledgements wait for a third copy, so that is made whatever the room.
    cluster.power_off(1);
    cluster.run_for(2s);
    EXPECT_TRUE(cluster.healthy());
}

TEST(FarSites, DoNotTakeABusyLaneForADeadOne) {
    for (const Duration round_trip : {10ms, 30ms}) {
        Story story(in_three_sites(9, 1, round_trip), busy);
        start_site_load(story);
        const std::uint32_t before = story.cluster.map().takeovers;
        for (const BoxId box : box_ids(9)) {
            story.cluster.host(box)->lane(0).pause_until(story.cluster.world().now() + 150ms);
            story.cluster.run_for(500ms);
        }
        EXPECT_EQ(story.cluster.map().takeovers, before) << seconds(round_trip);
    }
}

TEST(FarSites, ACommitWaitsOnlyForTheNearerOfTheOtherTwo) {
    Options options = in_three_sites(5, 1);
    options.zone_distances = {1ms, 1ms, 20ms};
    options.sync_delay = 1ms;
    Story story(options, {.cells = 40});
    Cluster& cluster = story.cluster;
    // With one near member slow, every commit needs both spares.
    constexpr BoxId slow = 1;
    cluster.network().set_weather(slow, {.delay = 10ms});
    Client& client = story.client_at(0);
    for (std::size_t cell = 0; cell < 40; ++cell) {
        if (cluster.primary_of(cell_name(cell)) != 0) continue;
        for (int input = 0; input < 10; ++input) {
            const std::size_t before = story.workload.acknowledged(client);
            story.workload.send(client, cell_name(cell));
            cluster.run_for(12ms);
            EXPECT_GT(story.workload.acknowledged(client), before);
            cluster.run_for(20ms);
        }
    }
}

}  // namespace
}  // namespace tandem::sim
