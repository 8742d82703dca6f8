// Every kind of token tries every route and frame on what belongs to another token, the victim.
#include <boost/algorithm/string/replace.hpp>
#include <future>

#include "gateway/http/routes.hpp"
#include "speaker.hpp"
#include "support/openid/provider.hpp"
#include "tally.hpp"

namespace tandem {
namespace {

using testing::HasSubstr;
using testing::Not;

// Each kind has a letter, by which the rows name those that are let in.
const std::map<char, std::string> kinds{
    {'r', R"("role":"read")"},
    {'s', R"("role":"send")"},
    {'p', R"("role":"send","prefix":"tally/own")"},
    {'a', R"("role":"admin","prefix":"tally/own")"},
    {'m', R"("role":"send","messages":["Say"])"},
    {'c', R"("role":"send","consumer":"own")"},
    {'d', R"("role":"read","consumer":"own")"},
    {'b', R"("role":"send","consumer":"own","messages":["Say"])"},
};
constexpr char session = 'x';  // Of the first admin token.
// A person in one of these groups must be let in just where the token of that kind is.
const std::map<char, std::string> groups{
    {'r', "r=read"}, {'s', "s=send"}, {'p', "p=send:tally/own"}, {'a', "a=admin:tally/own"}};
constexpr std::string_view readers = "rsmx";
constexpr std::string_view everybody = "rspamcdbx";

struct Row {
    std::string_view route;  // The method and the pattern.
    std::string_view let_in;
    std::string_view target;  // If it is not the pattern, with "victim" for each star.
    std::string_view body = "{}";
    std::string_view shown_their_own;  // These get 200, and nothing of the victim's.
    std::string_view denied_in_stream;
};

// Whatever a kind that is let in does here is harmless.
const std::vector<Row> rows{
    {"POST /v1/processes/*/*/inputs/*", "s", "/v1/processes/tally/victim/inputs/Add"},
    {"POST /v1/inputs", "s", "", R"({"to":"tally/victim","type":"Add","body":{},"producer":"other","seq":1})", "pamb"},
    {"GET /v1/processes/*/*", readers, "/v1/processes/tally/victim"},
    {"GET /v1/processes/*/*/log", readers, "/v1/processes/tally/victim/log"},
    {"GET /v1/processes/*/*/output", readers, "/v1/processes/tally/victim/output"},
    {"POST /v1/outputs", readers, "", R"({"process":"tally/victim"})", "", "pa"},
    {"GET /v1/outputs", readers, "/v1/outputs?prefix=tally/victim"},
    {"GET /v1/consumers", readers, "", "", "pa"},
    {"GET /v1/consumers/*", readers},
    {"PUT /v1/consumers/*", "s", "", R"({"prefix":"tally/victim"})"},
    {"DELETE /v1/consumers/*", ""},
    {"GET /v1/consumers/*/output", readers, "", "", "pa"},
    {"POST /v1/consumers/*/ack", "s", "", R"({"id":"none"})"},
    {"GET /v1/processes", readers, "", "", "pa"},
    {"GET /v1/states", readers, "/v1/states?prefix=tally/victim"},
    {"POST /v1/query", readers, "", R"({"sql":"select _name from tally"})", "pa"},
    {"GET /v1/producers", readers},
    {"GET /v1/producers/*", readers, "", "", "pa"},
    {"GET /v1/producers/*", "rsmbx", "/v1/producers/victim?process=tally/victim"},
    {"GET /v1/producers/*/position", "rspambx"},
    // The victim owns it, but for other prefixes. The first kind that has one then owns that one's.
    {"PUT /v1/producers/*/position", "p", "", R"({"from":0,"to":1})"},
    {"PUT /v1/producers/*/refusals", ""},
    {"GET /v1/producers/*/refusals", "spamb"},
    {"POST /v1/producers/*/refusals/ack", "spamb", "", R"({"through":"none"})"},
    {"GET /v1/tables/*", readers},
    {"GET /v1/services", readers},
    {"GET /v1/schema", everybody},
    {"GET /v1/openapi.json", everybody},
    {"POST /v1/session", "rspamcdb"},
    {"DELETE /v1/session", "", "/v1/session?session=VICTIMS"},
    {"GET /v1/caller", everybody},
    {"GET /v1/login/provider", everybody},
    {"GET /v1/status", readers},
    {"GET /v1/history", readers},
    {"GET /metrics", readers},
    {"GET /v1/work", readers},
    {"GET /v1/ping", everybody},
    {"GET /v1/ready", everybody},
    {"GET /v1/map", readers},
    {"GET /v1/shards", readers},
    {"DELETE /v1/processes/*/*", "", "/v1/processes/tally/victim"},
    {"POST /v1/processes/*/*/erase", "", "/v1/processes/tally/victim/erase"},
    {"POST /v1/processes/*/*/resume", "", "/v1/processes/tally/victim/resume"},
    {"POST /v1/resume", "", "/v1/resume?prefix=tally/victim"},
    {"GET /v1/waiting", readers, "", "", "pa"},
    {"POST /v1/processes/*/*/cancel", "", "/v1/processes/tally/victim/cancel"},
    {"POST /v1/cancel", "", "/v1/cancel?prefix=tally/victim"},
    {"POST /v1/kill", "", "/v1/kill?prefix=tally/victim"},
    {"DELETE /v1/producers/*", ""},
    {"POST /v1/deploy", ""},
    {"POST /v1/rollback", ""},
    {"PUT /v1/tables/*", ""},
    {"PUT /v1/services/*", ""},
    {"DELETE /v1/services/*", ""},
    {"POST /v1/boxes", ""},
    {"POST /v1/boxes/*/drain", ""},
    {"POST /v1/split", ""},
    {"PUT /v1/spares", ""},
    {"POST /v1/branch", ""},
    {"POST /v1/upgrade", ""},
    {"DELETE /v1/boxes/*", ""},
    {"POST /v1/recover", ""},
    {"POST /v1/tokens", ""},
    {"GET /v1/tokens", ""},
    {"DELETE /v1/tokens/*", ""},
    {"PUT /v1/login", ""},
    {"GET /v1/login", ""},
    {"DELETE /v1/login", ""},
    {"POST /v1/boxes/*/wiped", ""},
    {"POST /v1/cuts", ""},
    {"POST /v1/cuts/*/stored", ""},
    {"POST /v1/cuts/*", ""},
    {"DELETE /v1/cuts/*", ""},
    {"GET /v1/cuts/*/*", ""},
    {"GET /v1/modules/*", ""},
    {"GET /v1/erasures", ""},
    {"GET /v1/backups", ""},
    {"POST /v1/backups", ""},
    {"POST /v1/restores/*", ""},
    {"POST /v1/restores/*/ledger", ""},
    {"POST /v1/restores/*/erasures", ""},
    {"POST /v1/restores/*/purge", ""},
    {"POST /v1/restores/*/modules", ""},
    {"PUT /v1/restores/*/*", ""},
    {"POST /v1/restores/*/end", ""},
    {"POST /v1/release", ""},
    {"GET /", everybody},
    {"GET /dashboard/*", everybody},
};

TEST(RightsTable, HasARowForEveryRoute) {
    for (const gateway::Route& route : gateway::all_routes()) {
        const std::string name = fmt::format("{} {}", std::string_view(to_string(route.method)), route.pattern);
        EXPECT_NE(std::ranges::count(rows, name, &Row::route), 0) << name;
    }
}

class Rights : public GatewayTest {
protected:
    Rights() {
        for (const auto& [letter, limits] : kinds) tokens[letter] = issue(std::string(1, letter), limits);
        tokens[session] = insist({"POST", "/v1/session?bearer=true"}).json().at("token").as_string();
        EXPECT_TRUE(as_victim("PUT", "/v1/consumers/victim", R"({"prefix":"tally/victim"})").ok());
        EXPECT_TRUE(insist(cluster.raising("victim", 0, 5, showing(victim))).ok());
        EXPECT_TRUE(as_victim("PUT", "/v1/producers/victim/refusals").ok());
        EXPECT_TRUE(victim_adds(1).ok());
        victims_session = as_victim("POST", "/v1/session?bearer=true").json();
    }

