// Signed tokens at a real cluster. rights_test.cpp tries the false ones.
#include <future>
#include <tandem/client.hpp>

#include "gateway/sign_on/provider.hpp"
#include "gateway/sign_on/provider_watch.hpp"
#include "gateway/sign_on/signed_token.hpp"
#include "sign_on_fixture.hpp"
#include "speaker.hpp"
#include "tally.hpp"

namespace tandem {
namespace {

using testing::HasSubstr;
using SignOn = SignOnTest;

TEST_F(SignOn, TheHistoryAndHandlersNameThePerson) {
    const std::string token = provider.token_of("admin+boss");
    ASSERT_EQ(cluster.tandem({"--token", token, "deploy", TALLY5_MODULE}).status, 0);
    EXPECT_THAT(cluster.tandem({"--token", token, "send", "tally/a", "Say", "{}", "--json"}).out,
                HasSubstr("user:admin"));
    EXPECT_TRUE(
        support::eventually([&] { return get("/v1/history").body.find(R"("user:admin")") != std::string::npos; }));
    EXPECT_THAT(insist({"POST", "/v1/tokens", R"({"name":"user:ann","role":"send"})"}), IsProblem(409, "people"));
}

TEST_F(SignOn, NamesNobodyByWhatTheyCouldHaveMadeUp) {
    const auto caller_with = [&](const boost::json::object& claims) {
        return caller(provider.mint("s1+all", {{"claims", claims}}));
    };
    name_claim = "email";
    ASSERT_EQ(set_login().status, 0);
    name_claim.clear();
    ASSERT_EQ(set_login().status, 0);
    EXPECT_EQ(caller_with({{"email", "zoë@example.com"}}).json().at("name"), "user:zoë@example.com");
    EXPECT_THAT(caller_with({{"email", "a@b"}, {"email_verified", false}}), IsProblem(401, "not verified"));
    EXPECT_THAT(caller_with({{"email", "a@b"}, {"email_verified", "false"}}), IsProblem(401, "not verified"));
    EXPECT_EQ(caller_with({{"email", "a@b"}, {"email_verified", "true"}}).status, 200);

    ASSERT_EQ(cluster.tandem({"login", "remove"}).status, 0);
    ASSERT_EQ(set_login().status, 0);
    EXPECT_EQ(caller_with({{"preferred_username", "chief"}}).json().at("name"), "user:s1+all");
}

// No new setting lacks a name claim, but those that 0.7.0 made do.
TEST_F(SignOn, ASettingWithNoNameClaimTakesTheFirstNameThatATokenHas) {
    const Login login{.terms = {.issuer = provider.issuer(), .audience = "tandem"}, .roles = {{.group = "all"}}};
    const Provider keys = gateway::discover_provider(provider.issuer(), "", {});
    const auto name_in = [&](const boost::json::object& claims) {
        return gateway::verify_signed_token(provider.mint("s1+all", {{"claims", claims}}), login, keys,
                                            std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now()))
            .name;
    };
    EXPECT_EQ(name_in({{"preferred_username", "ann"}, {"email", "a@b"}}), "user:ann");
    EXPECT_EQ(name_in({{"preferred_username", nullptr}, {"email", "zoë@example.com"}}), "user:zoë@example.com");
    EXPECT_EQ(name_in({{"preferred_username", nullptr}, {"email", "a@b"}, {"email_verified", false}}), "user:s1+all");
}

TEST(Scopes, OneThatTheProviderAddsLaterIsNotAskedFor) {
    Provider found{.scope = "openid email groups"};
    gateway::keep_within_scope(found, {});
    EXPECT_EQ(found.scope, "openid email groups");
    gateway::keep_within_scope(found, {.scope = "openid profile email"});
    EXPECT_EQ(found.scope, "openid email");
}

TEST_F(SignOn, APersonOwnsTheirProducersWhateverTheirTokenOrName) {
    const std::string first = provider.token_of("ann+ops");
    EXPECT_THAT(add_as(first, "a").body, HasSubstr("saved"));
    const std::string later = provider.mint("anna+boss", {{"claims", {{"sub", "ann+ops"}}}});
    EXPECT_THAT(add_as(later, "a").body, HasSubstr("duplicate"));
    for (const std::string& other : {provider.token_of("ann+ops+all"), make_token("ann", "send", ""), admin_token()})
        EXPECT_THAT(add_as(other, "a", 2), IsProblem(403, "belongs to"));
    ASSERT_TRUE(add_as(admin_token(), "b").ok());
    EXPECT_THAT(add_as(provider.token_of("admin+boss"), "b", 2), IsProblem(403, "belongs to"));

    for (const auto& [token, outcome] : {std::pair(first, "saved"), std::pair(later, "duplicate")}) {
        Headers keyed = showing(token);
        keyed["Idempotency-Key"] = "once";
        EXPECT_THAT(insist({"POST", "/v1/processes/tally/a/inputs/Add", "{}", keyed}).body, HasSubstr(outcome));
    }
}

TEST_F(SignOn, APersonKeepsTheirPositionWhateverTheirPrefixes) {
    const auto position_of = [&](const std::string& token) {
        return insist({"GET", "/v1/producers/console/position", "", showing(token)}).json().at("position");
    };
    const std::string token = provider.token_of("ann+north+south");
    ASSERT_TRUE(insist(cluster.raising("console", 0, 50, showing(token))).ok());
    ASSERT_EQ(set_login({"ops=send", "south=send:tally/s", "north=send:tally/n"}).status, 0);
    EXPECT_EQ(position_of(token), 50);
    for (const char* later : {"ann+south", "ann+ops"})
        EXPECT_EQ(position_of(provider.mint(later, {{"claims", {{"sub", "ann+north+south"}}}})), 50) << later;

    const std::string other = provider.token_of("bob+north+south");
    EXPECT_EQ(position_of(other), 0);
    ASSERT_TRUE(insist(cluster.raising("console", 0, 70, showing(other))).ok());
    EXPECT_EQ(position_of(token), 50);
}

TEST_F(SignOn, APersonsRefusalsAreKeptUnderAllTheirPrefixes) {
    const std::string path = "/v1/producers/console/refusals";
    const auto have_dropped = [&](const std::string& token, const std::string& process) {
        Headers headers = showing(token);
        headers.insert({{"Tandem-Producer", "console"}, {"Tandem-Seq", "1"}});
        ASSERT_TRUE(insist({"POST", "/v1/processes/" + process + "/inputs/Throw", "{}", headers}).ok());
        ASSERT_EQ(cluster.tandem({"resume", process, "--skip"}).status, 0);
    };
    const std::string token = provider.token_of("ann+north+south");
    ASSERT_TRUE(insist({"PUT", path, "", showing(token)}).ok());
    have_dropped(admin_token(), "tally/n-of-another");
    have_dropped(token, "tally/n1");
    have_dropped(token, "tally/s1");

    const Headers later = showing(provider.mint("ann+south", {{"claims", {{"sub", "ann+north+south"}}}}));
    const rest::Response kept = insist({"GET", path, "", later});
    ASSERT_THAT(kept.body, testing::AllOf(HasSubstr("tally/n1"), HasSubstr("tally/s1"), Not(HasSubstr("another"))));
    EXPECT_EQ(insist({"GET", path, "", showing(provider.token_of("bob+ops"))}).status, 404);
    const std::string through = fmt::format(R"({{"through":"{}"}})", kept.json().at("through").as_string().c_str());
    ASSERT_TRUE(insist({"POST", path + "/ack", through, later}).ok());
    EXPECT_THAT(insist({"GET", path, "", later}).body, HasSubstr(R"("refusals":[])"));
}

TEST_F(SignOn, APersonHasEachOfTheirRolesAndNoMixture) {
    const std::string token = provider.token_of("ann+all+north+south");
    const auto status_of = [&](const char* method, const char* target) {
        return insist({method, target, "", showing(token)}).status;
    };
    ASSERT_TRUE(add_as(admin_token(), "west").ok());
    EXPECT_EQ(add_as(token, "n1").status, 200);
    EXPECT_EQ(add_as(token, "s1").status, 200);
    EXPECT_EQ(add_as(token, "west2").status, 403);
    EXPECT_EQ(status_of("GET", "/v1/processes/tally/west"), 200);
    EXPECT_EQ(status_of("GET", "/v1/status"), 200);
    EXPECT_EQ(status_of("DELETE", "/v1/processes/tally/west"), 403);
    EXPECT_EQ(status_of("DELETE", "/v1/processes/tally/n1"), 403);
    EXPECT_EQ(status_of("DELETE", "/v1/processes/tally/s1"), 200);
    EXPECT_EQ(status_of("GET", "/v1/tokens"), 403);

    Client client({cluster.cluster_file().endpoints, token});
    client.send("tally/n2", Add{1});
    client.send("tally/s2", Add{1});
    client.flush();
    client.send("tally/west", Add{1});
    EXPECT_THROW(client.flush(), ClientError);

    const std::string session = session_of(provider.token_of("bob+north+south"));
    for (const auto& [key, status] : {std::pair("n2", 200), std::pair("s2", 200), std::pair("west", 403)})
        EXPECT_EQ(insist({"GET", std::string("/v1/processes/tally/") + key, "", showing(session)}).status, status);
    EXPECT_THAT(insist({"GET", "/v1/processes", "", showing(session)}), IsProblem(403, "tally/n, tally/s"));
    EXPECT_THAT(insist({"GET", "/v1/states?prefix=tally/s", "", showing(session)}).body, HasSubstr("tally/s2"));
    EXPECT_THAT(insist({"POST", "/v1/query", R"({"sql":"select count(*) from tally"})", showing(session)}),
                IsProblem(403, "one of your prefixes"));
    EXPECT_EQ(add_as(session, "n3").status, 403);
}

TEST_F(SignOn, StreamsConnectionsAndSessionsEndWithTheirToken) {
    auto [token, session, by_token, by_session, speaker] = before_expiry("ann+ops", [&](const std::string& brief) {
        const std::string its_session = session_of(brief);
        const auto stream_of = [&](const std::string& bearer) {
            return stream("a/output?keepalive=3600000", "Authorization: Bearer " + bearer + "\r\n");
        };
        auto welcomed = std::make_unique<Speaker>(connect(), brief);
        std::ignore = welcomed->next<to_client::Welcome>();
        return std::tuple(brief, its_session, stream_of(brief), stream_of(its_session), std::move(welcomed));
    });
    EXPECT_THAT(by_token.to_the_end(), HasSubstr("expired"));
    EXPECT_THAT(by_session.to_the_end(), HasSubstr("expired"));
    EXPECT_THAT(speaker->next<to_client::Goodbye>().detail, HasSubstr("expired"));
    EXPECT_THAT(caller(token), IsProblem(401, "expired"));
    EXPECT_THAT(caller(session), IsProblem(401, "expired"));
}

TEST_F(SignOn, AClientGoesOnWithARenewedTokenAndAppliesEachInputOnce) {
    const std::string first = provider.mint("ann+ops", {{"seconds", short_life}});
    const std::string second = provider.token_of("ann+ops");
    bool is_renewed = false;
    int failures = 0;
    Client client({.endpoints = cluster.cluster_file().endpoints, .token_source = [&] {
                       is_renewed |= caller(first).status == 401;  // The machine has stalled.
                       if (is_renewed && ++failures == 1) throw std::runtime_error("the provider is slow");
                       return is_renewed ? second : first;
                   }});
    std::int64_t sent = 0;
    const auto send = [&] {
        client.send("tally/a", Add{1});
        client.flush();
        ++sent;
    };
    send();
    is_renewed = true;
    EXPECT_TRUE(support::eventually([&] {
        send();
        return caller(first).status == 401;
    }));
    send();
    EXPECT_GT(failures, 1);
    EXPECT_EQ(cluster.state("tally/a").at("total"), sent);
}

TEST_F(SignOn, FollowsTheProvidersKeys) {
    const std::string old_token = provider.token_of("ann+all");
    const std::string session = session_of(old_token);
    Socket old_stream = stream("a/output", "Authorization: Bearer " + old_token + "\r\n");
    for (const char* algorithm : {"ES256", "PS256"}) {
        provider.steer("/rotate", {{"alg", algorithm}, {"keeps", true}});
        EXPECT_EQ(get("/v1/caller", showing(provider.token_of("ann+all"))).status, 200) << algorithm;
        EXPECT_EQ(caller(old_token).status, 200);
    }
    provider.steer("/rotate");
    EXPECT_EQ(caller(provider.token_of("ann+all")).status, 200);
    EXPECT_THAT(old_stream.to_the_end(), HasSubstr("keys have changed"));
    for (const BoxId box : cluster.boxes()) {
        gateway = box;
        EXPECT_TRUE(support::eventually([&] { return caller(old_token).status == 401; }));
        EXPECT_EQ(caller(session).status, 200);
    }
}

TEST_F(SignOn, TheFirstTokenOfANewKeyNeedsNoId) {
    provider.steer("/rotate");
    EXPECT_EQ(caller(provider.mint("ann+all", {{"header", {{"kid", ""}}}})).status, 200);
    EXPECT_THAT(caller(provider.mint("ann+all", {{"header", {{"kid", ""}}}, {"forged", true}})),
                IsProblem(401, "signature is false"));
}

TEST_F(SignOn, UnknownKeysDoNotFloodTheProvider) {
    const auto fetches = [&] { return provider.steer("/counts").at("keyFetches").as_int64(); };
    const std::int64_t before = fetches();
    const Instant began = steady_now();
    for (int key = 0; key < 300; ++key) {
        const std::string token =
            provider.mint("ann+all", {{"header", {{"kid", std::to_string(key)}}}, {"forged", true}});
        ASSERT_THAT(get("/v1/caller", showing(token)).status, testing::AnyOf(401, 503));
    }
    EXPECT_EQ(get("/v1/caller", showing(provider.token_of("ann+all"))).status, 200);
    const std::int64_t made = fetches() - before;
    EXPECT_LE(made, gateway::ProviderWatch::burst + 2 + (steady_now() - began) / std::chrono::seconds(3));
    // A true new key is never taken for a false one.
    provider.steer("/rotate");
    EXPECT_EQ(caller(provider.token_of("ann+all")).status, 200);
}

TEST_F(SignOn, AnOutageStopsNoTokenAndNoConsoleEvenAcrossARestart) {
    provider.steer("/rotate");
    const std::string unseen = provider.token_of("bob+ops");
    ASSERT_EQ(caller(provider.token_of("ann+all")).status, 200);  // The first box now has the new key.
    gateway = 1;
    ASSERT_TRUE(
        support::eventually([&] { return get("/v1/login").body == cluster.call(0, {.target = "/v1/login"}).body; }));
    gateway = 0;
    const auto [brief, session] =
        before_expiry("ann+all", [&](const std::string& token) { return std::pair(token, session_of(token)); });
    gateway = 1;
    provider.steer("/leave");
    await_expiry(brief);
    EXPECT_EQ(caller(session).status, 200);
    EXPECT_TRUE(
        support::eventually([&] { return get("/v1/status").body.find("single sign-on") != std::string::npos; }));

    cluster.stop_all();
    cluster.start_all();
    cluster.wait_healthy();
    for (const BoxId box : cluster.boxes()) {
        gateway = box;
        EXPECT_EQ(add_as(unseen, "a", box + 1U).status, 200);
        EXPECT_EQ(caller(session).status, 200);
    }
    EXPECT_EQ(set_login({"all=read"}).status, 0);
    EXPECT_EQ(caller(unseen).status, 403);
    Socket console = stream("a/output", "Authorization: Bearer " + session + "\r\n");
    provider.steer("/return");
    EXPECT_THAT(console.to_the_end(), HasSubstr("expired"));
}

TEST_F(SignOn, TakingARoleAwayEndsOnlyWhatThatRoleLetIn) {
    const std::string ann = provider.token_of("ann+ops+all");
    const std::string bobs = session_of(provider.token_of("bob+all"));
    const std::string cats = session_of(provider.token_of("cat+ops"));
    Socket anns = stream("a/output", "Authorization: Bearer " + ann + "\r\n");
    ASSERT_EQ(set_login({"all=read"}).status, 0);
    EXPECT_THAT(anns.to_the_end(), HasSubstr("roles"));
    EXPECT_EQ(add_as(ann, "a").status, 403);
    EXPECT_EQ(caller(bobs).status, 200);
    EXPECT_EQ(caller(cats).status, 401);

    ASSERT_EQ(cluster.tandem({"login", "remove"}).status, 0);
    EXPECT_EQ(caller(ann).status, 401);
    ASSERT_EQ(set_login().status, 0);
    EXPECT_EQ(caller(ann).status, 200);
    EXPECT_EQ(caller(bobs).status, 401);
}

TEST_F(SignOn, ASessionCanBeEndedAndNotAltered) {
    const std::string token = provider.token_of("ann+all");
    const std::string session = session_of(token);
    const std::string other = session_of(token);
    for (std::size_t at = std::string_view("session-").size(); at < session.size(); ++at) {
        std::string altered = session;
        altered[at] = altered[at] == '1' ? '2' : '1';
        ASSERT_EQ(caller(altered).status, 401) << at;
    }
    const rest::Response begun = insist({"POST", "/v1/session", "", showing(token)});
    const std::string cookie = begun.headers.at("set-cookie");
    const std::string key(begun.json().at("session").as_string());
    std::ignore = stream("a/output?session=" + key, "Cookie: " + cookie.substr(0, cookie.find(';')) + "\r\n");
    EXPECT_EQ(insist({"DELETE", "/v1/session?session=" + key, "", showing(provider.token_of("bob+ops"))}).status, 403);

    ASSERT_TRUE(insist({"DELETE", "/v1/session", "", showing(session)}).ok());
    for (const BoxId box : cluster.boxes()) {
        gateway = box;
        EXPECT_EQ(caller(session).status, 401);
        EXPECT_EQ(caller(other).status, 200);
    }
}

TEST_F(SignOn, RequestsThatWaitForTheirTokensKeepTheirOrderAndTheirBodies) {
    Socket socket = connect();
    std::string requests;
    for (const char* name : {"ann", "bob", "cat"}) {
        requests += fmt::format(
            "POST /v1/processes/tally/a/inputs/Add HTTP/1.1\r\nHost: b\r\nAuthorization: Bearer {}\r\n"
            "Idempotency-Key: {}\r\nContent-Length: 12\r\n\r\n{{\"amount\":2}}",
            provider.mint(std::string(name) + "+ops"), name);
    }
    socket.send(requests + "GET /v1/caller HTTP/1.0\r\nAuthorization: Bearer " +
                provider.mint("dan+ops", {{"forged", true}}) + "\r\n\r\n");
    socket.stop_sending();
    EXPECT_THAT(socket.to_the_end(), testing::ContainsRegex(R"("total":2.*"total":4.*"total":6.*signature is false)"));
}

TEST_F(SignOn, ABadSettingIsRefusedAndChangesNothing) {
    const auto refusal_of = [&](const std::string& issuer, const char* role = "a=read") {
        const support::Outcome outcome =
            cluster.tandem({"login", "set", "--issuer", issuer, "--audience", "other", "--role", role});
        EXPECT_NE(outcome.status, 0);
        return outcome.err;
    };
    EXPECT_THAT(refusal_of("ftp://127.0.0.1"), HasSubstr("expected https"));
    EXPECT_THAT(refusal_of(provider.issuer() + "/"), HasSubstr("names the issuer"));
    EXPECT_THAT(refusal_of(provider.issuer() + "/realm"), HasSubstr("404"));
    EXPECT_THAT(refusal_of(provider.issuer(), "a=root"), HasSubstr("GROUP=ROLE"));
    EXPECT_THAT(refusal_of(provider.issuer(), "a=admin:"), HasSubstr("is empty"));
    EXPECT_EQ(caller(provider.token_of("ann+all")).status, 200);

    ASSERT_EQ(set_login({"cn=ops,ou=grid=send:tally/a=b"}).status, 0);
    EXPECT_EQ(cluster.tandem({"login", "show", "--json"}).json().at("roles"),
              boost::json::parse(R"([{"group":"cn=ops,ou=grid","role":"send","prefix":"tally/a=b"}])"));
    ASSERT_EQ(cluster.tandem({"login", "remove"}).status, 0);
    std::ignore = make_token("user:ann", "send", "");
    EXPECT_THAT(set_login().err, HasSubstr("could pass for the token user:ann"));
}

class SignOnAtATerminal : public SignOnTest {
protected:
    SignOnAtATerminal() {
        save_cluster_file({.endpoints = cluster.cluster_file().endpoints}, home.path() / "cluster.json");
    }

