// The bridge from Kafka into the example power plant.
#include <gmock/gmock.h>

#include "kafka/plant_rig.hpp"
#include "services/http_service.hpp"
#include "support/outcomes.hpp"
#include "tools/kafka/partition_feeder.hpp"

namespace tandem::support {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

TEST(KafkaIn, StopsAtABadRecordOrWritesItToAnotherTopic) {
    const RealKafka kafka({{"readings", 1}, {"refused", 1}});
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
    const RealKafka kafka({{"readings", 1}});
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
    EXPECT_THAT(failure({"out", "--topic", "readings", "--consumer", "none", "--config", kafka.file_with("acks=1")}),
                HasSubstr("could be lost"));

    kafka.write("readings", std::vector(15, reading("a", 1)));
    kafka.expire("readings", 6);
    cluster.client().ask(cluster.raising("ahead:0", 0, 100));
    cluster.client().ask(cluster.raising("behind:0", 0, 1));
    const auto ahead = bridge_readings(cluster, kafka, {"--name", "ahead"});
    EXPECT_THAT(bridge_readings(cluster, kafka, {"--name", "behind"})->finish().err,
                HasSubstr("no longer has the offsets 1 to"));
    EXPECT_THAT(ahead->finish().err, HasSubstr("but that ends at 15"));
    EXPECT_EQ(sum_over_homes(cluster, "readings"), 0);
    const auto bridge = bridge_readings(cluster, kafka, {"--name", "behind", "--accept-gap"});
    EXPECT_TRUE(
        eventually([&] { return cluster.client().get("/v1/producers/behind:0/position").at("position") == 15; }));
}

TEST(KafkaIn, RefusesToBeginAgainUnderAnotherDefaultName) {
    const RealKafka kafka({{"readings", 1}});
    TestCluster cluster({.module = PLANT, .boxes = 3});
    const std::string start = "kafka:" + kafka.name("readings") + ":home";
    kafka.write("readings", {reading("a", 1)});
    const auto named = start_bridge(
        cluster, kafka, {"in", "--topic", "readings", "--to", "home/all", "--message", "Reading", "--name", "all"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "all:0") == 1; }));
    stop(*named);
    EXPECT_THAT(expect_failure(*bridge_readings(cluster, kafka)), HasSubstr("another name"));

    // A bridge of 0.7.0 leaves no such note.
    const auto forget_first_reader = [&] { cluster.client().ask({"DELETE", "/v1/producers/" + start}); };
    forget_first_reader();
    const auto first =
        start_bridge(cluster, kafka, {"in", "--topic", "readings", "--to", "home/a", "--message", "Reading"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, rest::percent_encode(start + "/a:0")) == 1; }));
    stop(*first);
    forget_first_reader();
    EXPECT_THAT(expect_failure(*bridge_readings(cluster, kafka)), HasSubstr(start + "/a'"));

    kafka.write("readings", {reading("b", 1)});
    const auto second = bridge_readings(cluster, kafka, {"--name", start + "/a"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, rest::percent_encode(start + "/a:0")) == 2; }));
    EXPECT_EQ(cluster.state("home/a").at("readings"), 1);
    EXPECT_EQ(cluster.state("home/b").at("readings"), 1);
}

// Forgetting the producer leaves the shards as a recovery does that has lost all of the partition's inputs.
TEST(KafkaIn, ReadsAgainWhenTheClusterGoesBackUnderIt) {
    const RealKafka kafka({{"readings", 1}});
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
    const RealKafka kafka({{"readings", 1}});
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
    kafka.write("readings", {{"b", R"({"watt_hours":"many"})"}, reading("a", 1)});
    const auto bridge = bridge_readings(cluster, kafka, {"--name", "meters", "--refused-to", "bad"});
    ASSERT_TRUE(eventually([&] { return sum_over_homes(cluster, "readings") == 1; }));
    const auto put_back = [](const fs::path& data, const fs::path& older) {
        fs::remove_all(data);
        fs::copy(older, data, fs::copy_options::recursive);
    };
    while_stopped(put_back);
    kafka.create("bad");
    EXPECT_TRUE(
        eventually([&] { return cluster.client().get("/v1/producers/meters:0/position").at("position") == 2; }));
    EXPECT_EQ(sum_over_homes(cluster, "readings"), 1);

    while_stopped(put_back);
    EXPECT_TRUE(eventually([&] { return sum_over_homes(cluster, "readings") == 1; })) << "with no new record to send";
}

