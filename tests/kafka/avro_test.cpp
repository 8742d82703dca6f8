// Topics as companies have them. Java's Avro writes and reads the values, and the schema registry is a mock.
#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>
#include <boost/json.hpp>

#include "kafka/mock_registry.hpp"
#include "kafka/plant_rig.hpp"
#include "support/known_bug.hpp"
#include "tools/kafka/avro/decoder.hpp"
#include "tools/kafka/avro/registry.hpp"

namespace tandem::support {
namespace {

namespace json = boost::json;
using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> run_java(const std::vector<std::array<std::string, 3>>& jobs) {
    std::string input;
    for (const auto& job : jobs) input += fmt::format("{}\n", fmt::join(job, "\t"));
    const Outcome outcome =
        Program({"java", "-cp", std::string(JARS) + "/*", std::string(SOURCES) + "/JavaAvro.java"}, input).finish();
    EXPECT_EQ(outcome.status, 0) << outcome;
    std::vector<std::string> lines;
    std::istringstream printed(outcome.out);
    for (std::string line; std::getline(printed, line);) lines.push_back(line);
    return lines;
}

std::string sample_schema(std::string_view watt_hours, std::string_view more) {
    std::string schema = fmt::format(R"({{"type":"record","name":"Sample","namespace":"com.example","fields":[
        {{"name":"watt_hours","type":{}}},
        {{"name":"quality","type":{{"type":"enum","name":"Quality","symbols":["estimated","good"]}}}},
        {{"name":"price","type":{{"type":"bytes","logicalType":"decimal","precision":9,"scale":2}}}},
        {{"name":"at","type":{{"type":"long","logicalType":"timestamp-millis"}}}},
        {{"name":"day","type":{{"type":"int","logicalType":"date"}}}},
        {{"name":"amps","type":{{"type":"array","items":"int"}}}},
        {{"name":"tags","type":{{"type":"map","values":{{"type":"string","avro.java.string":"String"}}}}}}{}]}})",
                                     watt_hours, more);
    std::erase(schema, '\n');
    return schema;
}

struct KafkaAvro : testing::Test {
    std::unique_ptr<Program> start(std::vector<std::string> words, const std::string& login = "me:secret") {
        words.insert(words.end(), {"--format", "avro", "--schema-registry", registry.url(), "--config",
                                   kafka.file_with("schema.registry.basic.auth.user.info=" + login)});
        return start_bridge(cluster, kafka, words);
    }
    static std::vector<std::string> reading(const std::string& message, std::vector<std::string> more = {}) {
        more.insert(more.begin(), {"in", "--topic", "samples", "--to", "substation/$key", "--message", message});
        return more;
    }
    std::string framed(const std::string& schema, const std::string& hex) {
        return kafka::avro::frame_for(registry.add("", schema)) + boost::algorithm::unhex(hex);
    }
    json::value state_of(const std::string& key) {
        const rest::Response found = cluster.client().call({.target = "/v1/processes/substation/" + key});
        return found.ok() ? found.json().at("state")
                          : json::value{{"total", 0}, {"pinged_ms", 0}, {"is_retired", false}};
    }

    MockRegistry registry;
    RealKafka kafka{{{"samples", 1}, {"tallies", 1}, {"bad", 1}}};
    TestCluster cluster{{.module = SUBSTATIONS}};
};

