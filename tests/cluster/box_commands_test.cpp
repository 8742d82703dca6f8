#include <atomic>
#include <future>
#include <thread>

#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

namespace json = boost::json;
using testing::HasSubstr;

// Adds one to each of a few tallies, round after round, until it is stopped.
class Load {
public:
    explicit Load(TestCluster& cluster)
        : cluster_(cluster),
          done_(std::async(std::launch::async, [this, file = cluster.cluster_file()] { run(file); })) {}
    Load(const Load&) = delete;
    Load& operator=(const Load&) = delete;
    ~Load() { stopping_ = true; }

    void await_a_whole_round() const {
        const std::int64_t goal = rounds_ + 2;
        EXPECT_TRUE(eventually([&] { return rounds_ >= goal; }));
    }

    void stop_and_expect_each_input_once() {
        await_a_whole_round();
        stopping_ = true;
        done_.get();
        for (int tally = 0; tally < tallies; ++tally)
            EXPECT_EQ(cluster_.state(name(tally)).at("total"), rounds_.load());
    }

private:
    static constexpr int tallies = 20;
    static std::string name(int tally) { return fmt::format("tally/{}", tally); }

    void run(const ClusterFile& file) {
        rest::Client client(file, patience);
        for (; !stopping_; ++rounds_) {
            for (int tally = 0; tally < tallies; ++tally) {
                const json::value answer =
                    client.ask({"POST",
                                rest::process_path(name(tally)) + "/inputs/Add",
                                R"({"amount":1})",
                                {{"Tandem-Producer", "load"}, {"Tandem-Seq", std::to_string(rounds_ + 1)}}});
                EXPECT_EQ(answer.at("reply").at("total"), rounds_ + 1);
            }
        }
    }

    TestCluster& cluster_;
    std::atomic<bool> stopping_ = false;
    std::atomic<std::int64_t> rounds_ = 0;
    std::future<void> done_;
};

class Boxes : public testing::Test {
protected:
    json::value box(BoxId id) { return cluster.status().at("boxes").at(id); }
    std::int64_t copies_on(BoxId id) {
        const json::value listed = box(id);
        return listed.at("primaries").as_int64() + listed.at("backups").as_int64();
    }

    TestCluster cluster{{.module = TALLY_MODULE}};
};

TEST_F(Boxes, TheSparesChangeWhileTheClusterRunsAndARestartedBoxKeepsToThat) {
    const auto members = [&] {
        std::int64_t sum = 0;
        for (const BoxId id : cluster.boxes()) sum += copies_on(id);
        return sum / cluster.status().at_pointer("/shards/total").as_int64();
    };
    const auto second_spare = [&] { return cluster.client().get("/v1/processes/tally/a").at("second_spare"); };
    cluster.send("tally/a", "Add", R"({"amount":1})");
    EXPECT_TRUE(second_spare().is_string());
    EXPECT_THAT(cluster.tandem({"spares", "0"}), prints("0 spares"));
    EXPECT_TRUE(eventually([&] { return members() == 3 && second_spare().is_null(); }));
    cluster.restart(4);
    cluster.wait_healthy();
    EXPECT_EQ(cluster.status().at_pointer("/shards/spares"), 0);

    EXPECT_THAT(cluster.tandem({"spares", "4"}), fails_with("0 to 3"));
    EXPECT_THAT(cluster.tandem({"spares", "2", "--backups", "1"}), prints("2 spares"));
    EXPECT_TRUE(
        eventually([&] { return members() == 5 && cluster.status().at_pointer("/shards/without_spare") == 0; }));
    EXPECT_EQ(cluster.status().at_pointer("/shards/executing"), 2);
}

TEST_F(Boxes, StatusSaysHowManyCanBeLostAndFailsWhenUnsafe) {
    EXPECT_THAT(cluster.tandem({"status"}), prints("It can lose 2 boxes at once"));
    cluster.kill(4);
    cluster.wait_healthy();
    EXPECT_THAT(cluster.tandem({"status"}), AllOf(prints("It can lose 1 box at once"), prints("b4   down")));
    cluster.kill(3);
    cluster.kill(2);
    ASSERT_TRUE(eventually([&] { return cluster.tandem({"status"}).status == 1; }));
    const Outcome unsafe = cluster.tandem({"status"});
    EXPECT_THAT(unsafe.out, AllOf(HasSubstr("NOT healthy"), HasSubstr("\n  - ")));
    EXPECT_EQ(cluster.tandem({"status", "--json"}).json().at("can_lose"), 0);
}

