// A storm of timers or a broadcast takes only the time that its node has to spare.
#include "runtime/fixture.hpp"
#include "runtime/state/letters.hpp"

namespace tandem::rig {
namespace {

// All the members are in shard 0, and each that wakes sends one message to a shard that counts them.
class Storms : public StoryOfBoth {
protected:
    static constexpr std::int64_t many = 6000;

    void give_each(const std::vector<Action>& script) {
        rig.pass(2s);  // A new shard asks for its first Tick before it knows the time, so that one counts as late.
        rig.run(b, {});
        for (int key = 0; std::ssize(members) < many; ++key) {
            const std::string name = "w/member" + std::to_string(key);
            if (first_shard_of(name, shard_count) == 0) rig.run(members.emplace_back(name), script);
        }
    }
    std::int64_t woken() { return rig.state(b).total + static_cast<std::int64_t>(rig.summary(b).mail); }

    // How many the next Tick wakes. A node is late if other entries are logged well after it has asked for the Tick.
    std::int64_t tick(bool is_node_late) {
        const std::int64_t before = woken();
        rig.jump(40ms);
        if (is_node_late) rig.ask(request::Read{a});
        rig.tick(0);
        return woken() - before;
    }
    std::int64_t fifth_tick(bool is_node_late) {
        for (int earlier = 0; earlier < 4; ++earlier) tick(is_node_late);
        return tick(is_node_late);
    }

    std::vector<std::string> members;
};

TEST_P(Storms, TimersGiveWayOnALateNodeUntilTheyAreTwoSecondsLate) {
    give_each({{after, 10}, {send, 0, b}, {add, 1}});
    EXPECT_LE(fifth_tick(true), 130);
    rig.jump(2s);
    tick(true);
    EXPECT_GE(tick(true), 1000);
    rig.work_off();
    EXPECT_EQ(woken(), many);
}

TEST_P(Storms, TimersGatherPaceOnANodeThatKeepsUp) {
    give_each({{after, 10}, {send, 0, b}, {add, 1}});
    tick(false);
    EXPECT_GE(fifth_tick(false), 1000);
}

TEST_P(Storms, ABroadcastGivesWayOnALateNodeAndOutlastsARestart) {
    give_each({});
    rig.run(c, {{broadcast, 0, "w/member"}, {send, 0, b}, {add, 1}});
    rig.jump(1s);
    EXPECT_THAT(fifth_tick(true), testing::AllOf(testing::Gt(0), testing::Le(130)));
    restart_from_snapshots();
    rig.pass(300ms, 10ms);
    EXPECT_EQ(woken(), many);
}

TEST_P(Storms, ASmallBroadcastPassesALargeOneButKeepsTheOrderAtItsReceivers) {
    give_each({});
    const std::string& last = members.back();
    rig.run(c, {{broadcast, 0, "w/member"}, {add, 5}});
    rig.run(b, {{broadcast, 0, last}, {emit, 1, "another's"}});
    rig.run(c, {{broadcast, 0, last}, {emit, 1, "the same's"}});
    rig.work_off();
    EXPECT_THAT(rig.records(last), ElementsAre(Report{5, "another's"}, Report{5, "the same's"}));
    EXPECT_EQ(rig.state(members.front()).total, 0);
    restart_from_snapshots();
    rig.pass(1s, 10ms);
    EXPECT_EQ(rig.state(members.front()).total, 5);
    EXPECT_EQ(rig.state(last).total, 5);
}

TEST_P(Storms, ABackupWaitsAWhileForABroadcast) {
    give_each({});
    rig.run(c, {{broadcast, 0, "w/member"}, {send, 0, b}, {add, 1}});
    tick(true);
    tick(true);
    const request::OpenCut backup{.cut = CutId{1}};
    EXPECT_TRUE(is<answer::Unfinished>(rig.ask(0, backup)));
    EXPECT_LT(woken(), many);
    rig.jump(5s);
    EXPECT_TRUE(is<answer::Done>(rig.ask(0, backup)));
    EXPECT_EQ(woken(), many);
}

TEST_P(Storms, ManyNarrowBroadcastsReachJustTheProcessesOfTheirTime) {
    give_each({});
    const std::string prefix = "w/{" + members.front() + "}";
    const ShardId shard = first_shard_of(prefix, shard_count);
    ASSERT_EQ(shard, 0);
    const auto broadcast_to_few = [&] { rig.run(c, {{broadcast, 0, prefix}, {add, 1}}); };
    rig.run(prefix + "early", {});
    for (int each = 0; each < 100; ++each) broadcast_to_few();
    rig.run(prefix + "late", {});
    rig.run(prefix + "early", {{exit}});
    rig.run(prefix + "early", {});
    broadcast_to_few();
    rig.reload_backup(0);  // It now has no index.
    broadcast_to_few();
    rig.work_off();
    EXPECT_EQ(rig.state(prefix + "early").total, 2);
    EXPECT_EQ(rig.state(prefix + "late").total, 2);
}

// Each of 250 processes of one shard takes 40 ms for its event.
class SlowStorms : public StoryOfBoth {
protected:
    void give_each(const std::vector<Action>& script) {
        for (int key = 0; key < 250; ++key) rig.run("w/{slow}" + std::to_string(key), script);
    }
    void expect_short_ticks() {
        std::vector<Duration> ticks;
        for (const Instant end = handler_clock() + 2 * 250 * 40ms; handler_clock() < end && ticks.size() < 1000;) {
            const Instant before = handler_clock();
            rig.jump(50ms);
            rig.tick(shard);
            ticks.push_back((handler_clock() - before) / 2);  // Both copies move the clock.
        }
        EXPECT_LE(std::ranges::max(ticks), 500ms);
        EXPECT_LE(std::ranges::count_if(ticks, [](Duration tick) { return tick > 100ms; }), 1);
        rig.restart(shard);
        for (int key = 0; key < 250; ++key) EXPECT_EQ(rig.state("w/{slow}" + std::to_string(key)).total, 1);
    }

