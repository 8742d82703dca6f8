// Tokens with a priority or a rate, as an operator makes them and a client meets them.
#include "fixture.hpp"

namespace tandem {
namespace {

using testing::HasSubstr;

class TokenShares : public GatewayTest {
protected:
    [[nodiscard]] rest::Response create(std::string_view fields) const {
        return insist({"POST", "/v1/tokens", fmt::format(R"({{"name":"gasps",{}}})", fields)});
    }
};

TEST_F(TokenShares, AreListedCheckedAndKeptTo) {
    EXPECT_THAT(create(R"("role":"send","priority":"urgent")"), IsProblem(400, "low, normal or high"));
    EXPECT_THAT(create(R"("role":"send","rate":0)"), IsProblem(400, "rate"));
    EXPECT_THAT(create(R"("role":"read","rate":5)"), IsProblem(400, "role send"));
    const std::string secret(create(R"("role":"send","priority":"low","rate":1)").json().at("token").as_string());
    EXPECT_THAT(get("/v1/tokens").body, HasSubstr(R"("priority":"low","rate":1)"));

    const auto add_as_token = [&](int seq) -> rest::Request {
        return {"POST",
                "/v1/processes/tally/a/inputs/Add",
                R"({"amount":1})",
                {{"Authorization", "Bearer " + secret}, {"Tandem-Producer", "g"}, {"Tandem-Seq", std::to_string(seq)}}};
    };
    int seq = 1;
    rest::Response refused = insist(add_as_token(seq));
    while (refused.ok() && seq < 100) refused = cluster.call(gateway, add_as_token(++seq));
    EXPECT_THAT(refused, IsProblem(429, "may send 1 inputs a second"));
    EXPECT_TRUE(add(1, R"({"amount":1})").ok()) << "another token has no such limit";
    EXPECT_THAT(insist(add_as_token(seq)).body, HasSubstr(R"("status":"saved")"));

    EXPECT_TRUE(insist({"DELETE", "/v1/tokens/gasps"}).ok());
    EXPECT_TRUE(create(R"("role":"send")").ok());
    EXPECT_THAT(get("/v1/tokens").body, testing::Not(HasSubstr("priority")));
}

}  // namespace
}  // namespace tandem