TEST_F(Boxes, RestartingEachInTurnUnderLoadLosesNothing) {
    Load load(cluster);
    for (const BoxId id : cluster.boxes()) {
        load.await_a_whole_round();
        ASSERT_EQ(cluster.shut_down(id), 0) << cluster.log_tail(id);
        ASSERT_TRUE(eventually([&] { return copies_on(id) == 0; }));
        EXPECT_EQ(box(id).at("state"), "drained") << "SIGTERM must drain first";
        cluster.start(id);
        cluster.wait_healthy();
    }
    load.stop_and_expect_each_input_once();
}

TEST_F(Boxes, OneIsReplacedByANewOneUnderLoad) {
    Load load(cluster);
    const std::string address = fmt::format("b5=127.0.0.1:{}", cluster.port_for(5));
    ASSERT_THAT(cluster.tandem({"box", "add", address}), prints("b5.toml"));
    EXPECT_THAT(cluster.tandem({"box", "add", fmt::format("b5=127.0.0.1:{}", cluster.port_for(6))}), fails_with("b5"));
    EXPECT_THAT(cluster.tandem({"box", "add", address}), fails_with("already a box"));
    // As after a first try whose outcome was unknown.
    std::filesystem::remove(cluster.folder().config("b5"));
    ASSERT_THAT(cluster.tandem({"box", "add", address}), prints("b5.toml"));
    cluster.find_new_boxes();
    cluster.start(5);
    ASSERT_TRUE(eventually([&] { return copies_on(5) > 0; }));

    EXPECT_THAT(cluster.tandem({"box", "remove", "b0"}), fails_with("rain"));
    ASSERT_THAT(cluster.tandem({"box", "drain", "b0"}), prints("is drained"));
    EXPECT_EQ(copies_on(0), 0);
    cluster.kill(0);
    ASSERT_THAT(cluster.tandem({"box", "remove", "b0"}), prints("Removed"));
    cluster.wait_healthy();
    load.stop_and_expect_each_input_once();

    const ClusterFile file = load_cluster_file(cluster.folder().cluster_file());
    EXPECT_EQ(file.endpoints.front(), cluster.endpoint(1));
    EXPECT_EQ(file.endpoints.back(), cluster.endpoint(5));
    EXPECT_THAT(cluster.tandem({"box", "drain", "b9"}), fails_with("b9"));
}

TEST_F(Boxes, RotationReplacesEveryKeyUnderLoadAndShutsTheOldOnesOut) {
    const BoxConfig old = cluster.config(4);
    Load load(cluster);
    for (int step = 1; step <= 3; ++step) {
        ASSERT_THAT(cluster.tandem({"rotate"}), prints(fmt::format("Step {} of 3", step)));
        for (const BoxId id : cluster.boxes()) {
            if (id == 4) {
                EXPECT_THAT(cluster.tandem({"rotate"}), fails_with("restart them: b4"));
            }
            ASSERT_EQ(cluster.shut_down(id), 0) << cluster.log_tail(id);
            cluster.start(id);
            cluster.wait_healthy();
        }
    }
    load.stop_and_expect_each_input_once();
    EXPECT_EQ(cluster.status().at("etcd").at("founding"), 1);
    EXPECT_THAT(cluster.tandem({"box", "add", fmt::format("b5=127.0.0.1:{}", cluster.port_for(5))}), prints());

    // It trusts the others, as a thief's would.
    BoxConfig stolen = old;
    stolen.keys.ca += load_cluster_file(cluster.folder().cluster_file()).ca;
    cluster.folder().save_config(stolen);
    cluster.restart(4);
    EXPECT_TRUE(eventually([&] { return cluster.log_tail(4).find("unknown ca") != std::string::npos; }));
    EXPECT_TRUE(eventually([&] { return box(4).at("state") == "down"; }));
}

TEST_F(Boxes, TheFirstEndpointIsRemovedThroughAnotherWhileItStillRuns) {
    ASSERT_THAT(cluster.tandem({"box", "drain", "b0"}), prints("is drained"));
    ASSERT_THAT(cluster.tandem({"box", "remove", "b0"}), prints("Removed"));
    EXPECT_EQ(load_cluster_file(cluster.folder().cluster_file()).endpoints.front(), cluster.endpoint(1));
}

TEST_F(Boxes, NoneIsAddedWithoutTheAuthoritysKey) {
    std::filesystem::remove(cluster.folder().authority_key());
    EXPECT_THAT(cluster.tandem({"box", "add", fmt::format("b5=127.0.0.1:{}", cluster.port_for(5))}),
                fails_with("authority.key is missing"));
    EXPECT_EQ(cluster.status().at("boxes").as_array().size(), 5);
}

