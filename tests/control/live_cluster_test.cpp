// The control plane on real hosts, with real etcd seats and disks.
#include <csignal>
#include <fstream>
#include <future>
#include <thread>

#include "base/os/file.hpp"
#include "support/eventually_answered.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;
using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;
using testing::SizeIs;

template <std::size_t Boxes>
class LiveCluster : public testing::Test {
protected:
    static constexpr int tallies = 12;

    void SetUp() override { add_one_to_each(); }

    // Each reply shows that nothing acknowledged earlier was lost or doubled.
    void add_one_to_each() {
        ++total_;
        for (int tally = 0; tally < tallies; ++tally) {
            const json::value answer = cluster.send(fmt::format("tally/{}", tally), "Add", R"({"amount":1})");
            EXPECT_EQ(answer.at("reply").at("total"), total_);
        }
    }
    void expect_full_service() {
        cluster.wait_healthy();
        add_one_to_each();
    }

    json::value etcd() { return cluster.status().at("etcd"); }
    std::int64_t founding() { return etcd().at("founding").as_int64(); }
    BoxId leader() { return cluster.box_named(etcd().at("leader").as_string()); }
    BoxId coordinator() { return cluster.box_named(cluster.status().at("coordinator").as_string()); }
    std::vector<BoxId> seats() {
        const json::value listed = etcd().at("seats");
        std::vector<BoxId> boxes;
        for (const json::value& name : listed.as_array()) boxes.push_back(cluster.box_named(name.as_string()));
        return boxes;
    }
    pid_t etcd_of(BoxId box) {
        for (const pid_t pid : cluster.pids(box)) {
            std::string name;
            std::ifstream(fmt::format("/proc/{}/comm", pid)) >> name;
            if (name == "etcd") return pid;
        }
        return 0;
    }

    void black_out() {
        for (const BoxId box : cluster.boxes()) cluster.freeze(box);
        for (const BoxId box : cluster.boxes()) cluster.kill(box);
    }
    bool waits_for(std::string_view boxes) {
        return eventually_answered([&] { return serialize(cluster.status().at("shards").at("waiting_for")) == boxes; });
    }
    void keep_disk(BoxId box) {
        cluster.kill(box);
        fs::remove_all(cluster.data(box) / "etcd");
        fs::copy(cluster.data(box), old_disk_.path(), fs::copy_options::recursive);
        cluster.start(box);
        cluster.wait_healthy();
    }
    void restore_disk(BoxId box) {
        cluster.wipe(box);
        fs::copy(old_disk_.path(), cluster.data(box), fs::copy_options::recursive);
    }

    TestCluster cluster{{.module = TALLY_MODULE, .boxes = Boxes}};

private:
    TempFolder old_disk_;
    std::int64_t total_ = 0;
};

using FiveBoxes = LiveCluster<5>;
using SevenBoxes = LiveCluster<7>;

TEST_F(SevenBoxes, SeatsMoveWhenTheLeaderAndTheCoordinatorFreezeTogether) {
    const BoxId first = leader();
    const BoxId second = coordinator() == first ? first + 1 : coordinator();
    cluster.freeze(first);
    cluster.freeze(second);
    expect_full_service();
    EXPECT_THAT(seats(), AllOf(Not(Contains(first)), Not(Contains(second))));

    cluster.thaw(first);
    cluster.thaw(second);
    expect_full_service();
    EXPECT_TRUE(eventually([&] { return etcd_of(first) == 0 && etcd_of(second) == 0; }));
    EXPECT_EQ(founding(), 1);
}

TEST_F(SevenBoxes, RecoverWorksWithoutAQuorumAndTheGoneCannotComeBack) {
    black_out();
    for (BoxId box = 2; box < 7; ++box) cluster.start(box);
    ASSERT_TRUE(waits_for(R"(["b0","b1"])"));
    const std::string config = os::read_file(cluster.folder().config("b0"));
    EXPECT_THAT(cluster.tandem({"recover", "b0", "b2", "--yes"}), fails_with("b2"));
    ASSERT_THAT(cluster.tandem({"recover", "b0", "b1", "--yes"}), prints());
    expect_full_service();

    os::replace_file(cluster.folder().config("b0"), config);
    cluster.start(0);
    const auto own_state = [&] {
        return cluster.call(0, {.target = "/v1/status"}).json().at("boxes").at(0).at("state");
    };
    EXPECT_TRUE(eventually_answered([&] { return own_state() == "removed"; }));
    EXPECT_EQ(etcd_of(0), 0);
    add_one_to_each();
    EXPECT_EQ(founding(), 2);
}

TEST_F(FiveBoxes, TheLeadersBoxReturnsWithAnIntactAnOldAndAnEmptyDisk) {
    keep_disk(0);
    add_one_to_each();
    cluster.restart(leader());
    expect_full_service();
    restore_disk(0);
    cluster.start(0);
    expect_full_service();
    cluster.wipe(0);
    cluster.start(0);
    expect_full_service();
    EXPECT_THAT(seats(), SizeIs(5));
    EXPECT_EQ(founding(), 1);
}

