// The example power plant between two topics of librdkafka's mock cluster.
#include <gmock/gmock.h>

#include <fstream>

#include "kafka/plant_rig.hpp"
#include "support/outcomes.hpp"

namespace tandem::support {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

TEST(KafkaIn, StopsAtABadRecordOrWritesItToAnotherTopic) {
    const MockKafka kafka({{"readings", 1}, {"refused", 1}});
    TestCluster cluster({.module = PLANT, .boxes = 3});
    kafka.write("readings", {reading("a", 1),
                             {"a", R"({"watt_hours":"two"})"},
                             reading("a", 3),
                             {"a", "{}}\n{\"to\":\"home/b\""},
                             reading("", 4),
                             reading("\xFF", 4),
                             reading("a", 2),
                             {"a", "{\n\"watt_hours\": 5\n}\n"}});
    const Outcome stopped = bridge_readings(cluster, kafka)->finish();
    EXPECT_EQ(stopped.status, 1);
    EXPECT_THAT(stopped.err, AllOf(HasSubstr("offset 1 of partition 0 of readings"), HasSubstr("watt_hours")));
    EXPECT_EQ(cluster.state("home/a").at("watt_hours"), 1);

    const auto bridge = bridge_readings(cluster, kafka, {"--refused-to", "refused"});
    EXPECT_TRUE(
        eventually([&] { return kafka.count("refused") == 5 && cluster.state("home/a").at("watt_hours") == 5; }));
    EXPECT_EQ(sum_over_homes(cluster, "readings"), 3);
    std::map<std::string, std::string> reasons;
    for (const KafkaRecord& record : kafka.read("refused"))
        reasons[record.headers.at("tandem-offset")] = record.headers.at("tandem-refusal");
    using testing::Pair;
    EXPECT_THAT(reasons,
                ElementsAre(Pair("1", HasSubstr("watt_hours")), Pair("3", testing::_), Pair("4", "it has no key"),
                            Pair("5", HasSubstr("UTF-8")), Pair("6", "the register has gone back")));
}

TEST(KafkaIn, StopsIfTheTopicDoesNotFitThePositionOrTheModule) {
    const MockKafka kafka({{"readings", 1}});
    TestCluster cluster({.module = PLANT, .boxes = 3});
    const auto failure = [&](const std::vector<std::string>& words) {
        const Outcome outcome = start_bridge(cluster, kafka, words)->finish();
        EXPECT_NE(outcome.status, 0);
        return outcome.err;
    };
    EXPECT_THAT(failure({"in", "--topic", "readings", "--to", "home/", "--message", "Reading"}),
                HasSubstr("single quotes"));
    EXPECT_THAT(failure({"in", "--topic", "readings", "--to", "hom/$key", "--message", "Reading"}),
                HasSubstr("no process type"));
    EXPECT_THAT(failure({"in", "--topic", "readings", "--to", "home/$key", "--message", "Receipt"}),
                HasSubstr("takes no"));
    EXPECT_THAT(failure({"out", "--topic", "readings", "--consumer", "none"}), HasSubstr("no such consumer"));
    const TempFolder files;
    std::ofstream(files.path() / "unsafe") << "acks=1\n";
    EXPECT_THAT(failure({"out", "--topic", "readings", "--consumer", "none", "--config", files.path() / "unsafe"}),
                HasSubstr("could be lost"));

    // The mock drops the oldest records of a partition that has over 5 MB.
    const KafkaRecord large{"a", std::string(500'000, ' ') + R"({"watt_hours":1})"};
    kafka.write("readings", std::vector(15, large), {{"compression.codec", "none"}});
    cluster.client().ask({"PUT", "/v1/producers/ahead:0/position", R"({"from":0,"to":100})"});
    cluster.client().ask({"PUT", "/v1/producers/behind:0/position", R"({"from":0,"to":1})"});
    const auto ahead = bridge_readings(cluster, kafka, {"--name", "ahead"});
    EXPECT_THAT(bridge_readings(cluster, kafka, {"--name", "behind"})->finish().err,
                HasSubstr("no longer has the offsets 1 to"));
    EXPECT_THAT(ahead->finish().err, HasSubstr("but that ends at 15"));
    EXPECT_EQ(sum_over_homes(cluster, "readings"), 0);
    const auto bridge = bridge_readings(cluster, kafka, {"--name", "behind", "--accept-gap"});
    EXPECT_TRUE(
        eventually([&] { return cluster.client().get("/v1/producers/behind:0/position").at("position") == 15; }));
}

// Forgetting the producer leaves the shards as a recovery does that has lost all of the partition's inputs.
TEST(KafkaIn, ReadsAgainWhenTheClusterGoesBackUnderIt) {
    const MockKafka kafka({{"readings", 1}});
    TestCluster cluster({.module = PLANT, .boxes = 3});
    const auto position = [&] { return cluster.client().get("/v1/producers/meters:0/position").at("position"); };
    kafka.write("readings", {reading("a", 1), reading("b", 1), reading("a", 2)});
    const auto bridge = bridge_readings(cluster, kafka, {"--name", "meters"});
    ASSERT_TRUE(eventually([&] { return position() == 3; }));
    run(cluster, {"kill", "home/a"});
    run(cluster, {"kill", "home/b"});
    cluster.client().ask({"DELETE", "/v1/producers/meters:0"});

    kafka.write("readings", {reading("a", 3)});
    EXPECT_TRUE(eventually([&] { return position() == 4; }));
    EXPECT_EQ(sum_over_homes(cluster, "readings"), 4);
}

TEST(KafkaIn, StoresNoPositionForInputsThatWereUndoneSinceItsLast) {
    namespace fs = std::filesystem;
    const MockKafka kafka({{"readings", 1}, {"bad", 1}});
    TestCluster cluster({.module = PLANT, .boxes = 3});
    const auto while_stopped = [&](const auto& change_folder) {
        cluster.stop_all();
        for (const BoxId box : cluster.boxes()) change_folder(cluster.data(box), cluster.data(box).concat(".older"));
        cluster.start_all();
        cluster.wait_healthy();
    };
    while_stopped(
        [](const fs::path& data, const fs::path& older) { fs::copy(data, older, fs::copy_options::recursive); });
    // The bridge stands between its inputs and its position for as long as it cannot copy the refused record.
    rd_kafka_mock_partition_set_leader(kafka.mock(), "bad", 0, -1);
    kafka.write("readings", {{"b", R"({"watt_hours":"many"})"}, reading("a", 1)});
    const auto bridge = bridge_readings(cluster, kafka, {"--name", "meters", "--refused-to", "bad"});
    ASSERT_TRUE(eventually([&] { return sum_over_homes(cluster, "readings") == 1; }));
    const auto put_back = [](const fs::path& data, const fs::path& older) {
        fs::remove_all(data);
        fs::copy(older, data, fs::copy_options::recursive);
    };
    while_stopped(put_back);
    rd_kafka_mock_partition_set_leader(kafka.mock(), "bad", 0, 1);
    EXPECT_TRUE(
        eventually([&] { return cluster.client().get("/v1/producers/meters:0/position").at("position") == 2; }));
    EXPECT_EQ(sum_over_homes(cluster, "readings"), 1);

    while_stopped(put_back);
    EXPECT_TRUE(eventually([&] { return sum_over_homes(cluster, "readings") == 1; })) << "with no new record to send";
}

TEST(KafkaOut, AcknowledgesOnlyWhatKafkaHasAndWritesNothingTwiceAfterAStop) {
    const MockKafka kafka({{"orders", 2}}, 1);
    TestCluster cluster({.module = PLANT, .boxes = 3});
    run(cluster, {"consumer", "set", "orders", "--prefix", "home/"});
    const auto backlog = [&] { return cluster.client().get("/v1/consumers/orders").at("records"); };
    const std::vector<std::string> words{"out", "--consumer", "orders", "--topic", "orders"};
    rd_kafka_mock_broker_set_down(kafka.mock(), 1);
    auto bridge = start_bridge(cluster, kafka, words);
    for (int order = 0; order < 3; ++order) cluster.send("home/a", "Dispatch", R"({"mode":"charge"})");
    std::this_thread::sleep_for(1s);
    EXPECT_EQ(backlog(), 3);
    rd_kafka_mock_broker_set_up(kafka.mock(), 1);
    EXPECT_TRUE(eventually([&] { return backlog() == 0; }));
    stop(*bridge);

    cluster.send("home/a", "Dispatch", R"({"mode":"discharge"})");
    bridge = start_bridge(cluster, kafka, words);
    EXPECT_TRUE(eventually([&] { return backlog() == 0; }));
    std::vector<std::string> written;
    for (const auto& [key, value, headers] : kafka.read("orders"))
        written.push_back(
            fmt::format("{} {} {} {}", key, headers.at("tandem-number"), headers.at("tandem-type"), value));
    EXPECT_THAT(written, ElementsAre(R"(home/a 1 Order {"mode":1,"by":"admin"})", HasSubstr("a 2"), HasSubstr("a 3"),
                                     HasSubstr(R"(a 4 Order {"mode":2)")));
}

}  // namespace
}  // namespace tandem::support
