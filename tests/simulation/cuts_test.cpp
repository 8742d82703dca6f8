// Cuts of a bank whose money never stops moving, taken and read while boxes fail, and restored on other clusters.
#include "simulation/bank_cluster.hpp"

namespace tandem::sim {
namespace {

constexpr std::uint32_t endless = 1'000'000;

struct Cuts : testing::TestWithParam<int> {
    Cuts() {
        bank.tell_all(bank.client, bank::Deposit{1000});
        bank.tell_all(bank.client, bank::Pay{accounts, endless});
        bank.cluster.run_for(100ms);
    }

    const std::uint64_t seed = static_cast<std::uint64_t>(GetParam());
    Bank bank{bank_options(5, 10, seed)};
};

TEST_P(Cuts, OneHoldsThroughTheDeathOfABoxAndAddsUp) {
    const BoxId victim = bank.any_other_box();
    bank.soon([&] { bank.cluster.power_off(victim); });
    const bank::Books books = bank.scan();
    books.expect_balanced();
    EXPECT_THAT(books.mail, testing::Not(testing::IsEmpty()));
}

TEST_P(Cuts, AShardThatHearsOfOneLateHandlesNothingThatWasSentAfterIt) {
    bank.scan_that_begins_early_at(0).expect_balanced();
}

TEST(LateCut, HasTheMailThatItsReceiverTookAndConfirmedAfterItsOwnCut) {
    Bank bank(bank_options(5, 10, 1));
    bank.tell_all(bank.client, bank::Pay{1, endless});
    const bank::Books books = bank.scan_that_begins_early_at(bank.cluster.shard_of(bank::account_name(0)));
    books.expect_balanced();
    EXPECT_GT(books.mail.size(), 10 * accounts);
}

void expect_no_wait_beside_a_lagging_node(Protocol of_cluster, Protocol of_programs) {
    SCOPED_TRACE(fmt::format("protocol {}, programs of {}", of_cluster, of_programs));
    Options options = bank_options(5, 2, 1);
    options.protocol = of_cluster;
    options.program = of_programs;
    Bank bank(options);
    Cluster& cluster = bank.cluster;
    const std::string bystander = bank::account_name(0);
    const BoxId slow = cluster.map().shards[1 - cluster.shard_of(bystander)].primary().value_or(0);
    ASSERT_NE(cluster.primary_of(bystander), slow);
    cluster.host(slow)->slow_nodes_down(200ms);
    Duration longest{};
    for (Duration delay{}; delay < 2s; delay += 10ms) {
        cluster.world().after(delay, [&] {
            bank.client.send(bystander, encode_message(bank::Deposit{1}),
                             [&, sent = cluster.world().now()](const answer::Any& /*saved*/) {
                                 longest = std::max(longest, cluster.world().now() - sent);
                             });
        });
    }
    for (int cut = 0; cut < 3; ++cut) EXPECT_TRUE(bank.take(Kind::backup));
    cluster.run_for(3s);
    EXPECT_LT(longest, 80ms);
}

TEST(LateCut, OfAShardWhoseNodeLagsHoldsUpNoOther) {
    expect_no_wait_beside_a_lagging_node(newest_protocol, newest_protocol);
}

TEST(LateCut, OfAShardWhoseNodeLagsHoldsUpNoOtherBeforeTheUpgrade) {
    for (const Protocol of_programs : {oldest_protocol, newest_protocol})
        expect_no_wait_beside_a_lagging_node(oldest_protocol, of_programs);
}

TEST_P(Cuts, UnderAnyFaultsOneAddsUpOrIsReportedLost) {
    Cluster& cluster = bank.cluster;
    const std::vector<std::function<void(BoxId)>> faults{
        [&](BoxId box) { cluster.pause(box, 300ms); },
        [&](BoxId box) {
            cluster.partition({box});
            cluster.world().after(300ms, [&, box] { cluster.reconnect(box); });
        },
        [&](BoxId box) {
            if (Host* const host = cluster.host(box)) host->lane(0).kill_node(0);
        },
        [&](BoxId box) {
            if (cluster.host(box) == nullptr) return;
            cluster.crash(box);
            cluster.world().after(100ms, [&, box] { cluster.start(box); });
        },
    };
    int whole = 0;
    for (const auto& fault : faults) {
        bank.soon([&, box = bank.any_other_box()] { fault(box); });
        bank.soon([&, box = bank.any_other_box()] { cluster.world().random().among(faults)(box); });
        // The second is taken while the first is still unread.
        const auto first = bank.take(Kind::states_and_mail);
        for (const auto& cut : {bank.take(Kind::states_and_mail), first}) {
            const std::optional<Streams> streams = bank.read(cut);
            if (streams) Bank::books_in(*streams).expect_balanced();
            whole += streams ? 1 : 0;
        }
        cluster.run_for(400ms);
        bank.settle();
    }
    EXPECT_GT(whole, 0);
    EXPECT_EQ(cluster.divergences(), 0);
}

TEST_P(Cuts, ABackupRunsOnInAClusterOfAnotherSizeOnceItIsReleased) {
    const BoxId victim = bank.any_other_box();
    bank.soon([&] { bank.cluster.power_off(victim); });
    const Streams backup = bank.read(bank.take(Kind::backup)).value_or(Streams());
    ASSERT_FALSE(backup.empty());

    Bank restored(bank_options(4, seed % 2 == 0 ? 3 : 17, seed));
    Cluster& cluster = restored.cluster;
    ASSERT_TRUE(restored.all_take(RestoreStep::begin));
    restored.soon([&] { cluster.power_off(1); });
    restored.load(backup, bank.cluster.map().layout());
    EXPECT_FALSE(restored.all_take(RestoreStep::check_release));
    ASSERT_TRUE(restored.all_take(RestoreStep::finish));
    restored.settle();
    const bank::Books held = restored.scan();
    held.expect_balanced();
    EXPECT_THAT(held.mail, testing::Not(testing::IsEmpty()));

    for (BoxId box = 0; box < cluster.box_count(); ++box) cluster.power_off(box);
    restored.settle();
    cluster.run_for(1s);
    const std::string first = bank::account_name(0);
    EXPECT_TRUE(restored.is_answered<answer::Held>(cluster.shard_of(first), request::Resume{first}));
    for (const auto& [name, account] : restored.scan().accounts) {
        EXPECT_EQ(encode_message(account), encode_message(held.accounts.at(name))) << name << " has run while held";
    }

    // The others are released by its first parcels, as if its gateway had died.
    EXPECT_TRUE(
        restored.is_answered<answer::Restoring>(cluster.shard_of(first), request::Restore{RestoreStep::release}));
    restored.soon([&] { cluster.power_off(2); });
    cluster.run_for(2s);
    restored.tell_all(cluster.add_client("manager"), bank::Stop{});
    cluster.run_for(2s);
    const bank::Books after = restored.scan();
    after.expect_balanced();
    EXPECT_TRUE(after.is_at_rest());
    for (const auto& [name, account] : after.accounts) EXPECT_NE(account.sent, held.accounts.at(name).sent) << name;
    EXPECT_FALSE(restored.all_take(RestoreStep::check));
    EXPECT_EQ(cluster.divergences(), 0);
}

TEST(SplitCut, IsTakenAgain) {
    const ExpectRarePath rare_path("dispatch: a cut is taken again");
    Bank bank(bank_options(5, 10, 1));
    bank.tell_all(bank.client, bank::Pay{accounts, endless});
    ASSERT_EQ(bank.cluster.change(change::SplitShards{40}), std::nullopt);
    while (bank.cluster.map().shard_count() < 40 && !HasFailure()) {
        const auto cut = bank.take(Kind::states_and_mail);
        ASSERT_TRUE(cut);
        GatewayThread& thread = bank.cluster.host(0)->lane(0).gateway();
        thread.post_soon([&thread, id = cut.value_or(gateway::TakenCut{}).id] {
            gateway::tell_every_shard(thread.dispatcher().calls(), id, CutStep::drop);
        });
    }
}

TEST_P(Cuts, TheyAddUpWhileShardsSplitAndABoxDies) {
    Cluster& cluster = bank.cluster;
    const auto taken_before = bank.take(Kind::states_and_mail);
    ASSERT_EQ(cluster.change(change::SplitShards{40}), std::nullopt);
    bank.soon([&, victim = bank.any_other_box()] { cluster.power_off(victim); });
    int whole = 0;
    for (int scans = 0; cluster.map().shard_count() < 40 && scans < 100; ++scans) {
        const std::optional<Streams> streams = bank.read(bank.take(Kind::states_and_mail));
        if (streams) Bank::books_in(*streams).expect_balanced();
        whole += streams ? 1 : 0;
        if (scans != 1) continue;
        if (const auto earlier = bank.read(taken_before)) Bank::books_in(*earlier).expect_balanced();
    }
    EXPECT_GT(whole, 0);
    bank.settle();
    EXPECT_EQ(cluster.map().shard_count(), 40);
    bank.scan().expect_balanced();
    EXPECT_EQ(cluster.divergences(), 0);
}

TEST_P(Cuts, ABackupOfSplitShardsIsRestoredIntoOthersThatSplitWhileHeld) {
    ASSERT_EQ(bank.cluster.change(change::SplitShards{13}), std::nullopt);
    bank.settle();
    const Streams backup = bank.read(bank.take(Kind::backup)).value_or(Streams());
    ASSERT_EQ(backup.size(), 13);

    Bank restored(bank_options(4, 3, seed));
    ASSERT_EQ(restored.cluster.change(change::SplitShards{5}), std::nullopt);
    restored.settle();
    ASSERT_TRUE(restored.all_take(RestoreStep::begin));
    restored.load(backup, bank.cluster.map().layout());
    ASSERT_TRUE(restored.all_take(RestoreStep::finish));
    const bank::Books held = restored.scan();
    held.expect_balanced();
    ASSERT_EQ(restored.cluster.change(change::SplitShards{9}), std::nullopt);
    restored.settle();
    for (const auto& [name, account] : restored.scan().accounts) {
        EXPECT_EQ(encode_message(account), encode_message(held.accounts.at(name))) << name << " has run while held";
    }
    ASSERT_TRUE(restored.all_take(RestoreStep::release));
    restored.cluster.run_for(500ms);
    restored.scan().expect_balanced();
}

INSTANTIATE_TEST_SUITE_P(Seeds, Cuts, testing::Range(1, 9));

TEST(AbandonedCut, EndsWithItsLeaseAndMakesRoom) {
    Bank bank(bank_options(3, 2, 1));
    const auto first = bank.take(Kind::states);
    ASSERT_TRUE(first);
    int taken = 1;
    while (taken < 100 && bank.take(Kind::states)) ++taken;
    EXPECT_EQ(taken, 8);
    EXPECT_TRUE(bank.take(Kind::backup));
    bank.cluster.run_for(cut_lease + 1s);
    EXPECT_FALSE(bank.read(first));
    EXPECT_TRUE(bank.read(bank.take(Kind::states)));
}

// The gateway's word has reached the shard of the first account, and no other.
struct HalfTakenCut : testing::Test {
    HalfTakenCut() {
        bank.tell_all(bank.client, bank::Deposit{1});
        while (bank.cluster.shard_of(other) == early) other += '0';
        take_early(CutId{(bank.cuts + 1) << 8U});
    }

