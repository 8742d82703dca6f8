// No deploy or rollback loses data or changes its meaning unasked, as an operator sees it at the command line.
#include <gmock/gmock.h>

#include <deque>
#include <future>

#include "base/os/file.hpp"
#include "module/module.hpp"
#include "module/numbered_enums.hpp"
#include "support/eventually.hpp"
#include "support/known_bug.hpp"
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

using testing::AllOf;

struct Deploys : testing::Test {
    boost::json::value module() { return cluster.status().at("module"); }

    TestCluster cluster{{.module = SWITCHGEAR1, .boxes = 3}};
};

TEST_F(Deploys, AFieldThatHoldsDataIsLostOnlyOnRequest) {
    const auto first = module();
    cluster.send("switch/1", "Reading", R"({"watts":5000})");
    EXPECT_THAT(cluster.tandem({"rollback"}), fails_with("no module before this one"));
    EXPECT_THAT(cluster.tandem({"deploy", SWITCHGEAR2, "--check"}), fails_with("--drop Switch.total"));
    EXPECT_THAT(cluster.tandem({"deploy", SWITCHGEAR2}), AllOf(fails_with("switch/1"), fails_with("Switch.total")));
    EXPECT_THAT(cluster.tandem({"deploy", "--drop", "Switch.total", SWITCHGEAR2, "--check"}),
                AllOf(prints("Switch.total is removed"), prints("Switch.totl is added")));
    EXPECT_EQ(module(), first);
    EXPECT_EQ(cluster.state("switch/1").at("total"), 5000);

    EXPECT_THAT(cluster.tandem({"deploy", SWITCHGEAR2, "--drop", "Switch.total"}), prints("have switched"));
    EXPECT_EQ(cluster.state("switch/1").at("totl"), 0);
    EXPECT_THAT(cluster.tandem({"rollback"}), prints("Rolled back"));
    EXPECT_EQ(module(), first);
}

TEST_F(Deploys, AClosedSwitchStaysClosedWhenAnEnumeratorIsPutBeforeIt) {
    cluster.send("switch/1", "Move", R"({"position":1})");
    ASSERT_THAT(cluster.tandem({"deploy", SWITCHGEAR3}), prints("have switched"));
    ASSERT_EQ(cluster.state("switch/1").at("position"), 2);
    EXPECT_THAT(cluster.tandem({"send", "switch/1", "Move", R"({"position":3})"}), fails_with("no number 3"));
    EXPECT_EQ(cluster.records("switch/1", 1).at(0).at_pointer("/body/position"), 2);

    cluster.send("switch/2", "Move", R"({"position":"unknown"})");
    EXPECT_THAT(cluster.tandem({"rollback"}), AllOf(fails_with("switch/2"), fails_with("holds unknown")));
    cluster.send("switch/2", "Move", R"({"position":"open"})");
    ASSERT_THAT(cluster.tandem({"rollback"}), prints("Rolled back"));
    EXPECT_EQ(cluster.state("switch/1").at("position"), 1);
    EXPECT_EQ(cluster.state("switch/2").at("position"), 0);
}

TEST_F(Deploys, AnEnumeratorWithALargeNumberMustKeepIt) {
    cluster.send("switch/1", "Reading", R"({"watts":1})");
    EXPECT_THAT(cluster.tandem({"send", "switch/1", "Move", R"({"cause":5002})"}), fails_with("no number 5002"));
    for (const char* known : {R"({"cause":5001})", R"({"cause":-300})"}) cluster.send("switch/1", "Move", known);
    EXPECT_THAT(cluster.tandem({"deploy", SWITCHGEAR8}), fails_with("Cause::overheating would no longer be 5001"));
    ASSERT_THAT(cluster.tandem({"deploy", SWITCHGEAR8, "--drop", "Cause.overheating"}), prints("have switched"));
    EXPECT_EQ(cluster.state("switch/1").at("cause"), 5001);
    EXPECT_THAT(cluster.tandem({"rollback"}), fails_with("--drop Cause.earth_fault"));
}

TEST_F(Deploys, AScanThatADeployOvertakesHasOneNumberingOrBreaksOff) {
    // More than the sockets hold, so that the scans wait for their readers.
    for (int key = 0; key < 60; ++key)
        cluster.send("switch/" + std::to_string(key), "Move", R"({"position":"closed","padding":500000})");
    std::deque<rest::Connection> scans;
    for (const char* target : {"/v1/states", "/v1/states?fields=position,padding"}) {
        scans.emplace_back(cluster.cluster_file(), cluster.cluster_file().endpoints[0], patience);
        scans.back().open({.target = target}, patience);
    }
    std::vector<std::string> texts(scans.size());
    for (std::size_t scan = 0; scan < scans.size(); ++scan) scans[scan].read_some(texts[scan], patience);
    ASSERT_TRUE(eventually([&] { return cluster.tandem({"deploy", SWITCHGEAR3}).status == 0; }));
    for (std::size_t scan = 0; scan < scans.size(); ++scan) {
        while (scans[scan].read_some(texts[scan], patience)) continue;
        const auto has = [&](std::string_view part) { return texts[scan].find(part) != std::string::npos; };
        EXPECT_FALSE(has(R"("position":1)") && has(R"("position":2)") && has(R"("end":true)")) << "scan " << scan;
    }
}

