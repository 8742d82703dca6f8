// Records that are refused later than they are sent, or that would be valid at a second reading.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <set>

#include "kafka/plant_rig.hpp"
#include "services/http_service.hpp"
#include "tools/kafka/partition_feeder.hpp"

namespace tandem::support {
namespace {

struct KafkaRefusals : testing::Test {
    KafkaRefusals() {
        for (const char* shop : {"shop/burnt", "shop/sound"}) cluster.send(shop, "Open", "{}");
        cluster.send("shop/burnt", "Fire", "{}");
    }

    static KafkaRecord sale(const std::string& shop, int cents) {
        return {shop, fmt::format(R"({{"cents":{}}})", cents)};
    }
    std::unique_ptr<Program> start() {
        return start_bridge(cluster, kafka,
                            {"in", "--topic", "sales", "--to", "shop/$key", "--message", "Sale", "--name", "tills",
                             "--refused-to", "bad"});
    }
    [[nodiscard]] kafka::InOptions in_options() const {
        kafka::InOptions options;
        options.settings = {{"bootstrap.servers", kafka.brokers()}};
        options.topic = "sales";
        options.to = "shop/$key";
        options.message = "Sale";
        options.name = "tills";
        options.refused_to = "bad";
        return options;
    }
    std::int64_t cents_of(const std::string& shop) {
        return cluster.client().get("/v1/processes/shop/" + shop).at("state").at("cents").as_int64();
    }
    std::int64_t copied_mark_of(const std::string& shop) {
        return cluster.client().get("/v1/producers/tills:0:copied?process=shop/" + shop).at("next").as_int64() - 1;
    }

    MockKafka kafka{{{"sales", 1}, {"bad", 1}}, 1};
    TestCluster cluster{{.module = SHOPS, .boxes = 3}};
};

TEST_F(KafkaRefusals, AreReportedOfRecordsThatWaitedAtAParkedProcess) {
    kafka.write("sales", {sale("burnt", 1), sale("burnt", 0), sale("burnt", 2), sale("sound", 5)});
    const auto bridge = start();
    ASSERT_TRUE(eventually([&] { return cents_of("sound") == 5; }));
    run(cluster, {"resume", "shop/burnt", "--skip"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "tills:0") == 4; }));
    const std::vector<KafkaRecord> bad = kafka.read("bad");
    ASSERT_EQ(bad.size(), 1U);
    EXPECT_EQ(bad[0].headers.at("tandem-offset"), "1");
    EXPECT_EQ(bad[0].headers.at("tandem-refusal"), "it has no worth");
    EXPECT_EQ(cents_of("burnt"), 3);
}

TEST_F(KafkaRefusals, AreNotMadeOfRecordsThatAnOperatorHasDropped) {
    kafka.write("sales", {sale("burnt", 1), sale("sound", 5)});
    const auto bridge = start();
    ASSERT_TRUE(eventually([&] { return cents_of("sound") == 5; }));
    run(cluster, {"kill", "shop/burnt"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "tills:0") == 2; }));
    EXPECT_EQ(kafka.count("bad"), 0);
}

// The record for the parked shop keeps the position back, so the second bridge reads them all again.
TEST_F(KafkaRefusals, StandThoughTheRecordWouldBeValidWhenItIsReadAgain) {
    kafka.write("sales", {sale("burnt", 1), sale("new", 1), sale("new", 2)});
    auto bridge = start();
    ASSERT_TRUE(eventually([&] { return kafka.count("bad") >= 2; }));
    bridge.reset();
    cluster.send("shop/new", "Open", "{}");
    kafka.write("sales", {sale("new", 100)});
    bridge = start();
    ASSERT_TRUE(eventually([&] { return cents_of("new") >= 100; }));
    EXPECT_EQ(cents_of("new"), 100);
    EXPECT_GT(kafka.count("bad"), 2) << "the first bridge might have died between its blank and its copy";
}

TEST_F(KafkaRefusals, StandThoughTheBridgeEndsJustAfterItsFirstCopyOfSeveralInARow) {
    const std::vector cents{1, 2, 4};
    for (const int each : cents) kafka.write("sales", {{"sound", fmt::format(R"({{"cents":{},"tip":1}})", each)}});
    const kafka::InOptions options = in_options();
    kafka::PatientClient client(load_cluster_file(cluster.folder().path() / "cluster.json"), 0,
                                [&] { return kafka.count("bad") != 0; });
    const kafka::RecordFinder finder(options.settings, options.topic);
    std::vector<kafka::Record> records;
    while (records.size() < cents.size()) records.push_back(finder.find(0, std::ssize(records), client));
    kafka::RefusedTopic refused(options);
    kafka::PartitionFeeder feeder(options, 0, read_position_and_timeline(client, "tills:0"), client, refused, finder);
    ASSERT_THROW(feeder.feed(records), kafka::Stopped);

    run(cluster, {"deploy", SHOPS_WITH_TIPS});
    const auto bridge = start();
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "tills:0") == 3; }));
    std::set<std::size_t> copied;
    for (const KafkaRecord& record : kafka.read("bad")) copied.insert(std::stoul(record.headers.at("tandem-offset")));
    std::int64_t applied_or_copied = cents_of("sound");
    for (const std::size_t offset : copied) applied_or_copied += cents.at(offset);
    EXPECT_EQ(applied_or_copied, 7);
}

