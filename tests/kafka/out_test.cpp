// The bridge to Kafka when it is stopped, killed, frozen, replaced, divided or restored.
#include <gmock/gmock.h>

#include <numeric>

#include "kafka/plant_rig.hpp"
#include "services/http_service.hpp"
#include "tools/kafka/fenced_writer.hpp"
#include "tools/kafka/lookups.hpp"

namespace tandem::support {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

void give_orders(TestCluster& cluster, int homes, int each = 1) {
    static int orders = 0;
    std::string batch;
    for (int made = 0; made < homes * each; ++made) {
        batch += fmt::format(R"({{"to":"home/{}","type":"Dispatch","body":{{"mode":1}},"producer":"p{}","seq":{}}})",
                             made % homes, orders, made / homes + 1) +
                 '\n';
    }
    ++orders;
    ASSERT_TRUE(eventually([&] {
        const std::string answers = cluster.client().call({"POST", "/v1/inputs", batch}).body;
        return std::ranges::count(answers, '\n') == homes * each && answers.find("unknown") == std::string::npos;
    }));
}

std::int64_t backlog_of(TestCluster& cluster) {
    return cluster.client().get("/v1/consumers/orders").at("records").as_int64();
}

struct KafkaWrites : testing::Test {
    KafkaWrites() { run(cluster, {"consumer", "set", "orders", "--prefix", "home/"}); }

    std::unique_ptr<Program> start_at(const TestCluster& source, std::vector<std::string> more = {}) const {
        more.insert(more.begin(), {"out", "--consumer", "orders", "--topic", "orders"});
        return start_bridge(source, kafka, more);
    }
    std::unique_ptr<Program> start(const std::string& settings = "") const {
        return start_at(cluster, {"--config", kafka.file_with(settings)});
    }
    bool is_acknowledged() {
        return eventually([&] { return backlog_of(cluster) == 0; });
    }
    // As a bridge does that is killed between its commit and its acknowledgement.
    void write_without_acknowledging(std::vector<std::string> more = {}) {
        static int tokens = 0;
        const Outcome made = cluster.tandem({"token", "create", std::to_string(++tokens), "--role", "read", "--json"});
        more.insert(more.end(), {"--token", std::string(made.json().at("token").as_string())});
        const std::int64_t before = kafka.count("orders");
        ASSERT_THAT(expect_failure(*start_at(cluster, more)), HasSubstr("needs the role send"));
        ASSERT_TRUE(eventually([&] { return kafka.count("orders") > before; }));
    }
    // Kafka tells a writer of its commit a moment before readers can see it.
    void expect_each_once_in_order(int homes, int each) {
        EXPECT_TRUE(eventually([&] { return kafka.count("orders") >= homes * each; }));
        std::map<std::string, std::vector<int>> numbers;
        for (const KafkaRecord& record : kafka.read("orders"))
            numbers[record.key].push_back(std::stoi(record.headers.at("tandem-number")));
        std::vector<int> expected(static_cast<std::size_t>(each));
        std::iota(expected.begin(), expected.end(), 1);
        EXPECT_EQ(std::ssize(numbers), homes);
        EXPECT_THAT(numbers, testing::Each(testing::Pair(testing::_, expected)));
    }
    void make_anew(int partitions, const kafka::Settings& settings = {}) const {
        kafka.remove("orders");
        kafka.create("orders", partitions, settings);
    }