TEST_F(KafkaAvro, RecordsThatJavaWroteUnderTwoSchemasAreReadByJavaAgain) {
    const std::string first = sample_schema(R"("int")", "");
    const std::string second =
        sample_schema(R"(["null","long"])", R"(,{"name":"operator_name","type":["null","string"]})"
                                            R"(,{"name":"firmware","type":"Quality"})");
    const std::string rest = R"("quality":"estimated","price":"09","at":1800000000123,"day":20833,"amps":[1,-2],)"
                             R"("tags":{"é":"ü"})";
    const auto hex =
        run_java({{"write", first, R"({"watt_hours":40,)" + rest + "}"},
                  {"write", second, R"({"watt_hours":null,"operator_name":null,"firmware":"good",)" + rest + "}"},
                  {"write", second,
                   R"({"watt_hours":{"long":2},"operator_name":{"string":"Åsa"},"firmware":"good",)" + rest + "}"},
                  {"write", R"("long")", "17"}});
    run(cluster, {"consumer", "set", "books", "--prefix", "substation/", "--types", "Tally"});
    kafka.write("samples", {{"17", framed(first, hex.at(0))}, {"17", framed(second, hex.at(1))}});
    registry.failures_to_come = 3;
    const auto in = start(reading("Sample"));
    const auto out = start({"out", "--consumer", "books", "--topic", "tallies", "--key-without", "substation/"});
    ASSERT_TRUE(eventually([&] { return kafka.count("tallies") == 2; }));
    run(cluster, {"deploy", SUBSTATIONS_WITH_NOTES});
    kafka.write("samples", {{framed(R"("long")", hex.at(3)), framed(second, hex.at(2))}});
    ASSERT_TRUE(eventually([&] { return kafka.count("tallies") == 3; }));

    std::vector<std::array<std::string, 3>> jobs;
    for (const KafkaRecord& record : kafka.read("tallies")) {
        const kafka::avro::Framed value = kafka::avro::unframe(record.value).value_or(kafka::avro::Framed{});
        const auto [subject, schema] = registry.at(value.schema_id);
        EXPECT_EQ(record.key + ' ' + subject, "17 " + kafka.name("tallies") + "-value");
        jobs.push_back({"read", schema, boost::algorithm::hex(std::string(value.value))});
    }
    jobs.push_back({"follows", jobs[2][1], jobs[0][1]});
    const std::vector<std::string> read = run_java(jobs);
    EXPECT_EQ(json::parse(read.at(0)).at("last"), json::parse(R"({"watt_hours":40,"quality":"estimated",
        "operator_name":null,"price":123.45,"at":1800000000123,"day":"2027-01-15","amps":[1,-2],"tags":{"é":"ü"}})"));
    EXPECT_EQ(json::parse(read.at(1)).at("total"), 40);
    EXPECT_THAT(read.at(2), testing::AllOf(HasSubstr(R"("total": 42)"), HasSubstr("Åsa"), HasSubstr(R"("noted")"),
                                           HasSubstr(R"({"_0": 7, "_1": true})")));
    EXPECT_EQ(read.at(3), "COMPATIBLE");
}

TEST_F(KafkaAvro, BadRecordsGoToTheirTopicAndATombstoneHasTheMeaningThatItIsGiven) {
    const std::string ping = R"({"type":"record","name":"Ping","fields":[{"name":"second","type":"long"}]})";
    const std::string renamed = R"({"type":"record","name":"Ping","fields":[{"name":"sekunde","type":"long"}]})";
    const std::int64_t before = std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
    kafka.write("samples", {{"a", "{}"},
                            {"a", kafka::avro::frame_for(99)},
                            {"a", framed(ping, "")},
                            {"a", framed(renamed, "02")},
                            {"a", framed(ping, "02")},
                            {"a", ""}});
    const auto in = start(reading("Ping", {"--refused-to", "bad", "--tombstone", "Retire", "--time-field", "at"}));
    ASSERT_TRUE(eventually([&] { return state_of("a").at("is_retired").as_bool() && kafka.count("bad") == 4; }));
    EXPECT_GE(state_of("a").at("pinged_ms").as_int64(), before);
    std::vector<std::string> reasons;
    for (const KafkaRecord& record : kafka.read("bad")) reasons.push_back(record.headers.at("tandem-refusal"));
    EXPECT_THAT(reasons, ElementsAre(HasSubstr("id of a schema"), HasSubstr("no Avro schema 99"),
                                     HasSubstr("does not fit schema"), HasSubstr("lacks the field second")));
}

TEST_F(KafkaAvro, AMistakeThatIsNoRecordsStopsTheBridge) {
    const std::string ping = R"({"type":"record","name":"Ping","fields":[)"
                             R"({"name":"second","type":["null",{"type":"long","logicalType":"timestamp-millis"}]}]})";
    kafka.write("samples", {{"a", framed(ping, "0202")}});
    const auto expect_stop = [&](const std::vector<std::string>& more, const std::string& login, const char* words) {
        EXPECT_THAT(expect_failure(*start(reading("Ping", more), login)), HasSubstr(words));
    };
    expect_stop({"--refused-to", "bad"}, "me:wrong", "401");
    expect_stop({"--time-field", "second"}, "me:secret", "counts 1 s since the epoch");
    expect_stop({"--refused-to", "bad"}, "me:secret", "second is a timestamp-millis");
    EXPECT_THAT(expect_failure(*start_bridge(cluster, kafka, reading("Ping"))), HasSubstr("--format avro"));
    EXPECT_EQ(kafka.count("bad"), 0);
}

