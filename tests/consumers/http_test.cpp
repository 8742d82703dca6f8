// Consumers and streams of a prefix, over HTTP and from the command line.
#include <future>

#include "consumers/fixture.hpp"

namespace tandem::support {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;
using testing::HasSubstr;

void put(TestCluster& cluster, const std::string& consumer, const std::string& body = R"({"prefix":"talker/"})") {
    cluster.client().ask({"PUT", "/v1/consumers/" + consumer, body});
}

json::value next_data(rest::OutputReader& reader) {
    return rest::parse_json(reader.next(patience).value_or(rest::Event{}).data);
}

TEST(Consumer, HasEachRecordOnceThroughAKillSplitsAndABlackout) {
    constexpr std::size_t talkers = 200;
    TestCluster cluster({.module = TALKERS, .shards = 3});
    put(cluster, "all");
    have_all_say(cluster, talkers, {.lines = 20, .bytes = 300});
    LineReader reader(cluster, "all");
    ASSERT_NO_FATAL_FAILURE(reader.read(5 * talkers));
    cluster.client().ask(acknowledgement("all", reader.id));
    EXPECT_EQ(figure_of(cluster, "all", "records"), 15 * talkers);

    constexpr std::uint32_t rounds = 30;
    auto talking = std::async(std::launch::async, [&] {
        for (std::uint32_t round = 0; round < rounds; ++round) have_all_say(cluster, talkers, {.bytes = 100});
    });
    auto splitting = std::async(std::launch::async, [&] { return cluster.tandem({"split", "--to", "12"}); });
    ASSERT_NO_FATAL_FAILURE(reader.read(16 * talkers));
    cluster.kill_silently(0);  // The reader's.
    ASSERT_NO_FATAL_FAILURE(reader.read((rounds - 1) * talkers));
    talking.get();
    ASSERT_THAT(splitting.get(), prints("has 12 shards"));

    have_all_say(cluster, talkers, {.lines = 10, .bytes = 300});
    cluster.client().ask(acknowledgement("all", reader.id));
    for (BoxId box = 0; box < 5; ++box) cluster.kill(box);
    cluster.start_all();
    cluster.wait_healthy();
    EXPECT_EQ(figure_of(cluster, "all", "records"), 10 * talkers);
    LineReader from_acknowledgement(cluster, "all");
    from_acknowledgement.counts = reader.counts;
    ASSERT_NO_FATAL_FAILURE(from_acknowledgement.read(10 * talkers));
    EXPECT_EQ(from_acknowledgement.stream.next(500ms).has_value(), false);
    EXPECT_EQ(reader.resets + from_acknowledgement.resets, 0);
}

TEST(Consumer, IsPartOfABackupAndTellsAReaderThatHasGoneFurther) {
    constexpr std::size_t talkers = 100;
    const TempFolder folder;
    TestCluster old({.module = TALKERS, .boxes = 3, .shards = 5});
    put(old, "all", R"({"prefix":"talker/","quota_bytes":77000000})");
    have_all_say(old, talkers, {.lines = 30, .bytes = 300});
    LineReader before(old, "all");
    ASSERT_NO_FATAL_FAILURE(before.read(10 * talkers));
    old.client().ask(acknowledgement("all", before.id));
    const auto acknowledged = before.counts;
    ASSERT_NO_FATAL_FAILURE(before.read(5 * talkers));
    const auto [counts_within, id_within] = std::pair(before.counts, before.id);
    ASSERT_THAT(old.tandem({"backup", "--to", folder.path()}), prints("Backed up"));

    TestCluster fresh({.module = TALKERS, .boxes = 3, .shards = 2});
    ASSERT_THAT(fresh.tandem({"restore", "--from", folder.path()}), prints("nothing runs"));
    EXPECT_EQ(figure_of(fresh, "all", "records"), 20 * talkers);
    EXPECT_EQ(figure_of(fresh, "all", "quota_bytes"), 77'000'000);
    ASSERT_THAT(fresh.tandem({"release"}), prints("Released"));
    have_all_say(fresh, talkers, {});
    // The old cluster runs on, so its reader's position is later in time than the new cluster's records.
    have_all_say(old, talkers, {.lines = 2});
    ASSERT_NO_FATAL_FAILURE(before.read(17 * talkers));

    LineReader whole(fresh, "all");
    whole.counts = acknowledged;
    ASSERT_NO_FATAL_FAILURE(whole.read(21 * talkers));
    LineReader within(fresh, "all", id_within);
    within.counts = counts_within;
    ASSERT_NO_FATAL_FAILURE(within.read(16 * talkers));
    EXPECT_EQ(whole.resets + within.resets, 0);
    LineReader beyond(fresh, "all", before.id);
    for (const auto& [talker, count] : before.counts) beyond.counts[talker] = 30;
    ASSERT_NO_FATAL_FAILURE(beyond.read(talkers));
    EXPECT_EQ(beyond.resets, 1);

    // The other way round, the position would pass over every record that is still to come.
    EXPECT_EQ(old.client().call(acknowledgement("all", whole.id)).status, 409);
    LineReader back(old, "all", whole.id);
    back.counts = acknowledged;
    ASSERT_NO_FATAL_FAILURE(back.read(22 * talkers));
    EXPECT_EQ(back.resets, 1);
}

struct Consumers : testing::Test {
    rest::Response call(const rest::Request& request) { return cluster.client().call(request); }
    rest::Request as_holder_of(const std::string& token, rest::Request request) {
        const std::string secret(cluster.client().ask({"POST", "/v1/tokens", token}).at("token").as_string());
        request.headers["Authorization"] = "Bearer " + secret;
        return request;
    }