TEST(KafkaIn, StopsAtAGapInAPartitionThatHadNoRecordButLetsANewNameBeginAnywhere) {
    const RealKafka kafka({{"readings", 1}});
    TestCluster cluster({.module = PLANT, .boxes = 3});
    const auto first = bridge_readings(cluster, kafka, {"--name", "early"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "early:0:to") != 0; }));
    stop(*first);
    kafka.write("readings", std::vector(15, reading("a", 1)));
    kafka.expire("readings", 6);
    const auto late = bridge_readings(cluster, kafka, {"--name", "late"});
    EXPECT_THAT(bridge_readings(cluster, kafka, {"--name", "early"})->finish().err,
                HasSubstr("no longer has the offsets 0 to"));
    EXPECT_TRUE(eventually([&] { return position_of(cluster, "late:0") == 15; }));
}

TEST(KafkaIn, GoesOnPastAGapThatOpensWhileItRunsIfItMay) {
    const RealKafka kafka({{"readings", 1}});
    TestCluster cluster({.module = PLANT, .boxes = 3});
    kafka.write("readings", {reading("a", 1)});
    const auto bridge = bridge_readings(cluster, kafka, {"--name", "meters", "--accept-gap"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "meters:0") == 1; }));
    bridge->signal(SIGSTOP);
    kafka.write("readings", {reading("a", 2)});  // The fetch that is under way gets this one.
    std::this_thread::sleep_for(300ms);
    kafka.write("readings", std::vector(15, reading("b", 1)));
    kafka.expire("readings", 8);
    bridge->signal(SIGCONT);
    EXPECT_TRUE(eventually([&] { return position_of(cluster, "meters:0") == 17; }));
}

TEST(KafkaIn, TakesAnotherDestinationOnlyAfterAStopInGoodOrderAndThenRepeatsNothing) {
    constexpr int records = 30'000;
    const RealKafka kafka({{"readings", 1}});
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
    // The bridge passes a marker only by being told that it is at the end.
    kafka.write_transaction("readings", {reading("a", 1)});
    ASSERT_TRUE(eventually([&] { return kafka.committed_offset("meters", "readings") == 3; }));
    kafka.write("readings", std::vector(records, reading("a", 1)));
    ASSERT_TRUE(eventually([&] { return cluster.state("home/a").at("readings") != 2; }));
    stop(*again);

    kafka.write("readings", {reading("a", 1)});
    const auto changed = bridge_to("home/b");
    EXPECT_TRUE(eventually([&] { return position_of(cluster, "meters:0") == records + 4; }));
    EXPECT_EQ(sum_over_homes(cluster, "readings"), records + 3);
}

TEST(KafkaIn, CopiesALargeBadRecordOrElseSaysWhereItLies) {
    const RealKafka kafka({});
    kafka.create("readings", 1, {{"max.message.bytes", "3000000"}});
    kafka.create("refused", 1, {{"max.message.bytes", "1100000"}});
    TestCluster cluster({.module = PLANT, .boxes = 3});
    const std::string large(1'020'000, 'x');
    kafka.write("readings", {{"a", large}, {"a", large + large}});
    const std::string settings = kafka.file_with("compression.codec=none\ngroup.id=" + kafka.name("meters"));
    const auto bridge =
        bridge_readings(cluster, kafka, {"--name", "meters", "--refused-to", "refused", "--config", settings});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "meters:0") == 2; }));
    const std::vector<KafkaRecord> refused = kafka.read("refused");
    ASSERT_EQ(refused.size(), 2U);
    EXPECT_TRUE(refused[0].value == large);
    EXPECT_EQ(refused[1].value.size(), 0U);
    EXPECT_EQ(refused[1].headers.at("tandem-offset"), "1");
    EXPECT_EQ(refused[1].headers.at("tandem-left-out"), "2040000");
}

TEST(KafkaIn, ReadsThePartitionsThatItsTopicGains) {
    const RealKafka kafka({{"readings", 1}});
    TestCluster cluster({.module = PLANT, .boxes = 3});
    const auto bridge = bridge_readings(cluster, kafka, {"--name", "meters"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "meters:0:to") != 0; }));
    kafka.grow("readings", 4);
    for (int home = 0; home < 10; ++home) kafka.write("readings", {reading(std::to_string(home), 1)});
    ASSERT_NE(kafka.offsets_of("readings").end, 10);
    EXPECT_TRUE(eventually([&] { return sum_over_homes(cluster, "readings") == 10; }));
}