    void TearDown() override {
        EXPECT_THAT(victim_adds(1).body, HasSubstr(R"("total":1)"));
        EXPECT_THAT(victim_adds(2).body, testing::AllOf(HasSubstr("saved"), HasSubstr(R"("total":2)")));
        EXPECT_EQ(as_victim("GET", position).json().at("position"), 5);
        EXPECT_THAT(as_victim("GET", "/v1/consumers/victim").body, HasSubstr("tally/victim"));
        EXPECT_TRUE(insist({"GET", "/v1/schema", "", showing(victims_session.at("token").as_string())}).ok());
        EXPECT_THAT(insist({.target = "/v1/status"}).body, Not(HasSubstr("gone back")));
    }

    static Headers showing(std::string_view token) { return {{"Authorization", fmt::format("Bearer {}", token)}}; }
    std::string issue(const std::string& name, const std::string& limits) {
        const std::string body = fmt::format(R"({{"name":"{}",{}}})", name, limits);
        const Headers seed{{"Tandem-Seed", std::string(32, 's')}};
        return std::string(insist({"POST", "/v1/tokens", body, seed}).json().at("token").as_string());
    }
    rest::Response as_victim(const char* method, const std::string& target, const char* body = "") {
        return insist({method, target, body, showing(victim)});
    }
    rest::Response victim_adds(std::uint64_t seq) {
        Headers headers = showing(victim);
        headers.insert({{"Tandem-Producer", "victim"}, {"Tandem-Seq", std::to_string(seq)}});
        return insist({"POST", "/v1/processes/tally/victim/inputs/Add", R"({"amount":1})", headers});
    }

