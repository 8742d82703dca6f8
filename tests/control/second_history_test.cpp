// The ways in which one cluster could become two: founders that begin again, boxes wrongly named as gone, and disks
// that all go back.
#include <fmt/chrono.h>

#include <tandem/client.hpp>
#include <thread>

#include "base/os/file.hpp"
#include "support/eventually.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// Null while the box does not listen.
boost::json::value status_at(const TestCluster& cluster, BoxId box) {
    try {
        return cluster.call(box, {.target = "/v1/status"}).json();
    } catch (const rest::Unreachable&) {
        return nullptr;
    }
}

bool comes_to_say(const TestCluster& cluster, BoxId box, std::string_view words) {
    return eventually([&] { return serialize(status_at(cluster, box)).find(words) != std::string::npos; });
}

unsigned read_at(const TestCluster& cluster, BoxId box) {
    return cluster.call(box, {.target = "/v1/processes/tally/a"}).status;
}

rest::Response read_having_seen(const TestCluster& cluster, BoxId box, std::uint64_t seen) {
    return cluster.call(box,
                        {.target = "/v1/processes/tally/a", .headers = {{"Tandem-History", std::to_string(seen)}}});
}

std::uint64_t history_in(const rest::Response& response) {
    return std::stoull(response.headers.at("tandem-history"));
}

rest::Response add_at(const TestCluster& cluster, BoxId box, const std::string& key) {
    return cluster.call(box,
                        {"POST", "/v1/processes/tally/a/inputs/Add", R"({"amount":1})", {{"Idempotency-Key", key}}});
}

std::filesystem::path mark_of(const TestCluster& cluster) {
    return cluster.folder().path() / fmt::format("{:016x}.founded", cluster.config(0).cluster_id);
}

TEST(EveryDiskLost, TheBoxesWaitUntilOneReturnsOrTheOperatorDeletesTheMark) {
    TestCluster cluster({.module = TALLY_MODULE, .boxes = 3});
    cluster.send("tally/a", "Add", R"({"amount":7})");
    cluster.stop_all();
    const TempFolder shelf;
    for (const BoxId box : cluster.boxes()) std::filesystem::rename(cluster.data(box), shelf / cluster.name(box));
    cluster.start_all();
    ASSERT_TRUE(comes_to_say(cluster, 0, "delete " + mark_of(cluster).string()));
    std::this_thread::sleep_for(2s);  // A new cluster would have formed by now.
    for (const BoxId box : cluster.boxes()) {
        EXPECT_EQ(status_at(cluster, box).at("map_version"), 0);
        EXPECT_EQ(read_at(cluster, box), 503);
    }

    for (const BoxId box : cluster.boxes()) cluster.wipe(box);
    std::filesystem::rename(shelf / "b2", cluster.data(2));
    cluster.start_all();
    cluster.wait_healthy();
    EXPECT_EQ(cluster.state("tally/a").at("total"), 7);

    cluster.stop_all();
    for (const BoxId box : cluster.boxes()) cluster.wipe(box);
    std::filesystem::remove(mark_of(cluster));
    cluster.start_all();
    cluster.wait_healthy();
    EXPECT_EQ(read_at(cluster, 0), 404);
    EXPECT_TRUE(std::filesystem::exists(mark_of(cluster)));
}

// Three founders and an added box. A token shows whether the map is the earlier one.
class LostFounders : public testing::Test {
protected:
    static constexpr BoxId added = 3;

    void SetUp() override {
        for (BoxId box = 0; box < added; ++box) first_configs_.push_back(os::read_file(config_file(box)));
        ASSERT_THAT(cluster.tandem({"box", "add", fmt::format("b3=127.0.0.1:{}", cluster.port_for(added))}), prints());
        cluster.find_new_boxes();
        cluster.start(added);
        cluster.wait_healthy();
        ASSERT_THAT(cluster.tandem({"token", "create", "made-earlier", "--role", "read"}), prints());
        cluster.send("tally/a", "Add", R"({"amount":1})");
        cluster.wait_healthy();
    }

    void wipe_founders() {
        for (BoxId box = 0; box < added; ++box) cluster.freeze(box);
        for (BoxId box = 0; box < added; ++box) cluster.wipe(box);
        std::filesystem::remove(mark_of(cluster));  // The whole machines are lost.
    }
    void start_founders() {
        for (BoxId box = 0; box < added; ++box) cluster.start(box);
    }
    // As on machines whose operator never copied the newer ones.
    void restore_first_configs() {
        for (BoxId box = 0; box < added; ++box) os::replace_file(config_file(box), first_configs_[box]);
    }
    void expect_the_earlier_cluster() {
        ASSERT_TRUE(comes_to_say(cluster, 0, R"("name":"b3")"));
        EXPECT_THAT(serialize(cluster.client().get("/v1/tokens")), HasSubstr("made-earlier"));
    }

