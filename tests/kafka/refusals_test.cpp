// Records that are refused later than they are sent, or that would be valid at a second reading.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <future>
#include <set>

#include "kafka/plant_rig.hpp"
#include "services/http_service.hpp"
#include "tools/kafka/partition_feeder.hpp"

namespace tandem::support {
namespace {

const ServiceResponse no_outcome{200, "{\"status\":\"unknown\"}\n"};

// For the requests of `kafka in`, whose methods follow from their targets and bodies.
ServiceResponse pass_on(const ServiceRequest& request, const ClusterFile& cluster) {
    rest::Request passed{.target = request.target, .body = request.body};
    if (!request.body.empty()) passed.method = "PUT";
    if (request.target == "/v1/inputs") {
        passed.method = "POST";
        passed.headers["Accept"] = "application/x-ndjson;replies=immediate";
    }
    rest::Response response = rest::Client(cluster, patience).call(passed);
    return {static_cast<int>(response.status), response.body,
            "Content-Type: " + response.headers["content-type"] + "\r\n"};
}

struct KafkaRefusals : testing::Test {
    KafkaRefusals() {
        for (const char* shop : {"shop/burnt", "shop/sound"}) cluster.send(shop, "Open", "{}");
        cluster.send("shop/burnt", "Fire", "{}");
    }

    static KafkaRecord sale(const std::string& shop, int cents) {
        return {shop, fmt::format(R"({{"cents":{}}})", cents)};
    }
    void expect_copy_of_refusal_for(const std::string& reason) {
        kafka.write("sales", {{"sound", fmt::format(R"({{"cents":1,"complaint":"{}"}})", reason)}});
        const auto bridge = start();
        ASSERT_TRUE(eventually([&] { return position_of(cluster, "tills:0") == 1; }));
        ASSERT_NE(kafka.count("bad"), 0);
        EXPECT_EQ(kafka.read("bad").at(0).headers.at("tandem-refusal"), reason);
    }
    std::unique_ptr<Program> start() { return start_with(cluster.cluster_file()); }
    std::unique_ptr<Program> start_with(const ClusterFile& access, bool copies_refusals = true) {
        save_cluster_file(access, files / "cluster.json");
        std::vector<std::string> words{tandem_program(), "--cluster", files / "cluster.json", "bridge", "kafka", "in"};
        words.insert(words.end(), {"--topic", "sales", "--to", "shop/$key", "--message", "Sale", "--name", "tills"});
        words.insert(words.end(), {"--brokers", kafka.brokers()});
        if (copies_refusals) words.insert(words.end(), {"--refused-to", "bad"});
        return std::make_unique<Program>(words);
    }
    // Calls `then` once the records so far have their answers, and a later one holds up the partition. The proxy
    // answers that one as a gateway does that has given up on a process with a full mail.
    void while_held_up(bool copies_refusals, const std::function<void(Program& bridge)>& then) {
        std::atomic<bool> is_held_up = false;
        const HttpService proxy([&, access = cluster.cluster_file()](const ServiceRequest& request) {
            if (request.body.find("shop/full") == std::string::npos) return pass_on(request, access);
            is_held_up = true;
            return no_outcome;
        });
        const auto bridge = start_with({.endpoints = {proxy.url()}, .token = "any"}, copies_refusals);
        ASSERT_NO_FATAL_FAILURE(wait_until_all_are_answered());
        kafka.write("sales", {sale("full", 1)});
        ASSERT_TRUE(eventually([&] { return is_held_up.load(); }));
        then(*bridge);
    }
    // As a bridge does that is killed before it stores a position or a mark. To it, any refusal may have expired.
    void feed_all(std::function<bool()> is_stopped, const std::function<void(kafka::PartitionFeeder&)>& then = {}) {
        kafka::InOptions options;
        options.settings = {{"bootstrap.servers", kafka.brokers()}};
        options.topic = "sales";
        options.to = "shop/$key";
        options.message = "Sale";
        options.name = "tills";
        options.refused_to = "bad";
        kafka::PatientClient client(cluster.cluster_file(), 0, std::move(is_stopped));
        const kafka::RecordFinder finder(options.settings, options.topic);
        std::vector<kafka::Record> records;
        while (std::ssize(records) < kafka.count("sales"))
            records.push_back(finder.find(0, std::ssize(records), client));
        kafka::RefusedTopic refused(options);
        kafka::PartitionFeeder feeder(options, 0, read_position_and_timeline(client, "tills:0"), client, refused,
                                      finder,
                                      /*refusals_last=*/{});
        feeder.feed(records);
        if (then) then(feeder);
    }
    std::int64_t cents_of(const std::string& shop) {
        return cluster.client().get("/v1/processes/shop/" + shop).at("state").at("cents").as_int64();
    }
    bool is_parked(const std::string& shop) { return cluster.inspect("shop/" + shop).at("parked").is_object(); }
    // It writes two more records. The second is sent only once all before it have their answers.
    void wait_until_all_are_answered() {
        for (int written = 0; written < 2; ++written) {
            const std::int64_t before = cents_of("sound");
            kafka.write("sales", {sale("sound", 1)});
            ASSERT_TRUE(eventually([&] { return cents_of("sound") == before + 1; }));
        }
    }
    std::int64_t latest_number(const std::string& producer, const std::string& shop) {
        return cluster.client()
                   .get(fmt::format("/v1/producers/{}?process=shop/{}", producer, shop))
                   .at("next")
                   .as_int64() -
               1;
    }
    std::int64_t copied_mark_of(const std::string& shop) { return latest_number("tills:0:copied", shop); }

