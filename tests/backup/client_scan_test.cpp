// Client::scan, and what it and tandem export say when a scan breaks off.
#include <future>
#include <tandem/client.hpp>

#include "backup/fixture.hpp"

namespace tandem::support {
namespace {

using testing::HasSubstr;
using Kind = ClientError::Kind;

struct Money {
    std::int64_t balance = 0;
};
TANDEM_FIELDS(Money, balance)

struct Misspelt {
    std::int64_t balanse = 0;
};
TANDEM_FIELDS(Misspelt, balanse)

struct Mistyped {
    std::string balance;
};
TANDEM_FIELDS(Mistyped, balance)

Client client_of(const TestCluster& cluster, const std::string& token) {
    return Client({cluster.cluster_file().endpoints, token}, {.first_endpoint = 0});
}

auto throws(Kind kind, const std::string& words) {
    return testing::Throws<ClientError>(testing::AllOf(testing::Property(&ClientError::kind, kind),
                                                       testing::Property(&ClientError::what, HasSubstr(words))));
}

TEST(ClientScan, AddsUpWhileMoneyMovesAndItsBoxDies) {
    constexpr std::uint32_t accounts = 60;
    TestCluster cluster({.module = BANK, .boxes = 5});
    tell_all(cluster, accounts, "founder", "Deposit", R"({"amount":1000})");
    tell_all(cluster, accounts, "starter", "Pay", fmt::format(R"({{"accounts":{},"payments":1000000}})", accounts));
    Client client = client_of(cluster, cluster.cluster_file().token);

    std::future<void> kill;
    std::size_t mail = 0;
    int scans = 0;
    ASSERT_TRUE(eventually([&] {
        const bool is_after_kill = kill.valid() && kill.wait_for(Duration{}) == std::future_status::ready;
        bank::Books books;
        const auto note_state = [&](std::string_view name, const bank::Account& state) {
            books.accounts.emplace(name, state);
        };
        const auto note_mail = [&](const ScannedMail& sent) {
            books.mail.emplace_back(bank::Books::Pair(sent.from, sent.to), sent.body.as<bank::Transfer>().value());
        };
        try {
            EXPECT_EQ(client.scan<bank::Account>("account/", note_state, note_mail), accounts);
        } catch (const ClientError& error) {
            EXPECT_THAT(error.what(), HasSubstr("broke off"));
            return false;
        }
        EXPECT_EQ(books.accounts.size(), accounts);
        books.expect_balanced();
        mail += books.mail.size();
        if (++scans == 5) kill = std::async(std::launch::async, [&] { cluster.kill(0); });
        return is_after_kill && scans >= 30;
    }));
    EXPECT_GT(mail, 0);
}

TEST(ClientScan, KeepsToItsTypeAndItsTokensPrefix) {
    TestCluster cluster({.module = BANK, .boxes = 3});
    cluster.send("account/a1", "Deposit", R"({"amount":-3})");
    cluster.send("account/b1", "Deposit", R"({"amount":4})");
    const std::string token = lines_of(cluster.tandem({"token", "create", "a", "--prefix", "account/a"}).out).at(0);
    Client client = client_of(cluster, token);

    std::map<std::string, std::int64_t> balances;
    client.scan<Money>("", [&](std::string_view name, Money money) { balances.emplace(name, money.balance); });
    EXPECT_THAT(balances, testing::ElementsAre(testing::Pair("account/a1", -3)));

    const auto ignore = [](std::string_view, const auto&) {};
    EXPECT_THAT([&] { client.scan<Money>("account/b", ignore); }, throws(Kind::denied, "account/a"));
    EXPECT_THAT([&] { client.scan<Misspelt>("", ignore); }, throws(Kind::refused, "balanse"));
    EXPECT_THAT([&] { client.scan<Mistyped>("", ignore); }, throws(Kind::mismatch, "balance"));

    // JSON has another spelling for a map's key with this character.
    const std::string odd = "account/M\uFFFDller";
    Client admin = client_of(cluster, cluster.cluster_file().token);
    admin.call(odd, bank::Pay{.accounts = 1, .payments = 1});
    ASSERT_TRUE(eventually([&] { return admin.read<Money>(bank::account_name(0)).has_value(); }));
    bank::Account paid;
    admin.scan<bank::Account>(bank::account_name(0),
                              [&](std::string_view, const bank::Account& state) { paid = state; });
    EXPECT_THAT(paid.received, testing::ElementsAre(testing::Key(odd)));
}

TEST(ClientScan, ItAndTheExportFailAfterTheLastStateWhileAnAcknowledgedInputWaits) {
    TestCluster cluster({.module = BANK, .boxes = 3});
    for (const char* name : {"account/a", "account/b"}) cluster.send(name, "Deposit", R"({"amount":4})");
    cluster.send("account/b", "Throw", "{}");
    cluster.send("account/b", "Deposit", R"({"amount":5})");
    Client client = client_of(cluster, cluster.cluster_file().token);
    int states = 0;
    const auto count = [&](std::string_view, Money) { ++states; };
    EXPECT_THAT([&] { client.scan<Money>("", count); }, throws(Kind::unavailable, "2 in all"));
    EXPECT_EQ(states, 2);
    EXPECT_EQ(client.scan<Money>("", count, {}, {.allow_waiting = true}), 2);
    EXPECT_EQ(client.scan<Money>("account/a", count), 1);

    EXPECT_THAT(cluster.tandem({"export"}), fails_with("account/b"));
    EXPECT_THAT(cluster.tandem({"export", "--allow-waiting"}), prints(R"("waiting_inputs":2,"process":"account/b")"));
    EXPECT_THAT(cluster.tandem({"export", "--csv", "--fields", "balance", "--allow-waiting"}),
                prints(R"("account/b",4)"));
    ASSERT_THAT(cluster.tandem({"resume", "account/b", "--skip"}), prints());
    EXPECT_TRUE(eventually([&] { return cluster.tandem({"export"}).status == 0; }));
}

// The states are far more than the sockets hold, so most are still to be sent when the box dies.
TEST(ClientScan, ItAndTheExportSayThatTheyBrokeOff) {
    TestCluster cluster({.module = BANK, .boxes = 5});
    Client client = client_of(cluster, cluster.cluster_file().token);
    for (int number = 0; number < 3000; ++number) {
        client.send(bank::account_name(number), bank::Deposit{.memo = std::string(20'000, 'm')});
    }
    client.flush();

    const TempFolder scratch;
    const std::string hold_back = R"(set -o pipefail; "$0" --cluster "$1" export --csv |
                                     { head -n 2; until [ -e "$2" ]; do sleep 0.05; done; cat >/dev/null; })";
    Program exporting(
        {"/bin/bash", "-c", hold_back, tandem_program(), cluster.folder().cluster_file(), scratch / "go"});
    ASSERT_TRUE(eventually([&] { return exporting.out().find("account/") != std::string::npos; }));

    const auto kill_all = [&](std::string_view /*name*/, const bank::Account& /*state*/) {
        for (const BoxId box : cluster.boxes()) {
            if (cluster.is_running(box)) cluster.kill(box);
        }
    };
    EXPECT_THAT([&] { client.scan<bank::Account>("account/", kill_all); }, throws(Kind::unavailable, "broke off"));
    std::filesystem::create_directory(scratch / "go");
    const Outcome outcome = exporting.finish();
    EXPECT_EQ(outcome.status, 1);
    EXPECT_THAT(outcome.err, HasSubstr("the export is incomplete"));
}

}  // namespace
}  // namespace tandem::support
