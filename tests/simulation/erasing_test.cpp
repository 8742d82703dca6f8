// Erasures under the random faults, and under a checked load that must not notice them.
#include <ranges>

#include "base/box_ids.hpp"
#include "gateway/dispatch/erase.hpp"
#include "simulation/customers.hpp"
#include "simulation/nemesis.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

// Erases one customer after another, through any box, and holds each box to its word.
class Operator {
public:
    explicit Operator(Cluster& cluster) : cluster_(cluster), world_(cluster.world()) {}

    void act() {
        if (is_done()) return;
        world_.after(300ms, [this] { act(); });
        check_boxes();
        const auto box = static_cast<BoxId>(world_.random().below(cluster_.box_count()));
        Host* const host = cluster_.host(box);
        if (numbers_.size() == customers || host == nullptr || !host->may_serve() || world_.now() < try_at_) return;
        try_at_ = world_.now() + 2s;
        GatewayThread& thread = host->lane(0).gateway();
        thread.post_soon([this, host, &thread, customer = numbers_.size()] {
            if (!thread.dispatcher().map()) return;
            gateway::erase_from_state(thread.dispatcher().calls(), {name_of_customer(customer), ProducerId{customer}},
                                      [=, this](const auto& erased) { purge(*host, customer, erased); });
        });
    }

    [[nodiscard]] bool is_done() const { return is_done_; }

private:
    void purge(Host& host, std::size_t customer, const gateway::ErasedFromState& erased) {
        if (erased.outcome != gateway::ErasedFromState::Outcome::done) return;
        const auto on_result = [this, &host, customer](const std::optional<std::string>& refusal) {
            if (refusal || customer != numbers_.size()) return;
            numbers_.push_back(std::ranges::max(host.agent().newest()->erasures, {}, &Erasure::number).number);
        };
        host.post_soon([&host, erased, on_result] { host.request(erased.purge, on_result); });
    }

    void check_boxes() {
        is_done_ = numbers_.size() == customers;
        for (BoxId box = 0; box < cluster_.box_count(); ++box) {
            if (cluster_.map().boxes.size() <= box || cluster_.map().boxes[box].state == BoxState::removed) continue;
            Host* const host = cluster_.host(box);
            ErasureNumber through = host == nullptr ? 0 : UINT64_MAX;
            for (LaneId lane = 0; lane < cluster_.options().lanes && host != nullptr; ++lane) {
                through = std::min(through, host->lane(lane).figures().erased_through);
            }
            for (std::size_t customer = 0; customer < numbers_.size(); ++customer) {
                is_done_ &= through >= numbers_[customer];
                if (through < numbers_[customer] || !holds(cluster_.machine(box).disk, secret_of(customer))) continue;
                world_.fail("box {} says that it has erased customer {}, and has not", box, customer);
            }
        }
    }

    Cluster& cluster_;
    World& world_;
    std::vector<ErasureNumber> numbers_;  // Of each customer so far.
    Instant try_at_;
    bool is_done_ = false;
};

void start_with_customers(Story& story) {
    Cluster& cluster = story.cluster;
    Client& client = cluster.add_client("customers");
    for (std::size_t customer = 0; customer < customers; ++customer) {
        client.send(name_of_customer(customer), encode_message(Start{"customers", 1, {}, secret_of(customer)}));
    }
    story.workload.start();
    ASSERT_TRUE(cluster.run_until([&] { return client.unanswered() == 0; }));
    cluster.run_for(2s);
    ASSERT_TRUE(holds(cluster.machine(*cluster.primary_of(name_of_customer(0))).disk, secret_of(0)));
}

struct Erasing : testing::TestWithParam<std::uint64_t> {};

TEST_P(Erasing, EndsOnEveryDiskWhateverFails) {
    const std::uint64_t seed = GetParam();
    Options options = with_spares(seed % 4 == 0 ? 0 : 1, with_boxes(5 + seed % 2, seed));
    if (seed > 40) options.spares = 2;
    options.shards = 1 + seed % 3;
    options.lanes = seed % 5 == 0 ? 2 : 1;
    options.entries_per_snapshot = seed % 2 == 0 ? 10 : 1000;
    options.snapshots.most_increments_percent = 1000;
    Story story(options);
    Cluster& cluster = story.cluster;
    ASSERT_NO_FATAL_FAILURE(start_with_customers(story));
    if (seed % 3 == 0) {
        ASSERT_EQ(cluster.change(change::SplitShards{6}), std::nullopt);
    }

    const ExpectRarePath rare_path("a lane purges its files");
    Operator eraser(cluster);
    eraser.act();
    Nemesis nemesis(cluster, story.workload);
    for (int round = 0; round < 3; ++round) nemesis.play_round();
    nemesis.await_repair();
    EXPECT_TRUE(cluster.run_until([&] { return eraser.is_done(); }));
    story.finish();
}

