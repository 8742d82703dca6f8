// What operators and their machines do around a running cluster.
#include <fcntl.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>

#include "base/os/file.hpp"
#include "support/eventually_answered.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class Surroundings : public testing::Test {
protected:
    void expect_service() {
        ++total_;
        for (int tally = 0; tally < 12; ++tally) {
            EXPECT_EQ(cluster.send(fmt::format("tally/{}", tally), "Add", R"({"amount":1})").at("reply").at("total"),
                      total_);
        }
    }
    void black_out() {
        for (const BoxId box : cluster.boxes()) cluster.freeze(box);
        for (const BoxId box : cluster.boxes()) cluster.kill(box);
    }
    Outcome run_with(const BoxConfig& config, const fs::path& data) {
        save_box_config(config, scratch / "edited.toml");
        return run_tandem({"host", "--config", scratch / "edited.toml", "--data", data});
    }

    TestCluster cluster{{.module = TALLY_MODULE}};
    TempFolder scratch;

private:
    std::int64_t total_ = 0;
};

TEST_F(Surroundings, AHangUpEndsNoBox) {
    for (const BoxId box : cluster.boxes()) {
        for (const pid_t process : cluster.pids(box)) ::kill(process, SIGHUP);
    }
    expect_service();
    for (const BoxId box : cluster.boxes()) ASSERT_TRUE(cluster.is_running(box));
}

TEST_F(Surroundings, ABoxFailsOverWhileNobodyReadsTheLogs) {
    cluster.stop_all();
    const fs::path pipe = scratch / "pipe";
    ASSERT_EQ(::mkfifo(pipe.c_str(), 0600), 0);
    const os::File unread(pipe, O_RDWR | O_NONBLOCK);
    while (::write(unread.fd(), "\n", 1) == 1) continue;
    for (const BoxId box : cluster.boxes()) {
        fs::remove(cluster.log(box));
        fs::create_symlink(pipe, cluster.log(box));
        cluster.start(box);
        fs::remove(cluster.log(box));
    }
    cluster.wait_healthy();
    cluster.kill_silently(4);
    expect_service();
}

TEST_F(Surroundings, AnEditOfTheClustersPartOfAFileIsRefusedByName) {
    expect_service();
    cluster.kill(4);
    const std::vector<std::pair<std::string, void (*)(BoxConfig&)>> edits{
        {"'shards'", [](BoxConfig& config) { ++config.shards; }},
        {"'lanes'", [](BoxConfig& config) { config.nodes = ++config.lanes; }},
        {"'id'", [](BoxConfig& config) { ++config.cluster_id; }},
        {"'port' of b1", [](BoxConfig& config) { ++config.boxes[1].port; }},
        {"'zone' of b4", [](BoxConfig& config) { config.boxes[4].zone = "east"; }}};
    for (const auto& [key, edit] : edits) {
        BoxConfig config = cluster.config(4);
        edit(config);
        EXPECT_THAT(run_with(config, cluster.data(4)), fails_with(key));
    }

    // With an empty disk, it finds out from the others.
    BoxConfig config = cluster.config(4);
    ++config.shards;
    const Outcome outcome = run_with(config, scratch / "empty");
    EXPECT_EQ(outcome.status, 1);
    EXPECT_THAT(outcome.out, HasSubstr("'shards'"));
    expect_service();
}

TEST_F(Surroundings, ADataFolderHoldsNoSecretAndNothingThatCannotBeCopied) {
    const BoxConfig& config = cluster.config(0);
    const std::string key = config.keys.private_key.substr(config.keys.private_key.find('\n') + 1, 64);
    cluster.freeze(0);
    cluster.kill(0);
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(cluster.data(0))) {
        if (entry.is_directory()) continue;
        ASSERT_TRUE(entry.is_regular_file()) << entry;
        const std::string bytes = os::read_file(entry);
        EXPECT_EQ(bytes.find(key), std::string::npos) << entry;
        EXPECT_EQ(bytes.find(config.admin_token), std::string::npos) << entry;
    }
}

TEST_F(Surroundings, BoxesThatWereAddedButNeverStartedAreNotNeeded) {
    for (BoxId box = 5; box < 10; ++box) {
        // The first ports of these loopback addresses are this test's own.
        const std::string address = fmt::format("b{0}=127.0.0.{0}:{1}", box, cluster.port_for(5));
        ASSERT_THAT(cluster.tandem({"box", "add", address}), prints());
    }
    expect_service();
    black_out();
    cluster.start_all();
    ASSERT_TRUE(eventually_answered([&] { return cluster.status().is_object(); }));
    expect_service();
    EXPECT_THAT(cluster.tandem({"box", "remove", "b9"}), prints("Removed"));
}

