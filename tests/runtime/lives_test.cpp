// What was meant for one life of a process neither starts nor reaches the next.
#include "runtime/fixture.hpp"
#include "runtime/protocol_10/paced.hpp"

namespace tandem::rig {
namespace {

class Lives : public StoryOfBoth {
protected:
    // Whatever comes before `resume` waits as mail, behind a message on which the process exits.
    void hold_before_exit(const std::string& process) {
        rig.run(c, {{send, 0, process}, {fail}});
        rig.run(c, {{send, 0, process}, {exit}});
    }
    void resume(std::string_view process) {
        restart_from_snapshots();
        rig.ask(request::Resume{process, true, rig.fresh_key()});
    }
    void begin_trial_by_broadcast(Rig& in) const {
        in.run(c, {{send_each, runtime::protocol_10::surge_events, job}});
        in.run(c, {{broadcast, 0, "job/"}, {emit, 1}});
        in.tick(0);
        ASSERT_EQ(in.summary(job).mail, 1);
    }
    bool runs(std::string_view process) { return !is<answer::NotFound>(rig.ask(request::Read{process})); }

    const std::string job = name_on(0, 0, "job");
};

// These are about mechanisms of protocol 10. scheduler_test.cpp has their successors.
using LivesOnTrial = Lives;

TEST_P(Lives, ABroadcastThatWaitsBehindAnExitStartsNothing) {
    hold_before_exit(job);
    rig.run(c, {{broadcast, 0, "job/"}, {emit, 1}});
    rig.work_off();
    resume(job);
    EXPECT_FALSE(runs(job));
    EXPECT_THAT(rig.records(job), IsEmpty());
}

TEST_P(Lives, ItReachesALifeThatItsSenderHadStartedBeforeIt) {
    hold_before_exit(job);
    rig.run(c, {{send, 0, job}, {add, 1}});
    rig.run(c, {{broadcast, 0, "job/"}, {emit, 1}});
    rig.work_off();
    resume(job);
    EXPECT_THAT(rig.records(job), ElementsAre(Report{1, ""}));
}

TEST_P(Lives, AnExitedThatWaitsBehindAnExitNeitherStartsNorReachesTheNextLife) {
    for (const std::string& watcher : {a, beside_a}) {
        rig.run(watcher, {{watch, 0, b}});
        hold_before_exit(watcher);
    }
    rig.run(c, {{send, 0, beside_a}});
    rig.run(b, {{exit}});
    resume(a);
    resume(beside_a);
    EXPECT_FALSE(runs(a));
    EXPECT_TRUE(runs(beside_a));
    EXPECT_THAT(rig.records(beside_a), IsEmpty());
}

TEST_P(LivesOnTrial, ABroadcastThatBeginsATrialComesBeforeAnExit) {
    begin_trial_by_broadcast(rig);
    EXPECT_TRUE(is<answer::Busy>(rig.run(job, {{exit}})));
    rig.work_off();
    rig.run(job, {{exit}});
    rig.work_off();
    EXPECT_FALSE(runs(job));
    EXPECT_THAT(rig.records(job), SizeIs(1));
}

TEST_P(Lives, ABroadcastThatWasPutOffStillComesBeforeALaterInput) {
    rig.run(job, {});
    rig.log(0, event::FullDisks{true});
    std::int64_t broadcasts = 0;
    for (; rig.summary(job).mail == 0; ++broadcasts) {
        rig.run(c, {{broadcast, 0, "job/"}, {add, 1, std::string(500'000, 'x')}});
        rig.tick(0);
    }
    rig.log(0, event::FullDisks{false});
    while (is<answer::Busy>(rig.run(job, {{emit, 1}, {exit}}))) rig.tick(0);
    rig.work_off();
    EXPECT_THAT(rig.records(job), ElementsAre(Report{broadcasts, ""}));
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{job})));
}

TEST_P(LivesOnTrial, AnExitedThatBeginsATrialDoesNotReachTheNextLife) {
    rig.run(a, {{watch, 0, b}});
    rig.run(c, {{send_each, runtime::protocol_10::surge_events - 1, a}});
    rig.run(b, {{exit}});
    ASSERT_EQ(rig.summary(a).mail, 1);
    rig.run(a, {{exit}});
    rig.run(a, {});
    rig.work_off();
    EXPECT_THAT(rig.records(a), IsEmpty());
}

TEST_P(Lives, AnExitedThatWaitsAsMailReachesItsOwnLifeOnce) {
    rig.run(a, {{watch, 0, b}});
    rig.run(c, {{send, 0, a}, {fail}});
    rig.run(c, {{send, 0, a}, {watch, 0, b}});
    rig.run(b, {{exit}});
    resume(a);
    EXPECT_THAT(rig.records(a), ElementsAre(Report{0, b}));
    rig.run(b, {{exit}});
    EXPECT_THAT(rig.records(a), SizeIs(2));
}

TEST_P(Lives, MailThatAnExitLeavesOverIsNoLife) {
    hold_before_exit(job);
    rig.run(c, std::vector<Action>(500, {send_random, 0, job}));
    resume(job);
    rig.run(b, {{watch, 0, job}});
    EXPECT_FALSE(runs(job));
    EXPECT_TRUE(is<answer::NotFound>(rig.input(job, Report{})));
    rig.work_off();
    EXPECT_THAT(rig.records(b), ElementsAre(Report{0, job}));
}

TEST_P(Lives, AWatchersNextLifeIsToldOfAnEndThatItsLastOneHeardOf) {
    rig.run(a, {{watch, 0, b}});
    rig.run(b, {{exit}});
    rig.pass(50s, 1s);
    restart_from_snapshots();
    rig.run(a, {{exit}});
    for (int round = 0; round < 2; ++round) rig.run(a, {{watch, 0, b}});
    EXPECT_THAT(rig.records(a), SizeIs(2));
}

TEST_P(Lives, AKillStopsAProcessThatSendsToItselfAndNoRollCall) {
    rig.run(b, {{spin, 1}});
    rig.run(a, {{deadline, 1}, {emit, 1}});
    rig.jump(1ms);
    rig.tick(0);
    rig.ask(request::Kill{b, rig.fresh_key()});
    rig.pass(500ms);
    EXPECT_FALSE(runs(b));
    EXPECT_THAT(rig.records(a), SizeIs(1));
}

TEST_P(Lives, ASkipOfTheFirstEventUndoesTheStart) {
    rig.run(job, {{fail}});
    rig.run(c, {{send_random, 0, job}});  // It starts no job.
    resume(job);
    EXPECT_FALSE(runs(job));
    EXPECT_THAT(rig.records(job), IsEmpty());
    EXPECT_TRUE(is<answer::NotFound>(rig.input(job, Report{})));
}

TEST_P(Lives, ASkipOfTheFirstEventTellsItsWatchers) {
    rig.run(job, {{fail}});
    rig.run(b, {{watch, 0, job}});
    resume(job);
    rig.work_off();
    EXPECT_THAT(rig.records(b), ElementsAre(Report{0, job}));
}

TEST_P(Lives, AWatchWithAMessageIsNotForALifeThatAnInputSlipsInBeforeIt) {
    rig.run(a, {{fail}});
    std::vector<std::string> bosses;
    while (bosses.size() < 300) {
        bosses.push_back("w/boss" + std::to_string(bosses.size()));
        rig.run(bosses.back(), {{watch, 0, a}, {send, 0, a}, {exit}, {send, 0, bosses.back()}, {emit, 1, "done"}});
    }
    resume(a);
    ASSERT_TRUE(is<answer::Saved>(rig.run(a, {{exit}})));
    rig.work_off();
    for (const std::string& boss : bosses) EXPECT_THAT(rig.records(boss), ElementsAre(Report{0, "done"}, Report{0, a}));
}

TEST_P(Lives, AWatchBehindItsSendersMessagesIsForTheLifeThatRunsThem) {
    rig.run(c, {{send_each, 3000, a}, {toil, 1000}});
    rig.run(c, {{watch, 0, a}});
    ASSERT_GT(rig.summary(a).mail, 1000);
    for (const std::size_t exits_told : {0, 1}) {
        ASSERT_TRUE(is<answer::Saved>(rig.run(a, {{exit}})));
        rig.pass(10s, 15ms);
        EXPECT_THAT(rig.records(c), SizeIs(exits_told));
    }
}

TEST_P(Lives, AnInputThatOvertakesAWatchAndEndsTheProcessTellsTheWatcherOnce) {
    rig.run(c, {{send_each, 3000, a}, {toil, 1000}});
    rig.run(b, {{watch, 0, a}});
    ASSERT_GT(rig.summary(a).mail, 1000);
    for (int life = 0; life < 2; ++life) {
        ASSERT_TRUE(is<answer::Saved>(rig.run(a, {{exit}})));
        rig.pass(10s, 15ms);
        EXPECT_THAT(rig.records(b), ElementsAre(Report{0, a}));
    }
}

TEST_P(Lives, ABusyProcessGetsABroadcastBeforeALaterInput) {
    rig.run(c, {{send_each, 3000, a}, {toil, 1000}});
    rig.run(b, {{broadcast, 0, a}, {add, 1}});
    rig.pass(100ms);
    while (is<answer::Busy>(rig.run(a, {{emit, 1}}))) rig.pass(1s, 15ms);
    EXPECT_THAT(rig.records(a), ElementsAre(Report{1, ""}));
}

TEST_P(Lives, ThatInputWaitsOnlyForTheMailOfTheBroadcastsSender) {
    rig.run(c, {{send_each, 3000, a}, {toil, 1000}});
    rig.run(b, {{send, 0, a}, {emit, 1, "before"}});
    rig.run(b, {{broadcast, 0, a}, {emit, 1, "broadcast"}});
    rig.run(b, {{send, 0, a}, {emit, 1, "after"}});
    rig.pass(100ms);
    restart_from_snapshots();
    ASSERT_TRUE(is<answer::Saved>(rig.run(a, {{emit, 1, "input"}})));
    EXPECT_GT(rig.summary(a).mail, 1000);
    rig.restart(0);
    rig.pass(10s, 15ms);
    EXPECT_THAT(rig.records(a),
                ElementsAre(Report{0, "before"}, Report{0, "broadcast"}, Report{0, "input"}, Report{0, "after"}));
}

TEST_P(Lives, NeitherAnInputNorATimerWaitsForBroadcastsThatCameAfterIt) {
    const std::string message = encode_message(Script{{{emit, 1, "input"}}});
    const request::Input input{a, producer_id("p"), 1, message};
    const auto flood = [&](std::int64_t count) {
        rig.run(b, {{send_each, count, a}, {toil, 1000}});
        ASSERT_TRUE(is<answer::Saved>(rig.run(b, {{broadcast, 0, a}, {add, 1}})));
    };
    rig.run(a, {{after, 500}, {emit, 1, "timer"}});
    flood(1000);
    EXPECT_TRUE(is<answer::Busy>(rig.ask(input)));
    restart_from_snapshots();
    for (int round = 0; round < 15; ++round) {
        flood(200);
        rig.pass(300ms, 15ms);
    }
    EXPECT_TRUE(is<answer::Busy>(rig.run(a, {})));
    EXPECT_TRUE(is<answer::Saved>(rig.ask(input)));
    EXPECT_THAT(rig.records(a), SizeIs(2));
}

TEST_P(Lives, ABusyProcessGetsABroadcastBeforeATimerThatIsLate) {
    rig.run(a, {{after, 500}, {emit, 1}});
    rig.run(c, {{send_each, 3000, a}, {toil, 1000}});
    rig.run(b, {{broadcast, 0, a}, {add, 1}});
    rig.pass(2s, 15ms);
    EXPECT_GT(rig.summary(a).mail, 100);
    EXPECT_THAT(rig.records(a), ElementsAre(Report{1, ""}));
}

TEST_P(Lives, AnInputThatTheModuleCannotDecodeStartsNone) {
    EXPECT_THAT(refusal(rig.input(job, AddEven{{1}})), HasSubstr("SavedAs"));
    EXPECT_FALSE(runs(job));
    EXPECT_TRUE(is<answer::NotFound>(rig.input(job, Report{})));
    rig.pass(2s);
    for (const auto& type : rig.shards[0].census) EXPECT_EQ(type.processes, 0);
    EXPECT_TRUE(is<answer::Saved>(rig.input(job, AddEven{{2}})));
}

INSTANTIATE_TEST_SUITE_P(, Lives, both_protocols);
INSTANTIATE_TEST_SUITE_P(, LivesOnTrial, testing::Values(oldest_protocol));

}  // namespace
}  // namespace tandem::rig
