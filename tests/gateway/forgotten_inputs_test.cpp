// How HTTP tells a client what a shard no longer knows.
#include "fixture.hpp"
#include "gateway/http/accept.hpp"
#include "support/settled.hpp"

namespace tandem {
namespace {

class ForgottenInputs : public GatewayTest {
protected:
    [[nodiscard]] rest::Response add_as(const std::string& producer, int seq, int amount, Headers headers = {}) const {
        headers.insert({{"Tandem-Producer", producer}, {"Tandem-Seq", std::to_string(seq)}});
        return insist({"POST", "/v1/processes/tally/a/inputs/Add", fmt::format(R"({{"amount":{}}})", amount), headers});
    }
    [[nodiscard]] std::string batch(const std::string& lines) const {
        std::string answers;
        EXPECT_TRUE(support::eventually([&] {
            return (answers = insist({"POST", "/v1/inputs", lines}).body).find("unknown") == std::string::npos;
        }));
        return answers;
    }
};

TEST_F(ForgottenInputs, AnOldNumberIsComparedOrElseTheAnswerSaysSo) {
    support::wait_settled(cluster);
    for (int seq = 1; seq <= 4; ++seq)
        ASSERT_EQ(add_as("exact", seq, 1, {{"Tandem-Acknowledged", seq < 3 ? "0" : "2"}}).status, 200);
    std::string flood;
    for (std::uint64_t seq = 1; seq <= 4200; ++seq) flood += line("a", seq) + "\n";
    ASSERT_THAT(batch(flood), testing::HasSubstr("4204"));

    EXPECT_THAT(add_as("p", 2, 100), IsProblem(428, "Tandem-Acknowledged"));
    EXPECT_THAT(
        insist({"POST", "/v1/inputs", line("a", 2, R"({"amount":100})") + "\n" + line("a", 4201)}).body,
        testing::MatchesRegex(R"(\{"status":"unknown","compared":false,"next":4201,.*\{"status":"unknown"\}.)"));
    EXPECT_THAT(batch(line("a", 2)),
                testing::AllOf(testing::HasSubstr("duplicate"), testing::Not(testing::HasSubstr("compared"))));
    EXPECT_THAT(add_as("p", 2, 100, {{"Tandem-Acknowledged", "1"}}).body,
                testing::HasSubstr(R"("compared":false,"next":4201})"));
    for (const int seq : {2, 3}) EXPECT_THAT(add_as("exact", seq, 100), IsProblem(422, "process is 5"));
    EXPECT_THAT(add_as("exact", 3, 1).body,
                testing::AllOf(testing::HasSubstr("reply"), testing::Not(testing::HasSubstr("compared"))));
    EXPECT_THAT(add_as("exact", 5, 1, {{"Tandem-Acknowledged", "5"}}), IsProblem(400, "must be below"));
    EXPECT_THAT(batch(line("b", 1, R"({},"acknowledged":0)")), testing::HasSubstr("reply"));
    EXPECT_THAT(batch(line("b", 2, R"({},"acknowledged":"x")")), testing::HasSubstr("acknowledged: "));
}

TEST_F(ForgottenInputs, OnlyAWellFormedNameExpires) {
    EXPECT_THAT(add_as("tandem-until-1000-x", 1, 1), IsProblem(410, "expired"));
    EXPECT_THAT(add_as("tandem-until-1000-x", 2, 1), IsProblem(410, "expired"));
    for (const char* end : {"1000", "x-1000-x", "-1-x", "99999999999999999999999-x", "99999999999-x"})
        EXPECT_EQ(add_as(std::string("tandem-until-") + end, 1, 1).status, 200) << end;
}

TEST(Prefer, IsReadInEverySpelling) {
    const auto is_lenient = [](const std::vector<const char*>& values) {
        boost::beast::http::fields headers;
        for (const char* value : values) headers.insert("prefer", value);
        return gateway::prefers(headers, "handling", "lenient");
    };
    EXPECT_TRUE(is_lenient({"handling=lenient"}));
    EXPECT_TRUE(is_lenient({"wait=5", "respond-async, Handling = \"lenient\"; x=1"}));
    EXPECT_FALSE(is_lenient({"handling=strict, handling=lenient"}));
    EXPECT_FALSE(is_lenient({"", ",;", "wait=5; handling=lenient", "handling=\""}));
}

TEST(Accept, IsReadInEverySpelling) {
    const auto is_immediate = [](const std::vector<const char*>& values) {
        boost::beast::http::fields headers;
        for (const char* value : values) headers.insert("accept", value);
        return gateway::accepts_lines_with(headers, "replies", "immediate");
    };
    EXPECT_TRUE(is_immediate({"application/x-ndjson;replies=immediate"}));
    EXPECT_TRUE(is_immediate({"*/*;q=0.1 ,\tApplication/X-NDJSON ; charset=utf-8; Replies=\"immediate\" ;q=1"}));
    EXPECT_TRUE(is_immediate({"text/plain", "application/x-ndjson; replies=immediate"}));
    EXPECT_FALSE(is_immediate({}));
    EXPECT_FALSE(
        is_immediate({"", ",;", "application/x-ndjson;replies=\"", "application/x-ndjson, a/b;replies=immediate"}));
}

}  // namespace
}  // namespace tandem
