#include <future>

#include "base/os/file.hpp"
#include "fixture.hpp"

namespace tandem {
namespace {

using testing::HasSubstr;

struct Admin : GatewayTest {
    using GatewayTest::GatewayTest;

    // Adds one to each of enough processes to reach every shard, and returns the totals that they reply with.
    std::set<std::int64_t> add_one_everywhere(std::uint64_t seq) {
        std::set<std::int64_t> totals;
        for (int key = 0; key < 100; ++key) {
            totals.insert(add(seq, R"({"amount":1})", std::to_string(key)).json().at("reply").at("total").as_int64());
        }
        return totals;
    }
    [[nodiscard]] rest::Response deploy(const char* module, BoxId box = 0) const {
        return cluster.call(box, {"POST", "/v1/deploy", os::read_file(module)});
    }
};

struct AdminOfFive : Admin {
    AdminOfFive() : Admin(5) {}
};

TEST_F(Admin, ListingPagesThroughEveryProcessOnceEvenIfOneShardHasMost) {
    std::vector<std::string> names;
    std::string batch;
    for (int key = 0; key < 300; ++key) {
        const std::string text = fmt::format("{}{:03}", key < 100 ? "" : "{group}", key);
        names.push_back("tally/" + text);
        batch += line(text, 1) + "\n";
    }
    ASSERT_TRUE(call("POST", "/v1/inputs", batch + line("042", 2)).ok());

    std::vector<std::string> listed;
    for (std::string after;;) {
        const auto page = get("/v1/processes?limit=50&after=" + rest::percent_encode(after)).json().as_object();
        EXPECT_EQ(page.at("total"), 300);
        for (const auto& process : page.at("processes").as_array()) listed.emplace_back(process.at("name").as_string());
        if (!page.contains("next")) break;
        after = page.at("next").as_string();
    }
    EXPECT_EQ(listed, names);
    EXPECT_EQ(get("/v1/processes?prefix=tally/01").json().at("total"), 10);
    EXPECT_EQ(get("/v1/processes?sort=events&limit=1").json().at_pointer("/processes/0/name"), "tally/042");
}

TEST_F(Admin, AParkedProcessIsShownResumedAndKilled) {
    cluster.send("tally/a", "Throw", "{}");
    cluster.send("tally/a", "Add", R"({"amount":5})");
    EXPECT_THAT(std::string(cluster.inspect("tally/a").at_pointer("/parked/reason").as_string()),
                HasSubstr("as asked"));
    EXPECT_EQ(get("/v1/processes?parked=true").json().at_pointer("/processes/0/parked/event/type"), "Throw");
    EXPECT_TRUE(call("POST", "/v1/processes/tally/a/resume", R"({"skip":true})").ok());
    EXPECT_TRUE(support::eventually([&] { return cluster.state("tally/a").at("total") == 5; }));
    EXPECT_THAT(call("POST", "/v1/processes/tally/a/resume"), IsProblem(409, "parked"));
    EXPECT_TRUE(call("DELETE", "/v1/processes/tally/a").ok());
    EXPECT_THAT(call("DELETE", "/v1/processes/tally/a"), IsProblem(404, "not running"));
}

TEST_F(Admin, ADeploySwitchesEveryShardOrNone) {
    EXPECT_THAT(add_one_everywhere(1), testing::ElementsAre(1));
    EXPECT_THAT(call("POST", "/v1/deploy", "not a module"), IsProblem(400, ""));
    EXPECT_THAT(deploy(TALLY3_MODULE), IsProblem(400, "note"));
    EXPECT_EQ(deploy(TALLY2_MODULE, 1).status, 200);
    EXPECT_THAT(add_one_everywhere(2), testing::ElementsAre(3));
    EXPECT_EQ(get("/v1/schema").json().at_pointer("/structs/Tally/weight"), "int64");
    EXPECT_EQ(deploy(TALLY2_MODULE).status, 200);
    EXPECT_EQ(deploy(TALLY1_MODULE).status, 200);
    EXPECT_THAT(add_one_everywhere(3), testing::ElementsAre(4));
}

TEST_F(Admin, RacingDeploysLeaveOneModuleEverywhere) {
    auto second = std::async(std::launch::async, [&] { return deploy(TALLY2_MODULE, 1).status; });
    auto again = std::async(std::launch::async, [&] { return deploy(TALLY2_MODULE, 2).status; });
    EXPECT_THAT((std::array{deploy(TALLY1_MODULE).status, second.get(), again.get()}),
                testing::Each(testing::AnyOf(200, 409)));
    EXPECT_TRUE(support::eventually([&] { return cluster.status().at("deploying").is_null(); }));
    EXPECT_EQ(add_one_everywhere(1).size(), 1);
}

TEST_F(AdminOfFive, ADeployWhoseGatewayDiesIsFinishedByAnother) {
    const auto before = cluster.status().at("module");
    const std::string module = os::read_file(TALLY2_MODULE);
    Socket socket = connect();
    socket.send(fmt::format("POST /v1/deploy HTTP/1.1\r\n{}Content-Length: {}\r\n\r\n{}", authorization(),
                            module.size(), module));
    gateway = 1;
    for (const Instant deadline = steady_now() + support::patience; steady_now() < deadline;) {
        const auto status = get("/v1/status").json();
        if (!status.at("deploying").is_null() || status.at("module") != before) break;
    }
    cluster.kill(0);
    EXPECT_TRUE(support::eventually([&] { return get("/v1/status").json().at("module") != before; }));
    EXPECT_THAT(add_one_everywhere(1), testing::ElementsAre(2));
}

TEST_F(Admin, MetricsAreLabelledByTypeAndBox) {
    cluster.send("tally/secret", "Add", "{}");
    EXPECT_TRUE(support::eventually(
        [&] { return get("/metrics").body.find("tandem_processes{type=\"tally\"} 1\n") != std::string::npos; }));
    EXPECT_THAT(get("/metrics").body,
                testing::AllOf(HasSubstr("tandem_healthy 1\n"), HasSubstr(R"(tandem_box_state{box="b2",state="up"} 1)"),
                               testing::Not(HasSubstr("secret"))));
}

}  // namespace
}  // namespace tandem