TEST(KafkaIn, GivesEveryRecordToEachOfTwoClustersThatRunOneCommand) {
    const RealKafka kafka({{"readings", 2}});
    TestCluster live({.module = PLANT, .boxes = 3});
    TestCluster drill({.module = PLANT, .boxes = 3});
    const std::array bridges{bridge_readings(live, kafka), bridge_readings(drill, kafka)};
    const auto write_and_await = [&](int round) {
        for (int home = 0; home < 10; ++home) kafka.write("readings", {reading(std::to_string(home), round)});
        return eventually([&] {
            return sum_over_homes(live, "readings") == 10 * round && sum_over_homes(drill, "readings") == 10 * round;
        });
    };
    ASSERT_TRUE(write_and_await(1));
    EXPECT_TRUE(write_and_await(2)) << "both have joined by now";
}

TEST(KafkaIn, RefusesAProtocolOfGroupsThatGivesAPartitionTwice) {
    const RealKafka kafka({{"readings", 1}});
    const TestCluster cluster({.module = PLANT, .boxes = 3});
    const auto bridge = bridge_readings(cluster, kafka, {"--config", kafka.file_with("group.protocol=consumer")});
    EXPECT_THAT(expect_failure(*bridge), HasSubstr("group.protocol must be classic"));
}

TEST(KafkaCutOff, LeavesItsPartitionsToABridgeThatHasACluster) {
    const RealKafka kafka({{"readings", 2}});
    TestCluster lost({.module = PLANT, .boxes = 3});
    TestCluster sound({.module = PLANT, .boxes = 3});
    const auto cut_off = bridge_readings(lost, kafka, {"--name", "meters"});  // That name is both bridges' group.
    ASSERT_TRUE(eventually([&] { return position_of(lost, "meters:1:to") != 0; }));
    const auto other = bridge_readings(sound, kafka, {"--name", "meters"});
    ASSERT_TRUE(eventually([&] { return position_of(sound, "meters:begun") != 0; }));
    lost.stop_all();
    for (int home = 0; home < 10; ++home) kafka.write("readings", {reading(std::to_string(home), 1)});
    EXPECT_TRUE(eventually([&] { return sum_over_homes(sound, "readings") == 10; }));
}

TEST(KafkaIn, TakesNoMarkerForALagOrAGap) {
    const RealKafka kafka({{"readings", 1}});
    TestCluster cluster({.module = PLANT, .boxes = 3});
    auto bridge = bridge_readings(cluster, kafka, {"--name", "meters"});
    kafka.write_transaction("readings", {reading("a", 1), reading("a", 2)});
    kafka.write_transaction("readings", {reading("a", 9)}, RealKafka::Ending::abort);
    ASSERT_TRUE(eventually([&] { return kafka.committed_offset("meters", "readings") == 5; }));
    stop(*bridge);
    kafka.expire("readings");
    kafka.write("readings", {reading("a", 3)});
    bridge = bridge_readings(cluster, kafka, {"--name", "meters"});
    EXPECT_TRUE(eventually([&] { return position_of(cluster, "meters:0") == 6; }));
    EXPECT_EQ(sum_over_homes(cluster, "readings"), 3);
}

TEST(KafkaIn, ReadsAgainIfItsInputsMeetAnotherCluster) {
    const RealKafka kafka({{"readings", 1}});
    kafka.write("readings", {{"a", "{}"}});
    const kafka::InOptions given{.topic = kafka.name("readings"), .to = "home/$key"};
    const HttpService other([](const ServiceRequest& /*request*/) {
        return ServiceResponse{410, R"({"detail":"a new cluster"})", "Content-Type: application/problem+json\r\n"};
    });
    kafka::PatientClient client({.endpoints = {other.url()}}, 0, [] { return false; });
    const kafka::RecordFinder finder(kafka.settings(), given.topic);
    const std::array records{finder.find(0, 0, client)};
    kafka::RefusedTopic refused(given);
    kafka::RefusalQueue queue(given, 0, "7", client, refused, finder);
    EXPECT_THROW(kafka::PartitionFeeder(given, 0, {.history = "7"}, client, refused, queue).feed(records),
                 kafka::WentBack);
}

}  // namespace
}  // namespace tandem::support
