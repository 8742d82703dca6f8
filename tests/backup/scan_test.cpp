// GET /v1/states and tandem export.
#include <future>

#include "backup/fixture.hpp"

namespace tandem::support {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

TEST(Scan, AddsUpWhileMoneyMovesAndABoxDies) {
    constexpr std::uint32_t accounts = 60;
    TestCluster cluster({.module = BANK, .boxes = 5});
    tell_all(cluster, accounts, "founder", "Deposit", R"({"amount":1000})");
    tell_all(cluster, accounts, "starter", "Pay", fmt::format(R"({{"accounts":{},"payments":1000000}})", accounts));

    std::future<void> kill;
    std::size_t mail = 0;
    int scans = 0;
    ASSERT_TRUE(eventually([&] {
        const bool is_after_kill = kill.valid() && kill.wait_for(Duration{}) == std::future_status::ready;
        const std::optional<bank::Books> books = scan(cluster.client());
        if (!books) return false;
        EXPECT_EQ(books->accounts.size(), accounts);
        books->expect_balanced();
        mail += books->mail.size();
        if (++scans == 5) kill = std::async(std::launch::async, [&] { cluster.kill(4); });
        return is_after_kill && scans >= 30;
    }));
    EXPECT_GT(mail, 0);
}

TEST(Scan, GivesChosenFieldsWithinATokensReachAndTextThatStaysText) {
    TestCluster cluster({.module = BANK, .boxes = 3});
    const auto get = [&](const std::string& query, const std::string& token) {
        return cluster.call(0, {.target = "/v1/states" + query, .headers = {{"Authorization", "Bearer " + token}}});
    };
    const std::string admin = cluster.cluster_file().token;
    EXPECT_EQ(get("", admin).body, "{\"end\":true,\"count\":0}\n");

    cluster.send("account/a1", "Deposit", R"({"amount":-3,"memo":"=1+2"})");
    cluster.send("account/a2", "Deposit", R"({"amount":4,"memo":"a \"b\", c"})");
    cluster.send("account/0", "Throw", "{}");
    cluster.send("account/a3", "Pay", R"({"accounts":1,"payments":1})");
    EXPECT_THAT(
        lines_of(get("?prefix=account/a1&fields=memo,balance", admin).body),
        ElementsAre(R"({"process":"account/a1","state":{"balance":-3,"memo":"=1+2"}})", R"({"end":true,"count":1})"));
    EXPECT_THAT(get("?fields=balanse", admin).problem(), testing::HasSubstr("balanse"));
    EXPECT_THAT(get("?mail=true", admin).body,
                testing::HasSubstr(R"({"from":"account/a3","to":"account/0","type":"Transfer")"));
    const auto has_input = testing::HasSubstr(R"({"from":"","to":"account/0","type":"Throw")");
    EXPECT_THAT(get("?mail=all", admin).body, has_input);
    EXPECT_THAT(get("?mail=true", admin).body, testing::Not(has_input));

    const std::string token = lines_of(cluster.tandem({"token", "create", "a", "--prefix", "account/a"}).out).at(0);
    ASSERT_TRUE(eventually([&] { return get("", token).ok(); }));
    EXPECT_THAT(
        lines_of(get("?fields=out_of_order&mail=true", token).body),
        UnorderedElementsAre(R"({"process":"account/a1","state":{"out_of_order":0}})",
                             R"({"process":"account/a2","state":{"out_of_order":0}})",
                             R"({"process":"account/a3","state":{"out_of_order":0}})", R"({"end":true,"count":3})"));
    EXPECT_EQ(get("?prefix=account/0", token).status, 403);
    EXPECT_EQ(cluster.call(0, {"POST", "/v1/cuts", "", {{"Authorization", "Bearer " + token}}}).status, 403);

    EXPECT_THAT(lines_of(cluster.tandem({"export", "account/a", "--fields", "memo,deposited", "--csv"}).out),
                UnorderedElementsAre("process,memo,deposited", R"("account/a1","'=1+2",-3)",
                                     R"("account/a2","a ""b"", c",4)", R"("account/a3","",0)"));
    EXPECT_THAT(cluster.tandem({"export", "account/a1", "--csv"}), prints("process,balance,deposited,memo,sent,"));
    EXPECT_EQ(cluster.tandem({"export", "account/a2", "--fields", "balance"}).out,
              "{\"process\":\"account/a2\",\"state\":{\"balance\":4}}\n");
    for (const auto& [memo, cell] : {std::pair{"-5.25", R"(,"-5.25")"}, {"-5+25", R"(,"'-5+25")"}}) {
        const std::string name = fmt::format("account/credit{}", std::string_view(cell).size());
        cluster.send(name, "Deposit", fmt::format(R"({{"memo":"{}"}})", memo));
        EXPECT_THAT(cluster.tandem({"export", name, "--fields", "memo", "--csv"}), prints(cell));
        EXPECT_THAT(cluster.tandem({"kill", name}), prints());
    }

    // Far more than a page, and one state that is divided among pages.
    tell_all(cluster, 3000, "founder", "Deposit", fmt::format(R"({{"memo":"{}"}})", std::string(1000, 'm')));
    for (int part = 0; part < 6; ++part)
        cluster.send("account/a1", "Deposit", R"({"memo":")" + std::string(900'000, 'm') + "\"}");
    EXPECT_EQ(lines_of(cluster.tandem({"export"}).out).size(), 3003);

    cluster.kill(1);
    cluster.kill(2);
    EXPECT_THAT(cluster.tandem({"--timeout", "3", "export"}), fails_with(""));
}

}  // namespace
}  // namespace tandem::support