    TestCluster cluster{{.module = TALLY_MODULE, .boxes = added}};

private:
    std::filesystem::path config_file(BoxId box) { return cluster.folder().config(cluster.name(box)); }

    std::vector<std::string> first_configs_;
};

TEST_F(LostFounders, WaitForAnAddedBoxThatIsDown) {
    cluster.kill(added);
    wipe_founders();
    start_founders();
    ASSERT_TRUE(comes_to_say(cluster, 0, "never starts empty"));
    std::this_thread::sleep_for(2s);  // A new cluster would have formed by now.
    EXPECT_EQ(status_at(cluster, 0).at("map_version"), 0);
    EXPECT_EQ(read_at(cluster, 0), 503);

    cluster.start(added);
    expect_the_earlier_cluster();
}

TEST_F(LostFounders, HearAnAddedBoxThatTheirConfigurationsDoNotList) {
    wipe_founders();
    restore_first_configs();
    start_founders();
    expect_the_earlier_cluster();
}

TEST_F(LostFounders, ThatBeganAgainStopServingAndSpareTheAddedBoxsDisk) {
    cluster.kill(added);
    wipe_founders();
    restore_first_configs();
    start_founders();
    for (BoxId box = 0; box < added; ++box) ASSERT_TRUE(comes_to_say(cluster, box, R"("healthy":true)"));

    cluster.start(added);
    for (BoxId box = 0; box < added; ++box) EXPECT_TRUE(eventually([&] { return read_at(cluster, box) == 503; }));
    EXPECT_THAT(cluster.log_tail(0), HasSubstr("different histories"));

    wipe_founders();
    start_founders();
    expect_the_earlier_cluster();
}

TEST(NamedAsGone, ABoxThatAnswersTheOperatorIsRefusedThoughNoOtherBoxHearsIt) {
    TestCluster cluster({.module = TALLY_MODULE});
    cluster.wipe(4);
    cluster.wait_healthy();
    // With no map and a lane too many, it runs but gets no link.
    BoxConfig apart = cluster.config(4);
    apart.nodes = ++apart.lanes;
    save_box_config(apart, cluster.folder().config("b4"));
    cluster.start(4);
    ASSERT_TRUE(comes_to_say(cluster, 4, R"("in_touch":false)"));

    EXPECT_THAT(cluster.tandem({"recover", "b4", "--yes"}), fails_with("Reconnect it to the others, or stop it"));
    EXPECT_EQ(status_at(cluster, 0).at("boxes").at(4).at("state"), "down");
}

TEST(NamedAsGone, BoxesThatReturnWithAQuorumOfTheOldEtcdAreFenced) {
    TestCluster cluster({.module = TALLY_MODULE, .boxes = 7});
    const boost::json::value seats = cluster.status().at("etcd").at("seats");
    std::vector<std::string> command{"recover", "--yes"};
    std::vector<BoxId> gone;
    for (std::size_t place = 0; place < 3; ++place) {
        gone.push_back(cluster.box_named(command.emplace_back(seats.at(place).as_string())));
    }
    const BoxId survivor = cluster.box_named(seats.at(3).as_string());
    for (const BoxId box : gone) cluster.freeze(box);
    ASSERT_TRUE(comes_to_say(cluster, survivor, R"("quorum":false)"));
    ASSERT_THAT(cluster.tandem(command), prints());
    cluster.wait_healthy();
    cluster.send("tally/a", "Add", R"({"amount":1})");

    for (const BoxId box : gone) cluster.thaw(box);
    for (const BoxId box : gone) {
        EXPECT_TRUE(comes_to_say(cluster, box, R"("state":"removed")"));
        EXPECT_EQ(read_at(cluster, box), 503);
    }
    EXPECT_EQ(cluster.send("tally/a", "Add", R"({"amount":1})").at("reply").at("total"), 2);
    EXPECT_EQ(status_at(cluster, survivor).at("etcd").at("founding"), 2);
}

struct SeenTally {
    std::int64_t total = 0;
};
TANDEM_FIELDS(SeenTally, total)

