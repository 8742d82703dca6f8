// A split's child until it has saved: its state is then in its parent's files.
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

constexpr ShardId parent = 0;
constexpr ShardId child = 1;

Options one_parent_on(BoxId boxes) {
    Options options = with_boxes(boxes);
    options.shards = 1;
    options.spares = boxes > 4 ? 2 : 1;
    return options;
}

void begin_birth(Cluster& cluster) {
    ASSERT_EQ(cluster.change(change::SplitShards{2}), std::nullopt);
    while (cluster.map().splits.empty()) cluster.run_for(100us);
}

void await_rest(Story& story) {
    story.cluster.end_faults();
    story.cluster.run_for(1s);
    ASSERT_TRUE(story.cluster.run_until([&] { return story.cluster.at_rest(); }));
}

Position snapshot_on(Cluster& cluster, BoxId box, ShardId shard) {
    return cluster.machine(box).disk.shards[shard].snapshot_position;
}

void accept_loss(Story& story) {
    story.expect_loss();
    Cluster& cluster = story.cluster;
    cluster.end_faults();
    cluster.run_for(1s);  // Each box that returns begins the recovery anew.
    ASSERT_TRUE(cluster.run_until([&] { return !cluster.map().lost.empty(); }));
    ASSERT_EQ(cluster.change(change::Recover{}), std::nullopt);
    await_rest(story);
    std::string name = "cell/new";
    while (cluster.shard_of(name) != child) name += 'w';
    bool is_saved = false;
    cluster.add_client("late").send(name, encode_message(Start{}), [&](const answer::Any& answer) {
        is_saved = std::holds_alternative<answer::Saved>(answer);
    });
    EXPECT_TRUE(cluster.run_until([&] { return is_saved; }));
}

TEST(Births, AChildBeginsBesideItsParentInItsLaneAndThenMoves) {
    Options options = one_parent_on(12);
    options.lanes = 2;
    Story story(options, busy);
    story.workload.start();
    Cluster& cluster = story.cluster;
    const auto fetched = [] { return rare_paths_taken()["a child's copy that no half can reach is fetched"]; };
    const std::uint64_t before = fetched();
    const auto shares_boxes = [&] {
        return std::ranges::is_permutation(cluster.map().shards[parent].members(),
                                           cluster.map().shards[child].members(), {}, &Member::box, &Member::box);
    };
    begin_birth(cluster);
    EXPECT_TRUE(shares_boxes());
    await_rest(story);
    EXPECT_FALSE(shares_boxes());
    EXPECT_EQ(cluster.map().lane_of(child), cluster.map().lane_of(parent));
    EXPECT_EQ(fetched(), before);
    EXPECT_LT(story.finish(), 100ms);
}

