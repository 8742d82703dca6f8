// Queries on real boxes, through the route, the command and the C++ library.
#include <fmt/format.h>

#include <future>
#include <tandem/client.hpp>

#include "client/rest/query.hpp"
#include "query/purses.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::oracle {

struct ModeCount {
    estate::Mode mode = estate::Mode::off;
    std::int64_t n = 0;
    std::optional<std::string> note;
};
TANDEM_FIELDS(ModeCount, mode, n, note)

struct Extremes {
    double lowest = 0;
    float mean = 0;
    estate::Mode mode{};
};
TANDEM_FIELDS(Extremes, lowest, mean, mode)

namespace {

using namespace support;  // NOLINT(google-build-using-namespace)
using namespace std::chrono_literals;
using testing::HasSubstr;

Client client_of(const TestCluster& cluster) {
    const ClusterFile& file = cluster.cluster_file();
    return Client({file.endpoints, file.token, file.ca});
}

rest::Request request_for(std::string_view sql) {
    return {"POST", "/v1/query", serialize(boost::json::object{{"sql", sql}})};
}

std::string lines_for(rest::Client& client, std::string_view sql) {
    return rest::ask_query(client, sql, false, patience).lines;
}

TEST(Queries, RandomOnesGiveWhatSqliteGivesOnAnExport) {
    TestCluster cluster({.module = ESTATE1, .boxes = 3});
    Random random(7);
    Client client = client_of(cluster);
    for (int key = 0; key < 500; ++key) client.send(fmt::format("site/{}", key), estate::Become{random_site(random)});
    client.flush();
    const Sqlite sqlite(cluster.tandem({"export", "site/"}).out);
    std::vector<std::pair<RandomQuery, std::future<std::string>>> asked;
    // More than a gateway runs at once, so that some wait in its line.
    for (int count = 0; count < 80; ++count) {
        const RandomQuery query = random_query(random);
        asked.emplace_back(query, std::async(std::launch::async, [&cluster, query] {
                               rest::Client own(cluster.cluster_file(), patience);
                               return lines_for(own, query.for_tandem);
                           }));
    }
    std::size_t rows = 0;
    for (auto& [query, lines] : asked) rows += sqlite.expect_same(query, lines.get());
    EXPECT_GT(rows, 2000);
}

TEST(Queries, AreAnsweredThroughEveryInterfaceAndWithinATokensPrefix) {
    TestCluster cluster({.module = ESTATE1, .boxes = 3});
    cluster.send("site/north-1", "Become",
                 R"({"site":{"watts":5,"mode":"eco","owner":"=1+1, \"x\"","history":[1,2]}})");
    cluster.send("site/north-2", "Become", R"({"site":{"watts":7,"mode":"eco"}})");
    cluster.send("site/south-1", "Become", R"({"site":{"watts":100,"note":"n"}})");
    const std::string sql = "select mode, count(*) as n, max(note) as note from site group by mode order by n desc";
    const std::string rows = "{\"mode\":1,\"n\":2,\"note\":null}\n{\"mode\":0,\"n\":1,\"note\":\"n\"}\n";
    EXPECT_EQ(cluster.client().call(request_for(sql), patience).body, rows + "{\"end\":true,\"count\":2}\n");
    EXPECT_EQ(cluster.tandem({"query", sql, "--json"}).out, rows);
    EXPECT_EQ(cluster.tandem({"query", sql}).out, "mode  n  note\neco   2  null\noff   1  n\n");
    EXPECT_EQ(
        cluster.tandem({"query", "--csv", "select owner, history, note, 1 as \"a,b\" from site where watts = 5"}).out,
        "owner,history,note,\"a,b\"\n\"'=1+1, \"\"x\"\"\",\"[1,2]\",,1\n");
    EXPECT_EQ(cluster.tandem({"query", "--csv", "select watts from site where false"}).out, "watts\n");
    EXPECT_THAT(cluster.tandem({"query", "select wats from site"}), fails_with("has no field \"wats\""));
    EXPECT_EQ(cluster.client().call(request_for("select 1 from site having true"), patience).status, 400);

    Client client = client_of(cluster);
    using testing::FieldsAre;
    EXPECT_THAT(client.query<ModeCount>(sql), testing::ElementsAre(FieldsAre(estate::Mode::eco, 2, std::nullopt),
                                                                   FieldsAre(estate::Mode::off, 1, "n")));
    EXPECT_THAT([&] { client.query<ModeCount>("select mode from site"); },
                testing::ThrowsMessage<ClientError>(HasSubstr("no column for ModeCount.n")));

    const auto extremes = client.query<Extremes>(
        "select -1e308 * 10 as lowest, 1e308 * 10 - 1e308 * 10 as mean, 5 as mode from site limit 1");
    EXPECT_THAT(extremes, testing::ElementsAre(FieldsAre(-std::numeric_limits<double>::infinity(), testing::IsNan(),
                                                         static_cast<estate::Mode>(5))));

    const auto made =
        cluster.tandem({"token", "create", "north", "--role", "read", "--prefix", "site/north-", "--json"});
    const std::string token(made.json().at("token").as_string());
    ASSERT_TRUE(eventually([&] {
        return cluster.tandem({"query", "select 1 from site", "--token", token}).status == 0;
    }));
    EXPECT_EQ(cluster.tandem({"query", "select sum(watts) as w from site", "--json", "--token", token}).out,
              "{\"w\":12}\n");
    EXPECT_THAT(cluster.tandem({"query", "select count(*) from purse", "--token", token}), fails_with("reaches only"));

    client.send("site/south-1", estate::Throw{}, [](const auto& /*outcome*/) {});
    client.send("site/south-1", estate::Become{}, [](const auto& /*outcome*/) {});
    client.flush();
    EXPECT_THAT(cluster.tandem({"query", sql}), fails_with("site/south-1"));
    for (const rest::Request& request : {request_for(sql), rest::Request{.target = "/v1/states"}})
        EXPECT_THAT(cluster.client().call(request, patience).body, HasSubstr("\n{\"end\":false,"));
    EXPECT_THAT(cluster.tandem({"query", sql, "--allow-waiting"}), prints("eco"));
    EXPECT_THAT([&] { client.query<ModeCount>(sql); }, testing::ThrowsMessage<ClientError>(HasSubstr("allow_waiting")));
}