TEST(UndescribedEnumerators, ChangeTheirMeaningOnlyOnRequest) {
    const auto problem_with = [](const std::vector<std::string>& drops) {
        return check_far_enumerators({os::read_file(SWITCHGEAR1), Module::load(SWITCHGEAR1)->schema()},
                                     {os::read_file(SWITCHGEAR9), Module::load(SWITCHGEAR9)->schema()}, drops)
            .value_or("");
    };
    EXPECT_THAT(problem_with({"Mode.manual"}), testing::HasSubstr("Alarm::trip would no longer be 4001"));
    EXPECT_THAT(problem_with({"Alarm.trip"}), testing::HasSubstr("--drop Mode.manual"));
    EXPECT_EQ(problem_with({"Alarm.trip", "Mode.manual"}), "");
}

TEST(EnumsOfAnOldModule, MayCrossADeployByNumberOnlyIfTheirMeaningStays) {
    const std::string old_file = os::read_file(SWITCHGEAR1);
    EXPECT_EQ(check_enums_of_0_4(old_file, Module::load(SWITCHGEAR4)->schema()), std::nullopt);
    EXPECT_THAT(check_enums_of_0_4(old_file, Module::load(SWITCHGEAR3)->schema()).value_or(""),
                testing::HasSubstr("Position::unknown would change its meaning"));
}

TEST_F(Deploys, ATimersRenamedFieldNeedsAHook) {
    cluster.send("switch/1", "ReadLater", R"({"watts":700})");
    EXPECT_THAT(cluster.tandem({"deploy", SWITCHGEAR5}), fails_with("--drop Reading.watts"));
    ASSERT_THAT(cluster.tandem({"deploy", SWITCHGEAR6}), prints("have switched"));
    EXPECT_TRUE(eventually([&] { return cluster.state("switch/1").at("total") == 700; }));
}

TEST_F(Deploys, MailThatTheModuleCannotTakeIsDiscardedOnlyOnRequest) {
    cluster.send("switch/1", "Test", "{}");
    cluster.send("switch/1", "Reading", R"({"watts":5})");
    EXPECT_THAT(cluster.tandem({"deploy", SWITCHGEAR7}),
                AllOf(fails_with("mail of switch/1"), fails_with("--drop Test")));
    ASSERT_THAT(cluster.tandem({"deploy", SWITCHGEAR7, "--drop", "Test"}), prints("have switched"));
    ASSERT_THAT(cluster.tandem({"resume", "switch/1"}), prints());
    EXPECT_TRUE(eventually([&] { return cluster.state("switch/1").at("total") == 5; }));
}

TEST_F(Deploys, ResumeAllLetsEveryParkedProcessUnderThePrefixGoOn) {
    for (const char* name : {"switch/a1", "switch/a2", "switch/a3", "switch/b1"}) cluster.send(name, "Test", "{}");
    ASSERT_THAT(cluster.tandem({"deploy", SWITCHGEAR4}), prints("have switched"));
    EXPECT_THAT(cluster.tandem({"resume"}), fails_with("--all"));
    EXPECT_THAT(cluster.tandem({"resume", "--all", "switch/a"}), prints("Resumed 3 processes"));
    EXPECT_THAT(cluster.tandem({"resume", "--all"}), prints("Resumed 1 process"));
    for (const char* name : {"switch/a1", "switch/a2", "switch/a3", "switch/b1"}) {
        EXPECT_TRUE(eventually([&] { return cluster.state(name).at("tests") == 1; }));
    }
    EXPECT_THAT(cluster.tandem({"rollback"}), fails_with("--drop Switch.tests"));
    EXPECT_THAT(cluster.tandem({"rollback", "--drop", "Switch.tests"}), prints("Rolled back"));
}

TEST_F(Deploys, OfTwoAtOnceOneSucceedsAndARefusedOneNeverRuns) {
    const auto deploy = [&](BoxId box, const char* file) {
        return cluster.call(box, {"POST", "/v1/deploy", os::read_file(file)});
    };
    for (int round = 0; round < 8; ++round) {
        ASSERT_TRUE(deploy(0, SWITCHGEAR1).ok());
        auto rival = std::async(std::launch::async, deploy, 1, SWITCHGEAR2);
        const std::array answers{deploy(2, SWITCHGEAR4), rival.get()};
        const auto runs = [&](const rest::Response& answer) {
            return answer.ok() && answer.json().at("module") == module();
        };
        EXPECT_TRUE(eventually([&] { return std::ranges::any_of(answers, runs); }))
            << answers[0].body << answers[1].body;
    }
}

// Nothing counts the messages, timers and records that still need an earlier module.
using KnownBugOldModules = Deploys;

TEST_F(KnownBugOldModules, ThatNothingNeedsLeaveTheDisk) {
    constexpr int deploys = 30;
    std::string file = os::read_file(SWITCHGEAR1);
    for (int count = 0; count < deploys; ++count) {
        file.push_back(' ');  // The same code, under a hash of its own.
        const rest::Response answer = cluster.call(0, {"POST", "/v1/deploy", file});
        ASSERT_TRUE(answer.ok()) << answer.body;
    }
    const std::filesystem::directory_iterator files(cluster.data(0) / "modules");
    KNOWN_BUG(EXPECT_LT(std::ranges::distance(files), deploys));
}

}  // namespace
}  // namespace tandem::support
