// The bridges when Kafka answers with errors or deletes records, and when they are stopped or changed in mid-stream.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>

#include "client/rest/output_reader.hpp"
#include "client/rest/stream_id.hpp"
#include "kafka/forwarder.hpp"
#include "kafka/plant_rig.hpp"
#include "support/outcomes.hpp"

namespace tandem::support {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr std::int16_t produce_request = 0;
constexpr std::int16_t fetch_request = 1;
// All that the guide to Kafka's protocol calls retriable, up to those that librdkafka 2.0 has no name for.
constexpr std::array retriable_errors{2,  3,  5,  6,  7,  9,  13, 14, 15, 16, 19, 20, 41,
                                      51, 56, 70, 71, 72, 74, 75, 78, 80, 83, 84, 88, 89};

void answer_once(const MockKafka& kafka, std::int16_t request, int code) {
    const auto error = static_cast<rd_kafka_resp_err_t>(code);
    rd_kafka_mock_push_request_errors_array(kafka.mock(), request, 1, &error);
}

// For a mock of one broker.
std::size_t answers_left(const MockKafka& kafka, std::int16_t request) {
    std::size_t left = 0;
    rd_kafka_mock_broker_error_stack_cnt(kafka.mock(), 1, request, &left);
    return left;
}

bool has_used_its_answers(const MockKafka& kafka, std::int16_t request) {
    return answers_left(kafka, request) == 0;
}

void delay_next_fetch(const MockKafka& kafka, int milliseconds) {
    rd_kafka_mock_broker_push_request_error_rtts(kafka.mock(), 1, fetch_request, 1, RD_KAFKA_RESP_ERR_NO_ERROR,
                                                 milliseconds);
}

// A reader fetches again only once it has passed on the answer to its last fetch.
bool has_fetched_twice(const MockKafka& kafka) {
    for (int fetch = 0; fetch < 2; ++fetch) delay_next_fetch(kafka, 0);
    return eventually([&] { return has_used_its_answers(kafka, fetch_request); });
}

// The mock drops the oldest records of a partition that has over 5 MB.
void write_until_the_oldest_go(const MockKafka& kafka, const std::string& home) {
    const KafkaRecord large{home, std::string(500'000, ' ') + R"({"watt_hours":1})"};
    kafka.write("readings", std::vector(15, large), {{"compression.codec", "none"}});
}

TEST(KafkaIn, ReadsOnAfterEachErrorThatKafkaCallsRetriable) {
    TestCluster cluster({.module = PLANT, .boxes = 3});
    std::map<int, MockKafka> kafkas;
    std::vector<std::unique_ptr<Program>> bridges;
    for (const int code : retriable_errors) {
        const MockKafka& kafka = kafkas.try_emplace(code, std::map<std::string, int>{{"readings", 1}}, 1).first->second;
        kafka.write("readings", {reading(std::to_string(code), 1)});
        answer_once(kafka, fetch_request, code);
        bridges.push_back(bridge_readings(cluster, kafka, {"--name", std::to_string(code)}));
    }
    for (const int code : retriable_errors)
        EXPECT_TRUE(eventually([&] { return position_of(cluster, fmt::format("{}:0", code)) == 1; })) << code;
    EXPECT_EQ(sum_over_homes(cluster, "readings"), std::ssize(retriable_errors));
}

TEST(KafkaIn, StopsAtAGapInAPartitionThatHadNoRecordButLetsANewNameBeginAnywhere) {
    const MockKafka kafka({{"readings", 1}}, 1);
    TestCluster cluster({.module = PLANT, .boxes = 3});
    const auto first = bridge_readings(cluster, kafka, {"--name", "early"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "early:0:to") != 0; }));
    stop(*first);
    write_until_the_oldest_go(kafka, "a");
    const auto late = bridge_readings(cluster, kafka, {"--name", "late"});
    EXPECT_THAT(bridge_readings(cluster, kafka, {"--name", "early"})->finish().err,
                HasSubstr("no longer has the offsets 0 to"));
    EXPECT_TRUE(eventually([&] { return position_of(cluster, "late:0") == 15; }));
}

TEST(KafkaIn, GoesOnPastAGapThatOpensWhileItRunsIfItMay) {
    const MockKafka kafka({{"readings", 1}}, 1);
    TestCluster cluster({.module = PLANT, .boxes = 3});
    kafka.write("readings", {reading("a", 1)});
    const auto bridge = bridge_readings(cluster, kafka, {"--name", "meters", "--accept-gap"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "meters:0") == 1; }));
    bridge->signal(SIGSTOP);
    kafka.write("readings", {reading("a", 2)});  // The fetch that is under way gets this one.
    std::this_thread::sleep_for(300ms);
    write_until_the_oldest_go(kafka, "b");
    bridge->signal(SIGCONT);
    EXPECT_TRUE(eventually([&] { return position_of(cluster, "meters:0") == 17; }));
}