TEST_F(FiveBoxes, AKilledOrFrozenSeatIsReplacedWithoutAFailover) {
    const json::value failovers = cluster.status().at("failovers");
    for (const int signal : {SIGKILL, SIGSTOP}) {
        BoxId box = 0;
        pid_t before = 0;
        ASSERT_TRUE(eventually([&] {  // The status may still name a leader whose seat is being replaced.
            const json::value name = etcd().at("leader");
            if (name.is_null()) return false;
            box = cluster.box_named(name.as_string());
            before = etcd_of(box);
            return before != 0;
        }));
        ::kill(before, signal);
        ASSERT_TRUE(eventually([&] { return etcd_of(box) != 0 && etcd_of(box) != before; }));
        expect_full_service();
    }
    EXPECT_EQ(cluster.status().at("failovers"), failovers);
    EXPECT_EQ(founding(), 1);
}

// Had the two been removed, the deaths would have taken two of three voters, and only an operator could have helped.
TEST_F(FiveBoxes, TwoSeatsThatStalledStillVoteWhenTwoOtherBoxesDie) {
    std::vector<BoxId> others = seats();
    std::erase(others, leader());
    ASSERT_THAT(others, SizeIs(4));
    const std::array stalled{etcd_of(others[0]), etcd_of(others[1])};
    ASSERT_THAT(stalled, Not(Contains(0)));
    for (const pid_t seat : stalled) ::kill(seat, SIGSTOP);
    // Twice the time after which a host calls its seat hung, or until the worst moment if that comes sooner.
    const Instant end = steady_now() + std::chrono::seconds(4);
    while (steady_now() < end && etcd_of(others[0]) == stalled[0]) {
        std::this_thread::sleep_for(std::chrono::milliseconds(5));
    }

    cluster.freeze(others[2]);
    cluster.freeze(others[3]);
    for (const pid_t seat : stalled) ::kill(seat, SIGCONT);
    cluster.kill(others[2]);
    cluster.kill(others[3]);
    add_one_to_each();
}

TEST_F(FiveBoxes, LosingEverySeatCostsNoFailover) {
    const json::value failovers = cluster.status().at("failovers");
    for (const BoxId box : cluster.boxes()) {
        if (const pid_t seat = etcd_of(box); seat != 0) ::kill(seat, SIGKILL);
    }
    add_one_to_each();
    ASSERT_TRUE(eventually([&] { return founding() > 1; }));
    expect_full_service();
    EXPECT_EQ(cluster.status().at("failovers"), failovers);
}

TEST_F(FiveBoxes, ThreeRestartsAtOnceEndTheQuorumAndEtcdIsFoundedAfresh) {
    for (const BoxId box : {0, 2, 4}) cluster.freeze(box);
    for (const BoxId box : {0, 2, 4}) cluster.kill(box);
    cluster.start_all();
    expect_full_service();
    EXPECT_EQ(founding(), 2);
}

TEST_F(FiveBoxes, ABlackoutWaitsForEveryBoxAndTakesTheNewestMapDespiteAnEmptyAndAnOldDisk) {
    keep_disk(1);
    cluster.client().ask({"POST", "/v1/tokens", R"({"name":"made-later","role":"read"})"});
    add_one_to_each();
    black_out();
    cluster.wipe(0);
    restore_disk(1);
    for (BoxId box = 0; box < 4; ++box) cluster.start(box);
    ASSERT_TRUE(waits_for(R"(["b4"])"));
    EXPECT_EQ(etcd().at("quorum"), false);

    cluster.start(4);
    expect_full_service();
    EXPECT_THAT(serialize(cluster.client().get("/v1/tokens")), HasSubstr("made-later"));
}

TEST_F(FiveBoxes, AWholeClusterThatIsToldToStopDoesSoAndResumes) {
    std::vector<std::future<int>> exits;
    for (const BoxId box : cluster.boxes()) {
        exits.push_back(std::async(std::launch::async, [this, box] { return cluster.shut_down(box); }));
    }
    for (std::future<int>& exit : exits) EXPECT_EQ(exit.get(), 0);
    cluster.start_all();
    expect_full_service();
}

TEST_F(FiveBoxes, ABoxFetchesAModuleThatItMissedOrThatIsDamaged) {
    cluster.kill(4);
    cluster.wait_healthy();
    for (const auto& file : fs::directory_iterator(cluster.data(4) / "modules")) os::replace_file(file, "damaged");
    ASSERT_THAT(cluster.tandem({"deploy", DOUBLING_MODULE}), prints());
    cluster.start(4);
    cluster.wait_healthy();

    std::vector<std::string> files;
    for (const auto& file : fs::directory_iterator(cluster.data(4) / "modules")) files.push_back(os::read_file(file));
    EXPECT_TRUE(
        std::ranges::is_permutation(files, std::array{os::read_file(TALLY_MODULE), os::read_file(DOUBLING_MODULE)}));
}

TEST_F(FiveBoxes, OnlyTheOwnerCanReachASeat) {
    const fs::path sockets = fmt::format("/proc/{}/cwd", etcd_of(0));
    EXPECT_TRUE(fs::is_socket(sockets / "clients:0"));
    EXPECT_EQ(fs::status(sockets).permissions(), fs::perms::owner_all);
}

}  // namespace
}  // namespace tandem::support