    MockKafka kafka{{{"sales", 1}, {"bad", 1}}, 1};
    TestCluster cluster{{.module = SHOPS, .boxes = 3}};
    TempFolder files;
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
    ASSERT_TRUE(eventually([&] { return cents_of("sound") == 5 && latest_number("tills:0", "burnt") == 1; }));
    run(cluster, {"kill", "shop/burnt"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "tills:0") == 2; }));
    EXPECT_EQ(kafka.count("bad"), 0);
}

TEST_F(KafkaRefusals, AreReportedThoughTheirReasonSpeaksOfAnOperator) {
    expect_copy_of_refusal_for("the input waited at a parked process, and an operator dropped it on the floor");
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
    ASSERT_THROW(feed_all([&] { return kafka.count("bad") != 0; }), kafka::Stopped);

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
    ASSERT_NO_FATAL_FAILURE(stop(*bridge));
    run(cluster, {"erase", "shop/sound"});  // It forgets the refusal, as ten minutes would.
    run(cluster, {"resume", "shop/burnt", "--skip"});
    bridge = start();
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "tills:0") == 4; }));
    for (const KafkaRecord& record : kafka.read("bad"))
        EXPECT_EQ(record.headers.at("tandem-refusal"), "it has no worth") << record.value;
}

// The bridge's box is a proxy, which stops the bridge at its first try to store the mark, and loses that try.
TEST_F(KafkaRefusals, AreMarkedByABridgeThatIsStoppedBetweenTheCopyAndItsMark) {
    kafka.write("sales", {sale("burnt", 1), sale("sound", 0)});
    std::promise<pid_t> started;
    std::atomic<bool> is_stopped = false;
    const HttpService proxy([&, access = cluster.cluster_file()](const ServiceRequest& request) {
        if (request.body.find("tills:0:copied") != std::string::npos && !is_stopped.exchange(true)) {
            ::kill(started.get_future().get(), SIGTERM);
            return no_outcome;
        }
        return pass_on(request, access);
    });
    const auto bridge = start_with({.endpoints = {proxy.url()}, .token = "any"});
    started.set_value(bridge->pid());
    const Outcome outcome = bridge->finish();
    ASSERT_EQ(outcome.status, 0) << outcome;
    EXPECT_EQ(kafka.count("bad"), 1);
    EXPECT_EQ(copied_mark_of("sound"), 2);
}