TEST(KafkaIn, TakesAnotherDestinationOnlyAfterAStopInGoodOrderAndThenRepeatsNothing) {
    constexpr int records = 30'000;
    const MockKafka kafka({{"readings", 1}}, 1);
    TestCluster cluster({.module = PLANT, .boxes = 3});
    const auto bridge_to = [&](const std::string& to) {
        return start_bridge(cluster, kafka,
                            {"in", "--topic", "readings", "--to", to, "--message", "Reading", "--name", "meters"});
    };
    const auto killed = bridge_to("home/a");
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "meters:0:to") != 0; }));
    killed->signal(SIGKILL);
    EXPECT_THAT(bridge_to("home/b")->finish().err, HasSubstr("did not stop in good order"));

    const auto again = bridge_to("home/a");
    kafka.write("readings", {reading("a", 1)});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "meters:0") == 1; }));
    ASSERT_TRUE(has_fetched_twice(kafka));  // So the bridge has been told that it is at the end.
    kafka.write("readings", std::vector(records, reading("a", 1)));
    ASSERT_TRUE(eventually([&] { return cluster.state("home/a").at("readings") != 1; }));
    stop(*again);

    kafka.write("readings", {reading("a", 1)});
    const auto changed = bridge_to("home/b");
    EXPECT_TRUE(eventually([&] { return position_of(cluster, "meters:0") == records + 2; }));
    EXPECT_EQ(sum_over_homes(cluster, "readings"), records + 2);
}

TEST(KafkaIn, CopiesALargeBadRecordOrElseSaysWhereItLies) {
    const MockKafka kafka({{"readings", 1}, {"refused", 1}}, 1);
    TestCluster cluster({.module = PLANT, .boxes = 3});
    const KafkaRecord large{"a", std::string(1'020'000, 'x')};
    const kafka::Settings roomy{{"message.max.bytes", "2000000"}};
    kafka.write("readings", {large}, roomy);
    answer_once(kafka, produce_request, RD_KAFKA_RESP_ERR_NETWORK_EXCEPTION);
    const auto bridge = bridge_readings(cluster, kafka, {"--name", "meters", "--refused-to", "refused"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "meters:0") == 1; }));

    bridge->signal(SIGSTOP);
    kafka.write("readings", {large}, roomy);
    answer_once(kafka, produce_request, RD_KAFKA_RESP_ERR_MSG_SIZE_TOO_LARGE);
    bridge->signal(SIGCONT);
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "meters:0") == 2; }));
    const std::vector<KafkaRecord> refused = kafka.read("refused");
    ASSERT_EQ(refused.size(), 2U);
    EXPECT_TRUE(refused[0].value == large.value);
    EXPECT_EQ(refused[1].value.size(), 0U);
    EXPECT_EQ(refused[1].headers.at("tandem-offset"), "1");
    EXPECT_EQ(refused[1].headers.at("tandem-left-out"), "1020000");
}

TEST(KafkaIn, StopsAtATopicThatWasMadeAnewAndHasOutgrownItsPosition) {
    const MockKafka first({{"readings", 1}}, 1);
    const MockKafka anew({{"readings", 1}}, 1);
    TestCluster cluster({.module = PLANT, .boxes = 3});
    first.write("readings", {reading("a", 1), reading("a", 2)});
    const auto killed = bridge_readings(cluster, first, {"--name", "meters"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "meters:0") == 2; }));
    killed->signal(SIGKILL);
    anew.write("readings", {reading("b", 1), reading("a", 2), reading("b", 3)});
    EXPECT_THAT(bridge_readings(cluster, anew, {"--name", "meters"})->finish().err,
                HasSubstr("has another record at offset"));
    EXPECT_EQ(sum_over_homes(cluster, "readings"), 2);
}