TEST_F(KafkaRefusals, ThatWereCopiedAndThenForgottenCastNoDoubtOnRecordsBehindAParkedProcess) {
    kafka.write("sales", {sale("burnt", 1), sale("sound", 5), sale("sound", 6), sale("sound", 0)});
    auto bridge = start();
    ASSERT_TRUE(eventually([&] { return kafka.count("bad") != 0; }));
    ASSERT_TRUE(eventually([&] { return copied_mark_of("sound") == 4; }));
    bridge->signal(SIGTERM);
    ASSERT_EQ(bridge->finish().status, 0);
    run(cluster, {"erase", "shop/sound"});  // It forgets the refusal, as ten minutes would.
    run(cluster, {"resume", "shop/burnt", "--skip"});
    bridge = start();
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "tills:0") == 4; }));
    for (const KafkaRecord& record : kafka.read("bad"))
        EXPECT_EQ(record.headers.at("tandem-refusal"), "it has no worth") << record.value;
}

TEST_F(KafkaRefusals, AreFoundAmongMoreWaitingRecordsThanABatchMayHave) {
    constexpr int waiting = 10'100;
    kafka.write("sales", std::vector(waiting, sale("burnt", 1)));
    kafka.write("sales", {sale("burnt", 0), sale("sound", 5)});
    const auto bridge = start();
    ASSERT_TRUE(eventually([&] { return cents_of("sound") == 5; }));
    run(cluster, {"resume", "shop/burnt", "--skip"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "tills:0") == waiting + 2; }));
    EXPECT_EQ(kafka.count("bad"), 1);
    EXPECT_EQ(cents_of("burnt"), waiting);
}

using KnownBugKafkaRefusals = KafkaRefusals;

TEST_F(KnownBugKafkaRefusals, AreNotSuspectedOfAParkedProcessThatWasKilledOrErased) {
    for (const char* shop : {"shop/killed", "shop/erased"}) {
        for (const char* message : {"Open", "Fire"}) cluster.send(shop, message, "{}");
    }
    kafka.write("sales", {sale("burnt", 1), sale("killed", 2), sale("erased", 3), sale("sound", 5)});
    auto bridge = start();
    ASSERT_TRUE(eventually([&] { return cents_of("sound") == 5; }));
    kafka.write("sales", {sale("sound", 1)});  // It is sent only once all the others have their answers.
    ASSERT_TRUE(eventually([&] { return cents_of("sound") == 6; }));
    run(cluster, {"kill", "shop/killed"});
    run(cluster, {"erase", "shop/erased"});
    bridge->signal(SIGTERM);
    ASSERT_EQ(bridge->finish().status, 0);
    run(cluster, {"erase", "shop/killed"});  // It forgets the answer, as ten minutes would.
    run(cluster, {"resume", "shop/burnt", "--skip"});
    bridge = start();
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "tills:0") == 5; }));
    EXPECT_EQ(kafka.count("bad"), 0);
}

TEST_F(KnownBugKafkaRefusals, AreReportedOfRecordsThatWaitedWhileTheBridgeGotAnotherToken) {
    kafka.write("sales", {sale("burnt", 0), sale("burnt", 1)});
    const TempFolder files;
    std::unique_ptr<Program> bridge;
    int sold = 0;
    for (const char* name : {"old", "new"}) {
        std::ifstream admins(cluster.folder().path() / "cluster.json");
        boost::json::value access = rest::parse_json(std::string(std::istreambuf_iterator<char>(admins), {}));
        const std::string token = fmt::format(R"({{"name":"{}","role":"send"}})", name);
        access.at("token") = cluster.client().ask({"POST", "/v1/tokens", token}).at("token");
        std::ofstream(files / name) << access;
        bridge.reset();
        bridge = std::make_unique<Program>(std::vector<std::string>{
            tandem_program(), "--cluster", files / name, "bridge", "kafka", "in", "--topic", "sales", "--to",
            "shop/$key", "--message", "Sale", "--name", "tills", "--refused-to", "bad", "--brokers", kafka.brokers()});
        for (const int cents : {1, 2}) {  // The second is sent only once all before it have their answers.
            kafka.write("sales", {sale("sound", cents)});
            sold += cents;
            ASSERT_TRUE(eventually([&] { return cents_of("sound") == sold; }));
        }
    }
    run(cluster, {"resume", "shop/burnt", "--skip"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "tills:0") == 6; }));
    EXPECT_NE(kafka.count("bad"), 0);
}

// A cluster can have such a record from before its upgrade.
TEST(KafkaOut, PassesOnARecordThatIsTooDeepForJson) {
    const HttpService box([](const ServiceRequest& request) {
        if (request.target.find("/output") == std::string::npos) return ServiceResponse{200, "{}"};
        const std::string record = R"({"process":"shop/a","number":1,"type":null,"body":null,"detail":"too deep"})";
        return ServiceResponse{200, "id: 1\ndata: " + record + "\n\n", "Content-Type: text/event-stream\r\n"};
    });
    const MockKafka kafka({{"surveys", 1}}, 1);
    const TempFolder files;
    std::ofstream(files / "cluster.json") << fmt::format(R"({{"endpoints":["{}"],"token":"any"}})", box.url());
    const Program bridge({tandem_program(), "--cluster", files / "cluster.json", "bridge", "kafka", "out", "--consumer",
                          "surveys", "--topic", "surveys", "--brokers", kafka.brokers()});
    ASSERT_TRUE(eventually([&] { return kafka.count("surveys") != 0; }));
    EXPECT_EQ(kafka.read("surveys").at(0).value, "null");
}

}  // namespace
}  // namespace tandem::support