TEST_F(KafkaAvro, AFieldThatADeployHasRemovedIsDroppedOnlyWhenAsked) {
    run(cluster, {"deploy", SUBSTATIONS_WITH_NOTES});
    run(cluster, {"consumer", "set", "books", "--prefix", "substation/"});
    cluster.send("substation/a", "Sample", "{}");
    run(cluster, {"deploy", SUBSTATIONS, "--drop", "Tally.note"});
    std::vector<std::string> words{"out", "--consumer", "books", "--topic", "tallies"};
    EXPECT_THAT(expect_failure(*start(words)), HasSubstr("field note"));
    words.emplace_back("--drop-lost-fields");
    const auto out = start(words);
    ASSERT_TRUE(eventually([&] { return kafka.count("tallies") == 1; }));
    EXPECT_EQ(registry.at(1).first, kafka.name("tallies") + "-Tally");
}

TEST_F(KafkaAvro, AFieldThatWasDroppedIsWrittenAgainOnceADeployHasBroughtItBack) {
    run(cluster, {"deploy", SUBSTATIONS_WITH_NOTES});
    run(cluster, {"consumer", "set", "books", "--prefix", "substation/"});
    cluster.send("substation/a", "Sample", "{}");
    run(cluster, {"deploy", SUBSTATIONS, "--drop", "Tally.note"});
    const auto out = start({"out", "--consumer", "books", "--topic", "tallies", "--drop-lost-fields"});
    ASSERT_TRUE(eventually([&] { return kafka.count("tallies") == 1; }));
    run(cluster, {"deploy", SUBSTATIONS_WITH_NOTES});
    cluster.send("substation/a", "Sample", "{}");
    ASSERT_TRUE(eventually([&] { return kafka.count("tallies") == 2; }));
    EXPECT_THAT(kafka.read("tallies").back().value, HasSubstr("noted"));
}

TEST_F(KafkaAvro, ARecordThatWasCopiedForItsSchemaIsNotAppliedOnceTheRegistryHasThat) {
    kafka.write("samples", {{"a", kafka::avro::frame_for(1) + "\2"}});
    const auto first = start(reading("Ping", {"--refused-to", "bad", "--name", "pings"}));
    ASSERT_TRUE(eventually([&] { return kafka.count("bad") == 1; }));
    const std::string late = R"({"to":"substation/a","type":"Retire","producer":"pings:0","seq":1,"after":0,)"
                             R"("position":0})";
    cluster.client().call({"POST", "/v1/inputs", late + '\n'});  // As a bridge that finds it valid would.
    EXPECT_FALSE(state_of("a").at("is_retired").as_bool());
}

TEST_F(KafkaAvro, AKeysSchemaIsAwaitedWhileTheRegistryLags) {
    const std::string retire = framed(R"({"type":"record","name":"Retire","fields":[]})", "");
    kafka.write("samples", {{"a", retire}, {kafka::avro::frame_for(2) + "\2b", retire}});
    const auto in = start(reading("Retire", {"--refused-to", "bad"}));
    ASSERT_TRUE(eventually([&] { return registry.misses > 1; }));  // The first is the bridge's check of its login.
    registry.add("", R"("string")");
    EXPECT_TRUE(eventually([&] { return state_of("b").at("is_retired").as_bool(); }));
    EXPECT_EQ(kafka.count("bad"), 0);
}

TEST_F(KafkaAvro, ASubjectThatAnEarlierBridgeBeganKeepsItsNames) {
    registry.refuses = [](const std::string& schema) { return schema.find("Bounds_high") != std::string::npos; };
    run(cluster, {"consumer", "set", "books", "--prefix", "substation/"});
    cluster.send("substation/a", "Bounds", "{}");
    const auto out = start({"out", "--consumer", "books", "--topic", "tallies"});
    ASSERT_TRUE(eventually([&] { return kafka.count("tallies") == 1; }));
    EXPECT_THAT(registry.at(1).second, HasSubstr(R"({"name":"high","type":"Bounds_low")"));
}

TEST_F(KafkaAvro, TheRecordsTimeReplacesThatOfItsValue) {
    const std::int64_t before = std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
    kafka.write("samples", {{"a", R"({"second":1, "at":5})"}});
    const auto in = start_bridge(cluster, kafka, reading("Ping", {"--time-field", "at"}));
    EXPECT_TRUE(eventually([&] { return state_of("a").at("pinged_ms").as_int64() >= before; }));
}

TEST_F(KafkaAvro, JsonIsAsLenientWhenAsked) {
    kafka.write("samples", {{"a", R"({"at":5,"second":null,"firmware":[1]})"}, {"a", ""}, {"b", R"({"at":6})"}});
    const auto in = start_bridge(cluster, kafka, reading("Ping", {"--lenient", "--skip-tombstones"}));
    EXPECT_TRUE(eventually([&] { return state_of("a").at("pinged_ms") == 5 && state_of("b").at("pinged_ms") == 6; }));
}

}  // namespace
}  // namespace tandem::support
