#include "gateway/access.hpp"

#include "fixture.hpp"
#include "gateway/http/process_json.hpp"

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

TEST_F(Access, AnEmptyLimitIsRefused) {
    for (const char* limit : {R"("messages":[])", R"("consumer":"")"}) {
        EXPECT_THAT(call("POST", "/v1/tokens", fmt::format(R"({{"name":"n","role":"send",{}}})", limit)),
                    IsProblem(400, "must not be empty"));
    }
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

struct Holder : GatewayTest {
    // A try that was not confirmed may have used its name up.
    std::string issue(std::string_view role, std::string_view prefix) {
        rest::Response made;
        EXPECT_TRUE(support::eventually([&] {
            name = fmt::format("holder{}", ++tries);
            made = call("POST", "/v1/tokens",
                        fmt::format(R"({{"name":"{}","role":"{}","prefix":"{}"}})", name, role, prefix));
            return made.ok();
        }));
        return std::string(made.json().at("token").as_string());
    }

    std::string name;
    int tries = 0;
};

TEST_F(Holder, WhoseTokenIsRevokedCannotFinishARequestThatHadBegun) {
    const std::string token = issue("admin", "");
    const std::string body = R"({"name":"second","role":"admin"})";
    Socket socket = connect();
    ASSERT_TRUE(support::eventually([&] {
        socket = connect();
        socket.send(
            fmt::format("POST /v1/tokens HTTP/1.1\r\nAuthorization: Bearer {}\r\nExpect: "
                        "100-continue\r\nContent-Length: {}\r\n\r\n",
                        token, body.size()));
        return socket.through("\r\n\r\n").starts_with("HTTP/1.1 100");
    }));
    std::ignore = insist({"DELETE", "/v1/tokens/" + name});
    ASSERT_TRUE(support::eventually([&] { return get("/v1/status", bearer(token)).status == 401; }));

    socket.send(body);
    EXPECT_THAT(socket.through("\r\n"), testing::AnyOf(HasSubstr("401"), HasSubstr("503")));
    EXPECT_THAT(insist({.target = "/v1/tokens"}).body, testing::Not(HasSubstr("second")));
}

TEST_F(Access, ARouteThatNeedsNoTokenWaitsForNoBody) {
    for (const char* framing : {"Content-Length: 65536", "Transfer-Encoding: chunked"}) {
        Socket socket = connect();
        socket.send(fmt::format("GET /v1/ping HTTP/1.1\r\nExpect: 100-continue\r\n{}\r\n\r\n", framing));
        EXPECT_THAT(socket.through("\r\n"), HasSubstr("413")) << framing;
    }
}

TEST(Tokens, APrefixHidesTheMessageFromOutsideItThatParkedAProcess) {
    const auto shown_to = [](std::string_view reach, const char* sender) {
        Buffer json;
        gateway::append_parking({}, {.sender = sender, .message = "1234", .message_type = "Pass"}, reach, json);
        return std::string(json.view());
    };
    EXPECT_EQ(shown_to("tap/north", "tap/south"),
              R"({"reason":"","sender":null,"since_us":0,"waiting":0,"event":{"type":"Pass"}})");
    EXPECT_THAT(shown_to("tap/north", "tap/north2"), testing::AllOf(HasSubstr("tap/north2"), HasSubstr("body")));
    EXPECT_THAT(shown_to("tap/north", ""), HasSubstr("body"));
}

TEST(Tokens, ASessionThatIsNewerThanTheMapIsNotCalledUnknownBeforeTheUpgrade) {
    const Token token{"new", hash_of_token("abc"), TokenRole::read, ""};
    const auto box_with = [](const Map& map) { return access_by([map = std::make_shared<Map>(map)] { return map; }); };
    const gateway::SessionPass pass = box_with({.version = 8, .tokens = {token}}).pass_for(token);
    const auto status_with = [&](const Map& map) {
        try {
            return box_with(map).authenticate(pass).name == "new" ? 200 : 0;
        } catch (const gateway::Refusal& refusal) {
            return static_cast<int>(refusal.status());
        }
    };
    EXPECT_EQ(status_with({.version = 7}), 401);
    EXPECT_EQ(status_with({.version = 9, .tokens = {token}}), 200);
    EXPECT_EQ(status_with({.version = 10}), 401);
}

TEST_F(Access, ASessionsCookieAndItsKeyAreEachUselessAlone) {
    const std::string token = make_token("console", "admin", "");
    rest::Response session;
    ASSERT_TRUE(support::eventually([&] { return (session = call("POST", "/v1/session", "", bearer(token))).ok(); }));
    const std::string set = session.headers.at("set-cookie");
    const std::string cookie = set.substr(0, set.find(';'));
    const std::string value = cookie.substr(cookie.find('=') + 1);
    ASSERT_THAT(token, testing::Not(HasSubstr(value)));
    const std::string query = "?session=" + std::string(session.json().at("session").as_string());
    const auto status_of = [&](const std::string& target, const std::string& cookies) {
        Socket socket = connect();
        socket.send(fmt::format("GET {} HTTP/1.0\r\nCookie: {}\r\n\r\n", target, cookies));
        return socket.through("\r\n").substr(9, 3);
    };

    EXPECT_EQ(status_of("/v1/processes/tally/a/output" + query, cookie), "200");
    EXPECT_EQ(status_of("/v1/tokens" + query, cookie), "403");
    EXPECT_EQ(status_of("/v1/status", cookie), "401");
    EXPECT_EQ(status_of("/v1/status?session=" + value, cookie), "401");
    EXPECT_EQ(status_of("/v1/status" + query, "a=b"), "401");
    EXPECT_EQ(get("/v1/status", bearer(value)).status, 401);
    gateway = 1;
    EXPECT_TRUE(support::eventually([&] { return status_of("/v1/status" + query, cookie) == "200"; }));
    ASSERT_TRUE(call("DELETE", "/v1/tokens/console").ok());
    EXPECT_TRUE(support::eventually([&] { return status_of("/v1/status" + query, cookie) == "401"; }));
}

TEST_F(Access, ABoxThatIsCutOffShowsOnlyItsStatusAndOnlyToTokensThatItKnows) {
    const std::string known = make_token("known", "read", "");
    ASSERT_TRUE(support::eventually([&] { return get("/v1/status", bearer(known)).ok(); }));
    EXPECT_EQ(get("/v1/ready", bearer("unknown")).status, 200);
    cluster.freeze(1);
    cluster.freeze(2);
    ASSERT_TRUE(support::eventually([&] { return get("/v1/ping").status == 503; }));
    EXPECT_EQ(get("/v1/ready").status, 503);

    // For all that this box knows, the first has been revoked since, and the second has been made.
    for (const std::string& token : {known, std::string("unknown")}) {
        EXPECT_THAT(get("/v1/processes/tally/a", bearer(token)), IsProblem(503, "cannot check"));
        EXPECT_THAT(stream("a/output", "Authorization: Bearer " + token + "\r\n").to_the_end(), HasSubstr("retry:"));
    }
    for (const char* path : {"/v1/status", "/v1/history", "/metrics"}) {
        EXPECT_EQ(get(path, bearer(known)).status, 200) << path;
        EXPECT_THAT(get(path, bearer("unknown")), IsProblem(503, "cannot check"));
    }
    EXPECT_THAT(call("POST", "/v1/recover", "{}", bearer(known)), IsProblem(403, "role admin"));
    EXPECT_EQ(get("/v1/status").status, 200);

    cluster.restart(0);
    ASSERT_TRUE(support::eventually([&] {
        try {
            return get("/v1/status").ok();
        } catch (const rest::Unreachable&) {
            return false;
        }
    }));
    EXPECT_THAT(stream("a/output", "Authorization: Bearer " + known + "\r\n").to_the_end(), HasSubstr("starting"));
    EXPECT_EQ(get("/v1/status", bearer(known)).status, 200);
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