TEST(EveryDiskGoesBack, ClientsThatSawMoreAreToldSoAndAfterABlackoutAreNot) {
    TestCluster cluster({.module = TALLY_MODULE, .boxes = 3});
    const auto black_out = [&] {
        for (const BoxId box : cluster.boxes()) cluster.freeze(box);
        for (const BoxId box : cluster.boxes()) cluster.kill(box);
    };
    cluster.client().ask({"PUT", "/v1/consumers/books", R"({"prefix":"tally/"})"});
    const std::uint64_t before_copy = history_in(add_at(cluster, 0, "first"));
    const ClusterFile& file = cluster.client().cluster();
    Client client(Access{file.endpoints, file.token, file.ca});
    EXPECT_EQ(client.read<SeenTally>("tally/a").value_or(SeenTally{}).total, 1);
    black_out();
    const TempFolder copies;
    for (const BoxId box : cluster.boxes())
        std::filesystem::copy(cluster.data(box), copies / cluster.name(box), std::filesystem::copy_options::recursive);
    cluster.start_all();
    cluster.wait_healthy();
    EXPECT_EQ(read_having_seen(cluster, 1, before_copy).status, 200);
    const std::uint64_t after_copy = history_in(add_at(cluster, 0, "second"));
    EXPECT_EQ(client.read<SeenTally>("tally/a").value_or(SeenTally{}).total, 2);
    EXPECT_THAT(cluster.status().at("alerts").as_array(), testing::IsEmpty());
    rest::OutputReader of_bridge(file, {.target = "/v1/consumers/books/output?", .keeps_to_history = true});
    ASSERT_TRUE(of_bridge.next(patience));

    black_out();
    for (const BoxId box : cluster.boxes()) {
        std::filesystem::remove_all(cluster.data(box));
        std::filesystem::rename(copies / cluster.name(box), cluster.data(box));
    }
    cluster.start_all();
    cluster.wait_healthy();
    for (const BoxId box : cluster.boxes()) {
        const rest::Response refused = read_having_seen(cluster, box, after_copy);
        EXPECT_EQ(refused.status, 410);
        EXPECT_THAT(refused.body, HasSubstr("the cluster went back"));
        EXPECT_FALSE(refused.headers.contains("tandem-history"));
        EXPECT_EQ(read_having_seen(cluster, box, before_copy).status, 200);
    }
    EXPECT_THAT([&] { client.read<SeenTally>("tally/a"); },
                testing::ThrowsMessage<ClientError>(HasSubstr("the cluster went back")));
    const auto read_on = [&] {
        while (of_bridge.next(patience)) continue;
    };
    EXPECT_THAT(read_on, testing::ThrowsMessage<std::runtime_error>(HasSubstr("the cluster went back")));
    EXPECT_THAT(serialize(cluster.status().at("alerts")), HasSubstr("the cluster has gone back in time"));
}

TEST(NamedAsGone, AClientForWhichNoShardCanVouchMayAddTheBoxThatTheyNeed) {
    TestCluster cluster({.module = TALLY_MODULE, .boxes = 3});
    const std::string seen = std::to_string(history_in(add_at(cluster, 0, "first")));
    for (const BoxId box : cluster.boxes()) cluster.freeze(box);
    for (const BoxId box : cluster.boxes()) cluster.kill(box);
    for (const BoxId box : {0, 1}) cluster.start(box);
    ASSERT_TRUE(comes_to_say(cluster, 0, "reconnect b2"));
    ASSERT_THAT(cluster.tandem({"recover", "b2", "--yes"}), prints());
    ASSERT_TRUE(eventually([&] { return cluster.call(0, {.target = "/v1/tokens"}).ok(); }));

    for (const char* target : {"/v1/map", "/v1/shards", "/v1/tokens"})
        EXPECT_EQ(cluster.call(0, {.target = target, .headers = {{"Tandem-History", seen}}}).status, 200) << target;
    const rest::Response added = cluster.call(
        0, {"POST", "/v1/boxes", R"({"name":"b3","address":"127.0.0.1","port":9})", {{"Tandem-History", seen}}});
    EXPECT_TRUE(added.ok()) << added.body;
    EXPECT_FALSE(added.headers.contains("tandem-history")) << "the client must keep the mark that is still in doubt";
}

