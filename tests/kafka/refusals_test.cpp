// Records that are refused later than they are sent, or that would be valid at a second reading.
#include <gmock/gmock.h>

#include <csignal>
#include <set>

#include "kafka/plant_rig.hpp"
#include "services/http_service.hpp"
#include "tools/kafka/partition_feeder.hpp"

namespace tandem::support {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const ServiceResponse no_outcome{200, "{\"status\":\"unknown\"}\n"};

// For the requests of `kafka in`, whose methods follow from their targets and bodies.
ServiceResponse pass_on(const ServiceRequest& request, const ClusterFile& cluster) {
    rest::Request passed{.target = request.target, .body = request.body};
    if (!request.body.empty()) passed.method = "PUT";
    rest::Client client(cluster, patience);
    // Headers are not passed on, and no cluster here goes back.
    if (passed.method == "PUT" && request.target.ends_with("/position"))
        passed.headers["Tandem-Timeline"] = client.call({.target = request.target}).headers["tandem-timeline"];
    if (request.target == "/v1/inputs" || request.target.ends_with("/ack")) passed.method = "POST";
    if (request.target == "/v1/inputs") {
        passed.headers["Accept"] = "application/x-ndjson;replies=immediate";
    }
    rest::Response response = client.call(passed);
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
        ASSERT_NO_FATAL_FAILURE(wait_for_copies(1));
        ASSERT_EQ(kafka.count("bad"), 1);
        EXPECT_EQ(kafka.read("bad").at(0).headers.at("tandem-refusal"), reason);
    }
    std::unique_ptr<Program> start() { return start_with(cluster.cluster_file()); }
    std::unique_ptr<Program> start_with(const ClusterFile& access, bool copies_refusals = true) {
        save_cluster_file(access, files / "cluster.json");
        std::vector<std::string> words{"in"};
        words.insert(words.end(), {"--topic", "sales", "--to", "shop/$key", "--message", "Sale", "--name", "tills"});
        if (copies_refusals) words.insert(words.end(), {"--refused-to", "bad"});
        return start_bridge(tandem_program(), files / "cluster.json", kafka, words);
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
    // Its box answers as one does before `tandem upgrade`.
    [[nodiscard]] HttpService box_without_queues() const {
        return HttpService([access = cluster.cluster_file()](const ServiceRequest& request) {
            if (!request.target.ends_with("/refusals")) return pass_on(request, access);
            return ServiceResponse{409, R"({"detail":"upgrade"})", "Content-Type: application/problem+json\r\n"};
        });
    }
    // As a bridge does that is killed before it stores a position.
    void feed_all(std::function<bool()> is_stopped) {
        const kafka::InOptions options{.settings = kafka.settings(),
                                       .topic = kafka.name("sales"),
                                       .to = "shop/$key",
                                       .message = "Sale",
                                       .name = "tills",
                                       .refused_to = kafka.name("bad")};
        kafka::PatientClient client(cluster.cluster_file(), 0, std::move(is_stopped));
        const kafka::RecordFinder finder(options.settings, options.topic);
        const kafka::PositionRead start = read_position_and_timeline(client, "tills:0");
        kafka::RefusedTopic refused(options);
        kafka::RefusalQueue queue(options, 0, start.history, client, refused, finder);
        queue.open(/*may_lack_some=*/false);
        kafka::PartitionFeeder(options, 0, start, client, refused, queue)
            .feed(finder.find_from(0, 0, kafka.count("sales") - 1, client));
    }
    std::size_t queued() {
        return cluster.client().get("/v1/producers/tills:0/refusals").at("refusals").as_array().size();
    }
    // Whatever the cluster had queued has been copied.
    void wait_for_copies(std::uint64_t position) {
        ASSERT_TRUE(eventually([&] { return position_of(cluster, "tills:0") == position && queued() == 0; }));
    }
    std::multiset<int> copied_offsets() {
        std::multiset<int> offsets;
        for (const KafkaRecord& record : kafka.read("bad"))
            offsets.insert(std::stoi(record.headers.at("tandem-offset")));
        return offsets;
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

    RealKafka kafka{{{"sales", 1}, {"bad", 1}}};
    TestCluster cluster{{.module = SHOPS, .boxes = 3}};
    TempFolder files;
};

TEST_F(KafkaRefusals, AreReportedThoughTheirReasonSpeaksOfAnOperator) {
    expect_copy_of_refusal_for("the input waited at a parked process, and an operator dropped it on the floor");
}

TEST_F(KafkaRefusals, AreReportedThoughTheirReasonIsThatOfADroppedInput) {
    expect_copy_of_refusal_for("the input waited at a parked process, and an operator dropped it");
}

TEST_F(KafkaRefusals, StandThoughTheRecordWouldBeValidWhenItIsReadAgain) {
    kafka.write("sales", {sale("new", 1), sale("new", 2)});
    feed_all([] { return false; });
    ASSERT_EQ(kafka.count("bad"), 2);
    cluster.send("shop/new", "Open", "{}");
    kafka.write("sales", {sale("new", 100)});
    const auto bridge = start();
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

TEST_F(KafkaRefusals, ThatTheClusterHasForgottenCastNoDoubtOnRecordsThatAreReadAgain) {
    kafka.write("sales", {sale("sound", 5), sale("sound", 6), sale("sound", 0)});
    feed_all([] { return false; });
    run(cluster, {"erase", "shop/sound"});  // It forgets the refusal, as ten minutes would.
    const auto bridge = start();
    ASSERT_NO_FATAL_FAILURE(wait_for_copies(3));
    EXPECT_THAT(copied_offsets(), ElementsAre(2));
}

TEST_F(KafkaRefusals, StopEachBridgeThatHasNoTopicForThem) {
    kafka.write("sales", {sale("sound", 0)});
    for (int tries = 0; tries < 2; ++tries) {
        EXPECT_THAT(expect_failure(*start_with(cluster.cluster_file(), /*copies_refusals=*/false)),
                    HasSubstr("it has no worth"));
    }
    const auto bridge = start();
    ASSERT_NO_FATAL_FAILURE(wait_for_copies(1));
    EXPECT_THAT(copied_offsets(), ElementsAre(0));
}

TEST_F(KafkaRefusals, AreWaitedForBeforeTheUpgrade) {
    kafka.write("sales", {sale("burnt", 0), sale("sound", 5)});
    const HttpService box = box_without_queues();
    const auto bridge = start_with({.endpoints = {box.url()}, .token = "any"});
    ASSERT_TRUE(eventually([&] { return cents_of("sound") == 5; }));
    std::this_thread::sleep_for(std::chrono::seconds(2));
    EXPECT_EQ(position_of(cluster, "tills:0"), 0U);
    run(cluster, {"resume", "shop/burnt", "--skip"});
    ASSERT_TRUE(eventually([&] { return position_of(cluster, "tills:0") == 2; }));
    EXPECT_THAT(copied_offsets(), ElementsAre(0));
}

TEST_F(KafkaRefusals, AreSuspectedOfRecordsThatWereSentBeforeTheUpgradeAndAreForgotten) {
    kafka.write("sales", {sale("sound", 0)});
    const HttpService box = box_without_queues();
    ASSERT_THAT(expect_failure(*start_with({.endpoints = {box.url()}, .token = "any"}, /*copies_refusals=*/false)),
                HasSubstr("it has no worth"));
    run(cluster, {"erase", "shop/sound"});  // It forgets the refusal, as ten minutes would.
    const auto bridge = start();
    ASSERT_NO_FATAL_FAILURE(wait_for_copies(1));
    const std::vector<KafkaRecord> bad = kafka.read("bad");
    ASSERT_EQ(bad.size(), 1U);
    EXPECT_THAT(bad[0].headers.at("tandem-refusal"), testing::StartsWith("perhaps:"));
}

TEST_F(KafkaRefusals, AreFetchedTogetherThoughTheirRecordsWereWrittenApart) {
    constexpr int records = 30;
    kafka.write("sales", std::vector(records, KafkaRecord{"a", std::string(10'000, ' ')}),
                {{"batch.num.messages", "1"}, {"compression.codec", "none"}});
    const kafka::RecordFinder finder(kafka.settings(), kafka.name("sales"));
    EXPECT_EQ(finder.find_from(0, 0, records - 1, kafka.waiter()).size(), records);
}

// Of records that have waited at a parked process.
using KafkaLateRefusals = KafkaRefusals;

TEST_F(KafkaLateRefusals, AreReportedThoughTheyCameWhileNoBridgeRan) {
    kafka.write("sales", {sale("burnt", 1), sale("burnt", 0), sale("burnt", 2), sale("sound", 5)});
    auto bridge = start();
    ASSERT_NO_FATAL_FAILURE(wait_for_copies(4));
    ASSERT_NO_FATAL_FAILURE(stop(*bridge));
    run(cluster, {"resume", "shop/burnt", "--skip"});
    ASSERT_TRUE(eventually([&] { return cents_of("burnt") == 3; }));
    bridge = start();
    ASSERT_NO_FATAL_FAILURE(wait_for_copies(4));
    const std::vector<KafkaRecord> bad = kafka.read("bad");
    ASSERT_EQ(bad.size(), 1U);
    EXPECT_EQ(bad[0].key, "burnt");
    EXPECT_EQ(bad[0].headers.at("tandem-offset"), "1");
    EXPECT_EQ(bad[0].headers.at("tandem-refusal"), "it has no worth");
}

TEST_F(KafkaLateRefusals, AreRebuiltIfKafkaHasDeletedTheirRecords) {
    kafka.write("sales", {{"burnt", R"({"cents":7,"complaint":"stale"})"}});
    const auto bridge = start();
    ASSERT_NO_FATAL_FAILURE(wait_for_copies(1));
    kafka.expire("sales");
    run(cluster, {"resume", "shop/burnt", "--skip"});
    ASSERT_TRUE(eventually([&] { return kafka.count("bad") != 0; }));
    const KafkaRecord copy = kafka.read("bad").at(0);
    EXPECT_EQ(copy.key, "shop/burnt");
    EXPECT_EQ(copy.value, R"({"cents":7,"complaint":"stale"})");
    EXPECT_EQ(copy.headers.at("tandem-rebuilt"), "true");
}

TEST_F(KafkaLateRefusals, AreNotMadeOfRecordsThatWereSkippedKilledOrErased) {
    for (const char* shop : {"shop/killed", "shop/erased"}) {
        for (const char* message : {"Open", "Fire"}) cluster.send(shop, message, "{}");
    }
    kafka.write("sales", {sale("killed", 2), sale("erased", 3), sale("sound", -1), sale("sound", 0)});
    feed_all([] { return false; });
    run(cluster, {"kill", "shop/killed"});
    run(cluster, {"erase", "shop/erased"});
    run(cluster, {"resume", "shop/sound", "--skip"});
    ASSERT_TRUE(eventually([&] { return queued() == 3; }));
    const auto bridge = start();
    ASSERT_NO_FATAL_FAILURE(wait_for_copies(4));
    EXPECT_THAT(copied_offsets(), ElementsAre(3));
}

TEST_F(KafkaLateRefusals, AreFoundAmongMoreWaitingRecordsThanABatchMayHave) {
    constexpr int waiting = 10'100;
    kafka.write("sales", std::vector(waiting, sale("burnt", 1)));
    kafka.write("sales", {sale("burnt", 0), sale("sound", 5)});
    const auto bridge = start();
    ASSERT_TRUE(eventually([&] { return cents_of("sound") == 5; }));
    run(cluster, {"resume", "shop/burnt", "--skip"});
    ASSERT_TRUE(eventually([&] { return kafka.count("bad") != 0; }));
    EXPECT_THAT(copied_offsets(), ElementsAre(waiting));
    EXPECT_EQ(cents_of("burnt"), waiting);
}

TEST_F(KafkaLateRefusals, AreReportedOfAProcessThatHasParkedAgain) {
    kafka.write("sales", {sale("burnt", 1), sale("burnt", 0), sale("burnt", -1)});
    const auto bridge = start();
    ASSERT_NO_FATAL_FAILURE(wait_until_all_are_answered());
    run(cluster, {"resume", "shop/burnt", "--skip"});
    ASSERT_TRUE(eventually([&] { return kafka.count("bad") != 0; }));
    EXPECT_EQ(kafka.read("bad").at(0).headers.at("tandem-offset"), "1");
    EXPECT_TRUE(is_parked("burnt"));
}

TEST_F(KafkaLateRefusals, AreReportedWhileAnotherProcessHoldsUpThePartition) {
    kafka.write("sales", {sale("burnt", 0)});
    while_held_up(/*copies_refusals=*/true, [&](Program& /*bridge*/) {
        run(cluster, {"resume", "shop/burnt", "--skip"});
        ASSERT_TRUE(eventually([&] { return kafka.count("bad") != 0; }));
        EXPECT_EQ(kafka.read("bad").at(0).headers.at("tandem-refusal"), "it has no worth");
    });
}

TEST_F(KafkaLateRefusals, StopABridgeWithNoTopicForThemWhileThePartitionIsHeldUp) {
    kafka.write("sales", {sale("burnt", 0)});
    while_held_up(/*copies_refusals=*/false, [&](Program& bridge) {
        run(cluster, {"resume", "shop/burnt", "--skip"});
        const Outcome outcome = bridge.finish();
        EXPECT_EQ(outcome.status, 1) << outcome;
        EXPECT_THAT(outcome.err, HasSubstr("it has no worth"));
    });
}

// The bridge is frozen so that it cannot fetch some of them while the shop is still at work.
TEST_F(KafkaLateRefusals, AreReportedThoughTheirReasonsAreMoreThanAProcessKeepsForRepeats) {
    constexpr int refused = 6000;
    kafka.write("sales", std::vector(refused, sale("burnt", 1'000'000)));
    kafka.write("sales", {sale("burnt", 1)});
    const auto bridge = start();
    ASSERT_NO_FATAL_FAILURE(wait_until_all_are_answered());
    bridge->signal(SIGSTOP);
    run(cluster, {"resume", "shop/burnt", "--skip"});
    EXPECT_TRUE(eventually([&] { return cents_of("burnt") == 1; }));
    bridge->signal(SIGCONT);
    ASSERT_NO_FATAL_FAILURE(wait_for_copies(refused + 3));
    const std::multiset<int> offsets = copied_offsets();
    EXPECT_EQ(std::set(offsets.begin(), offsets.end()).size(), refused);
    EXPECT_EQ(*offsets.rbegin(), refused - 1);
}

TEST_F(KafkaLateRefusals, StayWithTheirOwnerWhenABridgeGetsAnotherToken) {
    const auto access_of = [&](const std::string& token) {
        ClusterFile access = cluster.cluster_file();
        access.token = cluster.client().ask({"POST", "/v1/tokens", token}).at("token").as_string();
        return access;
    };
    kafka.write("sales", {sale("burnt", 0), sale("burnt", 1)});
    auto bridge = start_with(access_of(R"({"name":"old","role":"send"})"));
    ASSERT_NO_FATAL_FAILURE(wait_until_all_are_answered());
    ASSERT_NO_FATAL_FAILURE(stop(*bridge));
    run(cluster, {"resume", "shop/burnt", "--skip"});
    EXPECT_THAT(expect_failure(*start_with(access_of(R"({"name":"other","role":"send"})"))), HasSubstr("token"));
    bridge = start_with(access_of(R"({"name":"new","role":"send","as":"old"})"));
    ASSERT_TRUE(eventually([&] { return kafka.count("bad") != 0; }));
    EXPECT_THAT(copied_offsets(), ElementsAre(0));
}

}  // namespace
}  // namespace tandem::support
