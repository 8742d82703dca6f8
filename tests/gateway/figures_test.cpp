// The status and the metrics say what clients meet, also when the map cannot.
#include <csignal>
#include <fstream>
#include <thread>

#include "fixture.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using support::eventually;
using testing::HasSubstr;

struct Figures : GatewayTest {
    Figures() : GatewayTest(5) {}

    // The value of every sample of that series.
    [[nodiscard]] std::vector<double> samples(const std::string& series) const {
        const std::string text = get("/metrics").body;
        const std::string start = "\ntandem_" + series + " ";
        std::vector<double> values;
        for (auto at = text.find(start); at != std::string::npos; at = text.find(start, at + 1)) {
            values.push_back(std::stod(text.substr(at + start.size())));
        }
        return values;
    }
    [[nodiscard]] double metric(const std::string& series) const {
        const std::vector<double> values = samples(series);
        return values.empty() ? -1 : values.front();
    }
    [[nodiscard]] boost::json::value status() const { return get("/v1/status").json(); }

    void signal_nodes(int signal) const {
        for (const BoxId box : cluster.boxes()) {
            for (const pid_t pid : cluster.pids(box)) {
                std::string command;
                std::getline(std::ifstream(fmt::format("/proc/{}/cmdline", pid)), command);
                if (command.find(std::string("\0node\0", 6)) != std::string::npos) ::kill(pid, signal);
            }
        }
    }
};

TEST_F(Figures, ShowAStopAndAClimbingWaitWithThreeOfFiveBoxesFrozenAndNoCounterFalls) {
    std::string batch;
    for (int key = 0; key < 100; ++key) batch += line(std::to_string(key), 1) + "\n";
    ASSERT_TRUE(call("POST", "/v1/inputs", batch).ok());
    const std::string inputs = R"(inputs_total{type="tally"})";
    ASSERT_TRUE(eventually([&] { return metric(inputs) == 100; }));

    for (const BoxId box : {2, 3, 4}) cluster.freeze(box);
    ASSERT_TRUE(eventually([&] { return status().at("in_touch") == false; }));
    EXPECT_EQ(metric(inputs), 100);
    EXPECT_EQ(status().at("shards").at("safe"), 0);
    EXPECT_EQ(metric(R"(shards{state="unknown"})"), status().at("shards").at("total").to_number<double>());
    ASSERT_TRUE(eventually([&] { return metric("longest_wait_seconds") > 3; }));
    EXPECT_THAT(cluster.tandem({"status"}).out, HasSubstr("it has stopped"));

    for (const BoxId box : {2, 3, 4}) cluster.thaw(box);
    EXPECT_TRUE(eventually([&] {
        EXPECT_EQ(metric(inputs), 100);
        return metric("healthy") == 1 && metric("longest_wait_seconds") < 1;
    }));
}

TEST_F(Figures, CountEachBoxsWorkAndItsTakeDown) {
    std::string batch;
    for (int key = 0; key < 100; ++key) batch += line(std::to_string(key), 1) + "\n";
    ASSERT_TRUE(call("POST", "/v1/inputs", batch).ok());
    const auto total = [&](std::string_view pointer) {
        std::uint64_t sum = 0;
        const boost::json::value seen = status();
        for (const boost::json::value& box : seen.at("boxes").as_array()) {
            boost::json::error_code missing;
            if (const auto* count = box.find_pointer(pointer, missing)) sum += count->to_number<std::uint64_t>();
        }
        return sum;
    };
    EXPECT_TRUE(eventually([&] { return total("/work/inputs") >= 100; }));
    EXPECT_TRUE(eventually([&] { return total("/work/copies/primary") == status().at("shards").at("total"); }));
    EXPECT_TRUE(eventually([&] { return total("/work/node_ms/leading") > 0 && total("/work/thread_ms/lanes") > 0; }));
    EXPECT_GT(metric(R"(work_frame_bytes_total{box="b0",frame="append"})"), 0);
    EXPECT_THAT(samples(R"(work_oldest_wait_seconds{box="b0",queue="commit"})"), testing::SizeIs(1));
    EXPECT_GT(get("/v1/work").json().at_pointer("/room/cores").to_number<double>(), 0);
    EXPECT_THAT(samples(R"(box_spare_percent{box="b1"})"), testing::SizeIs(1));
    EXPECT_THAT(samples(R"(work_relieved_total{box="b0",cause="cores"})"), testing::SizeIs(1));

    cluster.freeze(4);
    ASSERT_TRUE(eventually([&] { return status().at("boxes").at(4).at("state") == "down"; }));
    EXPECT_TRUE(eventually([&] { return total("/work/successions/take_over") > 0; }));
    cluster.thaw(4);
    gateway = 4;
    EXPECT_TRUE(eventually([&] { return !get("/v1/work").json().at("take_downs").as_object().empty(); }));
}

TEST_F(Figures, ShowAShardThatAnswersNothingThoughEveryBoxIsHeard) {
    // A host replaces a node that is stopped, so each new one is stopped too.
    std::jthread stopper([&](const std::stop_token& stop) {
        while (!stop.stop_requested()) signal_nodes(SIGSTOP);
    });
    const boost::json::value total = status().at("shards").at("total");
    boost::json::value seen;
    ASSERT_TRUE(eventually([&] {
        gateway = 0;
        connect().send("GET /v1/processes?limit=1 HTTP/1.0\r\n" + authorization() + "\r\n");
        gateway = 1;
        seen = status();
        return seen.at("shards").at("unanswered") != 0;
    }));
    EXPECT_EQ(seen.at("healthy"), false);
    EXPECT_NE(seen.at("shards").at("safe"), total);
    EXPECT_GE(seen.at("longest_wait_ms").as_int64(), 3000);
    stopper = {};
    signal_nodes(SIGCONT);
    EXPECT_TRUE(eventually([&] { return metric("healthy") == 1; }));
}

TEST_F(Figures, ShowAStuckShardThatNobodyAsks) {
    const std::jthread stopper([&](const std::stop_token& stop) {
        while (!stop.stop_requested()) signal_nodes(SIGSTOP);
    });
    EXPECT_TRUE(eventually([&] {
        const boost::json::value seen = status();
        return seen.at("healthy") == false && seen.at("shards").at("unanswered") != 0;
    }));
}

TEST_F(Figures, HaveOneSeriesForANameThatWasUsedAgain) {
    cluster.kill(4);
    cluster.wait_healthy();
    ASSERT_TRUE(call("DELETE", "/v1/boxes/b4").ok());
    const auto box = fmt::format(R"({{"name":"b4","address":"127.0.0.1","port":{}}})", cluster.port_for(5));
    ASSERT_TRUE(call("POST", "/v1/boxes", box).ok());
    ASSERT_TRUE(eventually([&] { return status().at("boxes").as_array().size() == 6; }));
    EXPECT_EQ(samples(R"(box_reachable{box="b4"})").size(), 1);
    EXPECT_THAT(samples(R"(box_state{box="b4",state="removed"})"), testing::IsEmpty());
}

}  // namespace
}  // namespace tandem