    RealKafka kafka{{{"orders", 1}}};
    TestCluster cluster{{.module = PLANT, .boxes = 3}};
};

TEST_F(KafkaWrites, AreAcknowledgedOnlyOnceKafkaHasThemAndAreNotRepeatedAfterAStop) {
    auto bridge = start();
    give_orders(cluster, 1);
    ASSERT_TRUE(is_acknowledged());
    RealKafka::broker().signal(SIGSTOP);
    give_orders(cluster, 1, 2);
    std::this_thread::sleep_for(1s);
    EXPECT_EQ(backlog_of(cluster), 2);
    RealKafka::broker().signal(SIGCONT);
    EXPECT_TRUE(is_acknowledged());
    stop(*bridge);

    cluster.send("home/0", "Dispatch", R"({"mode":"discharge"})");
    bridge = start();
    expect_each_once_in_order(1, 4);
    std::vector<std::string> written;
    for (const auto& [key, value, headers] : kafka.read("orders"))
        written.push_back(fmt::format("{} {} {}", key, headers.at("tandem-type"), value));
    EXPECT_THAT(written, ElementsAre(R"(home/0 Order {"mode":1,"by":"admin"})", testing::_, testing::_,
                                     HasSubstr(R"(Order {"mode":2)")));
}

TEST_F(KafkaWrites, AreNotRepeatedAfterAStopThatFindsTheQueueFull) {
    give_orders(cluster, 1, 2000);
    const auto slow = start("queue.buffering.max.messages=5");
    ASSERT_TRUE(eventually([&] { return !kafka.read("orders", {{"isolation.level", "read_uncommitted"}}).empty(); }));
    stop(*slow);
    const auto next = start();
    EXPECT_TRUE(is_acknowledged());
    expect_each_once_in_order(1, 2000);
}

// Nothing that the next bridge needs lies in the topic, so neither other writers nor retention can hide it.
TEST_F(KafkaWrites, AreNotRepeatedAfterABridgeThatEndedBeforeItsAcknowledgement) {
    give_orders(cluster, 1, 3);
    ASSERT_NO_FATAL_FAILURE(write_without_acknowledging());
    const std::int64_t written = kafka.count("orders");
    kafka.expire("orders");
    const kafka::PatientClient waiter = kafka.waiter();
    kafka::FencedWriter stranger(kafka.settings(), kafka.name("orders"), kafka.name("stranger"), waiter);
    stranger.write(0, "other", "{}", {});
    const auto next = start();
    give_orders(cluster, 1);
    EXPECT_TRUE(is_acknowledged());
    stranger.commit("any");
    EXPECT_TRUE(eventually([&] { return written + kafka.count("orders") >= 5; }));
    EXPECT_EQ(written + kafka.count("orders"), 5);
}

TEST_F(KafkaWrites, KeepEachKeyToItsPartitionUntilTheyAreToldToUseAddedOnes) {
    const auto write_all = [&](const std::vector<std::string>& flags) {
        const auto bridge = start_at(cluster, flags);
        give_orders(cluster, 20);
        EXPECT_TRUE(is_acknowledged());
        stop(*bridge);
    };
    write_all({});
    kafka.grow("orders", 2);
    write_all({});
    EXPECT_EQ(kafka.offsets_of("orders", 1).end, 0);
    write_all({"--use-added-partitions"});
    EXPECT_TRUE(eventually([&] { return kafka.offsets_of("orders", 1).end != 0; }));
    expect_each_once_in_order(20, 3);
}

TEST_F(KafkaWrites, UseNoPartitionThatIsAddedAfterTheyWereToldTo) {
    const auto bridge = start_at(cluster, {"--use-added-partitions"});
    give_orders(cluster, 20);
    ASSERT_TRUE(is_acknowledged());
    kafka.grow("orders", 2);
    // Another writes meanwhile, so the first must take over anew.
    bridge->signal(SIGSTOP);
    const auto other = start();
    give_orders(cluster, 20);
    ASSERT_TRUE(is_acknowledged());
    stop(*other);
    bridge->signal(SIGCONT);
    give_orders(cluster, 20);
    expect_each_once_in_order(20, 3);
    EXPECT_EQ(kafka.offsets_of("orders", 1).end, 0);
}

TEST_F(KafkaWrites, GoInSmallerBatchesIfTheTopicTakesNoLargeOnes) {
    make_anew(1, {{"max.message.bytes", "20000"}});
    give_orders(cluster, 10, 500);
    const auto bridge = start("compression.codec=none\nlinger.ms=100");
    EXPECT_TRUE(is_acknowledged());
    expect_each_once_in_order(10, 500);
}

TEST_F(KafkaWrites, EndAtARecordThatIsTooLargeOnceAllBeforeItAreWritten) {
    make_anew(1, {{"max.message.bytes", "340"}});
    give_orders(cluster, 1, 3);
    std::this_thread::sleep_for(100ms);  // Records of different shards come only roughly in order.
    cluster.send("home/" + std::string(200, 'x'), "Dispatch", R"({"mode":1})");
    EXPECT_THAT(expect_failure(*start("compression.codec=none")), HasSubstr("too large"));
    expect_each_once_in_order(1, 3);
    EXPECT_NE(backlog_of(cluster), 0);
}

TEST_F(KafkaWrites, RefuseSettingsThatCouldLoseOrderOrFencing) {
    EXPECT_THAT(expect_failure(*start("partitioner = random")), HasSubstr("partitioner cannot be random"));
    EXPECT_THAT(expect_failure(*start("transactional.id=mine")), HasSubstr("transactional.id"));
}

// A cluster can have such a record from before its upgrade.
TEST_F(KafkaWrites, PassOnARecordThatIsTooDeepForJson) {
    const HttpService box([](const ServiceRequest& request) {
        if (request.target.find("/output") == std::string::npos)
            return ServiceResponse{200, R"({"prefix":"","position":0})"};
        const std::string record = R"({"process":"shop/a","number":1,"type":null,"body":null,"detail":"too deep"})";
        return ServiceResponse{200, "id: 1\ndata: " + record + "\n\n", "Content-Type: text/event-stream\r\n"};
    });
    const std::string file = kafka.file_with(fmt::format(R"({{"endpoints":["{}"],"token":"any"}})", box.url()));
    const auto bridge = start_bridge(tandem_program(), file, kafka, {"out", "--consumer", "any", "--topic", "orders"});
    ASSERT_TRUE(eventually([&] { return kafka.count("orders") != 0; }));
    EXPECT_EQ(kafka.read("orders").at(0).value, "null");
}

TEST_F(KafkaWrites, AndReadsNeedTheRightPassword) {
    kafka.create("readings");
    kafka.write("readings", {{"0", R"({"mode":1})"}});
    const auto start_both = [&](const std::string& password) {
        const std::vector<std::string> login{
            "--brokers", RealKafka::broker().address_for_logins(), "--config",
            kafka.file_with("security.protocol=sasl_plaintext\nsasl.mechanism=SCRAM-SHA-512\nsasl.username=tandem\n"
                            "sasl.password=" +
                            password)};
        std::vector<std::string> in{"in", "--topic", "readings", "--to", "home/$key", "--message", "Dispatch"};
        in.insert(in.end(), login.begin(), login.end());
        return std::array{start_bridge(cluster, kafka, in), start_at(cluster, login)};
    };
    const auto wrong = start_both("other");
    const auto right = start_both("meter");
    expect_each_once_in_order(1, 1);
    for (const auto& bridge : wrong) EXPECT_THAT(expect_failure(*bridge), HasSubstr("Authentication failure"));
}

// Several bridges, at once or in turn.
using KafkaWriters = KafkaWrites;

TEST_F(KafkaWriters, FenceOneThatWasFrozenWithRecordsInItsQueueWhichStandsByUntilItIsNeeded) {
    const auto frozen = start();
    give_orders(cluster, 1);
    ASSERT_TRUE(is_acknowledged());
    RealKafka::broker().signal(SIGSTOP);
    give_orders(cluster, 1, 3);
    std::this_thread::sleep_for(500ms);
    frozen->signal(SIGSTOP);
    RealKafka::broker().signal(SIGCONT);
    const auto next = start();
    ASSERT_TRUE(is_acknowledged());
    frozen->signal(SIGCONT);
    give_orders(cluster, 1);
    EXPECT_TRUE(is_acknowledged());
    stop(*next);
    give_orders(cluster, 1);
    EXPECT_TRUE(is_acknowledged());
    expect_each_once_in_order(1, 6);
}

// A part's stream ends if another reader's acknowledgement overtakes it. That is a race, so the box here is a mock.
TEST_F(KafkaWriters, WhoseStreamIsLeftBehindStandByIfTheyAreFencedAndOtherwiseEnd) {
    std::atomic<bool> is_left_behind = false;
    std::array<std::atomic<int>, 2> openings{};  // By the bridge's token.
    const HttpService box([&](const ServiceRequest& request) {
        if (request.target.find("/output") == std::string::npos)
            return ServiceResponse{200, R"({"prefix":"","position":0})"};
        ++openings.at(request.authorization.ends_with('1') ? 1 : 0);
        std::string events = "id: 1\n\n";
        if (is_left_behind) events += "event: refused\ndata: {\"status\":409,\"detail\":\"it fell behind\"}\n\n";
        return ServiceResponse{200, events, "Content-Type: text/event-stream\r\n"};
    });
    // The mock ends each stream at once, and a bridge opens only a few before it has taken over.
    const auto keeps_reading = [&](std::size_t token) {
        const int before = openings.at(token);
        return eventually([&] { return openings.at(token) > before + 10; });
    };
    const auto start_with = [&](std::size_t token) {
        const std::string access = fmt::format(R"({{"endpoints":["{}"],"token":"{}"}})", box.url(), token);
        auto bridge = start_bridge(tandem_program(), kafka.file_with(access), kafka,
                                   {"out", "--consumer", "any", "--topic", "orders"});
        EXPECT_TRUE(keeps_reading(token));
        return bridge;
    };
    const auto fenced = start_with(0);
    const auto latest = start_with(1);
    is_left_behind = true;
    EXPECT_THAT(expect_failure(*latest), HasSubstr("it fell behind"));
    EXPECT_TRUE(keeps_reading(0));
    stop(*fenced);
}

TEST_F(KafkaWriters, ThatAreStartedTogetherAndKilledInMidStreamWriteEachRecordOnce) {
    make_anew(3);
    std::array bridges{start(), start()};
    constexpr int rounds = 12;
    for (int round = 0; round < rounds; ++round) {
        give_orders(cluster, 20, 20);
        std::this_thread::sleep_for(round * 30ms);
        bridges.at(static_cast<std::size_t>(round % 2)) = start();
    }
    EXPECT_TRUE(is_acknowledged());
    expect_each_once_in_order(20, 20 * rounds);
}

TEST_F(KafkaWriters, OfOtherPartsRepeatNothingAndFenceTheOldOnes) {
    give_orders(cluster, 30);
    ASSERT_NO_FATAL_FAILURE(write_without_acknowledging({"--part", "0/3"}));
    const auto old = start_at(cluster, {"--part", "1/3"});
    const std::array halves{start_at(cluster, {"--part", "0/2"}), start_at(cluster, {"--part", "1/2"})};
    for (int round = 0; round < 3; ++round) {
        give_orders(cluster, 30);
        EXPECT_TRUE(is_acknowledged());
    }
    expect_each_once_in_order(30, 4);
}

TEST_F(KafkaWriters, OfTwoClustersWhoseConsumersHaveOneNameKeepApart) {
    TestCluster other({.module = PLANT, .boxes = 3});
    run(other, {"consumer", "set", "orders", "--prefix", "home/"});
    other.send("home/other", "Dispatch", R"({"mode":1})");
    give_orders(cluster, 1);
    ASSERT_NO_FATAL_FAILURE(write_without_acknowledging());
    const std::array bridges{start_at(other), start()};
    for (int round = 0; round < 2; ++round) {
        other.send("home/other", "Dispatch", R"({"mode":1})");
        EXPECT_TRUE(eventually([&] { return backlog_of(other) == 0; }));
    }
    give_orders(cluster, 1, 2);
    EXPECT_TRUE(is_acknowledged());
    expect_each_once_in_order(2, 3);
    for (const auto& bridge : bridges) {
        bridge->signal(SIGTERM);
        EXPECT_THAT(bridge->finish().err, testing::Not(HasSubstr("stands by")));
    }
}

TEST_F(KafkaWriters, OfARestoredClusterGoOnFromThoseOfTheOneThatWasBackedUp) {
    const TempFolder backup;
    give_orders(cluster, 5, 2);
    run(cluster, {"backup", "--to", backup / "b"});
    const auto first = start();
    ASSERT_TRUE(is_acknowledged());
    cluster.stop_all();

    TestCluster restored({.module = PLANT, .boxes = 3});
    run(restored, {"restore", "--from", backup / "b"});
    run(restored, {"release"});
    ASSERT_EQ(backlog_of(restored), 10);
    give_orders(restored, 5);
    const auto next = start_at(restored);
    EXPECT_TRUE(eventually([&] { return backlog_of(restored) == 0; }));
    expect_each_once_in_order(5, 3);
}

TEST_F(KafkaWriters, OfAHeldClusterWriteItsRecords) {
    const TempFolder backup;
    give_orders(cluster, 5);
    run(cluster, {"backup", "--to", backup / "b"});
    TestCluster restored({.module = PLANT, .boxes = 3});
    run(restored, {"restore", "--from", backup / "b"});
    const auto bridge = start_at(restored);
    expect_each_once_in_order(5, 1);
    stop(*bridge);
}

// The restored cluster knows neither the branch of the last note, nor its parent.
TEST_F(KafkaWriters, OfAClusterThatIsRestoredToBeforeTwoBlackoutsMarkTheirRepeatsAndMoveNoKey) {
    const TempFolder backup;
    give_orders(cluster, 20);
    run(cluster, {"backup", "--to", backup / "b"});
    for (int blackout = 0; blackout < 2; ++blackout) {
        cluster.stop_all();
        cluster.start_all();
        cluster.wait_healthy();  // A client gives up at once while no box listens.
        give_orders(cluster, 1);
    }
    const auto first = start();
    ASSERT_TRUE(is_acknowledged());
    stop(*first);
    cluster.stop_all();
    kafka.grow("orders", 2);

    TestCluster restored({.module = PLANT, .boxes = 3});
    run(restored, {"restore", "--from", backup / "b"});
    run(restored, {"release"});
    const auto next = start_at(restored);
    ASSERT_TRUE(eventually([&] { return backlog_of(restored) == 0 && kafka.count("orders") == 42; }));
    const auto is_marked = [](const KafkaRecord& record) { return record.headers.contains("tandem-perhaps-repeated"); };
    EXPECT_EQ(std::ranges::count_if(kafka.read("orders"), is_marked), 20);
    EXPECT_EQ(kafka.offsets_of("orders", 1).end, 0);
}

// Kafka also forgets a group's offsets when their topic is deleted.
TEST_F(KafkaWriters, WhoseGroupIsForgottenStopOnlyIfTheyCouldRepeatRecords) {
    const auto forget_and_give_an_order = [&] {
        make_anew(1);
        const kafka::Handle admin = kafka::make_handle(RD_KAFKA_PRODUCER, kafka::make_config({}, kafka.settings(), {}));
        const std::string topic = kafka.name("orders");
        for (const std::string& group :
             kafka::list_groups(admin, topic, "tandem:orders:" + topic + ':', kafka.waiter())) {
            EXPECT_TRUE(eventually([&] {
                return kafka::read_group_text(kafka.settings(), group, topic, kafka::Settled::no, kafka.waiter())
                    .empty();
            }));
        }
        give_orders(cluster, 1);
    };
    give_orders(cluster, 1);
    auto bridge = start();
    ASSERT_TRUE(is_acknowledged());
    stop(*bridge);
    forget_and_give_an_order();
    bridge = start();
    ASSERT_TRUE(is_acknowledged());

    bridge.reset();
    forget_and_give_an_order();
    for (int again = 0; again < 2; ++again) EXPECT_THAT(expect_failure(*start()), HasSubstr("--accept-repeats"));
    EXPECT_EQ(kafka.count("orders"), 0);
    bridge = start_at(cluster, {"--accept-repeats"});
    EXPECT_TRUE(is_acknowledged());
}

TEST_F(KafkaWriters, OutlastAKafkaThatStallsOrDiesWhileTheyLookForTheirPlace) {
    give_orders(cluster, 3, 2);
    ASSERT_NO_FATAL_FAILURE(write_without_acknowledging());
    RealKafka::broker().signal(SIGSTOP);
    const auto next = start();
    std::this_thread::sleep_for(3s);  // Its first request times out.
    RealKafka::broker().kill();
    RealKafka::broker().start();
    give_orders(cluster, 3);
    EXPECT_TRUE(is_acknowledged());
    expect_each_once_in_order(3, 3);
}

TEST_F(KafkaWriters, RepeatNothingUnmarkedAfterARecovery) {
    TestCluster large({.module = PLANT, .boxes = 7});
    run(large, {"consumer", "set", "orders", "--prefix", "home/"});
    give_orders(large, 40);
    const Outcome reader = large.tandem({"token", "create", "reader", "--role", "read", "--json"});
    ASSERT_THAT(expect_failure(*start_at(large, {"--token", std::string(reader.json().at("token").as_string())})),
                HasSubstr("needs the role send"));

    std::vector<std::string> recovery{"recover", "--yes"};
    const std::vector<BoxId> gone = large.boxes_of("home/0");
    for (const BoxId box : std::span(gone).first(3)) large.freeze(box);
    for (const BoxId box : std::span(gone).first(3)) {
        large.kill(box);
        recovery.push_back(large.name(box));
    }
    ASSERT_TRUE(eventually([&] { return large.tandem(recovery).status == 0; }));
    const auto next = start_at(large);
    large.send("home/later", "Dispatch", R"({"mode":1})");
    ASSERT_TRUE(eventually([&] {
        return backlog_of(large) == 0 && std::ranges::count(kafka.read("orders"), "home/later", &KafkaRecord::key) == 1;
    }));
    std::set<std::string> keys;
    for (const KafkaRecord& record : kafka.read("orders"))
        EXPECT_TRUE(keys.insert(record.key).second || record.headers.contains("tandem-perhaps-repeated")) << record.key;
    EXPECT_GT(keys.size(), 1U);
}

TEST_F(KafkaWriters, OfAConsumerThatWasMadeAnewLeaveNothingOut) {
    auto bridge = start();
    give_orders(cluster, 1);
    ASSERT_TRUE(is_acknowledged());
    stop(*bridge);
    run(cluster, {"consumer", "delete", "orders"});
    run(cluster, {"consumer", "set", "orders", "--prefix", "home/"});
    give_orders(cluster, 1);
    bridge = start();
    expect_each_once_in_order(1, 2);
}

}  // namespace
}  // namespace tandem::support
