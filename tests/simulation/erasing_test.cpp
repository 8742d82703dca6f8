// Erasures under the random faults, and under a checked load that must not notice them.
#include <ranges>

#include "base/box_ids.hpp"
#include "gateway/dispatch/erase.hpp"
#include "gateway/dispatch/fan_out.hpp"
#include "simulation/cell.hpp"
#include "simulation/nemesis.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

constexpr std::size_t customers = 6;

std::string name_of_customer(std::size_t customer) {
    return cell_name(1000 + customer);
}
std::string secret_of(std::size_t customer) {
    return fmt::format("the secret of customer {}", customer);
}

bool holds(const Disk& disk, const std::string& secret) {
    const auto has_it = [&](ByteView bytes) { return bytes.find(secret) != ByteView::npos; };
    Buffer scratch;
    const auto is_in_entry = [&](const Disk::StoredEntry& stored) {
        return has_it(unpack_events(wire::decode<Entry>(stored.bytes).value().events, scratch).value());
    };
    return std::ranges::any_of(std::views::values(disk.shards), [&](const Disk::Files& files) {
        return (files.snapshot && has_it(*files.snapshot)) || std::ranges::any_of(files.entries, is_in_entry);
    });
}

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

void erase_customer(Cluster& cluster, std::size_t customer) {
    BoxId box = 0;
    while (cluster.host(box) == nullptr) ++box;
    GatewayThread& thread = cluster.host(box)->lane(0).gateway();
    std::optional<gateway::ErasedFromState> erased;
    thread.post_soon([&] {
        gateway::erase_from_state(thread.dispatcher().calls(), {name_of_customer(customer), ProducerId{1}},
                                  [&](const auto& result) { erased = result; });
    });
    ASSERT_TRUE(cluster.run_until([&] { return erased.has_value(); }));
    ASSERT_EQ(cluster.change(erased.value().purge), std::nullopt);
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

class ErasuresAndRecoveries : public testing::Test {
protected:
    ErasuresAndRecoveries() { story.expect_loss(); }

    static Options one_shard() {
        Options options = with_boxes(9);
        options.shards = 1;
        return options;
    }

    void start(std::size_t customer, const std::string& secret) {
        client.send(name_of_customer(customer), encode_message(Start{"operator", 1, {}, secret}));
        cluster.run_for(2s);
    }

    void erase(std::size_t customer) { erase_customer(cluster, customer); }

    BoxId switch_a_member_off() {
        const BoxId away = story.member(1);
        cluster.power_off(away);
        cluster.run_for(1s);
        return away;
    }

    void recover_from(BoxId away) {
        change::Recover recover;
        for (const Member& member : Members(cluster.map().shards[0].members())) {
            cluster.power_off(member.box);
            recover.gone.push_back(cluster.map().boxes[member.box].name);
        }
        cluster.start(away);
        cluster.run_for(3s);
        ASSERT_EQ(cluster.change(recover), std::nullopt);
        cluster.run_for(10s);
    }

    Story story{one_shard()};
    Cluster& cluster = story.cluster;
    Client& client = cluster.add_client("operator");
};

TEST_F(ErasuresAndRecoveries, AnErasureOutlastsARecoveryFromABoxThatWasAway) {
    start(0, secret_of(0));
    const BoxId away = switch_a_member_off();
    erase(0);
    recover_from(away);
    EXPECT_FALSE(holds(cluster.machine(away).disk, secret_of(0)));
}

TEST_F(ErasuresAndRecoveries, AnErasureOutlastsARecoveryOfAShardThatIsSplitting) {
    for (std::size_t customer = 0; customer < customers; ++customer) start(customer, secret_of(customer));
    const BoxId keeper = story.member(1);
    const Disk::Files earlier = cluster.machine(keeper).disk.shards.at(0);
    for (std::size_t customer = 0; customer < customers; ++customer) erase(customer);
    ASSERT_EQ(cluster.change(change::SplitShards{2}), std::nullopt);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.map().shard_count() == 2; }));
    for (BoxId box = 0; box < cluster.box_count(); ++box) {
        cluster.power_off(box);
        cluster.machine(box).disk.shards.erase(0);
    }
    cluster.machine(keeper).disk.shards[0] = earlier;
    cluster.end_faults();
    cluster.run_for(5s);
    ASSERT_EQ(cluster.change(change::Recover{}), std::nullopt);
    cluster.run_for(30s);
    EXPECT_THAT(cluster.map().later.set_back, testing::IsEmpty());
    EXPECT_EQ(cluster.map().shards.at(1).birth, Birth::whole);
    for (BoxId box = 0; box < cluster.box_count(); ++box) {
        for (std::size_t customer = 0; customer < customers; ++customer)
            EXPECT_FALSE(holds(cluster.machine(box).disk, secret_of(customer))) << box << ' ' << customer;
    }
}

