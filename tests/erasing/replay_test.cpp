// `tandem replay --at`, which reads the very files that an erasure must reach.
#include <fmt/chrono.h>

#include <sstream>
#include <thread>

#include "erasing/fixture.hpp"

namespace tandem::support {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

struct ReplayAt : Customers {
    // Well apart from what came before and what follows, since a box's clock is not quite the cluster's.
    static std::string moment() {
        std::this_thread::sleep_for(200ms);
        const auto now = std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
        std::this_thread::sleep_for(200ms);
        return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::chrono::system_clock::to_time_t(now)),
                           now.time_since_epoch().count() % 1000);
    }
};

TEST_F(ReplayAt, ReachesBackPastOtherProcessesInputsAKillAndSplits) {
    const auto since_ms = [&] { return cluster.status().at("replay_since_ms").to_number<std::int64_t>(); };
    ASSERT_TRUE(eventually([&] { return since_ms() != 0; }));
    const std::int64_t began = cluster.status().at("now_ms").to_number<std::int64_t>();
    const std::vector<std::string> names{"customer/1", "customer/2", "customer/3", "customer/4"};
    for (const std::string& name : names) tell(name, "first");
    const std::string after_first = moment();
    flood(20);
    for (const std::string& name : names) tell(name, "second");
    const std::string after_second = moment();
    ASSERT_THAT(cluster.tandem({"split", "--to", "12"}), prints());
    cluster.kill_silently(cluster.boxes_of("customer/1").front());
    for (const std::string& name : names) tell(name, "third");
    flood(40);

    ASSERT_THAT(cluster.tandem({"replay", "customer/1"}).out, Not(HasSubstr("first")));
    for (const std::string& name : names) {
        const Outcome early = cluster.tandem({"replay", name, "--at", after_first});
        EXPECT_THAT(early, AllOf(prints("#1 "), prints(R"(is {"text":"first","told":1})")));
        EXPECT_THAT(early.out, Not(HasSubstr("second")));
        EXPECT_THAT(cluster.tandem({"replay", name, "--since", after_first, "--at", after_second}),
                    AllOf(prints(R"(text: "first" -> "second")"), prints("After 1 event,")));
        EXPECT_THAT(cluster.tandem({"replay", name, "--at", "0s"}), prints(R"(is {"text":"third","told":3})"));
    }
    EXPECT_LE(since_ms(), began);
    EXPECT_THAT(cluster.tandem({"status"}).out, HasSubstr("reaches back to"));
    EXPECT_THAT(cluster.tandem({"replay", "customer/1", "--at", "2d"}), fails_with("reaches back only to"));
    for (const char* time : {"yesterday", "2027-02-30T08:00Z", "2027-01-15T08:00:00"}) {
        EXPECT_THAT(cluster.tandem({"replay", "customer/1", "--at", time}), fails_with("is no time"));
    }
}

TEST_F(ReplayAt, ADrainedBoxSaysWhereItsLogEnds) {
    const std::string name = "customer/1";
    const std::string since = moment();
    tell(name, "first");
    const std::string after_first = moment();
    const BoxId box = cluster.boxes_of(name).front();
    const auto replay = [&](const std::string& flag, const std::string& time) {
        return run_tandem({"replay", name, "--data", cluster.data(box), flag, time});
    };
    ASSERT_THAT(cluster.tandem({"box", "drain", cluster.name(box)}), prints());
    EXPECT_TRUE(eventually([&] { return testing::Value(replay("--at", "0s"), fails_with("its shard has moved")); }));
    tell(name, "second");
    EXPECT_THAT(replay("--since", since), prints("where this log ends"));

    EXPECT_THAT(replay("--at", after_first), prints(R"(is {"text":"first","told":1})"));
}

