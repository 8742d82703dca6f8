#include "fixture.hpp"
#include "gateway/http/http_consent.hpp"
#include "support/known_bug.hpp"

namespace tandem {
namespace {

using BehindAProxy = GatewayTest;

TEST_F(BehindAProxy, ACommandMustNameItsVersion) {
    const std::string target = "/v1/consumers/billing";
    ASSERT_TRUE(insist({"PUT", target, R"({"prefix":"tally/"})"}).ok());
    for (const char* const header : {"Via", "Forwarded", "X-Forwarded-For"})
        EXPECT_THAT(insist({"DELETE", target, "", {{header, "x"}}}), IsProblem(428, "If-Match"));
    EXPECT_TRUE(insist({"GET", target, "", {{"Via", "x"}}}).ok());

    rest::Client(cluster.cluster_file(), support::patience).command({"DELETE", target, "", {{"Via", "x"}}});
    EXPECT_EQ(insist({"GET", target}).status, 404);
}

using KnownBugSilentProxy = GatewayTest;

TEST_F(KnownBugSilentProxy, ACommandThatItDelaysUndoesNoLaterOne) {
    const std::string target = "/v1/consumers/billing";
    const rest::Request creation{"PUT", target, R"({"prefix":"tally/"})"};
    const rest::Request held_by_proxy{"DELETE", target};
    ASSERT_TRUE(insist(creation).ok());
    ASSERT_TRUE(insist(held_by_proxy).ok());  // Its client has given up on the proxy, and gone to a box.
    ASSERT_TRUE(insist(creation).ok());
    std::ignore = insist(held_by_proxy);
    KNOWN_BUG(EXPECT_TRUE(insist({"GET", target}).ok()));
}

TEST(Balancers, AreKnownByTheNameThatWasDialled) {
    const auto is_one = [](const char* host) {
        boost::beast::http::fields headers;
        headers.set("Host", host);
        return gateway::came_through_proxy(headers, {"tandem.example", "fd00::1"});
    };
    EXPECT_TRUE(is_one("Tandem.example:7400"));
    EXPECT_TRUE(is_one("[fd00::1]:7400"));
    EXPECT_FALSE(is_one("b0.tandem.example"));
}

}  // namespace
}  // namespace tandem