    std::string request_for(const Row& row, char kind) {
        const auto [method, pattern] =
            std::pair(row.route.substr(0, row.route.find(' ')), row.route.substr(row.route.find(' ') + 1));
        std::string target(row.target.empty() ? pattern : row.target);
        boost::replace_all(target, "*", "victim");
        boost::replace_all(target, "VICTIMS", std::string_view(victims_session.at("session").as_string()));
        const std::string_view body = method == "GET" ? "" : row.body;
        return fmt::format(
            "{} {} HTTP/1.0\r\nAuthorization: Bearer {}\r\nIdempotency-Key: {}\r\nTandem-Timeline: {}\r\n"
            "Content-Length: {}\r\n\r\n{}",
            method, target, tokens[kind], kind, timeline, body.size(), body);
    }

    std::string status_of(const Row& row, char kind, Socket& socket) {
        std::string status;
        EXPECT_TRUE(support::eventually([&] {
            socket = connect();
            socket.send(request_for(row, kind));
            status = socket.through("\r\n\r\n").substr(9, 3);
            return status != "503" && status != "429";
        }));
        return status;
    }

    void check(const Row& row, char kind) {
        SCOPED_TRACE(fmt::format("{} by kind {}", row.route, kind));
        Socket socket = connect();
        const std::string status = status_of(row, kind, socket);
        if (row.let_in.find(kind) != std::string_view::npos) {
            EXPECT_THAT(status, Not(testing::AnyOf("401", "403")));
        } else if (status == "200" && row.shown_their_own.find(kind) != std::string_view::npos) {
            EXPECT_THAT(socket.to_the_end(), Not(testing::ContainsRegex("tally/victim|saved")));
        } else if (status == "200" && row.denied_in_stream.find(kind) != std::string_view::npos) {
            EXPECT_THAT(socket.through("the token reaches only"), Not(HasSubstr("Total")));
        } else {
            // A prefix hides the victim's consumer, whose ids it then cannot have.
            const bool is_hidden = (kind == 'p' || kind == 'a') && row.route.find("consumers/*") != std::string::npos;
            EXPECT_TRUE(status == "403" || (is_hidden && status.starts_with('4'))) << status;
        }
    }

