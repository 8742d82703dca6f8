// Splitting the shards of a running cluster, and what a backup makes of them.
#include <future>

#include "backup/fixture.hpp"
#include "support/repeated_input.hpp"

namespace tandem::support {
namespace {

using namespace std::chrono_literals;

std::uint64_t shards_of(TestCluster& cluster) {
    return cluster.status().at_pointer("/shards/total").to_number<std::uint64_t>();
}

TEST(Split, CarriesMessagesProducersKeysTimersWatchesAndStreamsThroughAKillAndABlackout) {
    constexpr std::uint32_t accounts = 120;
    constexpr std::uint32_t sample = 12;
    const TempFolder folder;
    const auto keyed = [](std::uint32_t account) {
        return rest::Request{"POST",
                             rest::process_path(bank::account_name(account)) + "/inputs/Deposit",
                             R"({"amount":5})",
                             {{"Idempotency-Key", "once"}}};
    };
    {
        TestCluster cluster({.module = BANK, .shards = 3});
        tell_all(cluster, accounts, "founder", "Deposit", R"({"amount":1000})");
        std::vector<rest::OutputReader> readers;
        for (std::uint32_t account = 0; account < sample; ++account) {
            const std::string other = std::to_string(account);
            cluster.client().ask(keyed(account));
            cluster.send("account/watched" + other, "Deposit", "{}");
            cluster.send("account/watcher" + other, "Mind", R"({"account":"account/watched)" + other + "\"}");
            cluster.send("account/parked" + other, "Throw", "{}");
            cluster.send("account/parked" + other, "Deposit", R"({"amount":7})");
            readers.push_back(cluster.output(bank::account_name(account), 1));
            ASSERT_TRUE(readers.back().next(patience));
        }
        tell_all(cluster, accounts, "starter", "Pay", fmt::format(R"({{"accounts":{},"payments":1000000}})", accounts));

        auto split = std::async(std::launch::async, [&] { return cluster.tandem({"split", "--to", "24"}); });
        ASSERT_TRUE(eventually([&] { return shards_of(cluster) > 3; }));
        cluster.kill_silently(cluster.boxes_of(bank::account_name(0)).front());
        while (split.wait_for(0s) != std::future_status::ready) {
            if (const auto books = scan(cluster.client())) books->expect_balanced();
        }
        ASSERT_THAT(split.get(), prints("has 24 shards"));

        for (BoxId box = 0; box < 5; ++box) cluster.kill(box);
        cluster.start_all();
        cluster.wait_healthy();

        tell_all(cluster, accounts, "founder", "Deposit", R"({"amount":1000})");  // Repeats.
        tell_all(cluster, accounts, "second", "Deposit", R"({"amount":1})");
        EXPECT_THAT(cluster.tandem({"resume", "--all", "--skip"}), prints("12"));
        for (std::uint32_t account = 0; account < sample; ++account) {
            const std::string other = std::to_string(account);
            EXPECT_EQ(repeat_input(cluster.client(), keyed(account)).at_pointer("/reply/balance"), 1005);
            EXPECT_EQ(cluster.state(bank::account_name(account)).at("deposited"), 1006);
            EXPECT_EQ(rest::parse_json(readers[account].next(patience).value_or(rest::Event{}).data).at("type"),
                      "Balance");
            EXPECT_TRUE(eventually([&] { return cluster.state("account/parked" + other).at("deposited") == 7; }));
            cluster.send("account/watched" + other, "Close", "{}");
            EXPECT_TRUE(eventually([&] {
                return cluster.state("account/watcher" + other).at("closed_neighbour").as_string() ==
                       "account/watched" + other;
            }));
        }
        EXPECT_EQ(cluster.client().get("/v1/processes?limit=1").at("total"), accounts + 2 * sample);
        EXPECT_THAT(cluster.tandem({"split", "--to", "70000"}), fails_with("65536"));
        ASSERT_THAT(cluster.tandem({"backup", "--to", folder.path()}), prints("24 shards"));
    }

