// Broadcasts, tables and deadlines on a real cluster, through splits and kills.
#include "all_at_once/town.hpp"

#include <fmt/format.h>

#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

namespace json = boost::json;

constexpr std::uint32_t houses = 40;

void tell_all(TestCluster& cluster, std::string_view message, const std::string& body) {
    for (std::uint32_t house = 0; house < houses; ++house) cluster.send(town::house_name(house), message, body);
}

void expect_of_all(TestCluster& cluster, std::string_view field, const json::value& value) {
    for (std::uint32_t house = 0; house < houses; ++house) {
        const std::string name = town::house_name(house);
        ASSERT_TRUE(eventually([&] { return cluster.state(name).at(field) == value; })) << cluster.state(name);
        const json::value state = cluster.state(name);
        for (const char* breach :
             {"out_of_order", "from_later_edition", "editions_gone_back", "after_closing", "wrong_closings"})
            EXPECT_EQ(state.at(breach), 0) << name << ": " << breach;
    }
}

Outcome set_edition(const TestCluster& cluster, int edition, std::size_t bytes = 0) {
    return cluster.tandem({"table", "set", "prices", "-"},
                          fmt::format(R"({{"edition":{},"small_print":"{}"}})", edition, std::string(bytes, 'x')));
}

TEST(Broadcast, ReachesEachLiveProcessUnderItsPrefixOnceThroughASplitAndAKill) {
    constexpr std::uint32_t times = 400;
    TestCluster cluster({.module = TOWN, .shards = 3});
    tell_all(cluster, "MoveIn", "{}");
    cluster.send("house/elsewhere", "MoveIn", "{}");
    cluster.send("house/{empty}", "MoveOut", "{}");

    const std::string crier = town::house_name(0);
    cluster.send(crier, "Announce", fmt::format(R"({{"prefix":"house/{{","houses":{},"times":{}}})", houses, times));
    EXPECT_THAT(cluster.tandem({"split", "--to", "8"}), prints());
    cluster.kill_silently(cluster.boxes_of(crier).front());

    expect_of_all(cluster, "heard", json::object{{crier, times}});
    EXPECT_EQ(cluster.state("house/elsewhere").at("heard"), json::object());
    EXPECT_EQ(cluster.client().call({.target = "/v1/states?prefix=house/%7Bempty"}, patience).body,
              "{\"end\":true,\"count\":0}\n");

    cluster.send("house/careless", "Announce", R"({"prefix":"house"})");
    EXPECT_THAT(json::serialize(cluster.inspect("house/careless")),
                testing::HasSubstr("a prefix is a type of process, a slash"));
}

TEST(Broadcast, ThatIsBeingSpreadOutIsWholeInABackup) {
    constexpr std::size_t many = 2000;
    constexpr int times = 30;
    const TempFolder folder;
    const std::string backup = folder.path() / "backup";
    {
        TestCluster cluster({.module = TOWN, .boxes = 3, .shards = 3});
        std::string batch;
        for (std::size_t house = 0; house < many; ++house)
            batch +=
                fmt::format(R"({{"to":"house/{}","type":"MoveIn","producer":"p","seq":1,"body":{{}}}}{})", house, "\n");
        ASSERT_TRUE(cluster.client().call({"POST", "/v1/inputs", batch}, patience).ok());
        cluster.send("house/0", "Announce",
                     fmt::format(R"({{"prefix":"house/","times":{},"longest_pause_ms":200}})", times));
        EXPECT_THAT(cluster.tandem({"backup", "--to", backup}), prints());
    }
    TestCluster restored({.module = TOWN, .boxes = 3, .shards = 5});
    EXPECT_THAT(restored.tandem({"restore", "--from", backup}), prints());
    EXPECT_THAT(restored.tandem({"release"}), prints());
    const std::string whole = fmt::format(R"({{"heard":{{"house/0":{}}},"out_of_order":0}})", times);
    EXPECT_TRUE(eventually([&] {
        const std::string lines = restored.tandem({"export", "--fields", "heard,out_of_order"}).out;
        std::size_t count = 0;
        for (std::size_t at = lines.find(whole); at != std::string::npos; at = lines.find(whole, at + 1)) ++count;
        return count == many;
    }));
}

TEST(Deadline, NothingSentBeforeOneComesAfterItThroughASplitAndAKill) {
    TestCluster cluster({.module = TOWN, .shards = 3});
    tell_all(cluster, "Chat", fmt::format(R"({{"houses":{},"times":100000}})", houses));
    tell_all(cluster, "Close", R"({"times":60})");
    EXPECT_THAT(cluster.tandem({"split", "--to", "8"}), prints());
    cluster.kill_silently(cluster.boxes_of(town::house_name(0)).front());
    expect_of_all(cluster, "closings", 60);
}

TEST(Table, SwitchesWithoutGoingBackThroughASplitAndAKill) {
    TestCluster cluster({.module = TOWN, .shards = 3});
    tell_all(cluster, "Chat", fmt::format(R"({{"houses":{},"times":100000}})", houses));
    EXPECT_THAT(set_edition(cluster, 1, 1'000'000), prints("version 1 of prices"));
    EXPECT_THAT(set_edition(cluster, 1, 2'000'000), fails_with("over the limit of 1 MiB"));
    std::jthread operator_at_work([&] {
        for (int edition = 2; edition <= 20; ++edition) EXPECT_THAT(set_edition(cluster, edition), prints());
    });
    EXPECT_THAT(cluster.tandem({"split", "--to", "8"}), prints());
    cluster.kill_silently(cluster.boxes_of(town::house_name(0)).front());
    operator_at_work.join();
    expect_of_all(cluster, "edition", 20);
}

TEST(Table, AndDeadlinesGoOnInARestoredCluster) {
    const TempFolder folder;
    const std::string backup = folder.path() / "backup";
    {
        TestCluster cluster({.module = TOWN, .boxes = 3, .shards = 3});
        EXPECT_THAT(set_edition(cluster, 7), prints());
        tell_all(cluster, "Chat", fmt::format(R"({{"houses":{},"times":100000}})", houses));
        tell_all(cluster, "Close", R"({"times":60})");
        EXPECT_THAT(cluster.tandem({"backup", "--to", backup}), prints());
    }
    TestCluster restored({.module = TOWN, .boxes = 3, .shards = 5});
    EXPECT_THAT(restored.tandem({"restore", "--from", backup}), prints());
    EXPECT_THAT(restored.tandem({"table", "get", "prices"}), prints(R"({"edition":7,"small_print":""})"));
    EXPECT_THAT(restored.call(0, {"PUT", "/v1/tables/prices", "{}"}).problem(), testing::HasSubstr("tandem release"));
    EXPECT_THAT(restored.tandem({"release"}), prints());
    expect_of_all(restored, "closings", 60);
    expect_of_all(restored, "edition", 7);
    EXPECT_THAT(set_edition(restored, 8), prints("version 2 of prices"));
    expect_of_all(restored, "edition", 8);
}

}  // namespace
}  // namespace tandem::support