// The bridge compares the record before its position, and that is the last that the new topic has deleted.
TEST(KnownBugKafkaTopic, ThatWasMadeAnewStopsTheBridgeThoughItLacksTheComparedRecord) {
    const MockKafka first({{"readings", 1}}, 1);
    const MockKafka anew({{"readings", 1}}, 1);
    TestCluster cluster({.module = PLANT, .boxes = 3});
    write_until_the_oldest_go(anew, "b");
    const auto position = static_cast<std::uint64_t>(anew.offsets_of("readings", 0).oldest);
    first.write("readings", std::vector(position, reading("a", 1)));
    const auto earlier = bridge_readings(cluster, first, {"--name", "meters"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "meters:0") == position; }));
    stop(*earlier);

    const auto bridge = bridge_readings(cluster, anew, {"--name", "meters"});
    ASSERT_FALSE(eventually([&] { return position_of(cluster, "meters:0") != position; }))
        << "it has skipped " << position << " records of the new topic";
    EXPECT_EQ(bridge->finish().status, 1);
}

TEST(KafkaIn, StopsAtATopicThatIsMadeAnewBetweenTwoFetches) {
    std::optional<MockKafka> first(MockKafka({{"readings", 1}}, 1));
    const MockKafka anew({{"readings", 1}}, 1);
    TestCluster cluster({.module = PLANT, .boxes = 3});
    first->write("readings", {reading("a", 1), reading("a", 2)});
    anew.write("readings", {reading("b", 1), reading("b", 2), reading("b", 3)});
    // A group outlasts its topic, so the bridge must not notice that the second mock lacks the group.
    const TempFolder files;
    std::ofstream(files / "settings") << "session.timeout.ms=290000\nheartbeat.interval.ms=280000\n"
                                         "enable.auto.commit=false\nreconnect.backoff.max.ms=200\n";
    const auto bridge = bridge_readings(cluster, *first, {"--name", "meters", "--config", files / "settings"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "meters:0") == 2; }));
    std::this_thread::sleep_for(1s);  // The least that it takes to delete a topic, make it and fill it.
    const std::string address = first->brokers();
    first.reset();
    const Forwarder forwarder(address, anew.brokers());
    EXPECT_THAT(bridge->finish().err, HasSubstr("has another record at offset"));
    EXPECT_EQ(sum_over_homes(cluster, "readings"), 2);
}

TEST(KafkaIn, CopiesARecordWhoseRefusalTheClusterHasForgotten) {
    const MockKafka kafka({{"readings", 1}, {"refused", 1}}, 1);
    TestCluster cluster({.module = PLANT, .boxes = 3});
    cluster.send("home/a", "Reading", reading("a", 5).value);
    kafka.write("readings", {reading("a", 1)});
    ASSERT_THAT(bridge_readings(cluster, kafka, {"--name", "meters"})->finish().err, HasSubstr("has gone back"));
    run(cluster, {"erase", "home/a"});  // It forgets the refusal, as ten minutes would.
    const auto bridge = bridge_readings(cluster, kafka, {"--name", "meters", "--refused-to", "refused"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "meters:0") == 1; }));
    const std::vector<KafkaRecord> refused = kafka.read("refused");
    ASSERT_EQ(refused.size(), 1U);
    EXPECT_THAT(refused[0].headers.at("tandem-refusal"), testing::StartsWith("perhaps:"));
}

struct KafkaWrites : testing::Test {
    KafkaWrites() { run(cluster, {"consumer", "set", "orders", "--prefix", "home/"}); }

    std::unique_ptr<Program> start(const std::string& settings = "") {
        std::ofstream(files.path() / "settings") << settings;
        return start_bridge(
            cluster, kafka,
            {"out", "--consumer", "orders", "--topic", "orders", "--config", files.path() / "settings"});
    }
    void order() { cluster.send("home/a", "Dispatch", R"({"mode":"charge"})"); }
    void write_without_acknowledging() {
        const Outcome token = cluster.tandem({"token", "create", "reader", "--role", "read", "--json"});
        const std::string secret(rest::parse_json(token.out).at("token").as_string());
        const std::vector<std::string> denied{"out", "--consumer", "orders", "--topic", "orders", "--token", secret};
        ASSERT_TRUE(eventually(
            [&] { return start_bridge(cluster, kafka, denied)->finish().status == 1 && kafka.count("orders") != 0; }));
    }
    bool is_acknowledged() { return cluster.client().get("/v1/consumers/orders").at("records") == 0; }
    std::string first_id() {
        rest::OutputReader reader(cluster.cluster_file(), {"/v1/consumers/orders/output?"});
        return reader.next(patience).value().whole_id;
    }
    // At the place of that id, and from a consumer of the same name.
    static KafkaRecord of_other_cluster(std::string id, const std::string& number) {
        char& digit_of_cluster = id.at(rest::stream_id::digits_before_issuer);
        digit_of_cluster = digit_of_cluster == '0' ? '1' : '0';
        return {"home/a", "{}", {{"tandem-id", id}, {"tandem-number", number}, {"tandem-source", "orders"}}};
    }