INSTANTIATE_TEST_SUITE_P(Fixed, Erasing, testing::Range<std::uint64_t>(1, 61));

TEST(Erasures, ReachAProcessThatASplitIsMoving) {
    const ExpectRarePath rare_path("an erasure waits for a split");
    for (Duration delay = 0ms; delay < 20ms; delay += 2ms) {
        Options options = with_boxes(5);
        options.shards = 1;
        Story story(options);
        Cluster& cluster = story.cluster;
        ASSERT_NO_FATAL_FAILURE(start_with_customers(story));
        ASSERT_EQ(cluster.change(change::SplitShards{8}), std::nullopt);
        ASSERT_TRUE(cluster.run_until([&] { return !cluster.map().splits.empty(); }));
        cluster.run_for(delay);
        Operator eraser(cluster);
        eraser.act();
        EXPECT_TRUE(cluster.run_until([&] { return eraser.is_done(); }));
        story.finish();
    }
}

struct ErasingBesideALaggard : testing::TestWithParam<std::uint64_t> {};

TEST_P(ErasingBesideALaggard, EndsOnABoxThatIsDownButRuns) {
    const ExpectRarePath rare_path("a box that is down replaces its copy for an erasure");
    const std::uint64_t seed = GetParam();
    Options options = with_spares(2, with_boxes(5, seed));
    options.shards = seed % 2 == 1 ? 1 : 3;
    Story story(options);
    Cluster& cluster = story.cluster;
    ASSERT_NO_FATAL_FAILURE(start_with_customers(story));
    Operator eraser(cluster);
    for (int stall = 0; stall < 40 && !eraser.is_done(); ++stall) {
        if (stall == 15 && seed % 3 == 0) {
            EXPECT_EQ(cluster.change(change::SplitShards{4}), std::nullopt);
        }
        if (stall == 20) eraser.act();
        cluster.pause(4, 500ms);
        cluster.run_for(900ms);
    }
    EXPECT_TRUE(eraser.is_done());
    story.finish();
}

INSTANTIATE_TEST_SUITE_P(Fixed, ErasingBesideALaggard, testing::Range<std::uint64_t>(1, 41));

TEST(Erasures, ReachACopyThatCameAndWentWhileAnotherErasureWasUnderWay) {
    Options options = with_spares(0, with_boxes(7));
    options.lanes = 1;
    options.entries_per_snapshot = 100'000;
    Story story(options);
    Cluster& cluster = story.cluster;
    story.workload.start();
    const ShardId shard = cluster.shard_of(story.cell);
    const ShardPlan before = cluster.plan_of(story.cell);

    // No log gets so far, so only a box without a copy can finish, as if the members were slow.
    const Position far{.term = Term{UINT64_MAX}};
    ASSERT_EQ(cluster.change(change::Purge{{{shard, far}}}), std::nullopt);
    const ErasureNumber number = cluster.map().erasures.at(0).number;
    cluster.run_for(1s);
    change::Purge others;
    for (ShardId other = 0; other < options.shards; ++other) {
        if (other != shard) others.erasures.push_back({other, far});
    }
    ASSERT_EQ(cluster.change(others), std::nullopt);
    cluster.run_for(1s);

    const auto drain = [&](BoxId box) {
        EXPECT_EQ(cluster.change(change::DrainBox{cluster.map().boxes[box].name}), std::nullopt);
        EXPECT_TRUE(cluster.run_until([&] { return cluster.map().boxes[box].state == BoxState::drained; }));
        cluster.run_for(3s);
    };
    drain(story.member(1));
    const Members members = cluster.plan_of(story.cell).members();
    const auto joiner = std::ranges::find_if(members, [&](const Member& each) { return !before.names(each.box); });
    ASSERT_TRUE(joiner != members.end());
    const auto erased_through = [&] { return cluster.host(joiner->box)->lane(0).figures().erased_through; };
    EXPECT_LT(erased_through(), number);

    drain(joiner->box);
    EXPECT_GE(erased_through(), number);
    EXPECT_EQ(cluster.machine(joiner->box).disk.dropped[shard].size(), 0);
}

