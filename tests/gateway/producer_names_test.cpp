#include "fixture.hpp"

namespace tandem {
namespace {

using ProducerNames = GatewayTest;

TEST_F(ProducerNames, OneThatLooksLikeAHashIsFoundAndForgotten) {
    const auto eventually_has = [&](const std::string& method, const std::string& target, const char* part,
                                    const std::string& body = "") {
        std::string got;
        const auto has = [&] { return (got = call(method, target, body).body).find(part) != std::string::npos; };
        return testing::AssertionResult(support::eventually(has)) << got;
    };
    const std::string path = "/v1/producers/~0123456789abcdef";
    ASSERT_TRUE(eventually_has("POST", "/v1/inputs", "reply_type",
                               R"({"to":"tally/a","type":"Add","body":{},"producer":"~0123456789abcdef","seq":1})"));
    ASSERT_TRUE(eventually_has("GET", path + "?process=tally/a", R"("next":2)"));
    ASSERT_TRUE(eventually_has("GET", path + "?prefix=tally/", R"("next":2)"));
    ASSERT_TRUE(eventually_has("DELETE", path, "forgotten"));
    ASSERT_TRUE(eventually_has("GET", path + "?process=tally/a", R"("next":1)"));
}

TEST_F(ProducerNames, OneWhoseNumbersDoNotBeginAtOneIsListedByName) {
    const std::string lines = R"({"to":"tally/a","type":"Add","body":{},"producer":"offsets","seq":70,"after":0}
                                 {"to":"tally/b","blank":true,"producer":"marks","seq":9,"after":0})";
    ASSERT_TRUE(support::eventually(
        [&] { return call("POST", "/v1/inputs", lines).body.find("unknown") == std::string::npos; }));
    EXPECT_THAT(call("GET", "/v1/producers").body,
                testing::AllOf(testing::HasSubstr(R"("name":"offsets")"), testing::HasSubstr(R"("name":"marks")")));
}

}  // namespace
}  // namespace tandem