    const ShardId shard = first_shard_of("w/{slow}0", shard_count);
};

TEST_P(SlowStorms, OfTimersLeaveRoomForInputs) {
    give_each({{after, 10}, {toil, 40'000}, {add, 1}});
    expect_short_ticks();
}

TEST_P(SlowStorms, OfABroadcastLeaveRoomForInputs) {
    give_each({});
    rig.run(c, {{broadcast, 0, "w/{slow}"}, {toil, 40'000}, {add, 1}});
    expect_short_ticks();
}

TEST_P(Storms, AFloodOfLettersDoesNotHandOutAWholeBroadcastInOneEntry) {
    give_each({});
    rig.run(c, {{broadcast, 0, "w/member"}, {toil, 1000}, {add, 1}});
    Buffer letters;
    for (const std::string& member : members)
        wire::put_frame<runtime::letter::Any>(letters,
                                              runtime::letter::Message{member, b, encode_message(Script{{{emit, 1}}})});
    Buffer events;
    wire::put_frame<event::Any>(events, event::Message{3, 1, letters.view()});
    const Instant before = handler_clock();
    rig.append(0, events.view());
    EXPECT_LT((handler_clock() - before) / 2 / 1ms, 500);  // Both copies move the clock.
    EXPECT_TRUE(is<answer::Busy>(rig.run(members.back(), {})));
    rig.work_off();
    EXPECT_THAT(rig.records(members.back()), ElementsAre(Report{1, ""}));
}

TEST_P(Storms, AFloodOfInputsDuringABroadcastHoldsUpItsShardForUnderFiveSeconds) {
    give_each({});
    rig.run(c, {{broadcast, 0, "w/member"}, {toil, 1000}});
    Buffer events;
    for (const std::string& member : members) {
        Buffer input;
        wire::put_frame<request::Any>(input, request::Input{member, producer_id("p"), 1, encode_message(Script{})});
        wire::put_frame<event::Any>(events, event::Request{{}, 0, input.view()});
    }
    const Instant before = handler_clock();
    rig.append(0, events.view());
    EXPECT_LT((handler_clock() - before) / 2 / 1ms, 5000);
}

TEST_P(Storms, ABackupAmidSlowBroadcastsLeavesTheRestAsMail) {
    give_each({});
    rig.run(c, {{broadcast, 0, "w/member"}, {toil, 1000}, {add, 1}});
    rig.run(c, {{broadcast, 0, "w/member"}, {toil, 1000}, {emit, 1}, {send, 0, b}, {add, 1}});
    const Instant before = handler_clock();
    EXPECT_TRUE(is<answer::Done>(rig.ask(0, request::OpenCut{.cut = CutId{1}})));
    EXPECT_LT((handler_clock() - before) / 2 / 1ms, 1000);
    rig.restart(0);
    rig.work_off();
    EXPECT_EQ(woken(), many);
    EXPECT_THAT(rig.records(members.back()), ElementsAre(Report{1, ""}));
}

TEST_P(Storms, AnInputDoesNotWaitForAllTheOthersToWorkOffThatMail) {
    give_each({});
    for (int each = 0; each < 2; ++each) rig.run(c, {{broadcast, 0, "w/member"}, {toil, 1000}, {add, 1}});
    ASSERT_TRUE(is<answer::Done>(rig.ask(0, request::OpenCut{.cut = CutId{1}})));
    EXPECT_FALSE(rig.summary(c).pressed);
    const std::string last = std::ranges::max(members);
    ASSERT_TRUE(is<answer::Busy>(rig.run(last, {})));
    for (int each = 0; each < 2; ++each) rig.tick(0);
    EXPECT_TRUE(is<answer::Saved>(rig.run(last, {{emit, 1}})));
    EXPECT_THAT(rig.records(last), ElementsAre(Report{2, ""}));
}

TEST_P(Storms, AQuickBroadcastTurnsNoInputAwayOnceItsCostIsKnown) {
    give_each({});
    rig.run(c, {{broadcast, 0, "w/member"}, {add, 1}});
    rig.pass(30ms, 10ms);
    for (const std::string& member : std::span(members).first(500)) ASSERT_TRUE(is<answer::Saved>(rig.run(member, {})));
}

TEST_P(Storms, ASeventeenthBroadcastHoldsUpItsShardForUnderFiveSeconds) {
    give_each({});
    const std::vector<Action> millisecond_for_each{{broadcast, 0, "w/member"}, {toil, 1000}};
    for (int pending = 0; pending < 16; ++pending) rig.run(c, millisecond_for_each);
    const Instant before = handler_clock();
    rig.run(c, millisecond_for_each);
    EXPECT_LT((handler_clock() - before) / 2 / 1ms, 5000);  // Both copies move the clock.
}

using LargeStorms = Storms;

// Each receiver's mail would have its own copy, so the backup waits until the rest fit in 256 MiB.
TEST_P(LargeStorms, ABackupAmidALargeSlowBroadcastHoldsUpItsShardForUnderFiveSeconds) {
    give_each({});
    rig.run(c, {{broadcast, 0, "w/member"}, {toil, 10'000, std::string(64'000, 'x')}});
    const Instant before = handler_clock();
    rig.ask(0, request::OpenCut{.cut = CutId{1}});
    EXPECT_LT((handler_clock() - before) / 2 / 1ms, 5000);
}

TEST_P(LargeStorms, ASeventeenthWaitsForALargeSlowOneAndPressesItsSender) {
    give_each({});
    rig.run(c, {{broadcast, 0, "w/member"}, {toil, 10'000, std::string(64'000, 'x')}});
    rig.pass(50ms, 10ms);
    const Instant before = handler_clock();
    for (int more = 0; more < 16; ++more) rig.run(c, {{broadcast, 0, "w/member"}});
    EXPECT_LT((handler_clock() - before) / 2 / 1ms, 100);
    EXPECT_TRUE(rig.summary(c).pressed);
}

TEST_P(LargeStorms, ABackupDoesNotWaitLongForALargeQuickOne) {
    give_each({});
    rig.run(c, {{broadcast, 0, "w/member"}, {add, 1, std::string(64'000, 'x')}});
    rig.pass(30ms, 10ms);
    rig.jump(5s);
    EXPECT_TRUE(is<answer::Done>(rig.ask(0, request::OpenCut{.cut = CutId{1}})));
    EXPECT_EQ(rig.state(members.back()).total, 1);
}

TEST_P(LargeStorms, ASlowBroadcastHoldsUpOnlyTheDeadlinesOfItsOwnReceivers) {
    give_each({});
    const std::string bystander = name_on(0);
    std::vector<std::string> receivers;
    for (std::size_t each = 0; each < members.size(); each += 500) receivers.push_back(members[each]);
    for (const std::string& receiver : receivers) rig.run(receiver, {{deadline, 200}, {emit, 1}});
    rig.run(bystander, {{deadline, 200}, {emit, 1}});
    rig.run(c, {{broadcast, 0, "w/member"}, {toil, 3000}, {send, 0, b}, {add, 1}});
    rig.run(c, {{broadcast, 0, "w/member"}, {toil, 3000}, {add, 1}});
    rig.pass(600ms, 10ms);
    ASSERT_LT(woken(), many / 2);
    EXPECT_THAT(rig.records(bystander), SizeIs(1));
    rig.pass(60s, 10ms);
    for (const std::string& receiver : receivers) EXPECT_THAT(rig.records(receiver), ElementsAre(Report{1, ""}));
}

// A timer waits by the same count.
TEST_P(LargeStorms, AnInputPassesNoBroadcastThoughItsProcessParksOnAnEarlierOne) {
    constexpr std::int64_t broadcasts = 8;
    give_each({});
    const std::string last = std::ranges::max(members);
    for (std::int64_t each = 1; each <= broadcasts; ++each)
        rig.run(c, {{broadcast, 0, "w/member"}, {toil, 150'000}, {each == 4 ? fail : add, 1}});
    ASSERT_TRUE(is<answer::Done>(rig.ask(0, request::OpenCut{.cut = CutId{1}})));
    const std::string message = encode_message(Script{{{emit, 1}}});
    const request::Input input{last, producer_id("p"), 1, message};
    for (int step = 0; step < 100 && is<answer::Busy>(rig.ask(input)); ++step) {
        rig.jump(50ms);
        rig.tick(0);
        if (rig.summary(last).parked) rig.ask(request::Resume{last, true, rig.fresh_key()});
    }
    EXPECT_THAT(rig.records(last), ElementsAre(Report{broadcasts - 1, ""}));
}

TEST_P(LargeStorms, ASlowBroadcastHoldsUpNoQuickOneToOtherProcesses) {
    give_each({});
    std::vector<std::string> bystanders;
    for (int key = 0; bystanders.size() < 500; ++key) {
        const std::string name = "w/other" + std::to_string(key);
        if (first_shard_of(name, shard_count) == 0) rig.run(bystanders.emplace_back(name), {});
    }
    rig.run(c, {{broadcast, 0, "w/member"}, {toil, 3000}, {send, 0, b}, {add, 1}});
    rig.pass(600ms, 10ms);
    rig.run(c, {{broadcast, 0, "w/other"}, {add, 1}});
    rig.pass(1500ms, 10ms);
    ASSERT_LT(woken(), many / 2);
    for (const std::string& bystander : bystanders) ASSERT_EQ(rig.state(bystander).total, 1);
}

INSTANTIATE_TEST_SUITE_P(, LargeStorms, testing::Values(newest_protocol));
INSTANTIATE_TEST_SUITE_P(, Storms, both_protocols);
INSTANTIATE_TEST_SUITE_P(, SlowStorms, both_protocols);

}  // namespace
}  // namespace tandem::rig
