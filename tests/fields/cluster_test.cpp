#include <tandem/client.hpp>

#include "fields/contracts.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

using namespace contracts;
using namespace std::chrono_literals;
using testing::AllOf;

TEST(RicherFields, PassThroughJsonAKillAndADeploy) {
    TestCluster cluster({.module = CONTRACTS1});
    const std::string terms = R"({"tariff":{"Timed":{"peak":[7,19,1]}},"from":"2027-07-01","phases":"0101",)"
                              R"("zone":"Europe/Berlin"})";
    cluster.send("contract/1", "Sign", terms);
    cluster.send("contract/2", "Sign", R"({"tariff":{"Flat":{"cents":30}},"from":"2027-01-01"})");
    const auto send = [&](const char* body) { return cluster.tandem({"send", "contract/1", "Sign", body}); };
    EXPECT_THAT(send(R"({"from":"2027-02-29"})"), fails_with("Sign.from: the calendar has no"));
    EXPECT_THAT(send(R"({"phases":"01x1"})"), fails_with("SavedAs::load threw"));
    EXPECT_THAT(send(R"({"tariff":{"Free":{}}})"), fails_with("monostate, Flat, Timed"));
    EXPECT_EQ(cluster.client().get("/v1/schema").at_pointer("/structs/Sign/tariff"), "variant<monostate, Flat, Timed>");

    cluster.kill_silently(cluster.boxes_of("contract/1").front());
    EXPECT_EQ(cluster.state("contract/1").at("terms"), boost::json::parse(terms));
    EXPECT_EQ(cluster.state("contract/1").at("begins"), 1814392800);  // 22:00 UTC on the day before.

    EXPECT_THAT(cluster.tandem({"deploy", CONTRACTS2}), AllOf(fails_with("contract/2"), fails_with("holds Flat")));
    cluster.send("contract/2", "Sign", R"({"from":"2027-01-01"})");
    ASSERT_THAT(cluster.tandem({"deploy", CONTRACTS2}), prints("have switched"));
    EXPECT_EQ(cluster.state("contract/1").at("terms"), boost::json::parse(terms));
    EXPECT_EQ(cluster.records("contract/1", 1).at(0).at("body"), boost::json::parse(terms));

    // This client has the first version's structs.
    Client client(load_access(cluster.folder().cluster_file()));
    client.send("contract/3", Sign{Timed{{6, 18, std::chrono::Friday}}, 2028y / 2 / 29, 0b11, "Asia/Kathmandu"});
    client.flush();
    const Sign read = client.read<Contract>("contract/3").value().terms;
    EXPECT_EQ(std::get<Timed>(read.tariff).peak, std::tuple(6, 18, std::chrono::Friday));
    EXPECT_EQ(read.from, 2028y / 2 / 29);
    EXPECT_EQ(read.phases, 0b11);
}

}  // namespace
}  // namespace tandem::support