TEST_F(Boxes, RecoverGoesOnWithoutAMissingBoxOnceTheRiskIsAccepted) {
    cluster.send("tally/a", "Add", R"({"amount":7})");
    for (const BoxId id : cluster.boxes()) cluster.freeze(id);
    for (const BoxId id : cluster.boxes()) cluster.kill(id);
    for (BoxId id = 0; id < 4; ++id) cluster.start(id);
    const auto names_the_missing_box = [&] {
        const Outcome status = cluster.tandem({"status"});
        return status.status == 1 && status.out.find("reconnect b4") != std::string::npos;
    };
    ASSERT_TRUE(eventually(names_the_missing_box)) << cluster.tandem({"status"});

    EXPECT_THAT(cluster.tandem({"recover", "b4"}),
                AllOf(fails_with("acknowledged inputs are lost"), fails_with("--yes")));
    EXPECT_THAT(cluster.tandem({"recover", "b3", "b4"}), Not(fails_with("a majority")));
    EXPECT_THAT(cluster.tandem({"recover", "b2", "b3", "b4"}), fails_with("3 of the 5 boxes: a majority"));
    EXPECT_NE(box(4).at("state"), "removed");
    ASSERT_THAT(cluster.tandem({"recover", "b4", "--yes"}), prints("Recovering"));
    cluster.wait_healthy();
    EXPECT_EQ(cluster.state("tally/a").at("total"), 7);
}

TEST(SilentMajority, StatusStillComesFromTheBoxesThatAreLeft) {
    TestCluster cluster({.module = TALLY_MODULE, .boxes = 7});
    for (const BoxId id : {0, 1, 2, 4, 5}) cluster.freeze(id);
    const Outcome status = cluster.tandem({"status", "--json", "--timeout", "3"});
    EXPECT_EQ(status.json().at("answered_by"), "b3") << status;
}

TEST(DrainedBox, IsAwaitedByTheStatusAndMakesNoMajority) {
    TestCluster cluster({.module = TALLY_MODULE, .boxes = 6});
    ASSERT_TRUE(eventually([&] { return cluster.tandem({"box", "drain", "b5"}).status == 0; }));
    cluster.kill(5);
    cluster.wait_healthy();
    EXPECT_EQ(cluster.tandem({"status", "--wait", "--timeout", "1"}).status, 1);
    EXPECT_THAT(cluster.tandem({"recover", "b1", "b2", "b3"}), fails_with("3 of the 5 boxes: a majority"));
}

// Their copies are out of date, but a recovery could have gone on from them.
TEST(LastCopy, IsKeptByReplacedBoxesThatReturnWhileNoMemberLives) {
    TestCluster cluster({.module = TALLY_MODULE, .boxes = 7, .shards = 14});
    ASSERT_EQ(cluster.tandem({"spares", "0"}).status, 0);
    cluster.wait_healthy();
    std::vector<std::string> on_returning_boxes;
    for (int key = 0; key < 60; ++key) {
        const std::string name = fmt::format("tally/{}", key);
        cluster.send(name, "Add", R"({"amount":7})");
        if (std::ranges::max(cluster.boxes_of(name)) >= 5) on_returning_boxes.push_back(name);
    }
    for (const BoxId id : {5, 6}) cluster.kill(id);
    const auto has_left_them = [&](const std::string& name) { return std::ranges::max(cluster.boxes_of(name)) < 5; };
    ASSERT_TRUE(eventually([&] { return std::ranges::all_of(on_returning_boxes, has_left_them); }));
    cluster.wait_healthy();
    std::this_thread::sleep_for(std::chrono::seconds(3));  // Until every shard is at rest without them.
    for (const BoxId id : {1, 2, 3, 4}) cluster.freeze(id);
    for (const BoxId id : {1, 2, 3, 4}) cluster.kill(id);
    for (const BoxId id : {5, 6}) cluster.start(id);
    std::this_thread::sleep_for(std::chrono::seconds(3));
    ASSERT_TRUE(eventually([&] { return cluster.tandem({"recover", "b1", "b2", "b3", "b4", "--yes"}).status == 0; }));
    cluster.wait_healthy();
    const std::string left = cluster.tandem({"export", "tally/"}).out;
    std::erase_if(on_returning_boxes,
                  [&](const std::string& name) { return left.find('"' + name + '"') != std::string::npos; });
    EXPECT_THAT(on_returning_boxes, testing::IsEmpty()) << "are gone";
}

}  // namespace
}  // namespace tandem::support
