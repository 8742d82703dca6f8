// What an operator can do to a table, rightly and wrongly.
#include <fmt/format.h>

#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

struct Prices : testing::Test {
    Outcome set(const std::string& json) const { return cluster.tandem({"table", "set", "prices", "-"}, json); }
    void expect_all_to_see(std::string_view json) {
        for (int shop = 0; shop < 12; ++shop)
            EXPECT_EQ(cluster.send(fmt::format("shop/{}", shop), "Look", "{}").at("reply"), rest::parse_json(json));
        EXPECT_EQ(cluster.client().get("/v1/tables/prices").at("value"), rest::parse_json(json));
    }

    TestCluster cluster{{.module = SHOP_1, .boxes = 3, .shards = 4}};
};

TEST_F(Prices, HaveTheirDefaultsUntilSetAndSurviveBadInput) {
    expect_all_to_see(R"({"bread":2,"milk":0})");
    EXPECT_EQ(cluster.client().get("/v1/schema").at("tables"), rest::parse_json(R"({"prices":"Prices"})"));
    EXPECT_THAT(set(R"({"milk":5})"), prints("version 1"));
    EXPECT_THAT(set(R"({"milk":"dear"})"), fails_with("Prices.milk"));
    EXPECT_THAT(set(R"({"mlik":6})"), fails_with("mlik"));
    EXPECT_THAT(set(""), fails_with("Prices"));
    EXPECT_THAT(cluster.tandem({"table", "set", "prices", "no-such.json"}), fails_with("no-such.json"));
    EXPECT_THAT(cluster.tandem({"table", "get", "prizes"}), fails_with("the module has: prices"));
    const Outcome token = cluster.tandem({"token", "create", "clerk", "--role", "send", "--json"});
    const std::string secret(token.json().at("token").as_string());
    EXPECT_TRUE(eventually([&] { return cluster.tandem({"--token", secret, "table", "get", "prices"}).status == 0; }));
    EXPECT_EQ(cluster.tandem({"--token", secret, "table", "set", "prices", "-"}, "{}").status, 1);
    expect_all_to_see(R"({"bread":2,"milk":5})");
}

TEST_F(Prices, GoThroughDeploysAndLoseNothingWithoutLeave) {
    EXPECT_THAT(set(R"({"bread":4,"milk":5})"), prints());
    EXPECT_THAT(cluster.tandem({"deploy", SHOP_2}), prints());
    expect_all_to_see(R"({"bread":4,"milk":5,"eggs":30})");

    EXPECT_THAT(cluster.tandem({"deploy", SHOP_3}), fails_with("cannot read the table prices"));
    EXPECT_THAT(cluster.tandem({"deploy", SHOP_3, "--drop", "Prices.milk"}), prints());
    expect_all_to_see(R"({"bread":4,"eggs":30})");

    EXPECT_THAT(cluster.tandem({"deploy", SHOP_4}), fails_with("--drop prices"));
    EXPECT_THAT(cluster.tandem({"deploy", SHOP_4, "--drop", "prices"}), prints());
    cluster.send("shop/careless", "Look", "{}");
    EXPECT_THAT(boost::json::serialize(cluster.inspect("shop/careless")), testing::HasSubstr("types.table()"));
    EXPECT_THAT(cluster.tandem({"deploy", SHOP_1}), prints());
    expect_all_to_see(R"({"bread":2,"milk":0})");
}

}  // namespace
}  // namespace tandem::support