TEST(HostNames, BoxesFailOverAndAreRepairedWhileTheNameServerIsSilent) {
    const ClusterGround ground(5);
    const TempFolder name_server;
    ClusterSpec spec{.boxes = loopback_boxes(5, ground.ports.first()), .nodes = 1, .lanes = 1, .module = TALLY_MODULE};
    for (BoxAddress& box : spec.boxes) box.address = "localhost";
    std::vector<std::string> prefix = preloading(SILENT_NAMES);
    prefix.push_back("NAME_SERVER=" + name_server.path().string());
    LocalCluster cluster({ground.scratch.path(), spec, tandem_program(), [&](BoxId /*box*/) { return prefix; }});
    cluster.start_all();
    cluster.wait_healthy();
    ASSERT_TRUE(fs::exists(name_server / "asked"));

    const std::ofstream silent(name_server / "silent");
    rest::Client client(cluster.cluster_file(), patience);
    for (const BoxId box : {0, 1}) {
        cluster.freeze(box);
        for (int tally = 0; tally < 40; ++tally) {
            const rest::Request add{"POST",
                                    fmt::format("/v1/processes/tally/{}/inputs/Add", tally),
                                    R"({"amount":1})",
                                    {{"Idempotency-Key", cluster.name(box)}}};
            ASSERT_EQ(client.ask(add).at("reply").at("total"), box + 1);
        }
        cluster.wait_healthy();
    }
}

class NameServerAway : public testing::Test {
protected:
    NameServerAway() {
        cluster.start_all();
        cluster.wait_healthy();
        os::replace_file(name_server / "away", "");
    }
    LocalCluster::Options options() {
        ClusterSpec spec{.boxes = loopback_boxes(3, ground.ports.first()), .nodes = 1, .shards = 3, .lanes = 1};
        for (BoxAddress& box : spec.boxes) box.address = "localhost";
        std::vector<std::string> prefix = preloading(SILENT_NAMES);
        prefix.push_back("NAME_SERVER=" + name_server.path().string());
        return {ground.scratch.path(), spec, tandem_program(), [prefix](BoxId /*box*/) { return prefix; }};
    }
    Outcome await_health(Duration limit) {
        return run_tandem({"status", "--wait", "--timeout", std::to_string(limit / std::chrono::seconds(1)),
                           "--cluster", cluster.folder().cluster_file()});
    }

    const ClusterGround ground{3};
    const TempFolder name_server;
    LocalCluster cluster{options()};
};

TEST_F(NameServerAway, ABoxRestarts) {
    cluster.restart(1);
    EXPECT_THAT(await_health(patience), prints("is healthy"));
}

TEST_F(NameServerAway, AllBoxesRestart) {
    cluster.stop_all();
    cluster.start_all();
    EXPECT_THAT(await_health(patience), prints("is healthy"));
}

class EightBoxes : public testing::Test {
protected:
    void SetUp() override { cluster.send("tally/a", "Add", R"({"amount":7})"); }
    void restart_together(const std::vector<BoxId>& boxes) {
        for (const BoxId box : boxes) cluster.freeze(box);
        for (const BoxId box : boxes) cluster.kill(box);
        for (const BoxId box : boxes) cluster.start(box);
        cluster.wait_healthy();
        EXPECT_EQ(cluster.status().at("etcd").at("founding"), 2);
        EXPECT_EQ(cluster.send("tally/a", "Add", R"({"amount":1})").at("reply").at("total"), 8);
    }

    TestCluster cluster{{.module = TALLY_MODULE, .boxes = 8}};
};

TEST_F(EightBoxes, HalfCanBeDrainedAndStoppedAndOnceRemovedAreNotAwaitedAfterABlackout) {
    for (BoxId box = 0; box < 4; ++box) {
        ASSERT_THAT(cluster.tandem({"box", "drain", cluster.name(box)}), prints("may be stopped"));
        cluster.kill(box);
    }
    cluster.wait_healthy();
    for (BoxId box = 0; box < 4; ++box) ASSERT_THAT(cluster.tandem({"box", "remove", cluster.name(box)}), prints());
    restart_together({4, 5, 6, 7});
}

TEST_F(EightBoxes, TwoThatAreDrainedAndStoppedAreNotAwaitedAfterABlackout) {
    for (BoxId box = 0; box < 2; ++box) {
        EXPECT_EQ(cluster.call(box, {.target = "/v1/ready"}).status, 200);
        ASSERT_THAT(cluster.tandem({"box", "drain", cluster.name(box)}), prints("may be stopped"));
        EXPECT_TRUE(eventually([&] { return cluster.call(box, {.target = "/v1/ready"}).status == 503; }));
        cluster.kill(box);
    }
    cluster.wait_healthy();
    restart_together({2, 3, 4, 5, 6, 7});
}

TEST_F(EightBoxes, OneThatDiedEarlierIsNotAwaitedWhenThreeSeatsRestart) {
    cluster.kill(0);
    cluster.wait_healthy();
    const boost::json::array seats = cluster.status().at("etcd").at("seats").as_array();
    std::vector<BoxId> boxes;
    for (std::size_t place = 0; place < 3; ++place) boxes.push_back(cluster.box_named(seats.at(place).as_string()));
    restart_together(boxes);
}

}  // namespace
}  // namespace tandem::support
