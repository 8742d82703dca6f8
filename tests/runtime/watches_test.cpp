#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

// `a` watches `b`, and emits a record for each tandem::Exited.
class Watches : public Story {
protected:
    std::size_t exits_heard() { return rig.records(a).size(); }
    void kill(std::string_view process) { rig.ask(request::Kill{process, rig.fresh_key()}); }
};

TEST_F(Watches, ARepeatWithinOneLifeIsAnsweredOnce) {
    rig.run(b, {});
    for (int round = 0; round < 3; ++round) rig.run(a, {{watch, 0, b}});
    for (int life = 0; life < 2; ++life) rig.run(b, {{exit}});
    EXPECT_EQ(exits_heard(), 1);
}

TEST_F(Watches, OneMadeWhileNewsOfAnExitIsOnItsWayIsForTheNextLife) {
    rig.run(a, {{watch, 0, b}});
    rig.stopped = {0};
    rig.run(b, {{exit}});
    rig.run(a, {{watch, 0, b}});
    restart_from_snapshots();
    rig.stopped.clear();
    rig.run(b, {});
    EXPECT_EQ(exits_heard(), 1);
    kill(b);
    EXPECT_EQ(exits_heard(), 2);
}

TEST_F(Watches, OneOnAProcessThatHasJustEndedIsAnsweredAtOnceButOnlyOnce) {
    rig.run(b, {{exit}});
    rig.pass(31s);
    restart_from_snapshots();
    rig.run(a, {{watch, 0, b}});
    EXPECT_THAT(rig.records(a), ElementsAre(Report{0, b}));
    rig.run(a, {{watch, 0, b}});
    EXPECT_EQ(exits_heard(), 1) << "a supervisor would go round for ever";
    rig.run(b, {{exit}});
    EXPECT_EQ(exits_heard(), 2);

    rig.run(b, {{exit}});
    rig.run(a, {{watch, 0, b}});
    EXPECT_EQ(exits_heard(), 3);
}

TEST_F(Watches, OneThatASendFollowsIsForTheLifeThatThisStarts) {
    rig.run(b, {{exit}});
    rig.run(a, {{watch, 0, b}, {send, 0, b}, {add, 1}});
    EXPECT_EQ(exits_heard(), 0);
    kill(b);
    EXPECT_EQ(exits_heard(), 1);
}

TEST_F(Watches, OneOnAProcessThatEndedLongAgoWaitsForTheNextLife) {
    rig.run(b, {{exit}});
    for (int sweep = 0; sweep < 3; ++sweep) {
        rig.jump(30s);
        rig.tick(1);
    }
    rig.run(a, {{watch, 0, b}});
    EXPECT_EQ(exits_heard(), 0);
    rig.run(b, {{exit}});
    EXPECT_EQ(exits_heard(), 1);
}

TEST_F(Watches, TheWatchersNextLifeIsNotToldWhatItsLastOneAskedFor) {
    rig.run(a, {{watch, 0, b}});
    rig.stopped = {0};
    rig.run(b, {{exit}});
    rig.run(a, {{exit}});
    rig.run(a, {{watch, 0, b}, {send, 0, b}});
    rig.stopped.clear();
    rig.pass(100ms);
    EXPECT_EQ(exits_heard(), 0);
    kill(b);
    EXPECT_EQ(exits_heard(), 1);
}

}  // namespace
}  // namespace tandem::rig