TEST_F(ReplayAt, ABoxKeepsItsPastThoughItReturnsByASnapshot) {
    const std::string since = moment();
    tell("customer/1", "first");
    const std::string after_first = moment();
    tell("customer/1", "second");
    const BoxId box = cluster.boxes_of("customer/1").front();
    const auto replay = [&](const std::string& flag, const std::string& time) {
        return run_tandem({"replay", "customer/1", "--data", cluster.data(box), flag, time});
    };
    const auto is_sure = AllOf(prints("second"), Not(prints("UNCERTAIN")));
    ASSERT_TRUE(eventually([&] { return testing::Value(replay("--since", since), is_sure); }));
    cluster.kill_silently(box);
    tell("customer/1", "third");
    flood(10);
    cluster.start(box);
    const auto tells_both_sides_of_the_hole = AllOf(prints(R"(-> "first")"), prints(R"("told":3)"));
    EXPECT_TRUE(eventually([&] { return testing::Value(replay("--since", since), tells_both_sides_of_the_hole); }));
    EXPECT_THAT(replay("--at", after_first), prints(R"(is {"text":"first","told":1})"));
}

TEST(Journals, LabelAnInputThatIsNotKnownToBeCommitted) {
    TestCluster cluster({.module = CUSTOMERS, .boxes = 3, .shards = 1});
    cluster.send("customer/1", "Remember", Customers::body_with("saved"));
    const std::vector<std::string> inputs{"inputs", "--since", "1h", "--data", cluster.data(0)};
    EXPECT_TRUE(eventually(
        [&] { return testing::Value(run_tandem(inputs), AllOf(prints("saved"), Not(prints("uncertain")))); }));
    cluster.stop_all();
    for (const auto& lane : std::filesystem::directory_iterator(cluster.data(0))) {
        if (lane.is_directory()) std::filesystem::remove(lane.path() / "commit-marks");
    }
    EXPECT_THAT(run_tandem(inputs), prints(R"("uncertain":true)"));
}

TEST(Journals, MarkAnInputThatMayCountAtAnotherTime) {
    TestCluster cluster({.module = CUSTOMERS, .boxes = 3, .shards = 1});
    const auto send = [&](const std::string& key) {
        EXPECT_THAT(cluster.tandem({"send", "customer/1", "Remember", Customers::body_with(key), "--key", key}),
                    prints());
    };
    send("old");
    const std::string since = ReplayAt::moment();
    for (const char* key : {"old", "twice", "once", "twice"}) send(key);
    const auto is_marked =
        testing::ElementsAre(HasSubstr("sent_before"), HasSubstr("sent_again"), Not(HasSubstr("sent_")));
    EXPECT_TRUE(eventually([&] {
        std::istringstream listed(run_tandem({"inputs", "--since", since, "--data", cluster.data(0)}).out);
        std::vector<std::string> lines;
        for (std::string line; std::getline(listed, line);) lines.push_back(line);
        return testing::Value(lines, is_marked);
    }));
}

// Each of three boxes has every log from its beginning.
TEST(Journals, GiveEveryEventThroughASplitAndEveryInputThatANumberWasTriedOn) {
    TestCluster cluster({.module = CUSTOMERS, .boxes = 3, .shards = 2});
    const auto tell_all = [&](std::string_view text) {
        for (int key = 0; key < 8; ++key)
            cluster.send(fmt::format("customer/{}", key), "Remember", Customers::body_with(text));
    };
    tell_all("first");
    const std::string since = ReplayAt::moment();
    tell_all("second");
    ASSERT_THAT(cluster.tandem({"split", "--to", "8"}), prints());
    tell_all("third");
    const auto status_of = [&](const char* seq, std::string_view text) {
        const rest::Request input{"POST",
                                  "/v1/processes/customer/numbered/inputs/Ignore",
                                  Customers::body_with(text),
                                  {{"Tandem-Producer", "desk"}, {"Tandem-Seq", seq}}};
        return cluster.client().call(input).status;
    };
    ASSERT_TRUE(eventually([&] { return status_of("2", "too early") == 409; }));
    ASSERT_TRUE(eventually([&] { return status_of("1", "one") == 200; }));
    ASSERT_TRUE(eventually([&] { return status_of("2", "in its turn") == 200; }));
    cluster.stop_all();

    EXPECT_THAT(run_tandem({"inputs", "--since", since, "--data", cluster.data(0)}).out, HasSubstr("in its turn"));
    for (int key = 0; key < 8; ++key) {
        EXPECT_THAT(cluster.tandem({"replay", fmt::format("customer/{}", key), "--since", since}),
                    AllOf(prints(R"(is {"text":"first","told":1})"), prints(R"(text: "first" -> "second")"),
                          prints(R"(text: "second" -> "third")"), prints("After 2 events,")));
    }
}

}  // namespace
}  // namespace tandem::support
