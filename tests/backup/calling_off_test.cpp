// A restored cluster is told what was called off after its backup, before it acts.
#include <tandem/client.hpp>
#include <thread>

#include "backup/fixture.hpp"
#include "support/settled.hpp"

namespace dues {
struct CallOff {};
TANDEM_FIELDS(CallOff)
}  // namespace dues

namespace tandem::support {
namespace {

TEST(CallingOff, ReachesEveryProcessBeforeItsTimerFires) {
    using namespace std::chrono_literals;
    const std::vector<std::string> names{"told", "far", "killed", "erased", "bereaved", "heir", "untold"};
    const TempFolder folder;
    {
        TestCluster old({.module = DUES, .boxes = 3});
        for (const std::string& name : names) old.send("invoice/" + name, "Schedule", R"({"seconds":15})");
        old.send("invoice/bereaved", "Watch", R"({"name":"invoice/killed"})");
        old.send("invoice/heir", "Watch", R"({"name":"invoice/erased"})");
        ASSERT_THAT(old.tandem({"backup", "--to", folder.path()}), prints("Backed up"));
    }
    const auto all_due = std::chrono::steady_clock::now() + 15s;
    TestCluster fresh({.boxes = 3, .shards = 9});
    ASSERT_THAT(fresh.tandem({"restore", "--from", folder.path()}), prints("nothing runs"));
    const auto outcome_of = [&](const std::string& name) { return fresh.state("invoice/" + name).at("outcome"); };

    const std::string sender = lines_of(fresh.tandem({"token", "create", "field", "--role", "send"}).out).at(0);
    EXPECT_THAT(fresh.tandem({"send", "invoice/untold", "CallOff", "{}", "--token", sender, "--timeout", "1"}),
                fails_with("tandem release"));
    EXPECT_THAT(fresh.tandem({"send", "invoice/told", "CallOff", R"({"way":7})"}), fails_with("way"));
    wait_settled(fresh);
    const auto post_as_library = [&](const std::string& name, const std::string& wish) {
        const std::string line = R"({"to":"invoice/)" + name + R"(","type":"CallOff","body":{},"key":"late"})";
        return fresh.call(0, {"POST", "/v1/inputs", line, {{"Accept", "application/x-ndjson;outcomes=final" + wish}}});
    };
    EXPECT_TRUE(
        eventually([&] { return post_as_library("c", ";held=saved").body.find("parked") != std::string::npos; }));
    EXPECT_TRUE(eventually([&] { return post_as_library("untold", "").status == 503; }));
    const Access access{fresh.cluster_file().endpoints, fresh.cluster_file().token, fresh.cluster_file().ca};
    Client(access, {.even_if_held = true}).call("invoice/d", dues::CallOff{});
    {
        Client head_end(access);
        head_end.send("invoice/untold", dues::CallOff{});
        for (const auto end = std::chrono::steady_clock::now() + 1s; std::chrono::steady_clock::now() < end;)
            head_end.poll(100ms);
        EXPECT_EQ(head_end.pending(), 1);
    }
    for (const char* answer : {"saved", "duplicate"})
        EXPECT_THAT(fresh.tandem({"send", "invoice/told", "CallOff", "{}", "--key", "k"}),
                    AllOf(prints(answer), prints("held")));
    const char* const long_way = R"({"way":["invoice/far","invoice/d","invoice/c","invoice/b"]})";
    for (int copy = 0; copy < 2; ++copy)
        EXPECT_THAT(fresh.tandem({"send", "invoice/a", "CallOff", long_way}), prints("saved"));
    EXPECT_THAT(fresh.tandem({"kill", "invoice/killed"}), prints("Killed"));
    EXPECT_THAT(fresh.tandem({"erase", "invoice/erased"}), prints());
    fresh.stop_all();
    fresh.start_all();
    fresh.wait_healthy();
    std::this_thread::sleep_until(all_due);
    for (const char* name : {"told", "far", "bereaved", "heir", "untold"}) EXPECT_EQ(outcome_of(name), "") << name;

    const Outcome released = fresh.tandem({"release"});
    EXPECT_THAT(released, prints("Released"));
    EXPECT_EQ(released.err, "");
    EXPECT_TRUE(eventually([&] { return outcome_of("untold") == "paid"; }));
    for (const char* name : {"told", "bereaved", "heir"}) EXPECT_EQ(outcome_of(name), "called off") << name;
    EXPECT_EQ(outcome_of("far"), "called offcalled off");
    for (const char* name : {"invoice/killed", "invoice/erased"})
        EXPECT_THAT(fresh.tandem({"inspect", name}), fails_with("not running"));
    EXPECT_THAT(fresh.tandem({"send", "invoice/untold", "CallOff", "{}", "--token", sender}), prints("saved"));
    EXPECT_TRUE(eventually([&] { return fresh.status().at("restore").is_null(); }));
}

TEST(CallingOff, StillComesFirstInABackupOfTheHeldCluster) {
    using namespace std::chrono_literals;
    const TempFolder first;
    const TempFolder second;
    {
        TestCluster old({.module = DUES, .boxes = 3});
        for (const char* name : {"invoice/far", "invoice/untold"}) old.send(name, "Schedule", R"({"seconds":15})");
        ASSERT_THAT(old.tandem({"backup", "--to", first.path()}), prints("Backed up"));
    }
    const auto all_due = std::chrono::steady_clock::now() + 15s;
    {
        TestCluster held({.boxes = 3});
        ASSERT_THAT(held.tandem({"restore", "--from", first.path()}), prints("nothing runs"));
        const char* const long_way = R"({"way":["invoice/far","invoice/d","invoice/c","invoice/b"]})";
        ASSERT_THAT(held.tandem({"send", "invoice/a", "CallOff", long_way}), prints("saved"));
        ASSERT_THAT(held.tandem({"backup", "--to", second.path()}), prints("Backed up"));
    }
    TestCluster fresh({.boxes = 3, .shards = 9});
    ASSERT_THAT(fresh.tandem({"restore", "--from", second.path()}), prints("nothing runs"));
    std::this_thread::sleep_until(all_due);
    ASSERT_THAT(fresh.tandem({"release"}), prints("Released"));
    EXPECT_TRUE(eventually([&] { return fresh.state("invoice/untold").at("outcome") == "paid"; }));
    EXPECT_EQ(fresh.state("invoice/far").at("outcome"), "called off");
}

}  // namespace
}  // namespace tandem::support
