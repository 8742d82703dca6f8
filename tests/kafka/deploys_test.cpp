// Deploys change types under the bridges. Each value must keep its meaning, or the bridge must stop.
#include <gmock/gmock.h>

#include <random>

#include "kafka/mock_registry.hpp"
#include "kafka/plant_rig.hpp"
#include "support/known_bug.hpp"
#include "tools/kafka/avro/decoder.hpp"
#include "tools/kafka/avro/registry.hpp"

namespace tandem::support {
namespace {

using testing::HasSubstr;

struct KafkaDeploys : testing::Test {
    std::unique_ptr<Program> start(std::vector<std::string> words, const std::string& cluster_file = {}) {
        words.insert(words.end(), {"--topic", "bills", "--format", "avro", "--schema-registry", registry.url(),
                                   "--config", kafka.file_with("schema.registry.basic.auth.user.info=me:secret")});
        return cluster_file.empty() ? start_bridge(cluster, kafka, words)
                                    : start_bridge(tandem_program(), cluster_file, kafka, words);
    }
    std::unique_ptr<Program> start_out(const std::string& cluster_file = {}) {
        return start({"out", "--consumer", "books"}, cluster_file);
    }
    std::unique_ptr<Program> start_in() { return start({"in", "--to", "account/$key", "--message", "Order"}); }
    void deploy(const char* module) { run(cluster, {"deploy", module, "--drop", "Order.placed"}); }

    // Its time is 1,000 of the unit.
    void write_order(std::string_view logical_type) {
        const std::string schema =
            fmt::format(R"({{"type":"record","name":"Order","fields":[{{"name":"number","type":"long"}},)"
                        R"({{"name":"placed","type":{{"type":"long","logicalType":"{}"}}}}]}})",
                        logical_type);
        if (!ids.contains(schema)) ids[schema] = registry.add("", schema);
        kafka.write("bills", {{"a", kafka::avro::frame_for(ids[schema]) + "\2\xD0\x0F"}});
    }
    std::int64_t figure(const char* name) {
        const rest::Response found = cluster.client().call({.target = "/v1/processes/account/a"});
        return found.ok() ? found.json().at("state").at(name).as_int64() : 0;
    }

    // Returns its number.
    std::int64_t expect_the_meaning_of_a_bill(const KafkaRecord& record) {
        const kafka::avro::Framed value = kafka::avro::unframe(record.value).value_or(kafka::avro::Framed{});
        const std::string schema = registry.at(value.schema_id).second;
        const boost::json::value bill = rest::parse_json(kafka::avro::Decoder(schema).to_json(value.value));
        SCOPED_TRACE(serialize(bill) + " in " + schema);
        const std::int64_t number = bill.at("number").as_int64();
        const char* const tariff = number % 2 == 0 ? "day" : "night";
        EXPECT_EQ(bill.at("at"), number * (schema.find("timestamp-millis") == std::string::npos ? 1'000'000 : 1000));
        EXPECT_EQ(bill.at("tariff"), tariff);
        EXPECT_EQ(bill.at("by_tariff"), (boost::json::object{{tariff, 1}}));
        EXPECT_EQ(bill.at("extras"), "express|paper");
        EXPECT_DOUBLE_EQ(bill.at("rate").as_double(), schema.find("double") == std::string::npos ? 0.1 : double{0.1F});
        EXPECT_EQ(record.headers.at("tandem-type"), "Bill");
        return number;
    }

