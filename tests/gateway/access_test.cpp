#include "fixture.hpp"

namespace tandem {
namespace {

using testing::HasSubstr;

using Access = GatewayTest;

Headers bearer(const std::string& token) {
    return {{"Authorization", "Bearer " + token}};
}

TEST_F(Access, NothingIsRevealedWithoutAToken) {
    for (const char* path : {"/v1/status", "/metrics", "/v1/processes", "/v1/processes/tally/a", "/v1/schema",
                             "/v1/map", "/v1/processes/tally/a/output", "/v1/tokens", "/v1/shards", "/no/such/path"}) {
        EXPECT_THAT(get(path, {{"Authorization", ""}}), IsProblem(401, "Bearer")) << path;
        EXPECT_THAT(get(path, bearer("wrong")), IsProblem(401, "unknown")) << path;
    }
    EXPECT_THAT(get("/", {{"Authorization", ""}}).body, HasSubstr("<title>"));
}

TEST_F(Access, ATokenKeepsToItsRoleAndPrefix) {
    cluster.send("tally/south", "Add", "{}");
    const Headers reader = bearer(make_token("reader", "read", ""));
    const Headers north = bearer(make_token("north", "send", "tally/north"));
    ASSERT_TRUE(support::eventually([&] { return get("/v1/schema", north).ok(); }));

    EXPECT_EQ(get("/v1/status", reader).status, 200);
    EXPECT_THAT(call("POST", "/v1/inputs", line("a", 1), reader), IsProblem(403, "role send"));
    EXPECT_THAT(call("DELETE", "/v1/processes/tally/north", "", north), IsProblem(403, "role admin"));
    EXPECT_THAT(get("/v1/processes/tally/south", north), IsProblem(403, "tally/north"));
    EXPECT_THAT(get("/v1/processes/tally/south/output", north), IsProblem(403, "tally/north"));
    EXPECT_THAT(get("/v1/status", north), IsProblem(403, "tally/north"));
    EXPECT_THAT(call("POST", "/v1/inputs", line("north1", 1) + "\n" + line("south", 1), north).body,
                testing::ContainsRegex("saved.*\n.*refused"));
    EXPECT_EQ(get("/v1/processes", north).json().at("total"), 1);
    EXPECT_THAT(get("/v1/tokens").body, HasSubstr(R"({"name":"north","role":"send","prefix":"tally/north"})"));
}

TEST_F(Access, RevokingATokenEndsItsStreams) {
    const std::string token = make_token("console", "read", "");
    gateway = 1;
    ASSERT_TRUE(support::eventually([&] { return get("/v1/schema", bearer(token)).ok(); }));
    Socket reader = stream("a/output?keepalive=3600000", "Cookie: a=b; tandem_token=" + token + "\r\n");
    gateway = 0;
    ASSERT_TRUE(call("DELETE", "/v1/tokens/console").ok());
    EXPECT_THAT(reader.to_the_end(), HasSubstr("revoked"));
}

TEST_F(Access, TheCookieOnlyReadsAndOnlyForTheClustersOwnPages) {
    EXPECT_THAT(call("POST", "/v1/session").headers.at("set-cookie"), HasSubstr("HttpOnly; SameSite=Strict"));
    Socket socket = connect();
    socket.send("POST /v1/inputs HTTP/1.0\r\nCookie: tandem_token=" + admin_token() + "\r\n\r\n");
    EXPECT_THAT(socket.to_the_end(), testing::StartsWith("HTTP/1.1 401"));

    const auto own = get("/v1/map", {{"Origin", cluster.endpoint(2)}}).headers;
    EXPECT_EQ(own.at("access-control-allow-origin"), cluster.endpoint(2));
    EXPECT_EQ(own.at("access-control-allow-credentials"), "true");
    const auto foreign = get("/v1/map", {{"Origin", "http://elsewhere.example"}}).headers;
    EXPECT_EQ(foreign.at("access-control-allow-origin"), "*");
    EXPECT_FALSE(foreign.contains("access-control-allow-credentials"));
    EXPECT_EQ(call("OPTIONS", "/v1/inputs", "", {{"Authorization", ""}}).status, 204);
}

TEST_F(GatewayTest, APingNeedsNoToken) {
    Socket socket = connect();
    socket.send("GET /v1/ping HTTP/1.0\r\n\r\n");
    EXPECT_THAT(socket.to_the_end(), testing::StartsWith("HTTP/1.1 204"));
}

}  // namespace
}  // namespace tandem