    void take_early(CutId id) {
        for (ShardId shard = 0; shard < bank.cluster.options().shards; ++shard)
            bank.client.call(shard, request::OpenCut{id, {Kind::states}}, [](const answer::Any& /*done*/) {});
        bank.await(bank.client);
        EXPECT_TRUE(bank.is_answered<answer::Cut>(early, request::AdvanceCut{id, CutStep::take}));
    }

    void deposit_in_turn() {
        teller.send(first, encode_message(bank::Deposit{100}),
                    [this](const answer::Any& /*saved*/) { teller.send(other, encode_message(bank::Deposit{100})); });
    }

    void expect_second_only_with_first() {
        const std::optional<Streams> streams = bank.read(bank.take(Kind::states));
        ASSERT_TRUE(streams);
        bank::Books books = Bank::books_in(streams.value_or(Streams()));
        EXPECT_GE(books.accounts[first].deposited, books.accounts[other].deposited);
        bank.await(teller);
    }

    Bank bank{bank_options(5, 10, 1)};
    Client& teller = bank.cluster.add_client("careful teller");
    const std::string first = bank::account_name(0);
    const ShardId early = bank.cluster.shard_of(first);
    std::string other = bank::account_name(1);
};

TEST_F(HalfTakenCut, HasNoInputWithoutThoseThatWereAcknowledgedBeforeItWasSent) {
    deposit_in_turn();
    bank.cluster.run_for(100ms);
    expect_second_only_with_first();
}

TEST_F(HalfTakenCut, KeepsThatOrderThroughATakeOver) {
    const BoxId primary = bank.cluster.primary_of(first).value_or(0);
    bank.cluster.host(primary)->lane(0).kill_node(0);
    primary == 0 ? bank.cluster.pause(primary, 150ms) : bank.cluster.crash(primary);
    deposit_in_turn();
    bank.cluster.run_for(200ms);
    expect_second_only_with_first();
}

TEST_F(HalfTakenCut, HoldsAnswersOnlyBrieflyAndIsThenTakenAgain) {
    const ExpectRarePath rare_path("dispatch: a cut is taken again");
    deposit_in_turn();
    EXPECT_TRUE(bank.cluster.run_until([&] { return teller.unanswered() == 0; }, 400ms));
    expect_second_only_with_first();
}

TEST_F(HalfTakenCut, IsGivenLongerOnEachTry) {
    for (const std::uint64_t id : {1, 2}) {
        deposit_in_turn();
        bank.await(teller);
        take_early(CutId{id});
    }
    bank.cluster.run_for(800ms);
    EXPECT_TRUE(bank.is_answered<answer::Done>(early, request::AdvanceCut{CutId{2}, CutStep::seal, {}}));
}

}  // namespace
}  // namespace tandem::sim