    MockRegistry registry;
    std::map<std::string, std::uint32_t> ids;
    RealKafka kafka{{{"bills", 1}}};
    TestCluster cluster{{.module = BILLS_1, .boxes = 3}};
};

TEST_F(KafkaDeploys, LeaveEachRecordItsMeaningWhetherItWaitsOrNot) {
    run(cluster, {"consumer", "set", "books", "--prefix", "account/"});
    std::mt19937 dice(1);  // NOLINT(cert-msc51-cpp,cert-msc32-c)
    const std::array modules{BILLS_1, BILLS_2, BILLS_3};
    std::unique_ptr<Program> out;
    std::int64_t sent = 0;
    for (std::size_t round = 0, running = 0; round < 12; ++round) {
        for (int each = 0; each < 4; ++each)
            cluster.send(fmt::format("account/{}", dice() % 8), "Close", fmt::format(R"({{"number":{}}})", ++sent));
        running = (running + 1 + dice() % 2) % modules.size();
        ASSERT_NO_FATAL_FAILURE(deploy(modules.at(running)));
        if (round % 3 == 2) out = start_out();
        if (round % 6 == 3) out.reset();
    }
    ASSERT_TRUE(eventually([&] { return kafka.count("bills") >= sent; }));
    std::set<std::int64_t> numbers;
    for (const KafkaRecord& record : kafka.read("bills")) numbers.insert(expect_the_meaning_of_a_bill(record));
    EXPECT_EQ(std::ssize(numbers), sent);
}

// The tariffs of a bill by day, and of one by night after a deploy that renumbers them, as JSON has them.
std::vector<boost::json::value> tariffs_across_a_deploy(KafkaDeploys& rig, std::vector<std::string> flags) {
    run(rig.cluster, {"consumer", "set", "books", "--prefix", "account/"});
    flags.insert(flags.begin(), {"out", "--consumer", "books", "--topic", "bills"});
    const auto out = start_bridge(rig.cluster, rig.kafka, flags);
    rig.cluster.send("account/a", "Close", R"({"number":2})");
    EXPECT_TRUE(eventually([&] { return rig.kafka.count("bills") == 1; }));
    rig.deploy(BILLS_3);
    rig.cluster.send("account/a", "Close", R"({"number":3})");
    EXPECT_TRUE(eventually([&] { return rig.kafka.count("bills") == 2; }));
    std::vector<boost::json::value> tariffs;
    for (const KafkaRecord& record : rig.kafka.read("bills"))
        tariffs.push_back(rest::parse_json(record.value).at("tariff"));
    return tariffs;
}

TEST_F(KafkaDeploys, LeaveEnumeratorsTheirNamesInJson) {
    EXPECT_THAT(tariffs_across_a_deploy(*this, {"--enum-names"}), testing::ElementsAre("day", "night"));
}

using KnownBugKafkaDeploys = KafkaDeploys;

TEST_F(KnownBugKafkaDeploys, GiveNoNumberASecondMeaningInJson) {
    const std::vector<boost::json::value> tariffs = tariffs_across_a_deploy(*this, {});
    KNOWN_BUG(EXPECT_NE(tariffs.at(0), tariffs.at(1)));
}

TEST_F(KafkaDeploys, ThatAddATimeOfAnotherUnitStopTheBridgeThatReads) {
    const auto in = start_in();
    write_order("timestamp-millis");
    ASSERT_TRUE(eventually([&] { return figure("orders") == 1; }));
    deploy(BILLS_2);
    write_order("timestamp-millis");
    ASSERT_TRUE(eventually([&] { return figure("orders") == 2; }));
    EXPECT_EQ(figure("placed_second"), 1);
    deploy(BILLS_3);
    write_order("timestamp-millis");
    EXPECT_THAT(expect_failure(*in), HasSubstr("placed is a timestamp-millis"));
    EXPECT_EQ(figure("orders"), 2);
}

TEST_F(KafkaDeploys, CanFollowATopicToAnotherUnit) {
    deploy(BILLS_2);
    write_order("timestamp-millis");
    write_order("timestamp-micros");
    EXPECT_THAT(expect_failure(*start_in()), HasSubstr("placed is a timestamp-micros"));
    EXPECT_EQ(figure("orders"), 1);
    deploy(BILLS_3);
    const auto in = start_in();
    ASSERT_TRUE(eventually([&] { return figure("orders") == 2; }));
    EXPECT_EQ(figure("placed_second"), 0);
}

TEST_F(KafkaDeploys, ThatChangeTheUnitOfTheTimeFieldStopTheBridge) {
    deploy(BILLS_2);
    const auto in = start_bridge(
        cluster, kafka,
        {"in", "--topic", "bills", "--to", "account/$key", "--message", "Order", "--time-field", "placed"});
    kafka.write("bills", {{"a", "{}"}});
    ASSERT_TRUE(eventually([&] { return figure("orders") == 1; }));
    deploy(BILLS_3);
    kafka.write("bills", {{"a", "{}"}});
    EXPECT_THAT(expect_failure(*in), HasSubstr("--time-field"));
    EXPECT_EQ(figure("orders"), 1);
}

TEST_F(KafkaDeploys, NeedABoxThatCanNameARecordsType) {
    run(cluster, {"consumer", "set", "books", "--prefix", "account/"});
    cluster.send("account/a", "Close", R"({"number":1})");
    const HttpService earlier([](const ServiceRequest& request) {
        if (request.target.find("encoded") == std::string::npos) return ServiceResponse{503};
        return ServiceResponse{400, R"({"detail":"unknown query parameter \"encoded\""})",
                               "Content-Type: application/problem+json\r\n"};
    });
    const auto out = start_out(kafka.file_with(fmt::format(R"({{"endpoints":["{}","{}"],"token":"{}"}})", earlier.url(),
                                                           cluster.endpoint(0), cluster.cluster_file().token)));
    ASSERT_TRUE(eventually([&] { return kafka.count("bills") == 1; }));
    expect_the_meaning_of_a_bill(kafka.read("bills").at(0));
}

}  // namespace
}  // namespace tandem::support
