// What a running cluster can say of its past, and of what is slowing it.
#include <fmt/format.h>

#include "base/os/file.hpp"
#include "support/eventually.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;
using testing::ContainsRegex;

rest::Request small_input(int number) {
    constexpr int processes = 40;
    return {"POST",
            fmt::format("/v1/processes/plodder/{}/inputs/Work", number % processes),
            R"({"rounds":1,"keep":""})",
            {{"Idempotency-Key", std::to_string(number)}}};
}

// Keeps one request waiting at all times, through one box, and notes the longest that it went unanswered.
class PatientClient {
public:
    PatientClient(const TestCluster& cluster, BoxId box)
        : thread_([this, &cluster, box](const std::stop_token& stop) {
              Instant answered = steady_now();
              for (int key = 0; !stop.stop_requested(); ++key) {
                  if (!is_answered(cluster, box, key)) continue;
                  const Instant before = std::exchange(answered, steady_now());
                  longest_ = std::max(longest_.load(), answered - before);
                  ++answers_;
              }
          }) {}

    // Once every shard has answered again.
    Duration take_longest_wait() {
        EXPECT_TRUE(eventually([this, before = answers_.load()] { return answers_ > before + 40; }));
        return longest_.exchange({});
    }

private:
    static bool is_answered(const TestCluster& cluster, BoxId box, int key) {
        std::this_thread::sleep_for(2ms);
        try {
            return cluster.call(box, small_input(key)).ok();
        } catch (const rest::Unreachable&) {
            return false;
        }
    }

    std::atomic<Duration> longest_{};
    std::atomic<int> answers_ = 0;
    std::jthread thread_;
};

json::object history_at(const TestCluster& cluster, BoxId box) {
    json::object history = cluster.call(box, {.target = "/v1/history"}).json().as_object();
    for (const char* moving : {"now_ms", "samples"}) history.erase(moving);
    return history;
}

std::vector<json::value> outages_in(const json::object& history) {
    std::vector<json::value> outages;
    std::ranges::copy_if(history.at("incidents").as_array(), std::back_inserter(outages),
                         [](const json::value& incident) { return incident.at("outage_ms").as_int64() > 2000; });
    return outages;
}

TEST(ClusterHistory, EveryBoxTellsOfAKillAnOutageABlackoutAndWhoDidWhat) {
    TestCluster cluster({.module = PLODDER_MODULE});
    PatientClient client(cluster, 4);
    const json::value made = cluster.client().ask({"POST", "/v1/tokens", R"({"name":"ann","role":"admin"})"});
    const std::string secret(made.at("token").as_string());
    cluster.send("plodder/doomed", "Work", R"({"rounds":1,"keep":"a secret"})");
    ASSERT_THAT(cluster.tandem({"kill", "plodder/doomed", "--token", secret}), prints());
    ASSERT_THAT(cluster.tandem({"kill", "plodder/nobody"}), fails_with(""));

    client.take_longest_wait();
    cluster.kill_silently(0);
    cluster.wait_healthy();
    EXPECT_TRUE(eventually([&] {
        return testing::Value(cluster.tandem({"history"}).out, ContainsRegex("b0.* taken out. Clients waited up to"));
    }));
    cluster.wipe(0);
    cluster.start(0);
    cluster.wait_healthy();

    std::vector<Duration> measured;
    std::this_thread::sleep_for(6s);  // Here and below, or two would be one incident.
    client.take_longest_wait();
    for (const BoxId box : {0, 1, 2}) cluster.freeze(box);
    std::this_thread::sleep_for(6s);
    for (const BoxId box : {0, 1, 2}) cluster.thaw(box);
    cluster.wait_healthy();
    measured.push_back(client.take_longest_wait());
    std::this_thread::sleep_for(6s);
    cluster.stop_all();
    std::this_thread::sleep_for(3s);
    cluster.start_all();
    cluster.wait_healthy();
    measured.push_back(client.take_longest_wait());

    json::object history;
    ASSERT_TRUE(eventually([&] {
        history = history_at(cluster, 0);
        const auto agrees = [&](BoxId box) { return history_at(cluster, box) == history; };
        return std::ranges::all_of(cluster.boxes(), agrees) && outages_in(history).size() == measured.size();
    })) << history;
    for (std::size_t outage = 0; outage < measured.size(); ++outage) {
        const auto told_ms = outages_in(history)[outage].at("longest_wait_ms").to_number<double>();
        fmt::print("a client waited {} ms, and the history says {}\n", measured[outage] / 1ms, told_ms);
        EXPECT_NEAR(told_ms, measured[outage] / 1.0ms, 2500) << history;
    }
    const std::string told = cluster.tandem({"history", "--hours", "1"}).out;
    EXPECT_THAT(told, ContainsRegex(R"(admin: POST /v1/tokens ."name":"ann".*ann: DELETE /v1/processes/plodder/doomed)"
                                    ".*b0 was taken out. Clients waited up to.*No box served for"));
    EXPECT_THAT(told, testing::Not(testing::AnyOf(testing::HasSubstr(secret), ContainsRegex("nobody|a secret"))));
    const json::value charts = cluster.client().get("/v1/history");
    EXPECT_TRUE(std::ranges::any_of(charts.at("samples").as_array(),
                                    [](const json::value& sample) { return sample.at("events_per_second") != 0; }));
    EXPECT_EQ(cluster.call(1, {.target = "/v1/history?since_ms=yesterday"}).status, 400);
}

