// The end of access that the map does not grant: the first admin token, and sessions.
#include "base/os/file.hpp"
#include "cluster/coordinator/changes.hpp"
#include "fixture.hpp"
#include "gateway/access.hpp"

namespace tandem {
namespace {

struct EndingAccess : GatewayTest {
    static Headers showing(std::string_view token) { return {{"Authorization", fmt::format("Bearer {}", token)}}; }
};

TEST_F(EndingAccess, TheFirstAdminTokenCanBeRevoked) {
    const Headers successor = showing(make_token("successor", "admin", ""));
    ASSERT_EQ(insist({"DELETE", "/v1/tokens/admin"}).status, 200);
    EXPECT_TRUE(support::eventually([&] { return get("/v1/tokens").status == 401; }));
    EXPECT_EQ(insist({"GET", "/v1/tokens", "", successor}).json().at("first_token_revoked"), true);

    // A box that starts alone has only the map on its disk.
    cluster.freeze(1);
    cluster.freeze(2);
    cluster.restart(0);
    rest::Response first;
    ASSERT_TRUE(support::eventually([&] {
        try {
            first = get("/v1/status");
            return true;
        } catch (const rest::Unreachable&) {
            return false;
        }
    }));
    EXPECT_EQ(first.status, 401);
    EXPECT_THAT(call("POST", "/v1/recover", R"({"gone":["b9"]})", successor), IsProblem(409, "no box named b9"));
}

TEST_F(EndingAccess, ASessionCanBeEndedWithoutRevokingItsToken) {
    const rest::Response begun = insist({"POST", "/v1/session"});
    const std::string key(begun.json().at("session").as_string());
    const std::string other_key(insist({"POST", "/v1/session"}).json().at("session").as_string());
    const std::string& set = begun.headers.at("set-cookie");
    const std::string cookie = "Cookie: " + set.substr(0, set.find(';')) + "\r\n";
    const auto status_of = [&](const char* request, const std::string& session) {
        Socket socket = connect();
        socket.send(fmt::format("{}?session={} HTTP/1.0\r\n{}\r\n", request, session, cookie));
        return socket.through("\r\n").substr(9, 3);
    };
    Socket reader = stream("a/output?keepalive=3600000&session=" + key, cookie);

    EXPECT_TRUE(insist({"DELETE", "/v1/session?session=" + key}).ok());
    EXPECT_THAT(reader.to_the_end(), testing::HasSubstr("revoked"));
    EXPECT_EQ(status_of("GET /v1/status", key), "401");
    EXPECT_EQ(status_of("GET /v1/status", other_key), "200");
    EXPECT_EQ(status_of("DELETE /v1/session", other_key), "200");
    gateway = 1;
    EXPECT_TRUE(support::eventually([&] { return status_of("GET /v1/status", other_key) == "401"; }));
    EXPECT_EQ(get("/v1/status").status, 200);
}

TEST_F(EndingAccess, ASessionThatStandsForATokenOnlyReadsAndBeginsNoOther) {
    const boost::json::value begun = insist({"POST", "/v1/session?bearer=true"}).json();
    const Headers session = showing(begun.at("token").as_string());
    EXPECT_EQ(get("/v1/status", session).status, 200);
    EXPECT_EQ(get("/v1/status", showing(begun.at("session").as_string())).status, 401);
    EXPECT_EQ(get("/v1/tokens", session).status, 403);
    EXPECT_EQ(call("POST", "/v1/session", "", session).status, 403);
    EXPECT_EQ(insist({"DELETE", "/v1/session", "", session}).status, 200);
    EXPECT_TRUE(support::eventually([&] { return get("/v1/status", session).status == 401; }));
}

TEST_F(EndingAccess, ARepeatWithASeedGetsTheSameSecretOnlyUntilItsRevocation) {
    const auto provide = [&] {
        const Headers seed{{"Tandem-Seed", std::string(32, 's')}};
        const std::string issued(
            insist({"POST", "/v1/tokens", R"({"name":"console","role":"read"})", seed}).json().at("token").as_string());
        return issued.substr(0, issued.find('.'));
    };
    const std::string leaked = provide();
    std::ignore = make_token("other", "read", "");
    ASSERT_TRUE(insist({"DELETE", "/v1/tokens/other"}).ok());
    EXPECT_EQ(provide(), leaked);
    ASSERT_TRUE(insist({"DELETE", "/v1/tokens/console"}).ok());
    EXPECT_EQ(insist({"GET", "/v1/schema", "", showing(provide())}).status, 200);
    EXPECT_EQ(insist({"GET", "/v1/schema", "", showing(leaked)}).status, 401);
}

TEST_F(EndingAccess, ABoxThatIsCutOffTakesARecoveryOnlyFromItsOwnToken) {
    const Headers leaver = showing(make_token("leaver", "admin", ""));
    cluster.kill(1);
    cluster.kill(2);
    ASSERT_TRUE(support::eventually([&] { return get("/v1/ping").status == 503; }));
    EXPECT_THAT(call("POST", "/v1/recover", R"({"gone":["b1","b2"]})", leaver), IsProblem(409, "admin_token"));
    EXPECT_TRUE(call("POST", "/v1/recover", R"({"gone":["b1","b2"]})").ok());
}

// Box 3 of four misses a deploy and has no room for its module, so its gateway keeps an old map.
struct BoxWithoutModule : GatewayTest {
    BoxWithoutModule() : GatewayTest(4) {}

