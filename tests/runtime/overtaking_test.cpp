// What reaches a shard first reaches the process first, be it a broadcast or a watch.
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

// No Tick comes between a broadcast and whatever a test does next, so `a` has yet to have its turn.
class PendingBroadcast : public Story {
protected:
    PendingBroadcast() { rig.run(a, {}); }

    void broadcast_record() { rig.run(c, {{broadcast, 0, "w/"}, {emit, 1, "broadcast"}}); }
    void expect_it_once() {
        rig.pass(1s);
        EXPECT_THAT(rig.records(a), ElementsAre(Report{0, "broadcast"}));
    }
};

TEST_F(PendingBroadcast, ComesBeforeAnotherSendersMessage) {
    broadcast_record();
    rig.run(b, {{send, 0, a}, {exit}});
    expect_it_once();
}

TEST_F(PendingBroadcast, ComesBeforeAnInput) {
    broadcast_record();
    rig.run(a, {{exit}});
    expect_it_once();
}

TEST_F(PendingBroadcast, ComesBeforeAKill) {
    broadcast_record();
    Buffer kill;
    wire::put_frame<request::Any>(kill, request::Kill{a, rig.fresh_key()});
    const auto fence = std::get<Fence>(rig.ask(0, request::Fenced{}));
    EXPECT_TRUE(is<answer::Done>(rig.ask(0, request::Fenced{fence, {}, kill.view()})));
    expect_it_once();
}

TEST_F(PendingBroadcast, ComesBeforeATimer) {
    rig.run(a, {{after, 10}, {exit}});
    broadcast_record();
    expect_it_once();
}

TEST_F(PendingBroadcast, ComesBeforeALaterOne) {
    for (int key = 0; key < 1000; ++key) rig.run("w/crowd" + std::to_string(key), {});
    broadcast_record();
    rig.run(b, {{broadcast, 0, a}, {exit}});
    rig.work_off();
    expect_it_once();
}

TEST_F(PendingBroadcast, ComesBeforeAMessageOrBroadcastWithinTheGroup) {
    const std::string first = "w/{g}1";
    const std::string second = "w/{g}2";
    for (const Verb verb : {send, broadcast}) {
        rig.run(second, {});
        broadcast_record();
        rig.run(first, {{verb, 0, second}, {exit}});
        rig.pass(1s);
    }
    EXPECT_THAT(rig.records(second), SizeIs(2));
}

TEST_F(PendingBroadcast, IsNotForALifeThatBeganAfterItArrived) {
    rig.run(a, {{emit, 1, "first life"}, {exit}});
    broadcast_record();
    rig.run(a, {});
    rig.pass(1s);
    EXPECT_THAT(rig.records(a), ElementsAre(Report{0, "first life"}));
}

// `a` watches `b`, which is parked with a stop in its mail. A second watch, for the life after that, waits behind it.
class WaitingWatch : public Story {
protected:
    WaitingWatch() {
        rig.run(b, {});
        rig.run(a, {{watch, 0, b}, {send, 0, b}, {fail}});
        rig.run(a, {{send, 0, b}, {exit}});
        rig.run(a, {{watch, 0, b}, {send, 0, b}, {add, 1}});
        restart_from_snapshots();
    }
    void skip() {
        rig.ask(request::Resume{b, true, rig.fresh_key()});
        rig.work_off();
    }
    void kill() { rig.ask(request::Kill{b, rig.fresh_key()}); }
};

TEST_F(WaitingWatch, IsForTheLifeThatItsSenderMeant) {
    skip();
    EXPECT_THAT(rig.records(a), SizeIs(1));
    kill();
    EXPECT_THAT(rig.records(a), SizeIs(2));
}

TEST_F(WaitingWatch, IsAnsweredWhenAKillDropsTheMail) {
    rig.run(c, {{watch, 0, b}});
    kill();
    EXPECT_THAT(rig.records(a), SizeIs(1));
    EXPECT_THAT(rig.records(c), SizeIs(1));
}

TEST_F(WaitingWatch, StartsNoLifeAndHoldsUpNoDeploy) {
    rig.run(a, {{send, 0, b}, {exit}});
    rig.run(c, {{watch, 0, b}});
    EXPECT_TRUE(is<answer::Modules>(rig.ask(1, request::Check{second_version})));
    rig.ask(1, request::Prepare{second_version, 1});
    rig.ask(1, request::Switch{second_version, 1});
    skip();
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{b})));
    EXPECT_THAT(rig.records(c), SizeIs(1));
}

}  // namespace
}  // namespace tandem::rig