TEST(ClusterHistory, AnActionIsOnDiskBeforeItIsAnswered) {
    const TestCluster cluster({.module = PLODDER_MODULE, .boxes = 3});
    for (int number = 0; number < 5; ++number) {
        const std::string target = fmt::format("/v1/producers/desk-{}", number);
        ASSERT_TRUE(eventually([&] { return cluster.call(0, {"DELETE", target}).ok(); }));
        EXPECT_NE(os::read_file(cluster.data(0) / "history").find(target), std::string::npos) << target;
    }
}

TEST(FindingTheCause, TopNamesTheSlowHandlerAndNotItsBusyNeighboursThroughAKill) {
    TestCluster cluster({.module = PLODDER_MODULE});
    const auto work = [&](const std::string& key, std::int64_t rounds, const std::string& keep = "") {
        cluster.send("plodder/" + key, "Work", json::serialize(json::object{{"rounds", rounds}, {"keep", keep}}));
    };
    const auto first_by = [&](const std::string& sort) {
        return cluster.client().get("/v1/processes?limit=1&sort=" + sort).at("processes").at(0);
    };
    work("large", 1, std::string(200'000, 'x'));
    for (const std::int64_t rounds : {-1, 1, 1}) work("broken", rounds);
    for (int count = 0; count < 200; ++count) work("chatty", 1);

    for (const bool is_after_kill : {false, true}) {
        if (is_after_kill) cluster.kill_silently(cluster.boxes_of("plodder/slow").front());
        EXPECT_TRUE(eventually([&] {
            work("slow", 20'000'000);
            return cluster.inspect("plodder/slow").at("cpu_ms_per_second").as_int64() >= 50;
        }));
        EXPECT_EQ(first_by("cpu").at("name"), "plodder/slow");
        EXPECT_EQ(first_by("events").at("name"), "plodder/chatty");
        EXPECT_EQ(first_by("memory").at("name"), "plodder/large");
        EXPECT_NEAR(first_by("memory").at("memory_bytes").to_number<double>(), 200'000, 100);
        EXPECT_EQ(first_by("mail").at("name"), "plodder/broken");
        EXPECT_EQ(first_by("mail").at("mail"), 3);
    }
    work("slow", 100'000'000);
    EXPECT_THAT(cluster.tandem({"top", "--interval", "0.1"}).out, ContainsRegex("MAIL +STATE\nplodder/slow"));
}

TEST(FindingTheCause, AnOverloadedShardIsNamedAndItsBoxIsAtItsLimit) {
    TestCluster cluster({.module = PLODDER_MODULE, .boxes = 3});
    cluster.send("plodder/{hot}", "Work", R"({"rounds":1,"keep":""})");
    const std::string shard = json::serialize(cluster.inspect("plodder/{hot}").at("shard"));
    std::vector<std::jthread> clients;
    clients.reserve(40);
    for (int client = 0; client < 40; ++client) {
        clients.emplace_back([&cluster, client](const std::stop_token& stop) {
            for (int key = 0; !stop.stop_requested(); ++key) {
                try {
                    std::ignore = cluster.call(0, {"POST",
                                                   fmt::format("/v1/processes/plodder/%7Bhot%7D{}/inputs/Work", client),
                                                   R"({"rounds":20000000,"keep":""})",
                                                   {{"Idempotency-Key", std::to_string(key)}}});
                } catch (const rest::Unreachable&) {
                }
            }
        });
    }
    const auto comes_to_print = [&](const std::vector<std::string>& command, const std::string& pattern) {
        return eventually([&] { return testing::Value(cluster.tandem(command).out, ContainsRegex(pattern)); });
    };
    EXPECT_TRUE(comes_to_print({"status"}, "Overloaded shards: " + shard));
    EXPECT_TRUE(comes_to_print({"top", "--shards", "--interval", "0.1"},
                               " ms +(9.|100)%.*STATE\n *" + shard + " +b[0-9] +[0-9]+ +overloaded"));
}

TEST(FindingTheCause, TheMetricsHaveTheMachineAndEveryWait) {
    TestCluster cluster({.module = PLODDER_MODULE, .boxes = 3});
    for (int count = 0; count < 7; ++count) {
        ASSERT_TRUE(cluster.call(0, small_input(count)).ok());
    }
    std::string metrics;
    const auto value_of = [&](const std::string& series) {
        const std::size_t at = metrics.find("\ntandem_" + series + " ");
        return at == std::string::npos ? -1 : std::stod(metrics.substr(metrics.find(' ', at)));
    };
    ASSERT_TRUE(eventually([&] {
        metrics = cluster.call(0, {.target = "/metrics"}).body;
        return value_of(R"(gateway_wait_seconds_count{box="b0"})") >= 7 && value_of(R"(box_disk_bytes{box="b2"})") > 0;
    })) << metrics;
    EXPECT_EQ(value_of(R"(gateway_wait_seconds_bucket{box="b0",le="16.384"})"),
              value_of(R"(gateway_wait_seconds_count{box="b0"})"));
    EXPECT_GT(value_of(R"(gateway_wait_seconds_sum{box="b0"})"), 0);
    EXPECT_EQ(value_of(R"(box_disk_bytes{box="b2"})"), std::filesystem::space(cluster.data(2)).capacity);
    EXPECT_EQ(value_of(R"(box_memory_bytes{box="b2"})"), ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
    EXPECT_THAT(value_of(R"(box_cpu_percent{box="b2"})"), testing::AllOf(testing::Ge(0), testing::Le(100)));
}

}  // namespace
}  // namespace tandem::support