TEST(Queries, ALargeAnswerComesWholeUnlessAnErasureEndsItAndOneTooLargeIsRefused) {
    TestCluster cluster({.module = ESTATE1, .boxes = 3});
    Client client = client_of(cluster);
    for (int key = 0; key < 100; ++key)
        client.send(fmt::format("site/{}", key), estate::Become{{.owner = std::string(100'000, 'x')}});
    client.flush();
    const std::string line = R"({"owner":")" + std::string(100'000, 'x') + "\"}\n";
    EXPECT_EQ(lines_for(cluster.client(), "select owner from site").size(), 100 * line.size());
    rest::Connection slow(cluster.cluster_file(), cluster.endpoint(0), patience);
    std::string text =
        slow.open(
                request_for(fmt::format("select {} from site", fmt::join(std::vector<std::string>(10, "owner"), ", "))),
                patience)
            .body;
    ASSERT_THAT(cluster.tandem({"erase", "site/7"}), prints());
    while (slow.read_some(text, patience)) continue;
    EXPECT_THAT(text.substr(text.size() - 100), HasSubstr("an erasure came in between"));

    const std::string sql = fmt::format("select {} from site", fmt::join(std::vector<std::string>(30, "owner"), ", "));
    const rest::Response refused = cluster.client().call(request_for(sql), patience);
    EXPECT_EQ(refused.status, 413);
    EXPECT_THAT(refused.problem(), HasSubstr("MiB that a query may hold"));
}

TEST(Queries, EachPurseIsCountedOnceThroughADeathASplitAndDeploys) {
    TestCluster cluster({.module = ESTATE1, .shards = 6});
    Client client = client_of(cluster);
    for (std::uint32_t number = 0; number < estate::purses; ++number)
        client.send(estate::purse_name(number), estate::Open{number});
    client.flush();
    std::atomic<int> rounds = 0;
    const std::jthread asker([&](const std::stop_token& stop) {
        rest::Client own(cluster.cluster_file(), patience);
        while (!stop.stop_requested()) {
            EXPECT_NO_THROW({
                EXPECT_EQ(lines_for(own, "select sum(books.coins + books.paid) as s from purse where leather = 'pig'"),
                          fmt::format("{{\"s\":{}}}\n", estate::purses * estate::first_coins));
                expect_no_effect_without_cause(rows_in(lines_for(own, all_greetings)));
            });
            ++rounds;
        }
    });
    const auto await_round = [&] { ASSERT_TRUE(eventually([&, seen = rounds.load()] { return rounds > seen + 1; })); };
    await_round();
    cluster.kill_silently(cluster.boxes_of(estate::purse_name(0)).front());
    await_round();
    cluster.start_all();
    cluster.wait_healthy();
    EXPECT_THAT(cluster.tandem({"split", "--to", "9"}), prints("has 9 shards"));
    EXPECT_THAT(cluster.tandem({"deploy", ESTATE2}), prints());
    EXPECT_EQ(lines_for(cluster.client(), "select min(clasps) as c from purse"), "{\"c\":3}\n");
    EXPECT_THAT(cluster.tandem({"deploy", ESTATE3}), prints());
    EXPECT_EQ(lines_for(cluster.client(), "select min(hinges) as h from purse"), "{\"h\":6}\n");
    await_round();
}

}  // namespace
}  // namespace tandem::oracle