    TestCluster fresh({.module = BANK, .boxes = 3, .shards = 2});
    ASSERT_THAT(fresh.tandem({"split", "--to", "5"}), prints("has 5 shards"));
    ASSERT_THAT(fresh.tandem({"restore", "--from", folder.path()}), prints("nothing runs"));
    const bank::Books held = scan(fresh.client()).value_or(bank::Books{});
    EXPECT_EQ(held.accounts.size(), accounts + 2 * sample);
    held.expect_balanced();
    ASSERT_THAT(fresh.tandem({"release"}), prints("Released"));
    const auto payments_left = [&] { return fresh.state(bank::account_name(0)).at("payments_left"); };
    EXPECT_TRUE(eventually([&] { return payments_left() != held.accounts.at(bank::account_name(0)).payments_left; }));
}

TEST(Split, ARestoreWaitsForTheSplitsThatAreUnderWay) {
    constexpr std::uint32_t accounts = 120;
    const TempFolder folder;
    {
        TestCluster cluster({.module = BANK, .boxes = 3, .shards = 2});
        tell_all(cluster, accounts, "founder", "Deposit", R"({"amount":1000})");
        ASSERT_THAT(cluster.tandem({"backup", "--to", folder.path()}), prints("2 shards"));
    }
    TestCluster fresh({.module = BANK, .boxes = 3, .shards = 1});
    fresh.client().ask({"POST", "/v1/split", R"({"to":12})"});
    ASSERT_THAT(fresh.tandem({"restore", "--from", folder.path()}), prints("into 12 shards"));
    const bank::Books held = scan(fresh.client()).value_or(bank::Books{});
    EXPECT_EQ(held.accounts.size(), accounts);
    held.expect_balanced();
}

TEST(Split, WaitsForARestoreThatIsUnderWay) {
    constexpr std::uint32_t accounts = 120;
    const TempFolder folder;
    {
        TestCluster cluster({.module = BANK, .boxes = 3, .shards = 2});
        tell_all(cluster, accounts, "founder", "Deposit", R"({"amount":1000})");
        ASSERT_THAT(cluster.tandem({"backup", "--to", folder.path()}), prints("2 shards"));
    }
    TestCluster fresh({.module = BANK, .boxes = 3, .shards = 2});
    ASSERT_EQ(fresh.client().ask({"POST", "/v1/restores/1", "", {{"Tandem-Obeys-Ledger", "true"}}}).at("shards"), 2);
    EXPECT_THAT(fresh.tandem({"split", "--to", "5", "--timeout", "2"}), fails_with("no restore is under way"));
    EXPECT_THAT(fresh.tandem({"restore", "--from", folder.path()}), prints("into 2 shards"));
    ASSERT_TRUE(eventually([&] { return shards_of(fresh) == 5; }));
    ASSERT_THAT(fresh.tandem({"release"}), prints("Released"));
    ASSERT_THAT(fresh.tandem({"split", "--to", "5"}), prints("has 5 shards"));
    const bank::Books books = scan(fresh.client()).value_or(bank::Books{});
    EXPECT_EQ(books.accounts.size(), accounts);
    books.expect_balanced();
}

TEST(Split, ALargerBoxBringsMoreShardsAndLeadsMoreOfThem) {
    TestCluster cluster({.module = BANK, .boxes = 4, .shards = 8});
    tell_all(cluster, 50, "starter", "Pay", R"({"accounts":50,"payments":1000000})");
    const std::string address = fmt::format("b4=127.0.0.1:{}", cluster.port_for(4));
    ASSERT_THAT(cluster.tandem({"box", "add", address, "--nodes", "4"}), prints("Added"));
    cluster.find_new_boxes();
    cluster.start(4);
    EXPECT_TRUE(eventually([&] {
        return shards_of(cluster) == 16 && cluster.status().at_pointer("/boxes/4/primaries") == 8;
    })) << cluster.status();
    scan(cluster.client()).value_or(bank::Books{}).expect_balanced();
}

TEST(Split, AShardThatKeepsItsNodeBusySplitsByItself) {
    constexpr int plodders = 100;
    TestCluster cluster({.module = PLODDER, .boxes = 3, .shards = 1});
    std::uint64_t round = 0;
    ASSERT_TRUE(eventually([&] {
        std::string batch;
        ++round;
        for (int plodder = 0; plodder < plodders; ++plodder) {
            batch += fmt::format(R"({{"to":"plodder/{}","type":"Work","producer":"boss","seq":{},"body":{}}})"
                                 "\n",
                                 plodder, round, R"({"rounds":3000000})");
        }
        EXPECT_TRUE(eventually([&] {
            const std::string answers = cluster.client().call({"POST", "/v1/inputs", batch}, patience).body;
            return std::ranges::all_of(lines_of(answers), is_accepted);
        }));
        return shards_of(cluster) > 1;
    }));
    // Each has done the same work, in whichever half it is now.
    const boost::json::value first = cluster.state("plodder/0");
    EXPECT_NE(first.at("noise"), 1);
    for (int plodder = 1; plodder < plodders; ++plodder)
        EXPECT_EQ(cluster.state(fmt::format("plodder/{}", plodder)), first);
}

TEST(Split, AShardThatGrowsLargeSplitsByItself) {
    constexpr std::uint32_t accounts = 100;
    const std::string memo(900'000, 'm');
    TestCluster cluster({.module = BANK, .boxes = 3, .shards = 1});
    for (std::uint32_t account = 0; account < accounts; ++account)
        cluster.send(bank::account_name(account), "Deposit", R"({"memo":")" + memo + "\"}");
    ASSERT_TRUE(eventually([&] {
        cluster.send("account/small", "Deposit", "{}");
        return shards_of(cluster) > 1;
    }));
    for (std::uint32_t account = 0; account < accounts; ++account)
        EXPECT_EQ(cluster.state(bank::account_name(account)).at("memo").as_string().size(), memo.size());
}

}  // namespace
}  // namespace tandem::support