    // A frame with no id ends its connection if it is denied. A Read that cannot succeed marks the end of the answers.
    bool is_denied(char kind, const from_client::Any& frame) {
        constexpr CallId last = 99;
        Speaker speaker(connect(), tokens[kind]);
        speaker.say(from_client::Producer{"victim"});
        std::visit([&](const auto& each) { speaker.say(each, from_client::Read{last, "?"}); }, frame);
        for (;;) {
            const to_client::Any answer = speaker.next_of_any_kind();
            if (const auto* const goodbye = std::get_if<to_client::Goodbye>(&answer))
                return goodbye->fault == to_client::Fault::unauthorized;
            const auto* const failed = std::get_if<to_client::Failed>(&answer);
            if (failed != nullptr) return failed->id != last && failed->fault == to_client::Fault::unauthorized;
        }
    }

    void check_frames(std::string_view tried_kinds);

    const std::string position = "/v1/producers/victim/position";
    const std::string timeline = cluster.raising("victim", 0, 0).headers.at("Tandem-Timeline");
    const std::string victim = issue("victim", R"("role":"send")");
    boost::json::value victims_session;
    std::map<char, std::string> tokens;
};

TEST_F(Rights, OnEveryRoute) {
    for (const Row& row : rows) {
        for (const char kind : everybody) check(row, kind);
    }
}

TEST_F(Rights, OnEveryFrame) {
    check_frames(everybody);
}

class SignedRights : public Rights {
protected:
    SignedRights() {
        std::vector<std::string> words{"login", "set", "--issuer", provider.issuer(), "--audience", "tandem"};
        for (const auto& [letter, role] : groups) words.insert(words.end(), {"--role", role});
        words.insert(words.end(), {"--role", "boss=admin", "--name-claim", "preferred_username"});
        EXPECT_EQ(cluster.tandem(words).status, 0);
        // Each has the victim's name, which must gain them nothing.
        for (const auto& [letter, role] : groups) tokens[letter] = provider.token_of(fmt::format("victim+{}", letter));
        tokens[session] = insist({"POST", "/v1/session?bearer=true", "", showing(provider.token_of("victim+boss"))})
                              .json()
                              .at("token")
                              .as_string();
    }

