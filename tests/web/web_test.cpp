// Runs each TypeScript test file under Node, with a real cluster if it needs one.
#include <gmock/gmock.h>

#include "support/openid/provider.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

void run_script(const std::string& name, const std::string& input = "") {
    const std::string script = std::string(SCRIPTS) + "/" + name + ".mjs";
    const Outcome outcome =
        Program({"/usr/bin/env", "node", "--enable-source-maps", script}, input).finish(std::chrono::minutes(10));
    EXPECT_EQ(outcome.status, 0) << outcome;
    EXPECT_THAT(outcome.out, testing::ContainsRegex(" pass [1-9]"));
}

void run_script_on(const LocalCluster& cluster, const std::string& name, boost::json::object given = {}) {
    boost::json::array boxes;
    for (const BoxId box : cluster.boxes()) {
        boxes.push_back({{"name", cluster.name(box)},
                         {"endpoint", cluster.endpoint(box)},
                         {"group", cluster.pid(box)},
                         {"certificate", cluster.config(box).keys.certificate}});
    }
    given.insert({{"token", cluster.cluster_file().token}, {"boxes", boxes}});
    run_script(name, boost::json::serialize(given));
}

void run_script_on_cluster(const std::string& name) {
    run_script_on(TestCluster({.module = TALLY_MODULE, .nodes = 2}), name);
}

TEST(Client, ReadsAndWritesItsFormats) {
    run_script("formats");
}

TEST(Client, AppliesEachInputOnceWhateverIsLostOrLate) {
    run_script("numbering");
}

TEST(Client, RetriesAndResumes) {
    run_script("retries");
}

TEST(Client, KeepsItsPromisesOnARealCluster) {
    run_script_on_cluster("client");
}

TEST(Client, ConsumesFromARealCluster) {
    run_script_on_cluster("consume");
}

TEST(Client, ScansAddUpOrSayThatTheyBrokeOff) {
    run_script_on(TestCluster({.module = BANK}), "scan");
}

TEST(Client, FollowsHundredsOfProcessesInChromium) {
    run_script_on_cluster("page");
}

TEST(Dashboard, WorksOutRatesAndVerdicts) {
    run_script("figures");
}

TEST(Dashboard, WatchesARealClusterInChromium) {
    run_script_on_cluster("dashboard");
}

TEST(Dashboard, SignsOnThroughARealProvider) {
    const TestCluster cluster({.module = TALLY_MODULE, .boxes = 3});
    const OpenIdProvider provider(cluster.cluster_file().endpoints);
    ASSERT_EQ(cluster
                  .tandem({"login", "set", "--issuer", provider.issuer(), "--audience", "tandem", "--role", "ops=send",
                           "--name-claim", "preferred_username"})
                  .status,
              0);
    run_script_on(cluster, "sign_on", {{"steering", provider.steering_url()}});
}

// "127.2" is loopback to the resolver, but a host name to Tandem, which therefore serves clients over TLS.
TEST(Dashboard, WorksOverHttps) {
    const ClusterGround ground(5);
    std::vector<BoxAddress> boxes = loopback_boxes(5, ground.ports.first());
    for (BoxAddress& box : boxes) box.address = "127.2";
    LocalCluster cluster({.folder = ground.scratch.path(),
                          .spec = {.boxes = boxes, .nodes = 1, .module = TALLY_MODULE},
                          .program = tandem_program()});
    cluster.start_all();
    cluster.wait_healthy();
    run_script_on(cluster, "https");
}

TEST(Dashboard, StaysReadableForLargeClusters) {
    run_script_on_cluster("layout");
}

}  // namespace
}  // namespace tandem::support