TEST_F(ErasuresAndRecoveries, AnErasureThatTheMapNoLongerListsOutlastsARecoveryAndALaterLifeIsKept) {
    start(0, secret_of(0));
    erase(1);
    start(1, secret_of(1));
    const BoxId keeper = story.member(1);
    const Disk::Files earlier = cluster.machine(keeper).disk.shards.at(0);
    erase(0);
    for (std::size_t other = 2; other < 260; ++other) erase(other);
    ASSERT_EQ(cluster.map().later.since_9.erased.size(), 256);
    for (BoxId box = 0; box < cluster.box_count(); ++box) {
        cluster.power_off(box);
        cluster.machine(box).disk.shards.erase(0);
    }
    cluster.machine(keeper).disk.shards[0] = earlier;
    cluster.end_faults();
    cluster.run_for(5s);
    ASSERT_EQ(cluster.change(change::Recover{}), std::nullopt);
    cluster.run_for(30s);
    EXPECT_THAT(cluster.map().later.set_back, testing::IsEmpty());
    for (BoxId box = 0; box < cluster.box_count(); ++box) EXPECT_FALSE(holds(cluster.machine(box).disk, secret_of(0)));
    EXPECT_TRUE(holds(cluster.machine(keeper).disk, secret_of(1)));
}

TEST_F(ErasuresAndRecoveries, ALifeThatBeganAfterAnErasureIsKept) {
    start(0, secret_of(0));
    erase(0);
    start(0, secret_of(1));
    const BoxId away = switch_a_member_off();
    recover_from(away);
    EXPECT_THAT(cluster.map().later.set_back, testing::IsEmpty());
    EXPECT_TRUE(holds(cluster.machine(away).disk, secret_of(1)));
}

struct RepeatedErasure : ErasuresAndRecoveries {
    ErasedProcess listed(std::size_t place) { return cluster.map().later.since_9.erased.at(place); }
};

TEST_F(RepeatedErasure, SparesALaterLifeAtARecoveryToo) {
    erase(0);
    start(0, secret_of(1));
    const BoxId away = switch_a_member_off();
    erase(0);  // It has the same key, and so does nothing.
    recover_from(away);
    EXPECT_TRUE(holds(cluster.machine(away).disk, secret_of(1)));
}

TEST_F(RepeatedErasure, IsAcceptedThoughItsShardHasBeenSetBackSinceTheFirst) {
    erase(0);
    start(0, secret_of(1));
    recover_from(switch_a_member_off());
    ASSERT_NE(cluster.map().shards[0].forked, Epoch{});
    erase(0);
    EXPECT_EQ(listed(1), listed(0));
}

TEST_F(RepeatedErasure, KeepsItsMarkInEitherHalfOfASplit) {
    for (std::size_t customer = 0; customer < customers; ++customer) erase(customer);
    ASSERT_EQ(cluster.change(change::SplitShards{2}), std::nullopt);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.map().shard_count() == 2 && cluster.at_rest(); }));
    ASSERT_NE(cluster.shard_of(name_of_customer(0)), cluster.shard_of(name_of_customer(3)));
    for (std::size_t customer = 0; customer < customers; ++customer) erase(customer);
    for (std::size_t place = 0; place < customers; ++place) EXPECT_EQ(listed(customers + place), listed(place));
}

struct RepeatOfErasedInput : ErasuresAndRecoveries {
    RepeatOfErasedInput() {
        start(0, secret_of(0));
        erase(0);
        EXPECT_TRUE(cluster.run_until([&] { return !is_on_a_disk(); }));
        purged_at_first = cluster.map().erasures.at(0).through;
    }

    bool is_on_a_disk() {
        return std::ranges::any_of(box_ids(cluster.box_count()),
                                   [&](BoxId box) { return holds(cluster.machine(box).disk, secret_of(0)); });
    }

    // As a real gateway does, this one has the boxes purge what the answer asks for.
    void ask_through(BoxId box, const request::Any& request) {
        Host* const host = cluster.host(box);
        host->lane(0).gateway().post_soon([host, &dispatcher = host->lane(0).gateway().dispatcher(), request] {
            dispatcher.late_purges().set_ask([host](const std::vector<Erasure>& erasures) {
                host->post_soon([host, erasures] { host->request(change::Purge{erasures}, ignore); });
            });
            gateway::ask_shards(dispatcher.calls(), {0}, request, ignore, ignore);
        });
    }

    void repeat_through(BoxId box) {
        ask_through(box, request::Input{name, producer_id("operator"), 1, message});
        ASSERT_TRUE(cluster.run_until([&] { return is_on_a_disk(); }));
    }

    void expect_a_purge(BoxId prober) {
        cluster.run_for(15s);
        ask_through(prober, request::WhichModules{});
        cluster.run_for(15s);
        // A simulated disk also loses an entry to any snapshot, where a real one keeps it for replays.
        EXPECT_GT(cluster.map().erasures.at(0).through, purged_at_first);
        EXPECT_FALSE(is_on_a_disk());
    }

    static constexpr auto ignore = [](const auto&... /*answer*/) {};
    Position purged_at_first;
    const std::string name = name_of_customer(0);
    const std::string message = encode_message(Start{"operator", 1, {}, secret_of(0)});
};

TEST_F(RepeatOfErasedInput, LeavesEveryDisk) {
    ASSERT_NO_FATAL_FAILURE(repeat_through(0));
    expect_a_purge(0);
}

using KnownBugUncommittedRepeat = RepeatOfErasedInput;

TEST_F(KnownBugUncommittedRepeat, LeavesTheDiskOfThePrimaryThatDied) {
    const BoxId primary = cluster.primary_of(name).value();
    cluster.partition({primary});
    ASSERT_NO_FATAL_FAILURE(repeat_through(primary));
    cluster.power_off(primary);
    cluster.run_for(10s);
    cluster.end_faults();
    expect_a_purge(primary);
}

}  // namespace
}  // namespace tandem::sim