    MockKafka kafka{{{"orders", 1}}, 1};
    TestCluster cluster{{.module = PLANT, .boxes = 3}};
    TempFolder files;
};

TEST_F(KafkaWrites, GoOnAfterEachErrorThatKafkaCallsRetriableAndEndAtOneThatLasts) {
    const auto bridge = start("topic.metadata.refresh.interval.ms=200\n");
    for (const int code : retriable_errors) {
        answer_once(kafka, produce_request, code);
        order();
        ASSERT_TRUE(eventually([&] { return is_acknowledged(); })) << code;
    }
    EXPECT_EQ(kafka.count("orders"), std::ssize(retriable_errors));
    answer_once(kafka, produce_request, RD_KAFKA_RESP_ERR_MSG_SIZE_TOO_LARGE);
    order();
    EXPECT_THAT(bridge->finish().err, HasSubstr("too large"));
    EXPECT_FALSE(is_acknowledged());
}

TEST_F(KafkaWrites, AreNotRepeatedAfterAStopThatFindsTheQueueFull) {
    constexpr int orders = 200;
    for (int made = 0; made < orders; ++made) order();
    rd_kafka_mock_broker_set_rtt(kafka.mock(), 1, 100);
    const auto slow = start("queue.buffering.max.messages=5\n");
    ASSERT_TRUE(eventually([&] { return kafka.count("orders") != 0; }));
    stop(*slow);
    rd_kafka_mock_broker_set_rtt(kafka.mock(), 1, 0);
    const auto next = start();
    EXPECT_TRUE(eventually([&] { return is_acknowledged(); }));
    EXPECT_EQ(kafka.count("orders"), orders);
}

TEST_F(KafkaWrites, AreNotRepeatedAfterABridgeThatEndedBeforeItsAcknowledgement) {
    for (int made = 0; made < 3; ++made) order();
    ASSERT_NO_FATAL_FAILURE(write_without_acknowledging());
    const auto next = start();
    EXPECT_TRUE(eventually([&] { return is_acknowledged(); }));
    order();
    EXPECT_TRUE(eventually([&] { return is_acknowledged(); }));
    EXPECT_EQ(kafka.count("orders"), 4);
}

TEST_F(KafkaWrites, AreNotRepeatedThoughKafkaStallsWhileTheNextBridgeLooksForThem) {
    order();
    kafka.write("orders", {{"home/a", "{}", {{"tandem-id", first_id()}, {"tandem-source", "orders"}}}});
    delay_next_fetch(kafka, 6000);  // Longer than one reading may take.
    const auto next = start();
    EXPECT_TRUE(eventually([&] { return is_acknowledged(); }));
    EXPECT_EQ(kafka.count("orders"), 1);
}

TEST_F(KafkaWrites, AreNotRepeatedThoughFetchesFailWhileTheNextBridgeLooksForThemAndIsFrozen) {
    order();
    kafka.write("orders", {{"home/a", "{}", {{"tandem-id", first_id()}, {"tandem-source", "orders"}}}});
    const auto fail_next_fetch = [&](rd_kafka_resp_err_t error) {
        rd_kafka_mock_broker_push_request_error_rtts(kafka.mock(), 1, fetch_request, 1, error, 0);
    };
    // At a reading a second, they outlast the time that a frozen bridge gives its successor.
    constexpr std::size_t failures = 10;
    fail_next_fetch(RD_KAFKA_RESP_ERR_NETWORK_EXCEPTION);
    for (std::size_t more = 1; more < failures; ++more) fail_next_fetch(RD_KAFKA_RESP_ERR_REQUEST_TIMED_OUT);
    const auto next = start();
    ASSERT_TRUE(eventually([&] { return answers_left(kafka, fetch_request) < failures; }));
    next->signal(SIGSTOP);
    std::this_thread::sleep_for(1s);
    next->signal(SIGCONT);
    EXPECT_TRUE(eventually([&] { return is_acknowledged(); }));
    EXPECT_EQ(kafka.count("orders"), 1);
}

TEST_F(KafkaWrites, AreNotRepeatedFromBehindTheOlderOrForeignRecordsOfOthers) {
    order();
    ASSERT_NO_FATAL_FAILURE(write_without_acknowledging());
    constexpr std::size_t others = 4100;
    kafka.write("orders", std::vector(others, KafkaRecord{"b", "1", {{"tandem-id", "0"}, {"tandem-source", "more"}}}));
    kafka.write("orders", std::vector(others, KafkaRecord{"c", "1", {}}));
    const auto next = start();
    EXPECT_TRUE(eventually([&] { return is_acknowledged(); }));
    EXPECT_EQ(kafka.count("orders"), 1 + 2 * others);
}

