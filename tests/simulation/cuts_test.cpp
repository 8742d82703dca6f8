// Cuts of a bank whose money never stops moving, taken and read while boxes fail, and restored on other clusters.
#include "backup/books.hpp"
#include "gateway/dispatch/cut_taker.hpp"
#include "protocol/cut_items.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

using Kind = CutContents::Kind;
using Streams = std::vector<std::string>;

constexpr std::uint32_t accounts = 40;
constexpr std::uint32_t endless = 1'000'000;

Options bank_options(BoxId boxes, std::uint32_t shards, std::uint64_t seed) {
    static const std::shared_ptr<const Module> module = Module::linked(&module_entry<&bank::define>);
    return {.seed = seed, .boxes = boxes, .shards = shards, .module = module};
}

// Box 0 takes the cuts and never fails.
struct Bank {
    explicit Bank(const Options& options) : cluster(options), client(cluster.add_client("teller")) { settle(); }
    Bank(const Bank&) = delete;
    Bank& operator=(const Bank&) = delete;
    ~Bank() { EXPECT_THAT(cluster.problems(), testing::IsEmpty()); }

    void settle() {
        cluster.end_faults();
        EXPECT_TRUE(cluster.run_until([&] { return cluster.at_rest(); }, 300s));
    }

    void tell_all(Client& by, const auto& message) {
        for (std::uint32_t number = 0; number < accounts; ++number)
            by.send(bank::account_name(number), encode_message(message));
        await(by);
    }
    void await(const Client& by) {
        EXPECT_TRUE(cluster.run_until([&] { return by.unanswered() == 0; }));
    }

    template <class Expected>
    bool is_answered(ShardId shard, const request::Any& request) {
        bool is_expected = false;
        client.call(shard, request,
                    [&](const answer::Any& answer) { is_expected = std::holds_alternative<Expected>(answer); });
        await(client);
        return is_expected;
    }
    bool all_take(RestoreStep step) {
        bool all = true;
        for (ShardId shard = 0; shard < cluster.map().shard_count(); ++shard) {
            all &= is_answered<answer::Restoring>(shard, request::Restore{step});
        }
        return all;
    }

    std::optional<gateway::TakenCut> take(Kind kind) {
        const CutId id{++cuts << 8U};
        std::optional<gateway::TakenCut> taken;
        GatewayThread& thread = cluster.host(0)->lane(0).gateway();
        thread.post(cluster.world().now(), [&] {
            gateway::take_cut(thread.dispatcher().calls(), id, {kind}, [&](const auto& cut) { taken = cut; });
        });
        EXPECT_TRUE(cluster.run_until([&] { return taken.has_value(); }));
        return taken && taken->problem.empty() ? taken : std::nullopt;
    }

    // As if the gateway's word reached this shard long before the others.
    bank::Books scan_that_begins_early_at(ShardId early) {
        const CutId next{(cuts + 1) << 8U};
        for (ShardId shard = 0; shard < cluster.options().shards; ++shard) {
            EXPECT_TRUE(is_answered<answer::Done>(shard, request::OpenCut{next, {Kind::states_and_mail}}));
        }
        EXPECT_TRUE(is_answered<answer::Cut>(early, request::AdvanceCut{next, CutStep::take}));
        cluster.run_for(1s);
        return scan();
    }

    // In pages of one unit, so that it takes long. Empty if the cut is lost.
    std::optional<Streams> read(const std::optional<gateway::TakenCut>& cut) {
        if (!cut) return std::nullopt;
        Streams streams(cut->layout.size());
        bool is_lost = false;
        std::function<void(ShardId, CutCursor)> read_from = [&](ShardId shard, CutCursor from) {
            client.call(shard, request::ReadCut{cut->id, from, 1}, [&, shard](const answer::Any& answer) {
                const auto* page = std::get_if<answer::CutPage>(&answer);
                is_lost |= page == nullptr;
                if (is_lost) return;
                streams[shard] += page->bytes;
                if (page->next) read_from(shard, *page->next);
            });
        };
        for (ShardId shard = 0; shard < streams.size(); ++shard) read_from(shard, {});
        await(client);
        for (ShardId shard = 0; shard < streams.size(); ++shard) {
            client.call(shard, request::AdvanceCut{cut->id, CutStep::drop}, [](const answer::Any& /*done*/) {});
        }
        await(client);
        return is_lost ? std::nullopt : std::optional(streams);
    }

    bank::Books scan() { return books_in(read(take(Kind::states_and_mail)).value_or(Streams())); }

    static bank::Books books_in(const Streams& streams) {
        bank::Books books;
        for (ByteView stream : streams) {
            for (ByteView bytes = take_item(stream); !bytes.empty(); bytes = take_item(stream)) {
                const item::Any item = decode_item(bytes).value_or(item::Head{});
                if (const auto* state = std::get_if<item::State>(&item)) {
                    EXPECT_TRUE(decode_value(state->state, books.accounts[std::string(state->process)]));
                    continue;
                }
                const auto& mail = std::get<item::Mail>(item);
                auto& [pair, transfer] =
                    books.mail.emplace_back(bank::Books::Pair(mail.from, mail.to), bank::Transfer{});
                EXPECT_TRUE(decode_value(mail.message.substr(schema::fingerprint_size), transfer));
            }
        }
        EXPECT_EQ(books.accounts.size(), accounts);
        return books;
    }

    // In small parts, each of which is sent twice.
    void load(const Streams& backup, const Layout& old) {
        constexpr std::size_t part_bytes = 700;
        const Layout layout = cluster.map().layout();
        for (ShardId to = 0; to < layout.size(); ++to) {
            std::string items;
            for (ShardId from = 0; from < old.size(); ++from) {
                ByteView stream = old.range_of(from).overlaps(layout.range_of(to)) ? backup[from] : ByteView();
                for (ByteView bytes = take_item(stream); !bytes.empty(); bytes = take_item(stream)) {
                    if (is_restored_on(decode_item(bytes).value_or(item::Head{}), layout.range_of(to))) items += bytes;
                }
            }
            for (std::size_t offset = 0; offset < items.size(); offset += part_bytes) {
                const request::RestorePart part{{}, offset, ByteView(items).substr(offset, part_bytes)};
                EXPECT_TRUE(is_answered<answer::Done>(to, part) && is_answered<answer::Done>(to, part));
            }
        }
    }

    // Within the time that taking and reading a cut needs.
    void soon(Job fault) { cluster.world().after(Duration(cluster.world().random().below(60'000)), std::move(fault)); }
    BoxId any_other_box() { return static_cast<BoxId>(1 + cluster.world().random().below(cluster.box_count() - 1)); }

    Cluster cluster;
    Client& client;
    std::uint64_t cuts = 0;
};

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
    EXPECT_TRUE(restored.is_answered<answer::Held>(cluster.shard_of(first), request::Kill{first}));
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

}  // namespace
}  // namespace tandem::sim
