// The refusals that the cluster keeps for a producer, as any client sees them.
#include <gmock/gmock.h>

#include "kafka/plant_rig.hpp"

namespace tandem::support {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr const char* refusals_path = "/v1/producers/till/refusals";

// Each as "PROCESS SEQ CAUSE CENTS".
std::vector<std::string> kept_in(TestCluster& cluster) {
    const boost::json::value page = cluster.client().get(refusals_path);
    std::vector<std::string> kept;
    for (const boost::json::value& one : page.at("refusals").as_array()) {
        kept.push_back(fmt::format("{} {} {} {}", one.at("process").as_string().c_str(), one.at("seq").as_int64(),
                                   one.at("cause").as_string().c_str(), one.at_pointer("/body/cents").as_int64()));
    }
    return kept;
}

struct KeptRefusals : testing::Test {
    KeptRefusals() {
        for (const char* shop : {"shop/a", "shop/b"}) cluster.send(shop, "Open", "{}");
    }

    static rest::Request sale(const std::string& shop, int seq, int cents, const std::string& producer = "till") {
        return {"POST", "/v1/inputs",
                fmt::format(R"({{"to":"shop/{}","type":"Sale","body":{{"cents":{}}},"producer":"{}","seq":{}}})", shop,
                            cents, producer, seq)};
    }
    void acknowledge_all() {
        const std::string through(cluster.client().get(refusals_path).at("through").as_string());
        cluster.client().ask({"POST", std::string(refusals_path) + "/ack", R"({"through":")" + through + R"("})"});
    }

    TestCluster cluster{{.module = SHOPS, .boxes = 3}};
};

TEST_F(KeptRefusals, OutlastASplitARestartAndARestoreUntilTheyAreAcknowledged) {
    cluster.client().ask(sale("a", 1, 0));
    EXPECT_EQ(cluster.client().call({.target = refusals_path}).status, 404U);
    cluster.client().ask({"PUT", refusals_path});
    for (const rest::Request& input : {sale("a", 2, 0), sale("a", 2, 0), sale("a", 3, 5), sale("a", 1, 0, "other"),
                                       sale("b", 1, -1), sale("b", 2, 0)})
        cluster.client().ask(input);
    run(cluster, {"resume", "shop/b", "--skip"});
    const auto all = UnorderedElementsAre("shop/a 2 handler 0", "shop/b 1 dropped -1", "shop/b 2 handler 0");
    ASSERT_TRUE(eventually([&] { return kept_in(cluster).size() == 3; }));
    EXPECT_THAT(cluster.client().get("/v1/consumers").at("consumers").as_array(), IsEmpty());

    run(cluster, {"split", "--to", "7"});
    cluster.stop_all();
    cluster.start_all();
    cluster.wait_healthy();
    EXPECT_THAT(kept_in(cluster), all);
    const TempFolder backup;
    run(cluster, {"backup", "--to", backup / "b"});
    acknowledge_all();
    EXPECT_THAT(kept_in(cluster), IsEmpty());
    cluster.client().ask({"DELETE", "/v1/producers/till"});
    EXPECT_EQ(cluster.client().call({.target = refusals_path}).status, 404U);
    cluster.stop_all();

    TestCluster restored({.module = SHOPS, .boxes = 3, .shards = 2});
    run(restored, {"restore", "--from", backup / "b"});
    run(restored, {"release"});
    EXPECT_THAT(kept_in(restored), all);
    run(restored, {"erase", "shop/b"});
    EXPECT_THAT(kept_in(restored), ElementsAre("shop/a 2 handler 0"));
}

TEST_F(KeptRefusals, HoldUpOnlyTheirOwnProducerWhileTheyFillTheirQuota) {
    cluster.client().ask({"PUT", refusals_path, R"({"quota_bytes":1})"});
    cluster.client().ask(sale("a", 1, 0));
    EXPECT_THROW(std::ignore = cluster.call(0, sale("a", 2, 5), std::chrono::seconds(1)), rest::Unreachable);
    cluster.client().ask(sale("a", 1, 2, "other"));
    EXPECT_EQ(cluster.state("shop/a").at("cents"), 2);
    acknowledge_all();
    cluster.client().ask(sale("a", 2, 5));
    EXPECT_EQ(cluster.state("shop/a").at("cents"), 7);
}

TEST_F(KeptRefusals, ThatAnotherTokenAsksForNeitherShowNorHoldUpTheProducer) {
    ClusterFile access = cluster.cluster_file();
    access.token =
        cluster.client().ask({"POST", "/v1/tokens", R"({"name":"other","role":"send"})"}).at("token").as_string();
    rest::Client stranger(access);
    stranger.ask({"PUT", refusals_path, R"({"quota_bytes":1})"});
    cluster.client().ask(sale("a", 1, 0));
    cluster.client().ask(sale("a", 2, 5));
    EXPECT_EQ(cluster.state("shop/a").at("cents"), 5);
    EXPECT_THAT(stranger.get(refusals_path).at("refusals").as_array(), IsEmpty());
}

}  // namespace
}  // namespace tandem::support