TEST_F(KafkaWrites, AreNotRepeatedThoughARecoveryHasChangedTheirIds) {
    order();
    std::string id = first_id();
    id.back() = 'x';
    kafka.write("orders", {{"home/a", "{}", {{"tandem-id", id}, {"tandem-source", "orders"}}}});
    const auto next = start();
    EXPECT_TRUE(eventually([&] { return is_acknowledged(); }));
    EXPECT_EQ(kafka.count("orders"), 1);
}

TEST_F(KafkaWrites, AreNotRepeatedThoughARestoreHasChangedTheirCluster) {
    order();
    kafka.write("orders", {of_other_cluster(first_id(), "1")});
    const auto next = start();
    EXPECT_TRUE(eventually([&] { return is_acknowledged(); }));
    EXPECT_EQ(kafka.count("orders"), 1);
}

TEST_F(KafkaWrites, AreNotMistakenForAnotherClustersOfTheSameMicrosecond) {
    order();
    kafka.write("orders", {of_other_cluster(first_id(), "7")});
    const auto bridge = start();
    EXPECT_TRUE(eventually([&] { return is_acknowledged(); }));
    EXPECT_EQ(kafka.count("orders"), 2);
}

TEST_F(KafkaWrites, AreNotLeftToTheBridgeOfAnotherCluster) {
    order();
    const std::string id = first_id();
    std::int64_t others = 0;
    const auto write_later_record = [&] {
        kafka.write("orders", {of_other_cluster(fmt::format("001f{:012x}{}", ++others, id.substr(16)), "1")});
    };
    write_later_record();
    rd_kafka_mock_broker_set_rtt(kafka.mock(), 1, 20);  // So that the other writes between any two readings.
    const auto bridge = start();
    EXPECT_TRUE(eventually([&] {
        write_later_record();
        return is_acknowledged();
    }));
    EXPECT_EQ(kafka.count("orders"), others + 1);
}

TEST_F(KafkaWrites, AreLeftToItsSuccessorByABridgeThatWakesUntilThatOneEnds) {
    const auto order_and_wait = [&] {
        order();
        EXPECT_TRUE(eventually([&] { return is_acknowledged(); }));
    };
    const auto frozen = start();
    order_and_wait();
    frozen->signal(SIGSTOP);
    std::this_thread::sleep_for(1s);  // Nobody replaces a bridge sooner.
    const auto next = start();
    order_and_wait();
    frozen->signal(SIGCONT);
    order_and_wait();
    stop(*next);
    order_and_wait();
    EXPECT_EQ(kafka.count("orders"), 4);
}

using KnownBugKafkaWrites = KafkaWrites;

TEST_F(KnownBugKafkaWrites, AreNotRepeatedByABridgeThatWasFrozenWithARecordInItsQueue) {
    const auto frozen = start("retry.backoff.ms=5000\n");
    rd_kafka_mock_broker_push_request_error_rtts(kafka.mock(), 1, produce_request, 1,
                                                 RD_KAFKA_RESP_ERR_NOT_ENOUGH_REPLICAS, 0);
    order();
    ASSERT_TRUE(eventually([&] { return has_used_its_answers(kafka, produce_request); }));
    frozen->signal(SIGSTOP);
    const auto next = start();
    ASSERT_TRUE(eventually([&] { return is_acknowledged(); }));
    frozen->signal(SIGCONT);
    stop(*frozen);
    EXPECT_EQ(kafka.count("orders"), 1);
}

TEST_F(KnownBugKafkaWrites, AreNotRepeatedFromBehindTheOlderRecordsOfAnotherCluster) {
    order();
    const std::string older_id = std::string(16, '0') + first_id().substr(16);
    ASSERT_NO_FATAL_FAILURE(write_without_acknowledging());
    constexpr std::size_t others = 4100;
    kafka.write("orders", std::vector(others, of_other_cluster(older_id, "1")));
    const auto next = start();
    EXPECT_TRUE(eventually([&] { return is_acknowledged(); }));
    EXPECT_EQ(kafka.count("orders"), 1 + others);
}

TEST_F(KafkaWrites, RefuseAPartitionerThatIgnoresTheKey) {
    EXPECT_THAT(start("partitioner = random\n")->finish().err, HasSubstr("partitioner cannot be random"));
}

}  // namespace
}  // namespace tandem::support