    TestCluster cluster{{.module = TALKERS, .boxes = 3, .shards = 4}};
};

TEST_F(Consumers, TellAReaderThatResumesBehindANarrowerPartAndStillGiveItTheRest) {
    put(cluster, "all", R"({"prefix":"talker/"})");
    using Events = std::vector<rest::Event>;
    const auto read = [&](const std::string& query, const std::string& after) {
        rest::OutputReader reader(cluster.cluster_file(), {"/v1/consumers/all/output?" + query, after});
        Events events{reader.next(patience).value()};
        while (const std::optional<rest::Event> event = reader.next(1s)) events.push_back(*event);
        return events;
    };
    have_all_say(cluster, 100, {});
    const Events half = read("part=0/2&", "");
    const Events whole = read("", "");
    have_all_say(cluster, 100, {});
    const Events quarter = read("part=0/4&", "");
    rest::Request ack = acknowledgement("all", quarter.back().whole_id);
    ack.target += "?part=0/4";
    cluster.client().ask(ack);

    for (const auto& [query, first] : {std::pair("part=0/2&", half), {"", whole}}) {
        const Events resumed = read(query, first.back().whole_id);
        EXPECT_EQ(resumed.front().name, "gap") << query;
        EXPECT_GE(resumed.size() - 1, first.size() - quarter.size() / 2) << query;
    }
    EXPECT_EQ(read("part=0/2&", "").front().name, "");
    EXPECT_EQ(read("part=1/2&", "").front().name, "");
}

TEST_F(Consumers, AStreamTellsTheHistoryOfItsRecordsToAReaderThatKeepsOne) {
    put(cluster, "all", R"({"prefix":"talker/"})");
    rest::Connection connection(cluster.cluster_file(), cluster.cluster_file().endpoints.front(), patience);
    const rest::Response head =
        connection.open({.target = "/v1/consumers/all/output", .headers = {{"Tandem-History", "0"}}}, patience);
    std::this_thread::sleep_for(50ms);
    const auto mark_of = [](const rest::Response& response) {
        return std::stoull(response.headers.at("tandem-history"));
    };
    have_all_say(cluster, 1, {});
    std::string text;
    while (text.find("talker/0") == std::string::npos) ASSERT_TRUE(connection.read_some(text, patience));
    const std::size_t field = text.rfind("history: ", text.find("talker/0"));
    ASSERT_NE(field, std::string::npos) << text;
    EXPECT_GT(std::stoull(text.substr(field + 9)), mark_of(head));
}

TEST_F(Consumers, KeepOnlyWhatTheyAskForFromThenOnAndOfProcessesThatHaveEnded) {
    cluster.send("talker/a", "Farewell", "{}");
    put(cluster, "ends", R"({"prefix":"talker/a","types":["Farewell"]})");
    cluster.send("talker/b", "Farewell", "{}");
    cluster.send("talker/a", "Say", "{}");
    cluster.send("talker/a", "Farewell", "{}");
    const json::value listed = cluster.client().get("/v1/consumers").at_pointer("/consumers/0");
    EXPECT_EQ(listed.at("records"), 1);
    EXPECT_EQ(listed.at("types"), json::parse(R"(["Farewell"])"));
    EXPECT_TRUE(eventually([&] { return figure_of(cluster, "ends", "age_ms") > 100; }));

    LineReader reader(cluster, "ends");
    EXPECT_EQ(next_data(reader.stream),
              json::parse(R"({"process":"talker/a","number":3,"type":"Farewell","body":{}})"));
    cluster.client().ask({"DELETE", "/v1/consumers/ends"});
    EXPECT_THAT([&] { reader.stream.next(patience); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr("no such consumer")));
    EXPECT_EQ(cluster.client().get("/v1/consumers"), json::parse(R"({"consumers":[]})"));
}

TEST_F(Consumers, RefuseMistakesAndLoseNothing) {
    put(cluster, "one");
    put(cluster, "one");
    put(cluster, "two");
    cluster.send("talker/a", "Say", "{}");
    LineReader reader(cluster, "one");
    ASSERT_NO_FATAL_FAILURE(reader.read(1));
    std::string altered = reader.id;
    altered[6] = altered[6] == 'f' ? '0' : 'f';

    const std::string path = "/v1/consumers/one";
    const std::vector<std::tuple<rest::Request, unsigned, std::string>> mistakes{
        {{"PUT", path, R"({"prefix":"job/"})"}, 409, "another prefix"},
        {{"PUT", path, "{}"}, 400, "prefix: missing"},
        {{"PUT", path, R"({"prefix":"walker/"})"}, 400, "walker"},
        {{"PUT", path, R"({"prefix":"talker/","types":["Lime"]})"}, 400, "Lime"},
        {{"PUT", path, R"({"prefix":"talker/","quota_bytes":0})"}, 400, "quota_bytes"},
        {{"PUT", "/v1/consumers/a%20b", R"({"prefix":"talker/"})"}, 400, "name"},
        {acknowledgement("one", ""), 400, "id"},
        {acknowledgement("one", altered), 400, "not an id"},
        {acknowledgement("two", reader.id), 400, "not an id"},
        {{"GET", path + "/output", "", {{"Last-Event-ID", "7"}}}, 400, "not an id"},
        {{"GET", "/v1/consumers/three/output"}, 404, "no such consumer"},
        {{"GET", "/v1/consumers/three"}, 404, "no such consumer"},
        {{"DELETE", "/v1/consumers/three"}, 404, "no such consumer"},
        {{"GET", "/v1/outputs?prefix=walker/"}, 400, "walker"},
        {as_holder_of(R"({"name":"a","role":"read"})", acknowledgement("one", reader.id)), 403, "role"},
        {as_holder_of(R"({"name":"b","role":"send"})", {"DELETE", path}), 403, "role"},
        {as_holder_of(R"({"name":"c","role":"send","prefix":"talker/a"})", acknowledgement("one", reader.id)), 404,
         "reach"},
        {as_holder_of(R"({"name":"d","role":"read","prefix":"job/"})", {"GET", path + "/output"}), 404, "reach"},
        {as_holder_of(R"({"name":"e","role":"send","prefix":"job/"})", {"PUT", path, R"({"prefix":""})"}), 403, "job/"},
    };
    for (const auto& [request, status, words] : mistakes) {
        const rest::Response response = call(request);
        EXPECT_EQ(response.status, status) << request.target << ' ' << request.body;
        EXPECT_THAT(response.problem(), HasSubstr(words)) << request.target << ' ' << request.body;
    }
    EXPECT_EQ(figure_of(cluster, "one", "records"), 1);
    EXPECT_EQ(figure_of(cluster, "two", "records"), 1);
}

TEST_F(Consumers, AtTheQuotaInputsWaitAndTheMetricsSaySo) {
    put(cluster, "slow", R"({"prefix":"talker/","quota_bytes":40000})");
    put(cluster, "slow");  // As a client does whenever it starts. The quota stays.
    cluster.send("talker/a", "Say", R"({"lines":12,"bytes":1000})");
    const rest::Request input{"POST", "/v1/processes/talker/a/inputs/Say", "{}", {{"Idempotency-Key", "k"}}};
    EXPECT_EQ(cluster.call(0, input).status, 429);
    cluster.send("job/elsewhere", "Say", "{}");
    EXPECT_TRUE(eventually([&] {
        const std::string metrics = cluster.call(1, {.target = "/metrics"}).body;
        return metrics.find("tandem_consumer_backlog_records{consumer=\"slow\"} 12\n") != std::string::npos &&
               metrics.find("tandem_consumer_quota_percent{consumer=\"slow\"} 12") != std::string::npos;
    }));
    EXPECT_TRUE(
        eventually([&] { return cluster.tandem({"status"}).out.find("consumer slow is full") != std::string::npos; }));

    LineReader reader(cluster, "slow");
    ASSERT_NO_FATAL_FAILURE(reader.read(12));
    cluster.client().ask(acknowledgement("slow", reader.id));
    EXPECT_EQ(cluster.call(0, input).status, 200);
    ASSERT_NO_FATAL_FAILURE(reader.read(1));

    cluster.send("talker/a", "Say", R"({"lines":30,"bytes":1000})");
    EXPECT_THAT(cluster.inspect("talker/a").at_pointer("/parked/reason").as_string().c_str(),
                HasSubstr("consumer slow"));
    cluster.client().ask({"DELETE", "/v1/consumers/slow"});
    cluster.send("talker/a", "Say", "{}");
    EXPECT_EQ(cluster.state("talker/a").at("said"), 44);
}

TEST_F(Consumers, TheQuotaHoldsBackAProcessThatOnlyStartsTheProducers) {
    constexpr std::size_t jobs = 1500;
    put(cluster, "jobs", R"({"prefix":"job/","quota_bytes":200000})");
    cluster.send("boss/a", "Hire", fmt::format(R"({{"jobs":{}}})", jobs));
    ASSERT_TRUE(eventually([&] { return cluster.inspect("boss/a").at("pressed") == true; }));
    EXPECT_LT(cluster.state("boss/a").at("hired").to_number<std::size_t>(), jobs);

    LineReader reader(cluster, "jobs");
    for (std::size_t read = 0; read < jobs; read += 10) {
        ASSERT_NO_FATAL_FAILURE(reader.read(10));
        cluster.client().ask(acknowledgement("jobs", reader.id));
    }
    EXPECT_EQ(reader.counts.size(), jobs);
}

TEST_F(Consumers, APrefixIsStreamedFromNowAndKeepsNothing) {
    cluster.send("talker/a", "Say", "{}");
    rest::OutputReader reader(cluster.cluster_file(), {"/v1/outputs?prefix=talker/&"});
    ASSERT_TRUE(eventually([&] { return !reader.next(1ms) && reader.openings() == 1; }));
    cluster.send("job/a", "Say", "{}");
    cluster.send("talker/a", "Say", "{}");
    cluster.send("talker/b", "Farewell", "{}");
    EXPECT_EQ(next_data(reader),
              json::parse(R"({"process":"talker/a","number":2,"type":"Line","body":{"count":2,"text":""}})"));
    EXPECT_EQ(next_data(reader).at("process"), "talker/b");
    EXPECT_EQ(cluster.client().get("/v1/consumers"), json::parse(R"({"consumers":[]})"));
}

TEST_F(Consumers, TailFollowsAPrefixAndNamesATypeThatDoesNotExist) {
    Program tail({tandem_program(), "tail", "talker/*", "--count", "1", "--cluster", cluster.folder().cluster_file()});
    ASSERT_TRUE(eventually([&] {
        cluster.send("talker/a", "Farewell", "{}");
        return !tail.out().empty();
    }));
    EXPECT_THAT(tail.finish().out, testing::MatchesRegex("talker/a [0-9]+  Farewell \\{\\}\n"));
    EXPECT_THAT(cluster.tandem({"tail", "walker/*"}), fails_with("walker"));
    EXPECT_THAT(cluster.tandem({"tail", "walker/1"}), fails_with("no process type named walker"));
    EXPECT_THAT(cluster.tandem({"tail", "talker/*", "--after", "0"}), fails_with("one process"));
}

}  // namespace
}  // namespace tandem::support
