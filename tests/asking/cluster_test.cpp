// The same features as clients and operators meet them, on a running cluster.
#include <gmock/gmock.h>

#include <future>
#include <tandem/client.hpp>

#include "asking/desks.hpp"
#include "support/eventually.hpp"
#include "support/known_bug.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

using namespace desks;  // NOLINT(google-build-using-namespace)
using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

rest::Request numbered(std::string_view process, std::string_view type, std::string body, int seq) {
    return {"POST",
            rest::process_path(process) + "/inputs/" + std::string(type),
            std::move(body),
            {{"Tandem-Producer", "tester"}, {"Tandem-Seq", std::to_string(seq)}}};
}

struct Desks : testing::Test {
    Desks() { cluster.send("desk/1", "Open", "{}"); }

    Client connect() {
        const ClusterFile& file = cluster.client().cluster();
        return Client({file.endpoints, file.token, file.ca});
    }
    void kill_primary(std::string_view process) { cluster.kill_silently(cluster.boxes_of(process).front()); }

    TestCluster cluster{{.module = DESKS1, .boxes = 4}};
};

using KnownBugRepeatedBatch = Desks;

// A refused number leaves no trace, and its gap stops only the lines of its own producer.
TEST_F(KnownBugRepeatedBatch, AppliesNoRefusedLineAfterAnotherProducersLaterOne) {
    const rest::Request batch{"POST", "/v1/inputs",
                              R"({"to":"desk/2","type":"Question","body":{},"producer":"guest","seq":1}
                                 {"to":"desk/2","type":"Open","body":{},"producer":"clerk","seq":1})"};
    ASSERT_TRUE(eventually([&] { return cluster.client().call(batch).body.find("unknown") == std::string::npos; }));
    cluster.client().call(batch);  // As if that answer had been lost.
    const boost::json::value desk = cluster.state("desk/2");
    KNOWN_BUG(EXPECT_EQ(desk.at("questions"), 0));
}