TEST(NamedAsGone, OneReleaseEndsTheHoldsOfBothARestoreAndARecovery) {
    TestCluster cluster({.module = TALLY_MODULE, .boxes = 7, .shards = 3});
    const std::string backup = cluster.folder().path() / "backup";
    ASSERT_THAT(cluster.tandem({"backup", "--to", backup}), prints());
    ASSERT_THAT(cluster.tandem({"restore", "--from", backup}), prints("tandem release"));
    for (BoxId box = 0; box < 4; ++box) cluster.kill(box);
    // It is refused until the others have missed those boxes.
    ASSERT_TRUE(eventually([&] { return cluster.tandem({"recover", "b0", "b1", "b2", "b3", "--yes"}).status == 0; }));
    // Shards whose logs are left with a hole ask for a second recovery.
    ASSERT_TRUE(eventually([&] {
        const boost::json::value status = status_at(cluster, 4);
        if (status.at_pointer("/shards/lost") != 0) std::ignore = cluster.tandem({"recover", "--yes"});
        return status.at("healthy") == true;
    }));
    ASSERT_THAT(cluster.tandem({"release"}), prints("running"));
    EXPECT_TRUE(eventually([&] { return add_at(cluster, 4, "released").ok(); }));
}

TEST(NamedAsGone, AMajorityThatRanOnKeepsItsClusterAndTheRestAreANewOneThatIsHeld) {
    TestCluster cluster({.module = TALLY_MODULE, .boxes = 7});
    for (const BoxId box : {4, 5, 6}) {
        cluster.kill(box);
        cluster.wait_healthy();
    }
    const std::string cut_off_at = fmt::format("{:%FT%TZ}", fmt::gmtime(std::time(nullptr)));
    const std::uint64_t of_majority = history_in(add_at(cluster, 0, "first"));
    for (BoxId box = 0; box < 4; ++box) cluster.freeze(box);
    for (const BoxId box : {4, 5, 6}) cluster.start(box);
    ASSERT_TRUE(comes_to_say(cluster, 4, "reconnect b0"));
    ASSERT_THAT(cluster.tandem({"recover", "b0", "b1", "b2", "b3", "--yes"}), prints("tandem release"));
    EXPECT_EQ(load_cluster_file(cluster.folder().cluster_file()).endpoints.size(), 3);
    EXPECT_EQ(load_cluster_file(cluster.folder().cluster_file().string() + ".former").endpoints.size(), 7);
    ASSERT_TRUE(comes_to_say(cluster, 4, R"("healthy":true)"));
    const std::uint64_t history = history_in(cluster.call(4, {.target = "/v1/status"}));
    EXPECT_TRUE(eventually([&] { return read_having_seen(cluster, 4, history).status == 404; }));
    EXPECT_THAT(read_having_seen(cluster, 4, history + 1).body, HasSubstr("has been recovered"));
    EXPECT_EQ(read_having_seen(cluster, 4, of_majority).status, 410);

    EXPECT_THAT(add_at(cluster, 4, "held").body, HasSubstr("until tandem release"));
    EXPECT_THAT(serialize(status_at(cluster, 4).at("advice")), HasSubstr("until `tandem release`"));
    ASSERT_THAT(cluster.tandem({"release"}), prints("Released"));
    EXPECT_TRUE(eventually([&] { return add_at(cluster, 4, "released").ok(); }));

    for (BoxId box = 0; box < 4; ++box) cluster.thaw(box);
    EXPECT_TRUE(comes_to_say(cluster, 4, "was named as gone, but has run since"));
    EXPECT_TRUE(eventually([&] { return read_having_seen(cluster, 0, of_majority).status == 200; }));
    EXPECT_EQ(read_having_seen(cluster, 0, history).status, 503);

    const ClusterFolder former(cluster.folder().path(), ClusterFolder::former_ending);
    EXPECT_THAT(run_tandem({"box", "add", "b7=127.0.0.1:9", "--cluster", former.cluster_file()}), prints());
    EXPECT_EQ(former.load_configs().size(), 5);
    EXPECT_EQ(cluster.folder().load_configs().size(), 3);

    std::vector<std::string> command{"inputs", "--since", cut_off_at};
    for (BoxId box = 0; box < 4; ++box) command.insert(command.end(), {"--data", cluster.data(box)});
    const boost::json::value lost = run_tandem(command).json();  // One line, though four boxes have it.
    EXPECT_EQ(lost.at("to"), "tally/a");
    EXPECT_EQ(serialize(lost.at("message")), R"({"type":"Add","body":{"amount":1}})");
    command[2] = "2100-01-01T00:00:00Z";
    EXPECT_EQ(run_tandem(command).out, "");
    command[2] = "yesterday";
    EXPECT_THAT(run_tandem(command), fails_with("is no time"));
}

}  // namespace
}  // namespace tandem::support
