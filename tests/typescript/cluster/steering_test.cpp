// An operator lists, cancels and kills waiting handlers on a real cluster, and hears of the service that they wait for.
#include "services/http_service.hpp"
#include "typescript/cluster/building.hpp"

namespace tandem::support {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

struct Steering : testing::Test {
    void dispatch(int jobs) {
        for (int job = 0; job < jobs; ++job)
            cluster.send(fmt::format("job/{:03}", job), "Dispatch", R"({"timeoutMs": 14400000})");
    }
    bool eventually_prints(const std::vector<std::string>& command, const std::string& text) {
        return eventually([&] { return cluster.tandem(command).out.find(text) != std::string::npos; });
    }
    std::string metrics() { return cluster.call(0, {.target = "/metrics"}).body; }
    std::filesystem::path build_jobs() {
        EXPECT_THAT(run_tandem({"build", JOBS_SOURCE, "--output", folder / "jobs.so"}), prints());
        return folder / "jobs.so";
    }

    TempFolder folder;
    TestCluster cluster{{.module = build_jobs(), .boxes = 3}};
};

TEST_F(Steering, ShowsAServiceThatIsNotSetAndThenOneThatFails) {
    dispatch(2);
    EXPECT_TRUE(eventually_prints({"status"}, "The service crews is not set, and 2 calls wait"));
    EXPECT_THAT(metrics(), HasSubstr(R"(tandem_service_set{service="crews"} 0)"));
    const HttpService crews([](const ServiceRequest& /*request*/) { return ServiceResponse{503}; });
    ASSERT_THAT(cluster.tandem({"service", "set", "crews", "--url", crews.url()}), prints());
    EXPECT_TRUE(eventually_prints({"status"}, "2 calls to the service crews are failing: the service answered 503"));
    EXPECT_THAT(metrics(), HasSubstr(R"(tandem_service_calls_failing{service="crews"} 2)"));
    EXPECT_THAT(cluster.status().at("consumers").as_array(), testing::IsEmpty());
    EXPECT_THAT(cluster.tandem({"ps", "job/", "--waiting"}),
                AllOf(prints("job/001"), prints("onDispatch"), prints("ask crews/book Book for Booked"),
                      prints("receive CallOff"), prints("the service answered 503")));
    EXPECT_THAT(cluster.tandem({"ps", "--waiting", "--older", "1h"}), AllOf(prints("NAME"), Not(prints("job/"))));
    EXPECT_THAT(cluster.tandem({"ps", "jbo/", "--waiting"}), fails_with("the module has the types: job"));
    EXPECT_THAT(cluster.tandem({"ps", "jbo/"}), fails_with("the module has the types: job"));

    EXPECT_THAT(cluster.tandem({"cancel", "job/000"}), prints("Cancelled"));
    EXPECT_THAT(boost::json::serialize(cluster.records("job/000", 2).at(0)), HasSubstr("cancelled true"));
    EXPECT_THAT(cluster.tandem({"cancel", "job/000"}), fails_with("no handler of the process is waiting"));
    EXPECT_THAT(cluster.tandem({"cancel", "--all", "job/"}), prints("of 1 process."));
    EXPECT_TRUE(eventually([&] { return !testing::Value(cluster.tandem({"status"}), prints("crews")); }));
}

TEST_F(Steering, ShowsEachCallItsOwnLastFailure) {
    const HttpService crews([](const ServiceRequest& request) {
        return ServiceResponse{500 + request.body.at(request.body.find("job/") + 6) - '0'};
    });
    ASSERT_THAT(cluster.tandem({"service", "set", "crews", "--url", crews.url()}), prints());
    dispatch(4);
    for (int job = 0; job < 4; ++job) {
        const std::vector<std::string> list{"ps", fmt::format("job/00{}", job), "--waiting"};
        ASSERT_TRUE(eventually_prints(list, "the service answered"));
        EXPECT_THAT(cluster.tandem(list), prints(fmt::format("the service answered 50{}", job)));
    }
}

TEST_F(Steering, ListsByPagesAndKillsAllAsOneActionThatARepeatLeavesAlone) {
    constexpr std::size_t jobs = 150;
    dispatch(jobs);
    std::vector<std::string> names;
    for (std::string after = "job/"; !after.empty();) {
        const boost::json::value page = cluster.client().get("/v1/waiting?limit=40&after=" + after);
        for (const auto& process : page.at("processes").as_array()) names.emplace_back(process.at("name").as_string());
        after = page.as_object().contains("next") ? page.at("next").as_string().c_str() : "";
    }
    EXPECT_EQ(names.size(), jobs);
    EXPECT_EQ(std::ranges::adjacent_find(names, std::greater_equal()), names.end());

    EXPECT_THAT(cluster.tandem({"kill", "--all"}), fails_with("NAME"));
    EXPECT_THAT(cluster.tandem({"kill", "--all", "job/1"}), prints("Killed 50 processes."));
    const rest::Request kill{"POST", "/v1/kill?prefix=job/", "", {{"Idempotency-Key", "once"}}};
    EXPECT_EQ(cluster.client().call(kill).json().at("killed"), 100);
    cluster.send("job/new", "Dispatch", R"({"timeoutMs": 14400000})");
    EXPECT_EQ(cluster.client().call(kill).json().at("killed"), 100);
    EXPECT_EQ(cluster.client().get("/v1/processes").at("total"), 1);
    EXPECT_THAT(cluster.tandem({"history"}), AllOf(prints("/v1/kill"), Not(prints("DELETE"))));
}

}  // namespace
}  // namespace tandem::support