TEST(Births, ALargeHalfOnANarrowLinkCostsAFewRoundTrips) {
    Options options = one_parent_on(6);
    options.link_bytes_per_second = 2'000'000;
    options.entries_per_snapshot = 200;
    Story story(options);
    Client& client = story.cluster.add_client("filler");
    Random random(1);
    std::string ballast(100'000, ' ');
    for (std::size_t cell = 1000; cell < 1060; ++cell) {
        for (char& letter : ballast) letter = static_cast<char>('a' + random.below(26));
        client.send(cell_name(cell), encode_message(Start{"filler", 1, {}, ballast}));
        ASSERT_TRUE(story.cluster.run_until([&] { return client.unanswered() == 0; }));
    }
    story.cluster.run_for(1s);
    story.workload.start();
    begin_birth(story.cluster);
    await_rest(story);
    story.cluster.run_for(6s);
    EXPECT_LT(story.finish(), 100ms);
}

// The parent has three members, so the child's spares have none of its files.
TEST(Births, SparesThatTheParentLacksFetchASnapshotAtOnce) {
    Options options = one_parent_on(6);
    options.spares = 0;
    Story story(options, busy);
    story.workload.start();
    Cluster& cluster = story.cluster;
    cluster.host(0)->request(change::SetSpares{2}, [](const std::optional<std::string>& /*refusal*/) {});
    begin_birth(cluster);
    ASSERT_LT(cluster.map().shards[parent].members().size(), cluster.map().shards[child].members().size());
    EXPECT_TRUE(cluster.run_until([&] { return cluster.map().shards[child].birth == Birth::whole; }, 2s));
}

// The parent is asked for a snapshot after every few entries.
TEST(Births, OutlastABlackoutThatEmptiesTwoDisksAtAnyMoment) {
    for (Duration delay = 0ms; delay < 400ms; delay += 1ms + delay / 4) {
        Options options = one_parent_on(5);
        options.entries_per_snapshot = 4;
        Story story(options, busy);
        story.promise_no_pause();
        story.workload.start();
        Cluster& cluster = story.cluster;
        begin_birth(cluster);
        cluster.run_for(delay);
        std::vector<BoxId> boxes{0, 1, 2, 3, 4};
        std::ranges::stable_sort(boxes, std::greater(), [&](BoxId box) {
            return std::pair(snapshot_on(cluster, box, child), cluster.map().executes(child, box));
        });
        for (const BoxId box : boxes) cluster.power_off(box);
        cluster.machine(boxes[0]).disk = cluster.machine(boxes[1]).disk = {};
        await_rest(story);
        EXPECT_THAT(cluster.map().later.set_back, testing::IsEmpty()) << delay.count();
    }
}

// It then has a half of its own split, which no other box has.
TEST(Births, OutlastTheLossOfTheParentsTailAtAnyMoment) {
    for (Duration delay = 0ms; delay < 30ms; delay += 200us + delay / 4) {
        Story story(one_parent_on(5), {.cells = 40, .gap = 1ms});
        story.workload.start();
        const BoxId primary = story.member(0);
        begin_birth(story.cluster);
        story.cluster.run_for(delay);
        story.cluster.partition({primary});
        story.cluster.run_for(120ms);
        await_rest(story);
        EXPECT_EQ(story.cluster.divergences(), 0) << delay.count();
    }
}

TEST(Births, OutlastTheDeathOfEveryNodeAtAnyMoment) {
    for (Duration delay = 0ms; delay < 400ms; delay += 1ms + delay / 4) {
        const Options options = one_parent_on(5);
        Story story(options, busy);
        story.workload.start();
        begin_birth(story.cluster);
        story.cluster.run_for(delay);
        for (BoxId box = 0; box < 5; ++box) {
            for (NodeId node = 0; node < options.nodes_per_lane; ++node)
                story.cluster.host(box)->lane(0).kill_node(node);
        }
        await_rest(story);
    }
}

TEST(Births, TheParentSavesAgainThoughTheMapStoreIsDown) {
    Options options = one_parent_on(5);
    options.entries_per_snapshot = 20;
    Story story(options, busy);
    story.promise_no_pause();
    story.workload.start();
    Cluster& cluster = story.cluster;
    begin_birth(cluster);
    cluster.run_for(5ms);
    cluster.map_store().set_down(true);
    cluster.run_for(2s);
    ASSERT_EQ(cluster.map().shards[child].birth, Birth::awaited);
    const Position earlier = snapshot_on(cluster, story.member(0), parent);
    cluster.run_for(2s);
    EXPECT_GT(snapshot_on(cluster, story.member(0), parent), earlier);
}

// It gets its half again, unless the parent has saved since.
TEST(Births, AChildThatIsLostBeforeTheMapKnowsItWholeServesAgainOnceAnOperatorAcceptsThat) {
    for (const std::uint32_t entries_per_snapshot : {20, 100'000}) {
        Options options = one_parent_on(5);
        options.entries_per_snapshot = entries_per_snapshot;
        Story story(options, busy);
        story.workload.start();
        Cluster& cluster = story.cluster;
        begin_birth(cluster);
        cluster.run_for(5ms);
        cluster.map_store().set_down(true);
        cluster.run_for(3s);
        ASSERT_EQ(cluster.map().shards[child].birth, Birth::awaited);
        for (BoxId box = 0; box < 5; ++box) {
            cluster.power_off(box);
            cluster.machine(box).disk.shards.erase(child);
        }
        accept_loss(story);
    }
}

// The one disk that is left has the child's log from its beginning, and the parent has saved since.
TEST(Births, AChildWhoseHalfIsLostServesAgainOnceAnOperatorAcceptsThat) {
    Options options = one_parent_on(4);
    options.entries_per_snapshot = 200;
    Story story(options, busy);
    story.workload.start();
    Cluster& cluster = story.cluster;
    const BoxId survivor = story.member(0);
    begin_birth(cluster);
    const auto has_inherit = [](const Disk::StoredEntry& entry) {
        return inherit_in(wire::Reader(entry.bytes).get<Entry>()).has_value();
    };
    while (std::ranges::none_of(cluster.machine(survivor).disk.shards[child].entries, has_inherit))
        cluster.run_for(50us);
    const Disk::Files only_log = cluster.machine(survivor).disk.shards[child];
    cluster.run_for(10s);
    ASSERT_NE(cluster.map().shards[child].find(survivor), nullptr);
    const ExpectRarePath rare_path("a child's log is of no use, since its half is lost");
    for (BoxId box = 0; box < 4; ++box) {
        cluster.power_off(box);
        cluster.machine(box).disk.shards.erase(child);
    }
    cluster.machine(survivor).disk.shards[child] = only_log;
    accept_loss(story);
}

}  // namespace
}  // namespace tandem::sim
