// What the cluster offers to bridges and their operators: positions, parts of consumers, and narrow tokens.
#include <gmock/gmock.h>

#include <tandem/client.hpp>

#include "kafka/plant_rig.hpp"
#include "support/outcomes.hpp"
#include "support/settled.hpp"

namespace plant_client {

struct Reading {
    std::int64_t watt_hours = 0;
};
TANDEM_FIELDS(Reading, watt_hours)
struct Dispatch {};
TANDEM_FIELDS(Dispatch)
struct Knock {};
TANDEM_FIELDS(Knock)

}  // namespace plant_client

namespace tandem::support {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

struct PlantCluster : testing::Test {
    std::string token(std::vector<std::string> words) {
        words.insert(words.begin(), {"token", "create"});
        const Outcome made = cluster.tandem(words);
        EXPECT_EQ(made.status, 0) << made;
        return made.out.substr(0, made.out.find('\n'));
    }
    ClusterFile file_with(const std::string& secret) {
        ClusterFile file = cluster.client().cluster();
        file.token = secret;
        return file;
    }
    rest::Response as(const std::string& secret, const rest::Request& request) {
        return rest::Client(file_with(secret)).call(request);
    }
    rest::Request input(const std::string& type) {
        return {"POST", "/v1/processes/home/a/inputs/" + type, "{}", {{"Idempotency-Key", std::to_string(++keys)}}};
    }
    std::vector<rest::Event> read_part(const std::string& part, std::size_t count) {
        rest::OutputReader reader(cluster.client().cluster(), {"/v1/consumers/orders/output?part=" + part + "&"});
        std::vector<rest::Event> events;
        for (const Instant limit = steady_now() + patience; steady_now() < limit;) {
            const std::optional<rest::Event> event = reader.next(500ms);
            if (event) events.push_back(*event);
            if (!event && events.size() >= count && reader.openings() != 0) break;
        }
        return events;
    }
    unsigned acknowledge(const std::string& query, const rest::Event& event) {
        return cluster.client()
            .call({"POST", "/v1/consumers/orders/ack" + query, R"({"id":")" + event.whole_id + R"("})"})
            .status;
    }

