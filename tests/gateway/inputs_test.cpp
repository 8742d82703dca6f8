#include "fixture.hpp"
#include "support/settled.hpp"

namespace tandem {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

using Inputs = GatewayTest;

std::vector<std::string> statuses(const rest::Response& response) {
    std::vector<std::string> words;
    std::istringstream lines(response.body);
    for (std::string line; std::getline(lines, line);)
        words.emplace_back(rest::parse_json(line).at("status").as_string());
    return words;
}

TEST_F(Inputs, CountOnceWhicheverBoxTakesThem) {
    support::wait_settled(cluster);
    const std::string reply = R"("reply":{"total":9007199254740993},"reply_type":"Total"})";
    EXPECT_EQ(add(1, R"({"amount":9007199254740993})").body, R"({"status":"saved",)" + reply + "\n");
    gateway = 1;
    EXPECT_EQ(add(1, R"({"amount":9007199254740993})").body, R"({"status":"duplicate",)" + reply + "\n");
    EXPECT_THAT(add(3, "{}"), IsProblem(409, "send from number 2"));
    EXPECT_EQ(add(3, "{}").json().at("expected"), 2);

    const auto keyed = [&] {
        return call("POST", "/v1/processes/tally/a/inputs/Add", R"({"amount":1})", {{"Idempotency-Key", "k"}}).json();
    };
    EXPECT_EQ(keyed().at("status"), "saved");
    EXPECT_EQ(keyed().at("status"), "duplicate");
    EXPECT_EQ(cluster.state("tally/a").at("total"), 9007199254740994);

    EXPECT_EQ(call("DELETE", "/v1/producers/p").status, 200);
    EXPECT_EQ(add(1, "{}").json().at("status"), "saved");
}

TEST_F(Inputs, ABlankUsesUpANumberAndAppliesNothing) {
    const auto post = [&](const std::string& text) {
        rest::Response answer;
        EXPECT_TRUE(support::eventually([&] {
            answer = call("POST", "/v1/inputs", text);
            return answer.ok() && answer.json().at("status") != "unknown";
        }));
        return answer.body;
    };
    const auto is_taken = testing::AnyOf(HasSubstr("saved"), HasSubstr("duplicate"));
    EXPECT_THAT(post(R"({"to":"tally/a","producer":"p","seq":1,"blank":true,"type":"Add"})"), HasSubstr("no type"));
    EXPECT_THAT(post(R"({"to":"tally/a","producer":"p","seq":1})"), HasSubstr("type: missing"));
    EXPECT_THAT(post(R"({"to":"tally","producer":"p","seq":1,"blank":true})"), HasSubstr("type/key"));
    EXPECT_THAT(post(R"({"to":"tally/a","producer":"p","seq":1,"blank":true})"), is_taken);
    EXPECT_THAT(post(line("a", 1)), HasSubstr("reused"));
    EXPECT_THAT(post(line("a", 2)), is_taken);
}

TEST_F(Inputs, ANumberUsedForAnotherInputIsRefused) {
    support::wait_settled(cluster);
    const auto batch = [&](std::string_view key, std::vector<int> amounts) {
        std::string lines;
        for (std::uint64_t seq = 1; seq <= amounts.size(); ++seq) {
            lines += line(key, seq, fmt::format(R"({{"amount":{}}})", amounts[seq - 1])) + "\n";
        }
        return lines;
    };
    const auto post = [&](const std::string& lines) { return statuses(call("POST", "/v1/inputs", lines)); };
    ASSERT_EQ(post(batch("a", {10, 20, 30})), std::vector<std::string>(3, "saved"));
    EXPECT_THAT(post(batch("a", {1000, 2000, 3000, 4000}) + batch("b", {1})),
                ElementsAre("refused", "refused", "refused", "refused", "saved"));
    std::vector<int> many_turns(9000, 30);
    EXPECT_EQ(post(batch("a", many_turns)), std::vector<std::string>(many_turns.size(), "refused"));
    EXPECT_THAT(add(1, R"({"amount":1000})"), IsProblem(422, "different input"));
    EXPECT_THAT(add(2, R"({"amount":2000})"), IsProblem(422, "different input"));
    EXPECT_EQ(add(2, R"({"amount":20})").json().at("status"), "duplicate");
    EXPECT_EQ(add(3, R"({"amount":3000})").json().at("next"), 4);
    EXPECT_EQ(cluster.state("tally/a").at("total"), 60);
    EXPECT_THAT(post(batch("a", {10, 20, 30, 40})), ElementsAre("duplicate", "duplicate", "duplicate", "saved"));
    EXPECT_EQ(add(5, R"({"amount":5,"note":"é"})").json().at("status"), "saved");
    EXPECT_EQ(add(5, R"( { "note": "\u00e9", "amount": 5 } )").json().at("status"), "duplicate");
}

TEST_F(Inputs, AKeyUsedForAnotherInputIsRefused) {
    support::wait_settled(cluster);
    const auto keyed = [&](const std::string& message, std::string body, Headers headers) {
        return call("POST", "/v1/processes/tally/k/inputs/" + message, std::move(body), std::move(headers));
    };
    const Headers key{{"Idempotency-Key", "k"}};
    const std::string other = "Bearer " + make_token("other", "send", "");
    ASSERT_TRUE(support::eventually([&] { return get("/v1/map", {{"Authorization", other}}).ok(); }));
    EXPECT_EQ(keyed("Add", "{}", key).json().at("status"), "saved");
    EXPECT_EQ(keyed("Add", "{}", {{"Idempotency-Key", R"("k")"}}).json().at("status"), "duplicate");
    EXPECT_THAT(keyed("Add", R"({"amount":2})", key), IsProblem(422, "Idempotency-Key"));
    EXPECT_THAT(keyed("Say", "{}", key), IsProblem(422, "Idempotency-Key"));
    EXPECT_THAT(keyed("Add", "{}", {{"Idempotency-Key", "k"}, {"Authorization", other}}), IsProblem(422, "token"));
    EXPECT_THAT(call("POST", "/v1/processes/tally/k/resume", "", key), IsProblem(409, "not parked"));
    EXPECT_THAT(call("DELETE", "/v1/processes/tally/k", "", key), IsProblem(422, "different command"));
}

TEST_F(Inputs, ARetryAcrossADeployGetsTheFirstAnswer) {
    support::wait_settled(cluster);
    const auto say = [&](std::uint64_t seq) {
        return call("POST", "/v1/processes/tally/a/inputs/Echo", R"({"bytes":2,"remark":"dropped later"})",
                    {{"Tandem-Producer", "p"}, {"Tandem-Seq", std::to_string(seq)}});
    };
    EXPECT_EQ(say(1).json().at("status"), "saved");
    const support::Outcome deploy = cluster.tandem({"deploy", TALLY4_MODULE});
    ASSERT_EQ(deploy.status, 0) << deploy;
    ASSERT_TRUE(support::eventually([&] { return get("/v1/schema").body.find("remark") == std::string::npos; }));
    EXPECT_EQ(say(1).body, R"({"status":"duplicate","reply":{"text":"xx"},"reply_type":"Line"})"
                           "\n");
    EXPECT_THAT(say(2), IsProblem(400, "remark"));
    EXPECT_EQ(add(2, "{}").json().at("status"), "saved");
}

TEST_F(Inputs, ProducersAreListedWithTheirNumbersAndBytes) {
    const std::string large = R"({"to":"tally/c","type":"Echo","body":{"bytes":50000},"producer":"q","seq":1})";
    ASSERT_TRUE(
        call("POST", "/v1/inputs", line("a1", 1) + "\n" + line("a1", 2) + "\n" + line("b", 1) + "\n" + large).ok());
    EXPECT_EQ(get("/v1/producers/p?process=tally/a1").body, "{\"next\":3}\n");
    EXPECT_EQ(get("/v1/producers/p?process=tally/a").body, "{\"next\":1}\n");
    EXPECT_EQ(get("/v1/producers/p?prefix=tally/a").body, "{\"process\":\"tally/a1\",\"next\":3}\n");
    EXPECT_EQ(std::ranges::count(get("/v1/producers/p?prefix=tally/").body, '\n'), 2);
    EXPECT_THAT(get("/v1/producers/p?process=tally"), IsProblem(400, "type/key"));

    const auto producers = [&] { return get("/v1/producers").json().at("producers").as_array(); };
    ASSERT_EQ(producers().size(), 2);
    EXPECT_EQ(producers().at(0).at("name"), "q");
    EXPECT_GT(producers().at(0).at("bytes").as_int64(), 50'000);
    EXPECT_EQ(producers().at(1).at("processes"), 2);

    const Headers long_name{{"Tandem-Producer", std::string(300, 'n')}, {"Tandem-Seq", "1"}};
    ASSERT_TRUE(call("POST", "/v1/processes/tally/d/inputs/Echo", R"({"bytes":90000})", long_name).ok());
    EXPECT_TRUE(call("DELETE", "/v1/producers/" + std::string(producers().at(0).at("name").as_string())).ok());
    EXPECT_EQ(producers().size(), 2);
}

TEST_F(Inputs, ABatchGetsEveryLargeReply) {
    for (const std::size_t processes : {1, 100}) {
        std::string batch;
        for (std::size_t nth = 0; nth < 100; ++nth) {
            batch += fmt::format(
                R"({{"to":"tally/{{g}}{}-{}","type":"Echo","body":{{"bytes":1000000}},"producer":"p","seq":{}}})"
                "\n",
                processes, nth % processes, nth / processes + 1);
        }
        const std::string answer =
            R"({"status":"saved","reply":{"text":")" + std::string(1'000'000, 'x') + R"("},"reply_type":"Line"})";
        std::istringstream lines(call("POST", "/v1/inputs", batch).body);
        std::size_t whole = 0;
        for (std::string line; std::getline(lines, line);) whole += line == answer ? 1 : 0;
        EXPECT_EQ(whole, 100) << "from " << processes << " processes";
    }
}

TEST_F(Inputs, InvalidOnesNameTheCauseAndUseNoNumber) {
    EXPECT_THAT(add(1, R"({"amuont":1})"), IsProblem(400, "amuont"));
    EXPECT_THAT(add(1, R"({"amount":"1"})"), IsProblem(400, "amount"));
    EXPECT_THAT(add(1, R"({"amount":1e30})"), IsProblem(400, "amount"));
    EXPECT_THAT(add(1, R"({"amount":1)"), IsProblem(400, ""));
    EXPECT_THAT(add(1, R"({"note":)" + std::string(100'000, '[')), IsProblem(400, "note"));
    EXPECT_THAT(add(0, "{}"), IsProblem(400, "Tandem-Seq"));
    EXPECT_THAT(add(1, "{}", std::string(201, 'k')), IsProblem(400, "200 bytes"));
    EXPECT_THAT(add(1, "{}", "%FF"), IsProblem(400, "UTF-8"));
    EXPECT_THAT(add(1, "{}", "100%"), IsProblem(400, "percent"));
    EXPECT_THAT(add(1, std::string((1U << 20U) + 1, ' ')), IsProblem(413, "1048576"));
    const Headers key{{"Idempotency-Key", "k"}};
    EXPECT_THAT(call("POST", "/v1/processes/tally/a/inputs/Add", "{}"), IsProblem(400, "Idempotency-Key"));
    EXPECT_THAT(call("POST", "/v1/processes/tally/a/inputs/Sub", "{}", key), IsProblem(400, "Sub"));
    EXPECT_THAT(call("POST", "/v1/processes/telly/a/inputs/Add", "{}", key), IsProblem(400, "telly"));
    EXPECT_THAT(get("/v1/processes/tally/a/inputs/Add"), IsProblem(405, "POST"));
    EXPECT_THAT(get("/v1/processes/tally/a?stat=false"), IsProblem(400, "stat"));
    EXPECT_THAT(get("/v1/processes/tally/a"), IsProblem(404, "not running"));
    EXPECT_EQ(add(1, "\xEF\xBB\xBF{\r\n\"amount\": 1\r\n}\r\n").json().at("status"), "saved");
}

TEST_F(Inputs, NamesAndPayloadsStayText) {
    const std::string name = "tally/a/b c+%\"\n{é}";
    cluster.send(name, "Add", R"({"note":"</script>\r\nid: 9\u0000"})");
    const auto process = cluster.inspect(name);
    EXPECT_EQ(process.at("name").as_string(), name);
    EXPECT_EQ(process.at("state").at("note").as_string(), std::string("</script>\r\nid: 9") + '\0');
    EXPECT_EQ(process.at("boxes").as_array().size(), 3);
    EXPECT_FALSE(get(rest::process_path(name) + "?state=false").json().as_object().contains("state"));
}

TEST_F(Inputs, ABatchAnswersEachLineInOrder) {
    support::wait_settled(cluster);
    const std::string batch = "\xEF\xBB\xBF" + line("a", 1) + "\r\n\r\n  \n" + line("a", 1) + "\nnot json\n" +
                              line("a", 2, R"({"amont":1})") + "\n" + line("a", 3) + "\n" + line("b", 1) + "\n" +
                              R"({"to":"tally/a","type":"Add","body":{},"producer":"p","sequence":2})" + "\n" +
                              line("a", 2);
    const auto response = call("POST", "/v1/inputs", batch);
    EXPECT_THAT(statuses(response),
                testing::ElementsAre("saved", "duplicate", "refused", "refused", "gap", "saved", "refused", "saved"));
    EXPECT_THAT(response.body, testing::AllOf(HasSubstr("amont"), HasSubstr("sequence"), HasSubstr(R"("expected":2)")));
    EXPECT_EQ(call("POST", "/v1/inputs", "\n").body, "");
    const std::string numbered = R"({"to":"tally/c","type":"Add","body":{},"producer":"p","seq":)";
    EXPECT_THAT(statuses(call("POST", "/v1/inputs", numbered + "1.0}\n" + numbered + "2.5}")),
                testing::ElementsAre("saved", "refused"));
}

TEST_F(Inputs, ABatchAppliesNothingToAProcessBehindItsRefusedKey) {
    const std::string batch = R"({"to":"tally/a","type":"Add","body":{"amont":1},"key":"1"}
                                 {"to":"tally/a","type":"Add","body":{},"key":"2"}
                                 {"to":"tally/b","type":"Add","body":{},"key":"3"})";
    EXPECT_THAT(statuses(call("POST", "/v1/inputs", batch)), testing::ElementsAre("refused", "unknown", "saved"));
}

TEST_F(Inputs, NorBehindItsDeniedKey) {
    const rest::Response made = call("POST", "/v1/tokens", R"({"name":"adder","role":"send","messages":["Add"]})");
    const Headers headers{{"Authorization", "Bearer " + std::string(made.json().at("token").as_string())}};
    const std::string batch = R"({"to":"tally/a","type":"Say","body":{},"key":"1"}
                                 {"to":"tally/a","type":"Add","body":{},"key":"2"})";
    EXPECT_THAT(statuses(insist({"POST", "/v1/inputs", batch, headers})), ElementsAre("refused", "unknown"));
}

TEST_F(Inputs, ALibrarysRefusedKeysStayRefusedThoughADeployMakesThemValid) {
    ASSERT_EQ(cluster.tandem({"deploy", TALLY4_MODULE}).status, 0);
    support::wait_settled(cluster);
    const std::string batch = R"({"to":"tally/a","type":"Echo","body":{"remark":"1"},"key":"1"}
                                 {"to":"tally/a","type":"Echo","body":{"remark":"2"},"key":"2"}
                                 {"to":"tally/a","type":"Add","body":{"amount":3},"key":"3"})";
    const auto post = [&](const std::string& lines, const std::string& parameter = ";outcomes=final") {
        std::vector<std::string> told;
        EXPECT_TRUE(support::eventually([&] {
            const rest::Response answer =
                call("POST", "/v1/inputs", lines, {{"Accept", "application/x-ndjson" + parameter}});
            return answer.ok() && std::ranges::count(told = statuses(answer), "unknown") == 0;
        }));
        return told;
    };
    const auto is_applied = testing::AnyOf("saved", "duplicate");
    EXPECT_THAT(post(batch), ElementsAre("refused", "refused", is_applied));
    ASSERT_EQ(cluster.tandem({"deploy", TALLY1_MODULE}).status, 0);
    EXPECT_THAT(post(batch), ElementsAre("refused", "refused", is_applied));
    EXPECT_THAT(post(R"({"to":"tally/a","type":"Echo","body":{},"key":"1"})"), ElementsAre(is_applied));
    EXPECT_THAT(post(R"({"to":"tally/a","type":"Echo","body":{"remark":"2"},"key":"2"})", ""), ElementsAre(is_applied));
}

TEST_F(Inputs, ALineThatARateHoldsBackSaysSoToALibrary) {
    const rest::Response made = call("POST", "/v1/tokens", R"({"name":"slow","role":"send","rate":1})");
    const std::string token(made.json().at("token").as_string());
    std::string batch;
    for (int key = 0; key < 50; ++key) batch += line(std::to_string(key), 1) + "\n";
    const Headers headers{{"Authorization", "Bearer " + token}, {"Accept", "application/x-ndjson;outcomes=final"}};
    EXPECT_THAT(insist({"POST", "/v1/inputs", batch, headers}).body,
                HasSubstr(R"({"status":"unknown","taken":false,"over_rate":true})"));
}

TEST_F(Inputs, ABatchOverTheLimitAppliesNothing) {
    std::string batch;
    for (std::uint64_t seq = 1; seq <= 10'000; ++seq) batch += line("a", seq) + "\n";
    EXPECT_THAT(call("POST", "/v1/inputs", batch + line("a", 10'001)), IsProblem(413, "10000 lines"));
    EXPECT_EQ(statuses(call("POST", "/v1/inputs", batch)), std::vector<std::string>(10'000, "saved"));
    EXPECT_EQ(cluster.state("tally/a").at("total"), 10'000);
}

TEST_F(Inputs, ComeInAllTheWaysThatHttpAllows) {
    const std::string head = "POST /v1/processes/tally/{g}a/inputs/Add HTTP/1.1\r\nHost: x\r\n" + authorization() +
                             "Content-Type: application/x-www-form-urlencoded\r\nTandem-Producer: p\r\nTandem-Seq: ";
    Socket socket = connect();
    socket.send(head + "1\r\nExpect: 100-continue\r\nContent-Length: 12\r\n\r\n");
    EXPECT_EQ(socket.through("\r\n\r\n"), "HTTP/1.1 100 Continue\r\n\r\n");
    for (const char byte : std::string(R"({"amount":1})")) socket.send({&byte, 1});
    EXPECT_THAT(socket.through("}\n"), HasSubstr(R"("total":1)"));

    socket.send(head + "2\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{\"\r\na\r\namount\":1}\r\n0\r\n\r\n\r\n" + head +
                "3\r\nContent-Length: 12\r\n\r\n{\"amount\":1}");
    socket.stop_sending();
    EXPECT_THAT(socket.through("}\n"), HasSubstr(R"("total":2)"));
    EXPECT_THAT(socket.to_the_end(), EndsWith(R"({"total":3},"reply_type":"Total"})"
                                              "\n"));
}

TEST_F(Inputs, OversizedAndBrokenRequestsAreRefusedBeforeTheirBodies) {
    const auto answer_to = [&](const std::string& request) {
        Socket socket = connect();
        socket.send(request);
        return socket.to_the_end();
    };
    const std::string post = "POST /v1/inputs HTTP/1.1\r\n" + authorization();
    EXPECT_THAT(answer_to(post + "Content-Length: 99999999999\r\n\r\n"), StartsWith("HTTP/1.1 413"));
    EXPECT_THAT(answer_to(post + "Transfer-Encoding: chunked\r\n\r\nffffffff\r\n"), StartsWith("HTTP/1.1 413"));
    EXPECT_THAT(answer_to(post + "X: " + std::string(20'000, 'x') + "\r\n\r\n"), StartsWith("HTTP/1.1 431"));
    EXPECT_THAT(answer_to("hello there\r\n\r\n"), StartsWith("HTTP/1.1 400"));
    EXPECT_THAT(answer_to(post), StartsWith("HTTP/1.1 408"));
}

TEST_F(Inputs, ABatchThatTakesManyTurnsKeepsItsOrderAndALargeStateIsReadWhole) {
    const std::string note(300'000, 'x');
    std::string batch;
    for (std::uint64_t seq = 1; seq < 9000; ++seq) batch += line("a", seq) + "\n";
    batch += line("a", 9000, fmt::format(R"({{"amount":1,"note":"{}"}})", note));
    EXPECT_EQ(statuses(call("POST", "/v1/inputs", batch)), std::vector<std::string>(9000, "saved"));
    EXPECT_EQ(cluster.state("tally/a"), boost::json::value({{"total", 9000}, {"note", note}}));
}

TEST_F(Inputs, ABodyInAnUnknownCodingIsNeitherTakenForEmptyNorReadAsARequest) {
    Socket socket = connect();
    socket.send("POST /v1/inputs HTTP/1.1\r\nTransfer-Encoding: gzip\r\n" + authorization() + "\r\n" + line("a", 1));
    const std::string answer = socket.to_the_end();
    EXPECT_THAT(answer, StartsWith("HTTP/1.1 400"));
    EXPECT_THAT(answer, EndsWith("chunked\"}\n"));
    EXPECT_THAT(answer, testing::ContainsRegex("Date: [A-Z][a-z]{2}, [0-9]{2} [A-Z][a-z]{2} [0-9]{4} [0-9:]{8} GMT"));
}

}  // namespace
}  // namespace tandem
