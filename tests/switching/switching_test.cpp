#include <gmock/gmock.h>

#include <tandem/test_kit.hpp>

#include "switching/messages.hpp"

extern "C" const tandem::abi::Module* tested_switching();

namespace switching {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr std::string_view feeder = "feeder/1";

// The fault is between s1 and s2.
class Switching : public testing::Test {
protected:
    void trip(std::string_view silent_device = "") {
        const std::vector<std::string> switches{"breaker", "s1", "s2", "s3"};
        for (const std::string& device : switches) cluster.submit("switch/" + device, Install{});
        cluster.submit("switch/tie", Install{});
        cluster.submit(feeder, Layout{switches, "tie"});
        cluster.run_until_saved();
        send(feeder, Tripped{});
        for (const std::string& device : switches) {
            if (device != silent_device) send("switch/" + device, Report{1, device == "breaker" || device == "s1"});
        }
    }
    void send(std::string_view process, const auto& message) {
        cluster.submit(process, message);
        cluster.run_until_saved();
        cluster.run_for(500ms);
    }
    // Plays a device whose latest order must be this action.
    void obey(Action action, const std::string& device) {
        const Order order = cluster.output<Order>("switch/" + device).back();
        EXPECT_EQ(order.action, action) << device;
        send("switch/" + device, Report{order.number});
    }
    Outcome outcome() { return cluster.output<Finished>(feeder).at(0).outcome; }

    tandem::TestCluster cluster{tested_switching};
};

TEST_F(Switching, IsolatesBeforeItRestoresThroughAKill) {
    trip();
    obey(Action::open, "s1");
    obey(Action::open, "s2");
    cluster.kill(cluster.primary_of(feeder));
    obey(Action::close, "breaker");
    obey(Action::close, "tie");
    cluster.skip(1min);
    EXPECT_THAT(cluster.logs(feeder), ElementsAre("open s1", "open s2", "close breaker", "close tie"));
    EXPECT_EQ(outcome(), Outcome::restored);
}

TEST_F(Switching, SilentIndicatorWidensTheStretch) {
    trip("s2");
    cluster.skip(11s);
    const Located located = cluster.output<Located>(feeder).at(0);
    EXPECT_EQ(located.after, "s1");
    EXPECT_EQ(located.before, "s3");
}

TEST_F(Switching, TimeoutUndoesInReverseThroughAKillAndALateAnswer) {
    trip();
    obey(Action::open, "s1");
    obey(Action::open, "s2");
    const Order late = cluster.output<Order>("switch/breaker").back();
    cluster.kill(cluster.primary_of(feeder));
    cluster.run_for(11s);
    EXPECT_EQ(cluster.why_refused("switch/breaker", Report{late.number}), "that is not the number of the latest order");
    obey(Action::open, "breaker");
    obey(Action::close, "s2");
    obey(Action::close, "s1");
    EXPECT_THAT(cluster.logs(feeder), ElementsAre("open s1", "open s2", "close breaker", "breaker did not answer",
                                                  "open breaker", "close s2", "close s1"));
    EXPECT_EQ(outcome(), Outcome::undone);
}

TEST_F(Switching, UndoStopsAtASwitchThatMayBeClosed) {
    trip();
    obey(Action::open, "s1");
    obey(Action::open, "s2");
    obey(Action::close, "breaker");
    send(feeder, Tripped{});
    cluster.skip(11s);
    EXPECT_THAT(cluster.logs(feeder),
                ElementsAre("open s1", "open s2", "close breaker", "close tie", "open tie", "tie did not answer"));
    EXPECT_EQ(outcome(), Outcome::needs_crew);
}

}  // namespace
}  // namespace switching
