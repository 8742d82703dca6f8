// The bridges when Kafka answers with errors that only a mock can be made to give.
#include <gmock/gmock.h>

#include "kafka/plant_rig.hpp"

namespace tandem::support {
namespace {

using testing::HasSubstr;

constexpr std::int16_t produce_request = 0;
constexpr std::int16_t fetch_request = 1;
// All that the guide to Kafka's protocol calls retriable, up to Kafka 2.7.
constexpr std::array retriable_errors{2,  3,  5,  6,  7,  9,  13, 14, 15, 16, 19, 20, 41,
                                      51, 56, 70, 71, 72, 74, 75, 78, 80, 83, 84, 88, 89};

void answer_once(const MockKafka& kafka, std::int16_t request, int code) {
    const auto error = static_cast<rd_kafka_resp_err_t>(code);
    rd_kafka_mock_push_request_errors_array(kafka.mock(), request, 1, &error);
}

TEST(KafkaErrors, ThatAreRetriableLetReadsGoOn) {
    TestCluster cluster({.module = PLANT, .boxes = 3});
    std::map<int, MockKafka> kafkas;
    std::vector<std::unique_ptr<Program>> bridges;
    for (const int code : retriable_errors) {
        const MockKafka& kafka = kafkas.try_emplace(code, KafkaTopics{{"readings", 1}}).first->second;
        kafka.write("readings", {reading(std::to_string(code), 1)});
        answer_once(kafka, fetch_request, code);
        bridges.push_back(bridge_readings(cluster, kafka, {"--name", std::to_string(code)}));
    }
    for (const int code : retriable_errors)
        EXPECT_TRUE(eventually([&] { return position_of(cluster, fmt::format("{}:0", code)) == 1; })) << code;
    EXPECT_EQ(sum_over_homes(cluster, "readings"), std::ssize(retriable_errors));
}

TEST(KafkaErrors, ThatAreRetriableLetWritesGoOnAndOneThatLastsEndsThem) {
    const MockKafka kafka({{"orders", 1}});
    TestCluster cluster({.module = PLANT, .boxes = 3});
    run(cluster, {"consumer", "set", "orders", "--prefix", "home/"});
    const auto is_acknowledged = [&] { return cluster.client().get("/v1/consumers/orders").at("records") == 0; };
    const std::string settings = kafka.file_with("topic.metadata.refresh.interval.ms=200");
    const auto bridge =
        start_bridge(cluster, kafka, {"out", "--consumer", "orders", "--topic", "orders", "--config", settings});
    for (const int code : retriable_errors) {
        answer_once(kafka, produce_request, code);
        cluster.send("home/a", "Dispatch", R"({"mode":"charge"})");
        ASSERT_TRUE(eventually(is_acknowledged)) << code;
    }
    EXPECT_EQ(kafka.count("orders"), std::ssize(retriable_errors));
    answer_once(kafka, produce_request, RD_KAFKA_RESP_ERR_MSG_SIZE_TOO_LARGE);
    cluster.send("home/a", "Dispatch", R"({"mode":"charge"})");
    EXPECT_THAT(expect_failure(*bridge), HasSubstr("too large"));
    EXPECT_FALSE(is_acknowledged());
}

TEST(KafkaErrors, ThatPassDoNotKeepABadRecordFromItsTopic) {
    const MockKafka kafka({{"readings", 1}, {"refused", 1}});
    TestCluster cluster({.module = PLANT, .boxes = 3});
    kafka.write("readings", {{"a", "x"}});
    answer_once(kafka, produce_request, RD_KAFKA_RESP_ERR_NETWORK_EXCEPTION);
    const auto bridge = bridge_readings(cluster, kafka, {"--name", "meters", "--refused-to", "refused"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "meters:0") == 1; }));
    EXPECT_EQ(kafka.count("refused"), 1);
}

}  // namespace
}  // namespace tandem::support
