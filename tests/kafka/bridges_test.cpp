// The example power plant between two topics of librdkafka's mock cluster.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <set>

#include "kafka/plant_rig.hpp"
#include "services/http_service.hpp"
#include "support/outcomes.hpp"

namespace tandem::support {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

// It pays once for each key, and fails a third of its requests after it has paid.
struct FlakyMarket {
    std::mutex mutex;
    std::map<std::string, std::int64_t> cents_by_key;
    unsigned turn = 0;
    HttpService service{[this](const ServiceRequest& request) {
        const std::lock_guard lock(mutex);
        const std::int64_t cents = 7 * rest::parse_json(request.body).at("kilowatt_hours").as_int64();
        cents_by_key[request.key] = cents;
        return ServiceResponse{std::array{200, 503, 200, 200, 0, 200}[++turn % 6],
                               fmt::format(R"({{"cents":{}}})", cents)};
    }};

    std::int64_t total() {
        const std::lock_guard lock(mutex);
        std::int64_t sum = 0;
        for (const auto& [key, cents] : cents_by_key) sum += cents;
        return sum;
    }
};

void run(TestCluster& cluster, const std::vector<std::string>& words) {
    const Outcome outcome = cluster.tandem(words);
    ASSERT_EQ(outcome.status, 0) << outcome;
}

TEST(Plant, HasExactTotalsThroughKillsASplitADeployAndARestore) {
    constexpr std::int64_t homes = 200;
    constexpr std::int64_t step = 100;  // Watt-hours, so every tenth reading is paid for.
    const MockKafka kafka({{"readings", 4}, {"books", 3}});
    FlakyMarket market;
    const TempFolder files;
    const std::string backup = files.path() / "backup";

    // Readings flow all the time, so that every fault and the backup's cut fall among them.
    std::atomic<std::int64_t> rounds = 0;
    std::jthread meters([&](const std::stop_token& stop) {
        kafka::Writer writer(kafka::read_settings(kafka.brokers(), {}), "readings");
        while (!stop.stop_requested() || rounds % 10 != 0) {
            ++rounds;
            for (std::int64_t home = 0; home < homes; ++home) {
                const KafkaRecord record = reading(std::to_string(home), step * rounds);
                while (!writer.write(record.key, record.value, {})) writer.poll(10);
            }
            while (writer.confirmed() != writer.written()) writer.poll(10);
            std::this_thread::sleep_for(50ms);
        }
    });
    const auto bridge_books = [&](const TestCluster& cluster, const char* part) {
        return start_bridge(cluster, kafka, {"out", "--consumer", "books", "--topic", "books", "--part", part});
    };
    {
        TestCluster first({.module = PLANT});
        run(first, {"service", "set", "market", "--url", market.service.url()});
        run(first, {"consumer", "set", "books", "--prefix", "home/"});
        // One of another group reads every partition too, as a bridge does that has missed a rebalance.
        const std::string rival_settings = files.path() / "rival";
        std::ofstream(rival_settings) << "# Another group.\ngroup.id = rival\n";
        auto in = bridge_readings(first, kafka);
        auto rival = bridge_readings(first, kafka, {"--config", rival_settings});
        std::array out{bridge_books(first, "0/2"), bridge_books(first, "1/2")};
        const auto make_progress = [&] {
            const std::int64_t goal = market.total() + 7 * homes;
            ASSERT_TRUE(eventually([&] { return market.total() >= goal; }));
        };
        make_progress();
        first.kill_silently(0);
        make_progress();
        in = bridge_readings(first, kafka);
        out[0] = bridge_books(first, "0/2");
        const auto third = bridge_readings(first, kafka);
        run(first, {"split", "--to", "7"});
        first.start(0);
        make_progress();
        first.kill(1);
        run(first, {"deploy", LATER_PLANT});
        rival.reset();
        make_progress();
        run(first, {"backup", "--to", backup});
        make_progress();  // The restored cluster must not pay for these again.
    }
    meters.request_stop();
    meters.join();

    TestCluster second({.module = PLANT, .boxes = 3, .shards = 3});
    run(second, {"restore", "--from", backup});
    EXPECT_EQ(second.status().at("restore"), "held");
    run(second, {"service", "set", "market", "--url", market.service.url()});
    const auto in = bridge_readings(second, kafka);
    const std::array out{bridge_books(second, "0/2"), bridge_books(second, "1/2")};
    run(second, {"release"});
    const std::int64_t payments = homes * rounds * step / 1000;
    EXPECT_TRUE(eventually([&] { return sum_over_homes(second, "paid_cents") >= 7 * payments; }));
    EXPECT_EQ(sum_over_homes(second, "readings"), homes * rounds);
    EXPECT_EQ(sum_over_homes(second, "paid_cents"), 7 * payments);
    EXPECT_EQ(market.total(), 7 * payments);

    EXPECT_TRUE(eventually([&] { return second.client().get("/v1/consumers/books").at("records") == 0; }));
    std::set<std::pair<std::string, std::string>> booked;
    for (const KafkaRecord& record : kafka.read("books")) booked.emplace(record.key, record.value);
    EXPECT_EQ(std::ssize(booked), payments);
    in->signal(SIGTERM);
    const Outcome stopped = in->finish();
    EXPECT_EQ(stopped.status, 0) << stopped;
    EXPECT_THAT(stopped.err, AllOf(HasSubstr("Reading partition 3"), testing::Not(HasSubstr("from offset 0."))));
}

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
    bridge->signal(SIGTERM);
    EXPECT_EQ(bridge->finish().status, 0);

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