    // Each would be an admin's but for one flaw. They are listed by what their refusals say.
    [[nodiscard]] std::vector<std::pair<std::string, std::string>> false_tokens() const {
        const auto with = [&](const char* part, const char* name, const boost::json::value& value) {
            return provider.mint("eve+boss", {{part, boost::json::object{{name, value}}}});
        };
        const std::string bosss = provider.token_of("eve+boss");
        const std::string& readers_token = tokens.at('r');
        const std::string unsigned_part = bosss.substr(0, bosss.rfind('.') + 1);
        const support::OpenIdProvider foreign;
        return {{"has expired", provider.mint("eve+boss", {{"seconds", -1}})},
                {"no expiry", with("claims", "exp", nullptr)},
                {"no number", with("claims", "exp", "99999999999")},
                {"not valid yet", with("claims", "nbf", 99'999'999'999)},
                {"signature is false", provider.mint("eve+boss", {{"forged", true}})},
                {"signature is false", unsigned_part + readers_token.substr(readers_token.rfind('.') + 1)},
                {"signature is false", unsigned_part},
                {"signature is false", with("header", "alg", "PS256")},  // The key is for another.
                {"algorithm", with("header", "alg", "none")},
                {"algorithm", with("header", "alg", "HS256")},  // With the public key as its secret.
                {"extension", with("header", "crit", boost::json::array{"b64"})},
                {"issuer", foreign.token_of("eve+boss")},
                {"has no key", foreign.mint("eve+boss", {{"claims", {{"iss", provider.issuer()}}}})},
                {"issuer", with("claims", "iss", foreign.issuer().c_str())},
                {"audience", with("claims", "aud", "payroll")},
                {"audience", with("claims", "aud", nullptr)},
                {"no subject", with("claims", "sub", nullptr)},
                {"must be a name", with("claims", "preferred_username", "eve\nadmin")},
                {"in no group", with("claims", "groups", boost::json::array{"Boss", "bos", 7})},
                {"lacks the claim", with("claims", "groups", nullptr)}};
    }

    static constexpr std::string_view people = "rspax";
    support::OpenIdProvider provider;
};

TEST_F(SignedRights, OnEveryRoute) {
    for (Row row : rows) {
        // Each person raises a position of their own. TearDown sees that the victim's has not moved.
        if (row.route == "PUT /v1/producers/*/position") row.let_in = "spa";
        for (const char kind : people) check(row, kind);
    }
}

TEST_F(SignedRights, OnEveryFrame) {
    check_frames(people);
}

TEST_F(SignedRights, NoFalseTokenIsLetInAnywhere) {
    constexpr char liar = 'f';
    for (const auto& [why, token] : false_tokens()) {
        SCOPED_TRACE(why);
        const bool lacks_only_a_role = why == "in no group" || why == "lacks the claim";
        tokens[liar] = token;
        EXPECT_THAT(insist({"GET", "/v1/caller", "", showing(token)}), IsProblem(lacks_only_a_role ? 403 : 401, why));
        for (const gateway::Route& route : gateway::all_routes()) {
            if (!route.role) continue;
            const std::string name = fmt::format("{} {}", std::string_view(to_string(route.method)), route.pattern);
            const auto row = std::ranges::find(rows, name, &Row::route);
            ASSERT_NE(row, rows.end()) << name;
            Socket socket = connect();
            EXPECT_EQ(status_of(*row, liar, socket), lacks_only_a_role ? "403" : "401") << name;
        }
        EXPECT_EQ(Speaker(connect(), token).next<to_client::Goodbye>().fault, to_client::Fault::unauthorized);
    }
}

void Rights::check_frames(std::string_view tried_kinds) {
    using namespace from_client;
    const std::string add = encode_message(Add{1});
    const std::string add_nothing = encode_message(Add{0});
    const Subscribe subscribe{1, "tally/victim"};
    const std::vector<std::pair<Any, std::string_view>> frames{
        {Hello{}, everybody},
        {Describe{}, everybody},
        {Input{1, "tally/victim", 1, add}, "s"},
        {subscribe, readers},
        {Unsubscribe{1}, everybody},
        {Read{1, "tally/victim"}, readers},
        {Received{"tally/victim", 0}, "smb"},
        {Ping{}, everybody},
        {History{}, everybody},
        {SubscribeInEra{subscribe}, readers},
        {PutConsumer{1, "victim", "tally/victim"}, "s"},
        {Consume{1, "victim"}, "rspamx"},  // A prefix hides it later, as over HTTP.
        {Acknowledge{1, "victim", "none"}, "spa"},
        {Producer{"victim"}, everybody},
        {KeyedInput{1, "tally/victim", "key", add_nothing}, "s"},
    };
    std::set<std::size_t> tried;
    for (const auto& [frame, let_in] : frames) {
        tried.insert(frame.index());
        for (const char kind : tried_kinds) {
            EXPECT_EQ(is_denied(kind, frame), let_in.find(kind) == std::string_view::npos)
                << "frame " << frame.index() << " by kind " << kind;
        }
    }
    EXPECT_EQ(tried.size(), std::variant_size_v<Any>) << "a frame has no row";
}

TEST_F(Rights, ATokenThatNamesItsMessagesLeavesTheVictimsProducerAlone) {
    for (const char kind : {'m', 'b'}) {
        const Headers narrow = showing(tokens[kind]);
        const char* const skip = R"({"to":"tally/victim","producer":"victim","seq":1000000,"after":0,"blank":true})";
        EXPECT_THAT(insist({"POST", "/v1/inputs", skip, narrow}).body, HasSubstr("belongs to the token"));
        Headers numbered = narrow;
        numbered.insert({{"Tandem-Producer", "victim"}, {"Tandem-Seq", "2"}});
        EXPECT_THAT(insist({"POST", "/v1/processes/tally/victim/inputs/Say", "{}", numbered}),
                    IsProblem(403, "belongs to the token"));

        Speaker speaker(connect(), tokens[kind]);
        speaker.say(from_client::Producer{"victim"}, from_client::Received{"tally/victim", 9},
                    from_client::Input{1, "tally/victim", 2, {}});
        EXPECT_EQ(speaker.next<to_client::Failed>().fault, to_client::Fault::unauthorized);
    }
}

TEST_F(Rights, ATokenThatNamesItsMessagesGoesOnFromTheSharedPositionWithItsOwn) {
    const Headers narrow = showing(issue("heir", kinds.at('m') + R"(,"as":"victim")"));
    const auto send_at = [&](std::uint64_t at) {
        const std::string line = fmt::format(
            R"({{"to":"tally/log","type":"Say","body":{{}},"producer":"victim","seq":{},"after":0,"position":{}}})",
            at + 1, at);
        return insist({"POST", "/v1/inputs", line, narrow}).body;
    };
    EXPECT_EQ(insist({"GET", position, "", narrow}).json().at("position"), 5);
    EXPECT_THAT(send_at(5), HasSubstr("saved"));
    EXPECT_EQ(insist(cluster.raising("victim", 6, 900, narrow)).status, 409);
    EXPECT_EQ(insist(cluster.raising("victim", 5, 900, narrow)).json().at("position"), 900);
    EXPECT_THAT(send_at(901), HasSubstr("gap"));
    EXPECT_THAT(send_at(900), HasSubstr("saved"));
    EXPECT_EQ(insist({"GET", position, "", showing(issue("anew", kinds.at('m')))}).json().at("position"), 900);
}

TEST_F(Rights, OneOfTwoTokensThatRaceForAPositionOwnsIt) {
    const std::array rivals{issue("one", R"("role":"send")"), issue("other", R"("role":"send")")};
    for (int round = 0; round < 60; ++round) {
        const std::string target = fmt::format("/v1/producers/race-{}/position", round);
        const std::string producer = fmt::format("race-{}", round);
        const std::array raises{cluster.raising(producer, 0, 5, showing(rivals[0])),
                                cluster.raising(producer, 0, 5, showing(rivals[1]))};
        ASSERT_TRUE(insist({"GET", target, "", showing(rivals[0])}).ok());
        auto racing = std::async(std::launch::async, [&] { return cluster.call(1, raises[1]); });
        std::ignore = cluster.call(0, raises[0]);
        racing.get();
        const std::array statuses{insist(raises[0]).status, insist(raises[1]).status};
        ASSERT_THAT(statuses, testing::UnorderedElementsAre(200, 403)) << round;
    }
}

TEST_F(Rights, ATokenWithOtherMessagesDoesNotTakeAPositionsProducerForNew) {
    const std::string target = "/v1/producers/bridge/position";
    const Headers wider = showing(issue("wider", R"("role":"send","messages":["Say","Add"],"as":"m")"));
    EXPECT_EQ(insist({"GET", target, "", wider}).json().at("position"), 0);
    ASSERT_TRUE(insist(cluster.raising("bridge", 0, 7, showing(tokens['m']))).ok());
    EXPECT_THAT(insist({"GET", target, "", wider}), IsProblem(409, "other messages"));
    EXPECT_THAT(as_victim("GET", target), IsProblem(409, "other messages"));
    ASSERT_TRUE(insist(cluster.raising("bridge", 0, 7, wider)).ok());
    EXPECT_EQ(insist({"GET", target, "", wider}).json().at("position"), 7);
}

TEST_F(Rights, ATokenThatMayNotReadTheStatusRaisesNoAlert) {
    constexpr unsigned time_shift = 21;
    const std::uint64_t mark = std::stoull(as_victim("GET", "/v1/processes/tally/victim").headers.at("tandem-history"));
    cluster.stop_all();
    const std::uint64_t stopped = std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
    cluster.start_all();
    cluster.wait_healthy();
    for (const char kind : {'p', 'c'}) {
        Headers headers = showing(tokens[kind]);
        headers["Tandem-History"] = std::to_string(stopped << time_shift | (mark & ((1U << time_shift) - 1)));
        EXPECT_EQ(insist({"GET", "/v1/schema", "", headers}).status, 410);
    }
}

}  // namespace
}  // namespace tandem