    void deploy_once_it_is(const char* state) {
        const auto is_so = [&] { return get("/v1/map").json().at_pointer("/boxes/3/state") == state; };
        ASSERT_TRUE(support::eventually(is_so));
        std::filesystem::rename(modules, modules.string() + "-aside");
        os::replace_file(modules, "");
        ASSERT_TRUE(insist({"POST", "/v1/deploy", os::read_file(TALLY2_MODULE)}).ok());
    }

    std::filesystem::path modules = cluster.data(3) / "modules";
};

TEST_F(BoxWithoutModule, JudgesTokensByItsNewestMap) {
    const Headers leaked = EndingAccess::showing(make_token("leaked", "admin", ""));
    ASSERT_TRUE(insist({"POST", "/v1/boxes/b3/drain"}).ok());
    deploy_once_it_is("drained");
    ASSERT_TRUE(insist({"DELETE", "/v1/tokens/leaked"}).ok());
    gateway = 3;
    EXPECT_THAT(get("/v1/tokens", leaked).status, testing::AnyOf(401, 503));
}

TEST_F(BoxWithoutModule, StaysOutAndIsNamedUntilItCanKeepIt) {
    cluster.freeze(3);
    deploy_once_it_is("down");
    cluster.thaw(3);
    ASSERT_TRUE(
        support::eventually([&] { return get("/v1/status").body.find("cannot keep module") != std::string::npos; }));
    gateway = 3;
    for (const Instant end = steady_now() + std::chrono::seconds(2); steady_now() < end;)
        ASSERT_EQ(get("/v1/ready").status, 503);

    std::filesystem::remove(modules);
    std::filesystem::rename(modules.string() + "-aside", modules);
    EXPECT_TRUE(support::eventually([&] { return get("/v1/ready").ok(); }));
    EXPECT_THAT(get("/v1/status").body, testing::Not(testing::HasSubstr("cannot keep module")));
}

struct Revoking : testing::Test {
    [[nodiscard]] bool is_revoked(const gateway::Grant& grant) const { return access.is_revoked(grant); }

    Map map{.tokens = {{"one", "1111"}, {"other", "2222"}}};
    gateway::Access access = access_by([this] { return std::make_shared<Map>(map); });
};

TEST_F(Revoking, ManySessionsOfOneTokenBoundsTheMapAndEndsNoneOfAnother) {
    for (std::uint64_t version = 1; version <= 3000; ++version)
        ASSERT_EQ(apply_change(map, change::EndSession{"1111", {version, wire::Fixed64{7}}}), std::nullopt);
    EXPECT_LT(wire::encode(map).size(), 12'000);
    for (const std::uint64_t version : {1, 2000, 2001, 3000})
        EXPECT_TRUE(is_revoked({map.tokens[0], SessionId{version, wire::Fixed64{7}}})) << version;
    EXPECT_FALSE(is_revoked({map.tokens[0], SessionId{2001, wire::Fixed64{8}}}));
    EXPECT_FALSE(is_revoked({map.tokens[1], SessionId{1, wire::Fixed64{7}}}));
}

TEST_F(Revoking, AnotherTokenNamedAdminTwiceSparesTheFirst) {
    const gateway::Grant first = access.first_token();
    map.tokens.push_back({"admin", "3333"});
    EXPECT_EQ(apply_change(map, change::RevokeAdmin{"admin", first.hash}), std::nullopt);
    EXPECT_NE(apply_change(map, change::RevokeAdmin{"admin", first.hash}), std::nullopt);
    EXPECT_FALSE(is_revoked(first));
    EXPECT_EQ(apply_change(map, change::RevokeAdmin{"~first", first.hash}), std::nullopt);
    EXPECT_TRUE(is_revoked(first));
}

TEST_F(Revoking, TheFirstTokenEndsWhatItCanSign) {
    const gateway::SessionPass earlier = access.pass_for(map.tokens[0]);
    const gateway::Grant open_stream = access.authenticate(earlier);
    const change::RevokeAdmin revoke{"admin", access.first_token().hash};
    ASSERT_EQ(apply_change(map, change::RevokeFirstToken{revoke, "salt"}), std::nullopt);
    EXPECT_THROW(std::ignore = access.authenticate(earlier), gateway::Refusal);
    EXPECT_TRUE(is_revoked(open_stream));

    const gateway::SessionPass later = access.pass_for(map.tokens[0]);
    ASSERT_EQ(apply_change(map, change::RevokeFirstToken{revoke, "of a repeat"}), std::nullopt);
    EXPECT_EQ(access.authenticate(later).name, "one");
}

TEST_F(Revoking, ATokenKeepsOutARepeatThatWasOnItsWay) {
    const change::AddSeededToken add{.limited = {.add = {{"seeded", "3333"}}}};
    ASSERT_EQ(apply_change(map, add), std::nullopt);
    ASSERT_EQ(apply_change(map, change::RevokeToken{"seeded"}), std::nullopt);
    EXPECT_THAT(apply_change(map, add), testing::Optional(testing::StartsWith("unknown")));
}

TEST_F(Revoking, ASessionFromBeforeTheUpgradeWorksAfterIt) {
    // With no map, a key has the form that 0.5.1 gave every one.
    const gateway::SessionPass pass = access_by([] { return MapPtr(); }).pass_for(map.tokens[0]);
    EXPECT_EQ(access.bearer_for(pass), std::nullopt);
    const gateway::Grant grant = access.authenticate(pass);
    ASSERT_EQ(apply_change(map, change::EndSession{grant.hash, grant.session.value_or(SessionId{1})}), std::nullopt);
    EXPECT_TRUE(is_revoked(grant));
}

}  // namespace
}  // namespace tandem