    TestCluster cluster{{.module = PLANT, .boxes = 3}};
    int keys = 0;
};

TEST_F(PlantCluster, TakesAnInputThatSkipsNumbersOnlyIfItHasMissedNone) {
    support::wait_settled(cluster);
    const auto send = [&](int seq, int after, int position) {
        const std::string line = fmt::format(
            R"({{"to":"home/a","type":"Reading","body":{{"watt_hours":{0}}},"producer":"log","seq":{0},"after":{1},"position":{2}}})",
            seq, after, position);
        return std::string(cluster.client().ask({"POST", "/v1/inputs", line}).at("status").as_string());
    };
    const auto raise = [&](std::uint64_t from, std::uint64_t to) {
        return cluster.client().call(cluster.raising("log", from, to)).status;
    };
    EXPECT_EQ(send(9, 5, 0), "gap");
    EXPECT_EQ(send(5, 0, 0), "saved");
    EXPECT_EQ(send(9, 5, 0), "saved");
    EXPECT_EQ(send(5, 0, 0), "duplicate");
    EXPECT_EQ(send(20, 0, 12), "gap");
    EXPECT_EQ(cluster.client().call({"PUT", "/v1/producers/log/position", R"({"from":0,"to":12})"}).status, 428U);
    const auto note = [&](const std::string& body) {
        return cluster.client().call({"PUT", "/v1/producers/note/position", body, {{"Tandem-Timeline", ""}}}).status;
    };
    EXPECT_EQ(note(R"({"from":0,"to":1})"), 200U);
    EXPECT_EQ(note(R"({"from":1,"to":2})"), 428U);
    EXPECT_EQ(raise(3, 12), 409U);
    EXPECT_EQ(raise(0, 12), 200U);
    EXPECT_EQ(raise(0, 4), 200U);
    EXPECT_EQ(send(20, 0, 12), "saved");
    EXPECT_EQ(cluster.state("home/a").at("readings"), 3);

    const std::string other = token({"other", "--role", "send", "--prefix", "home/b"});
    EXPECT_EQ(as(other, cluster.raising("log", 0, 99)).status, 200U);
    ASSERT_EQ(cluster.tandem({"split", "--to", "6"}).status, 0);
    EXPECT_EQ(cluster.client().get("/v1/producers/log/position").at("position"), 12);
    cluster.client().ask({"DELETE", "/v1/producers/log"});
    EXPECT_EQ(cluster.client().get("/v1/producers/log/position").at("position"), 0);
}

TEST_F(PlantCluster, HoldsAnInputThatSkipsNumbersToTheRulesForAllOthers) {
    support::wait_settled(cluster);
    const auto send = [&](std::string_view producer, std::uint64_t seq) {
        const std::string line = fmt::format(
            R"({{"to":"home/a","type":"Reading","body":{{}},"producer":"{}","seq":{},"after":0}})", producer, seq);
        return std::string(cluster.client().ask({"POST", "/v1/inputs", line}).at("status").as_string());
    };
    EXPECT_EQ(send("tandem-until-1000000000-x", 7), "expired");
    EXPECT_EQ(send("log", UINT64_MAX), "refused");
    EXPECT_EQ(send("log", UINT64_MAX - 1), "saved");
    EXPECT_EQ(send("log", UINT64_MAX - 1), "duplicate");
}

TEST_F(PlantCluster, DividesAConsumerAmongReadersThatAcknowledgeApart) {
    ASSERT_EQ(cluster.tandem({"consumer", "set", "orders", "--prefix", "home/"}).status, 0);
    std::array<std::size_t, 3> counts{};
    for (int home = 0; home < 30; ++home) {
        const std::string name = fmt::format("home/{}", home);
        const std::uint64_t part = std::uint64_t{point_of(name)} * 3 >> 32U;
        if (part == 2) continue;  // That part never has a record, and so never acknowledges.
        cluster.send(name, "Dispatch", "{}");
        ++counts[part];
    }
    const std::vector<rest::Event> first = read_part("0/3", counts[0]);
    ASSERT_EQ(first.size(), counts[0]);
    EXPECT_EQ(acknowledge("", first.back()), 400U);
    EXPECT_EQ(acknowledge("?part=1/3", first.back()), 400U);
    EXPECT_EQ(acknowledge("?part=0/3", first.back()), 200U);
    ASSERT_EQ(cluster.tandem({"split", "--to", "6"}).status, 0);

    EXPECT_EQ(read_part("0/3", 0).size(), 0U);
    const std::vector<rest::Event> second = read_part("1/3", counts[1]);
    ASSERT_EQ(second.size(), counts[1]);
    EXPECT_EQ(acknowledge("?part=1/3", second.back()), 200U);
    EXPECT_EQ(cluster.client().get("/v1/consumers/orders").at("records"), 0);
    for (const std::string part : {"3/3", "1", "0/0", "-1/2", "0/5000"})
        EXPECT_EQ(cluster.client().call({.target = "/v1/consumers/orders/output?part=" + part}).status, 400U) << part;
}

TEST_F(PlantCluster, KeepsATokenToItsMessagesOrItsConsumer) {
    ASSERT_EQ(cluster.tandem({"consumer", "set", "orders", "--prefix", "home/"}).status, 0);
    ASSERT_EQ(cluster.tandem({"consumer", "set", "books", "--prefix", "home/"}).status, 0);
    const std::string meters = token({"meters", "--messages", "Reading"});
    const std::string worker = token({"worker", "--consumer", "orders"});
    EXPECT_EQ(as(meters, input("Reading")).status, 200U);
    EXPECT_THAT(as(meters, input("Dispatch")).problem(), HasSubstr("may send only Reading"));
    EXPECT_THAT(as(meters, {"POST", "/v1/inputs", R"({"to":"home/a","type":"Dispatch","producer":"p","seq":1})"}).body,
                HasSubstr("may send only Reading"));
    EXPECT_EQ(as(meters, {"PUT", "/v1/consumers/more", R"({"prefix":"home/"})"}).status, 403U);
    EXPECT_EQ(as(worker, input("Reading")).status, 403U);
    for (const char* target : {"/v1/consumers/books/output", "/v1/consumers", "/v1/outputs?prefix=home/", "/v1/states",
                               "/v1/processes/home/a", "/v1/status"})
        EXPECT_EQ(as(worker, {.target = target}).status, 403U) << target;

    const std::string ann = token({"ann", "--role", "send"});
    Client(Access{cluster.client().cluster().endpoints, ann}).call("home/a", plant_client::Reading{});
    ASSERT_EQ(as(ann, input("Dispatch")).status, 200U);
    Client of_meters(Access{cluster.client().cluster().endpoints, meters});
    of_meters.call("home/a", plant_client::Reading{1});
    EXPECT_THROW(of_meters.call("home/a", plant_client::Dispatch{}), ClientError);
    Client of_worker(Access{cluster.client().cluster().endpoints, worker});
    EXPECT_THROW(of_worker.read<plant_client::Reading>("home/a"), ClientError);

    rest::OutputReader orders(file_with(worker), {"/v1/consumers/orders/output?"});
    const rest::Event order = orders.next(patience).value_or(rest::Event{});
    EXPECT_THAT(order.data, HasSubstr(R"("by":"ann")"));
    EXPECT_EQ(as(worker, {"POST", "/v1/consumers/orders/ack", R"({"id":")" + order.whole_id + R"("})"}).status, 200U);
    EXPECT_EQ(cluster.inspect("home/a").at("records"), 1);
    EXPECT_THAT(cluster.tandem({"token", "list"}).out, AllOf(HasSubstr("sends Reading"), HasSubstr("reads orders")));
}

TEST_F(PlantCluster, EndsATokenAndItsStreamsWhenItExpires) {
    const std::string brief = token({"brief", "--expires", "4s"});
    rest::OutputReader stream(file_with(brief), "home/a", 0);
    EXPECT_THAT([&] { stream.next(patience); }, testing::ThrowsMessage<std::runtime_error>(HasSubstr("has expired")));
    EXPECT_NE(stream.openings(), 0U);
    EXPECT_EQ(as(brief, {.target = "/v1/status"}).status, 401U);
    EXPECT_THAT(cluster.tandem({"token", "list"}).out, HasSubstr("expired"));
    EXPECT_EQ(cluster.tandem({"token", "create", "x", "--expires", "90"}).status, 2);
}

// A gateway whose map is behind takes an input in the same ignorance of the module that will handle it.
TEST(Callers, ReachAModuleThatIsDeployedAfterTheInputWasTaken) {
    TestCluster cluster({.module = DOORS, .boxes = 3});
    Client client(Access{cluster.client().cluster().endpoints, cluster.client().cluster().token});
    client.send("door/a", plant_client::Knock{});
    client.flush();
    cluster.send("door/a", "Knock", "{}");
    ASSERT_EQ(cluster.tandem({"deploy", DOORS_WITH_CALLERS}).status, 0);
    std::ignore = cluster.tandem({"resume", "door/a"});
    ASSERT_TRUE(eventually([&] { return cluster.state("door/a").at("callers").as_array().size() == 2; }));
    EXPECT_EQ(cluster.state("door/a").at("callers"), rest::parse_json(R"(["admin","admin"])"));
}

TEST_F(PlantCluster, NamesEnumeratorsCallersAndDeploysAndCatchesMistypedNames) {
    cluster.send("home/a", "Dispatch", R"({"mode":2})");
    ASSERT_EQ(cluster.tandem({"deploy", LATER_PLANT}).status, 0);
    cluster.send("home/a", "Dispatch", R"({"mode":1})");
    EXPECT_THAT(cluster.tandem({"inspect", "home/a"}).out, testing::ContainsRegex("mode +charge"));
    EXPECT_EQ(cluster.state("home/a").at("mode"), 1);
    const boost::json::value schema = cluster.client().get("/v1/schema");
    EXPECT_EQ(schema.at_pointer("/structs/Home/mode"), "uint8");
    EXPECT_EQ(schema.at_pointer("/enum_fields/Home"), rest::parse_json(R"({"mode":"Mode"})"));
    EXPECT_EQ(schema.at_pointer("/enums/Mode/discharge"), 2);

    std::string story;
    EXPECT_TRUE(eventually([&] {
        story = cluster.tandem({"replay", "home/a", "--since", "1h"}).out;
        return story.find("After 2 events") != std::string::npos;
    }));
    EXPECT_THAT(story,
                testing::ContainsRegex(R"(input by admin.*"idle" -> "discharge".*a deploy switches to the module )" +
                                       std::string(schema.at("module").as_string()) + ".*#2"));
    const std::string data = cluster.data(cluster.boxes_of("home/a").front());
    EXPECT_THAT(run_tandem({"inputs", "--since", "1h", "--data", data}).out, HasSubstr(R"("mode":"discharge")"));

    EXPECT_THAT(cluster.client().call(input("Readng")).problem(),
                AllOf(HasSubstr("Dispatch"), Not(HasSubstr("Receipt"))));
    EXPECT_THAT(cluster.tandem({"export", "hom/"}).err, HasSubstr("the module has the types: home"));
    EXPECT_EQ(cluster.tandem({"export", "home/nobody"}).status, 0);
    EXPECT_THAT(cluster.tandem({"token", "create", "x", "--prefix", "hom/"}).err, HasSubstr("the types: home"));
    EXPECT_THAT(cluster.tandem({"token", "create", "x", "--messages", "Readng"}).err, HasSubstr("Readng"));
}

}  // namespace
}  // namespace tandem::support