TEST_F(KafkaRefusals, AreMarkedByTheNextBridgeIfOneIsKilledBetweenTheCopyAndItsMark) {
    kafka.write("sales", {sale("burnt", 1), sale("sound", 5), sale("sound", 0)});
    feed_all([] { return false; });
    ASSERT_EQ(kafka.count("bad"), 1);
    ASSERT_EQ(copied_mark_of("sound"), 0);
    const auto bridge = start();
    ASSERT_TRUE(eventually([&] { return copied_mark_of("sound") == 3; }));
    for (const KafkaRecord& record : kafka.read("bad")) EXPECT_EQ(record.headers.at("tandem-offset"), "2");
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

TEST_F(KafkaRefusals, AreNotSuspectedOfAParkedProcessThatWasKilledOrErased) {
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
    ASSERT_NO_FATAL_FAILURE(stop(*bridge));
    run(cluster, {"erase", "shop/killed"});  // It forgets the answer, as ten minutes would.
    run(cluster, {"resume", "shop/burnt", "--skip"});
    bridge = start();
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "tills:0") == 5; }));
    EXPECT_EQ(kafka.count("bad"), 0);
}

TEST_F(KafkaRefusals, AndSkipsAreMarkedThoughLaterRecordsWaitAtTheirProcess) {
    kafka.write("sales", {sale("burnt", 1), sale("sound", 0), sale("sound", -1), sale("sound", -2)});
    const auto bridge = start();
    ASSERT_TRUE(eventually([&] { return copied_mark_of("sound") == 2 && is_parked("sound"); }));
    run(cluster, {"resume", "shop/sound", "--skip"});
    ASSERT_TRUE(eventually([&] { return copied_mark_of("sound") == 3; }));
    EXPECT_EQ(kafka.count("bad"), 1);
}

TEST_F(KafkaRefusals, AreReportedOfAProcessThatHasParkedAgain) {
    kafka.write("sales", {sale("burnt", 1), sale("burnt", 0), sale("burnt", -1)});
    const auto bridge = start();
    ASSERT_NO_FATAL_FAILURE(wait_until_all_are_answered());
    run(cluster, {"resume", "shop/burnt", "--skip"});
    ASSERT_TRUE(eventually([&] { return kafka.count("bad") != 0; }));
    EXPECT_EQ(kafka.read("bad").at(0).headers.at("tandem-offset"), "1");
    EXPECT_TRUE(is_parked("burnt"));
}

TEST_F(KafkaRefusals, AreReportedWhileAnotherProcessHoldsUpThePartition) {
    kafka.write("sales", {sale("burnt", 0)});
    while_held_up(/*copies_refusals=*/true, [&](Program& /*bridge*/) {
        run(cluster, {"resume", "shop/burnt", "--skip"});
        ASSERT_TRUE(eventually([&] { return kafka.count("bad") != 0; }));
        EXPECT_EQ(kafka.read("bad").at(0).headers.at("tandem-refusal"), "it has no worth");
    });
}

TEST_F(KafkaRefusals, StopABridgeWithNoTopicForThemWhileThePartitionIsHeldUp) {
    kafka.write("sales", {sale("burnt", 0)});
    while_held_up(/*copies_refusals=*/false, [&](Program& bridge) {
        run(cluster, {"resume", "shop/burnt", "--skip"});
        const Outcome outcome = bridge.finish();
        EXPECT_EQ(outcome.status, 1) << outcome;
        EXPECT_THAT(outcome.err, testing::HasSubstr("it has no worth"));
    });
}

TEST_F(KafkaRefusals, AreNotSuspectedOfAProcessThatWasErasedWhileThePartitionWasHeldUp) {
    kafka.write("sales", {sale("burnt", 1)});
    while_held_up(/*copies_refusals=*/true, [&](Program& /*bridge*/) {
        run(cluster, {"erase", "shop/burnt"});
        ASSERT_TRUE(eventually([&] { return copied_mark_of("burnt") == 1; }));
    });
    const auto bridge = start();
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "tills:0") == 4; }));
    for (const KafkaRecord& record : kafka.read("bad")) EXPECT_EQ(record.key, "full");
}