TEST(Erasures, ABoxThatHasFinishedAndThenJoinsStoresNothingOfTheProcess) {
    Options options = with_spares(1, with_boxes(9));
    options.shards = 1;
    options.lanes = 1;
    options.lane_tuning.snapshot_room = 0;  // So the members never finish erasing.
    Story story(options);
    Cluster& cluster = story.cluster;
    story.expect_loss();
    ASSERT_NO_FATAL_FAILURE(start_with_customers(story));
    ASSERT_NO_FATAL_FAILURE(erase_customer(cluster, 0));
    const ShardPlan before = cluster.map().shards[0];

    // A restarted primary has the log from its beginning, and keeps it for a member that is away.
    cluster.power_off(story.member(1));
    cluster.run_for(3s);
    for (const Member& member : cluster.map().shards[0].members()) {
        cluster.crash(member.box);
        cluster.start(member.box);
    }
    const auto last_member = [&] { return cluster.map().shards[0].members().back().box; };
    ASSERT_TRUE(cluster.run_until([&] { return !before.names(last_member()); }));
    ASSERT_GE(cluster.host(last_member())->lane(0).figures().erased_through, cluster.map().erasures.at(0).number);

    Disk& disk = cluster.machine(last_member()).disk;
    EXPECT_FALSE(cluster.run_until([&] { return holds(disk, secret_of(0)); }, 1s));
    EXPECT_GT(disk.shards[0].entries.size(), 10);
}

TEST(Erasures, ABoxThatHasStoredErasedEntriesAgainRemembersThatThroughACrash) {
    Options options = with_spares(0, with_boxes(5));
    options.shards = 1;
    options.lanes = 1;
    Story story(options);
    Cluster& cluster = story.cluster;
    const ShardPlan before = cluster.map().shards[0];
    ASSERT_EQ(cluster.change(change::Purge{{{0, {.term = Term{UINT64_MAX}}}}}), std::nullopt);
    const ErasureNumber number = cluster.map().erasures.at(0).number;
    cluster.run_for(1s);
    ASSERT_EQ(cluster.change(change::DrainBox{cluster.map().boxes[story.member(1)].name}), std::nullopt);
    cluster.run_for(5s);
    const Members members = cluster.map().shards[0].members();
    const auto joiner = std::ranges::find_if(members, [&](const Member& each) { return !before.names(each.box); });
    ASSERT_TRUE(joiner != members.end());

    cluster.crash(joiner->box);
    EXPECT_LT(cluster.machine(joiner->box).disk.purged.at(0), number);
}

TEST(Erasures, OutlastARecoveryFromAnOldDiskThatNoWitnessKnowsForOne) {
    Options options = with_spares(0, with_boxes(9));
    options.shards = 1;
    Story story(options);
    Cluster& cluster = story.cluster;
    story.expect_loss();
    cluster.add_client("operator").send(name_of_customer(0), encode_message(Start{"operator", 1, {}, secret_of(0)}));
    cluster.run_for(2s);
    const BoxId keeper = story.member(1);
    const Disk::Files earlier = cluster.machine(keeper).disk.shards.at(0);
    ASSERT_NO_FATAL_FAILURE(erase_customer(cluster, 0));
    change::Recover recover;
    for (const Member& member : Members(cluster.map().shards[0].members())) {
        cluster.power_off(member.box);
        if (member.box != keeper) recover.gone.push_back(cluster.map().boxes[member.box].name);
    }
    cluster.machine(keeper).disk.shards[0] = earlier;
    cluster.start(keeper);
    cluster.run_for(3s);
    ASSERT_EQ(cluster.change(recover), std::nullopt);
    cluster.run_for(20s);
    EXPECT_NE(cluster.map().shards[0].forked, Epoch{});
    EXPECT_FALSE(holds(cluster.machine(keeper).disk, secret_of(0)));
}

}  // namespace
}  // namespace tandem::sim