    [[nodiscard]] support::Program start(const std::vector<std::string>& arguments) const {
        std::vector<std::string> words{"/usr/bin/env", "XDG_STATE_HOME=" + home.path().string(),
                                       support::tandem_program(), "--cluster", home.path() / "cluster.json"};
        words.insert(words.end(), arguments.begin(), arguments.end());
        return support::Program(words);
    }
    [[nodiscard]] support::Outcome run(const std::vector<std::string>& arguments) const {
        return start(arguments).finish();
    }
    [[nodiscard]] support::Outcome sign_in(const std::vector<std::string>& arguments, const char* account) const {
        support::Program login = start(arguments);
        EXPECT_TRUE(support::eventually([&] { return std::ranges::count(login.out(), '\n') == 2; }));
        const std::string out = login.out();
        provider.steer("/browse", {{"url", out.substr(out.find("http://"))}, {"account", account}});
        return login.finish();
    }

    support::TempFolder home;
};

TEST_F(SignOnAtATerminal, APersonSignsInAndTheirTokenIsRenewed) {
    EXPECT_THAT(run({"status"}).err, HasSubstr("tandem login"));
    EXPECT_THAT(sign_in({"login"}, "eve+guests").err, HasSubstr("user:eve is in no group"));
    provider.steer("/life", {{"seconds", short_life}});
    EXPECT_THAT(sign_in({"login"}, "ann+ops").out, HasSubstr("Signed in as user:ann (send on *)"));
    const std::string first = run({"login", "token"}).out;
    const support::Program tail = start({"tail", "tally/a"});
    await_expiry(first.substr(0, first.size() - 1));

    // The provider would end the sign-in if two of these used one refresh token.
    std::vector<std::future<support::Outcome>> sends(4);
    for (auto& send : sends)
        send = std::async(std::launch::async, [&] { return run({"send", "tally/a", "Add", "{}"}); });
    for (auto& send : sends) EXPECT_EQ(send.get().status, 0);
    EXPECT_TRUE(support::eventually([&] {
        EXPECT_EQ(run({"send", "tally/a", "Say", R"({"bytes":5})"}).status, 0);
        return tail.out().find("xxxxx") != std::string::npos;
    }));
    EXPECT_EQ(run({"logout"}).err, "");
    EXPECT_THAT(run({"whoami"}).err, HasSubstr("tandem login"));
}

TEST_F(SignOnAtATerminal, ARenewalThatLacksItsIdTokenDoesNotEndTheSignIn) {
    provider.steer("/life", {{"seconds", short_life}});
    ASSERT_EQ(sign_in({"login"}, "ann+ops").status, 0);
    const std::string first = run({"login", "token"}).out;
    provider.steer("/id-tokens", {{"omits", true}});
    await_expiry(first.substr(0, first.size() - 1));
    ASSERT_TRUE(support::eventually([&] { return testing::Value(run({"whoami"}).err, HasSubstr("no signed token")); }));
    provider.steer("/id-tokens", {{"omits", false}});
    EXPECT_THAT(run({"whoami"}).out, HasSubstr("user:ann"));
}

TEST_F(SignOnAtATerminal, APersonSignsInWithABrowserElsewhere) {
    EXPECT_EQ(sign_in({"login", "--device"}, "ann+north").status, 0);
    provider.steer("/leave");
    EXPECT_EQ(run({"whoami"}).out, "user:ann (send on tally/n*)\n");
    EXPECT_EQ(run({"--token", admin_token(), "whoami"}).out, "admin (admin on *)\n");
}

}  // namespace
}  // namespace tandem