TEST_F(KafkaRefusals, OfWaitingRecordsAreSuspectedByABridgeThatCouldNotAskInTime) {
    kafka.write("sales", {sale("burnt", 0), sale("burnt", 1)});
    const auto wake_too_late = [&](kafka::PartitionFeeder& feeder) {
        run(cluster, {"resume", "shop/burnt", "--skip"});
        ASSERT_TRUE(eventually([&] { return cents_of("burnt") == 1; }));
        run(cluster, {"erase", "shop/burnt"});  // It forgets the refusal, as ten minutes would.
        ASSERT_TRUE(eventually([&] {
            feeder.store_position();
            return feeder.has_stored_all();
        }));
    };
    feed_all([] { return false; }, wake_too_late);
    const std::vector<KafkaRecord> bad = kafka.read("bad");
    ASSERT_EQ(bad.size(), 1U);
    EXPECT_EQ(bad[0].headers.at("tandem-offset"), "0");
    EXPECT_THAT(bad[0].headers.at("tandem-refusal"), testing::StartsWith("perhaps:"));
}

TEST_F(KafkaRefusals, OfManyWaitingRecordsAreCopiedTogether) {
    constexpr int refused = 5000;
    kafka.write("sales", std::vector(refused, sale("burnt", 0)));
    const auto bridge = start();
    ASSERT_NO_FATAL_FAILURE(wait_until_all_are_answered());
    run(cluster, {"resume", "shop/burnt", "--skip"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "tills:0") == refused + 2; }));
    std::set<int> offsets;
    for (const KafkaRecord& record : kafka.read("bad")) offsets.insert(std::stoi(record.headers.at("tandem-offset")));
    ASSERT_EQ(offsets.size(), refused);
    EXPECT_EQ(*offsets.rbegin(), refused - 1);
}

using KnownBugKafkaRefusals = KafkaRefusals;

TEST_F(KnownBugKafkaRefusals, AreReportedOfRecordsThatWaitedWhileTheBridgeGotAnotherToken) {
    kafka.write("sales", {sale("burnt", 0), sale("burnt", 1)});
    std::unique_ptr<Program> bridge;
    for (const char* name : {"old", "new"}) {
        ClusterFile access = cluster.cluster_file();
        const std::string token = fmt::format(R"({{"name":"{}","role":"send"}})", name);
        access.token = cluster.client().ask({"POST", "/v1/tokens", token}).at("token").as_string();
        bridge.reset();
        bridge = start_with(access);
        ASSERT_NO_FATAL_FAILURE(wait_until_all_are_answered());
    }
    run(cluster, {"resume", "shop/burnt", "--skip"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "tills:0") == 6; }));
    EXPECT_NE(kafka.count("bad"), 0);
}

TEST_F(KnownBugKafkaRefusals, AreReportedThoughTheirReasonIsThatOfADroppedInput) {
    expect_copy_of_refusal_for("the input waited at a parked process, and an operator dropped it");
}

// The bridge is frozen so that it cannot fetch some of the answers while the shop is still at work.
TEST_F(KnownBugKafkaRefusals, AreReportedOfWaitingRecordsWhoseReasonsAreMoreThanTheClusterKeeps) {
    constexpr int refused = 6000;
    kafka.write("sales", std::vector(refused, sale("burnt", 1'000'000)));
    kafka.write("sales", {sale("burnt", 1)});
    const auto bridge = start();
    ASSERT_NO_FATAL_FAILURE(wait_until_all_are_answered());
    ::kill(bridge->pid(), SIGSTOP);
    run(cluster, {"resume", "shop/burnt", "--skip"});
    EXPECT_TRUE(eventually([&] { return cents_of("burnt") == 1; }));
    ::kill(bridge->pid(), SIGCONT);
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "tills:0") == refused + 3; }));
    EXPECT_GE(kafka.count("bad"), refused);
}

TEST(KnownBugKafkaRecordFinder, FetchesRecordsTogetherThatWereWrittenApart) {
    constexpr int records = 30;
    const MockKafka kafka({{"sales", 1}}, 1);
    kafka.write("sales", std::vector(records, KafkaRecord{"a", "{}"}), {{"batch.num.messages", "1"}});
    const kafka::PatientClient client({.endpoints = {"http://127.0.0.1:1"}, .token = "unused"}, 0,
                                      [] { return false; });
    const kafka::RecordFinder finder({{"bootstrap.servers", kafka.brokers()}}, "sales");
    EXPECT_EQ(finder.find_from(0, 0, records - 1, client).size(), records);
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