TEST_F(Desks, EveryKindOfAskerGetsItsDeferredReplyThroughAKillAndAnExit) {
    constexpr int until_released = -1;
    const rest::Request held = numbered("desk/1", "Question", R"({"number":1,"after_ms":-1})", 1);
    auto over_http = std::async([&] { return rest::Client(cluster.client().cluster(), 30s).ask(held); });
    auto with_a_key = std::async([&] { return cluster.tandem({"send", "desk/1", "Question", held.body}); });
    auto binary = std::async([&] { return connect().ask<Answer>("desk/1", Question{2, until_released}); });
    connect().call("caller/a", Ask{"desk/1", {3, until_released}, 600'000});
    connect().call("caller/a", Ask{"desk/nobody", {4}, 1500});
    ASSERT_TRUE(eventually([&] { return cluster.state("desk/1").at("questions") == 4; }));
    ASSERT_EQ(cluster.records("caller/a", 1).at(0).at_pointer("/body/how"), "timeout");

    // No try is given the 20 s for which a box would wait.
    const rest::Request repeat{
        "POST",
        "/v1/inputs",
        R"({"to":"desk/1","type":"Question","body":{"number":1,"after_ms":-1},"producer":"tester","seq":1})",
        {{"Accept", "application/x-ndjson;replies=immediate"}}};
    boost::json::value repeated;
    ASSERT_TRUE(eventually([&] {
        return (repeated = rest::Client(cluster.client().cluster(), 19s).ask(repeat)).at("status") != "unknown";
    }));
    EXPECT_EQ(repeated.at("deferred"), true);

    kill_primary("desk/1");
    cluster.send("desk/1", "Release", R"({"exits":true})");
    EXPECT_EQ(over_http.get().at_pointer("/reply/twice"), 2);
    EXPECT_THAT(with_a_key.get(), prints("twice"));
    EXPECT_EQ(binary.get().twice, 4);
    EXPECT_EQ(cluster.records("caller/a", 2).at(1).at_pointer("/body/how"), "reply");
    EXPECT_EQ(cluster.client().ask(held).at_pointer("/reply/twice"), 2);
    EXPECT_THAT(cluster.tandem({"logs", "desk/1"}), AllOf(prints("Z  open after 0 0.5 true"), prints("question 3")));
    EXPECT_THAT(cluster.tandem({"logs", "desk/2"}), fails_with("not running"));
}

TEST_F(Desks, ARefusalUsesUpItsNumberAndIsRepeatedAfterAKill) {
    const rest::Request negative = numbered("desk/1", "Question", R"({"number":-1})", 1);
    EXPECT_EQ(cluster.client().call(negative).status, 422);
    EXPECT_EQ(cluster.client().ask(numbered("desk/1", "Question", R"({"number":1})", 2)).at("status"), "saved");
    kill_primary("desk/1");
    const rest::Response repeat = cluster.client().call(negative);
    EXPECT_EQ(repeat.status, 422);
    EXPECT_EQ(repeat.json().at("detail"), "the number is negative");

    EXPECT_EQ(cluster.client().call(numbered("desk/typo", "Question", "{}", 1)).status, 404);
    EXPECT_EQ(cluster.client().call({.target = rest::process_path("desk/typo")}).status, 404);
    EXPECT_THAT(cluster.tandem({"send", "desk/1", "Beat"}), fails_with("Beat is internal"));
    const rest::Response batch =
        cluster.client().call({"POST", "/v1/inputs",
                               R"({"to":"desk/1","type":"Question","body":{"number":-1},"producer":"tester","seq":3})"
                               "\n"
                               R"({"to":"desk/1","type":"Question","body":{"number":2},"producer":"tester","seq":4})"
                               "\n"
                               R"({"to":"desk/typo","type":"Question","body":{},"producer":"tester","seq":1})"});
    EXPECT_THAT(batch.body, AllOf(HasSubstr(R"("refused","by_handler":true)"), HasSubstr(R"("twice":4)"),
                                  HasSubstr("does not start it")));

    Client client = connect();
    std::string outcomes;
    const auto note = [&](const tandem::Outcome& outcome) { outcomes += outcome.saved() ? 's' : 'r'; };
    for (const int number : {1, -1, -1, 2}) client.send("desk/1", Question{number}, note);
    client.send("desk/1", Beat{}, note);
    client.send("desk/1", Question{3}, note);
    client.flush();
    EXPECT_EQ(outcomes, "srrsrs");
    EXPECT_THAT([&] { client.call("desk/new", Question{1}); }, ThrowsMessage<ClientError>(HasSubstr("not running")));
    client.call("desk/new", Open{});
    EXPECT_EQ(client.ask<Answer>("desk/new", Question{1}).twice, 2);
}

TEST_F(Desks, AnInputThatParksItsProcessSaysSo) {
    const rest::Request unlucky = numbered("desk/1", "Question", R"({"number":13})", 1);
    EXPECT_THAT(std::string(cluster.client().ask(unlucky).at("parked").as_string()), HasSubstr("unlucky"));
    EXPECT_THAT(cluster.tandem({"send", "desk/1", "Open"}), prints("saved, but the process is parked"));
    EXPECT_THAT([&] { connect().ask<Answer>("desk/1", Question{1}); },
                ThrowsMessage<ClientError>(HasSubstr("unlucky")));

    ASSERT_THAT(cluster.tandem({"deploy", DESKS2}), prints("have switched"));
    ASSERT_THAT(cluster.tandem({"resume", "desk/1"}), prints("Resumed"));
    EXPECT_EQ(cluster.client().ask(unlucky).at_pointer("/reply/twice"), 26);
}

TEST_F(Desks, TimersAndAsksGoOnThroughASplitAndAKill) {
    constexpr int callers = 12;
    cluster.send("desk/1", "Ring", R"({"milliseconds":200,"count":20})");
    Client client = connect();
    const auto name = [](int caller) { return "caller/" + std::to_string(caller); };
    for (int caller = 0; caller < callers; ++caller) client.call(name(caller), Ask{"desk/1", {1, -1}, 600'000});
    ASSERT_THAT(cluster.tandem({"split", "--to", "24"}), prints("shards"));
    kill_primary("desk/1");
    ASSERT_TRUE(eventually([&] { return cluster.state("desk/1").at("questions") == callers; }));
    cluster.send("desk/1", "Release", "{}");
    for (int caller = 0; caller < callers; ++caller) {
        EXPECT_EQ(cluster.records(name(caller), 1).at(0).at_pointer("/body/how"), "reply");
    }
    EXPECT_EQ(cluster.records("desk/1", 21).size(), 21U);
}

TEST_F(Desks, ARestoredClusterHasTheOpenAsksTheRefusalsAndTheLogs) {
    const rest::Request negative = numbered("desk/1", "Question", R"({"number":-1})", 1);
    ASSERT_EQ(cluster.client().call(negative).status, 422);
    connect().call("caller/a", Ask{"desk/1", {3, -1}, 600'000});
    ASSERT_TRUE(eventually([&] { return cluster.state("desk/1").at("questions") == 1; }));
    const TempFolder folder;
    ASSERT_THAT(cluster.tandem({"backup", "--to", folder.path()}), prints("Backed up"));

    TestCluster fresh({.module = DESKS1, .boxes = 3, .shards = 7});
    ASSERT_THAT(fresh.tandem({"restore", "--from", folder.path()}), prints("nothing runs"));
    ASSERT_EQ(fresh.tandem({"release"}).status, 0);
    EXPECT_EQ(fresh.client().call(negative).status, 422);
    ASSERT_THAT(fresh.tandem({"send", "desk/1", "Release", "{}"}), prints("saved"));
    EXPECT_EQ(fresh.records("caller/a", 1).at(0).at_pointer("/body/how"), "reply");
    EXPECT_THAT(fresh.tandem({"logs", "desk/1"}), prints("question 3"));
    EXPECT_THAT(cluster.tandem({"replay", "desk/1"}), AllOf(prints("logs question 3"), prints("refuses: the number")));
}

}  // namespace
}  // namespace tandem::support
