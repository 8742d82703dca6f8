#include <ctime>

#include "protocol/parcel.hpp"
#include "runtime/fixture.hpp"
#include "runtime/state/letters.hpp"

namespace tandem::rig {
namespace {

class Pressure : public StoryOfBoth {
protected:
    bool is_pressed(std::string_view process) { return is<answer::Busy>(rig.run(process, {})); }
    const Action megabyte{add, 1, std::string(1'000'000, 'x')};
};

// These are about mechanisms of protocol 10. scheduler_test.cpp has their successors.
using PressureOnAll = Pressure;

TEST_P(Pressure, AFailoverPressesNobody) {
    rig.stopped = {1};
    for (int round = 0; round < 9; ++round) {
        EXPECT_TRUE(is<answer::Saved>(rig.run(a, {{send_each, 100, b}, {add, 1}})));
        rig.pass(100ms);
    }
}

TEST_P(Pressure, AStoppedShardHoldsUpOnlyThoseWhoTalkMuchToIt) {
    rig.stopped = {1};
    rig.run(a, {{after, 1500}, {add, 1}});
    rig.run(a, {{send_each, 32, b}});
    rig.run(beside_a, {{send_each, 32, c}});
    rig.run(beside_a, {{send_each, 31, b}});
    rig.pass(2s);
    restart_from_snapshots();
    rig.pass(1s);
    EXPECT_TRUE(is_pressed(a));
    EXPECT_EQ(rig.state(a).total, 0);
    EXPECT_FALSE(is_pressed(beside_a));

    rig.stopped.clear();
    rig.pass(200ms);
    EXPECT_FALSE(is_pressed(a));
    EXPECT_EQ(rig.state(a).total, 1);
}

TEST_P(PressureOnAll, ItPassesUpstreamToThoseThatFeedTheCongestion) {
    const std::string source = name_on(3);
    const std::string bystander = name_on(3, 1);
    const std::vector<Action> chain{{send, 0, c}, {send, 0, a}, {send_each, 32, b}};
    rig.stopped = {1};
    rig.run(source, chain);
    rig.pass(1500ms);
    rig.run(bystander, {{send, 0, a}, {add, 1}});
    for (int hop = 0; hop < 2; ++hop) EXPECT_TRUE(is<answer::Saved>(rig.run(source, chain)));
    rig.pass(10s);
    restart_from_snapshots();
    EXPECT_TRUE(is_pressed(source));
    EXPECT_FALSE(is_pressed(bystander));

    rig.stopped.clear();
    rig.pass(200ms);
    EXPECT_FALSE(is_pressed(source));
    EXPECT_FALSE(is_pressed(c));
}

TEST_P(PressureOnAll, ACycleDoesNotKeepItselfPressed) {
    rig.stopped = {1};
    rig.run(a, {{send_each, 32, b}});
    rig.pass(1500ms);
    rig.run(name_on(3), {{send, 0, c}, {send, 0, a}, {send, 0, b}});
    rig.run(name_on(3, 1), {{send, 0, c}, {send, 0, a}, {send, 0, c}, {send, 0, a}, {send, 0, c}, {send, 0, a}});
    EXPECT_TRUE(is_pressed(c));
    rig.stopped.clear();
    rig.pass(200ms);
    EXPECT_FALSE(is_pressed(a));
    EXPECT_FALSE(is_pressed(c));
}

TEST_P(Pressure, AParkedProcesssMailPressesItsSendersAndThenParksThem) {
    rig.run(b, {{fail}});
    rig.run(a, {{send_each, 5, b}, megabyte});
    rig.work_off();
    EXPECT_TRUE(is_pressed(b));
    EXPECT_TRUE(is_pressed(a));
    rig.run(c, {{send, 0, a}, {send_each, 65, b}, megabyte});
    rig.work_off();
    EXPECT_THAT(rig.summary(a).parked.value().reason, HasSubstr(b + " has over 64 MiB of mail"));

    rig.ask(request::Resume{b, true, rig.fresh_key()});
    rig.pass(200ms);
    EXPECT_EQ(rig.state(b).total, 70);
    EXPECT_EQ(rig.summary(a).parked, std::nullopt);
    EXPECT_FALSE(is_pressed(a));
}

TEST_P(Pressure, TwoThatHaveFilledEachOthersMailWorkItOff) {
    rig.stopped = {0, 1};
    for (const auto& [from, to] : {std::pair(a, b), std::pair(b, a)}) {
        rig.run(from, {{send_each, 70, to}, megabyte});
        rig.log(first_shard_of(from, shard_count), event::Divergence{from, "so that its mail gathers"});
    }
    rig.stopped.clear();
    rig.work_off();
    for (const std::string& process : {a, b}) rig.ask(request::Resume{process, false, rig.fresh_key()});
    rig.pass(500ms);
    for (const std::string& process : {a, b}) EXPECT_EQ(rig.state(process).total, 70);
}

TEST_P(Pressure, AHoldEndsThoughItsReceiversShardHasGoneBack) {
    const LogIndex before = rig.shards[1].position.index;
    rig.run(b, {{fail}});
    rig.run(c, {{after, 1000}, {add, 1}});
    for (const std::string& feeder : {a, c}) rig.run(feeder, {{send_each, 5, b}, megabyte});
    rig.work_off();
    rig.serve(2min);
    EXPECT_TRUE(is_pressed(a));
    EXPECT_TRUE(is_pressed(a));
    EXPECT_EQ(rig.state(c).total, 0);

    rig.go_back_to(1, before);
    rig.pass(5s);
    is_pressed(a);  // A gateway tries again.
    EXPECT_FALSE(is_pressed(a));
    rig.pass(31s, 1s);
    EXPECT_EQ(rig.state(c).total, 1) << "a feeder that gets no input is freed too";
}

TEST_P(Pressure, PastTheQuotaAProducerParksUntilItsSendsArrive) {
    rig.stopped = {1};
    rig.run(a, {{send_each, 70, b}, megabyte});
    rig.run(c, {{send, 0, a}, {send_each, 70, b}, megabyte});
    rig.work_off();
    rig.pass(100ms);
    EXPECT_THAT(rig.summary(a).parked.value().reason, HasSubstr("undelivered"));
    EXPECT_THAT(refusal(rig.ask(request::Resume{a, false, rig.fresh_key()})), HasSubstr("by itself"));
    rig.run(c, {{send, 0, a}, {add, 1}});
    EXPECT_EQ(rig.state(a).total, 0);

    rig.stopped.clear();
    rig.pass(200ms);
    EXPECT_EQ(rig.state(a).total, 1);
    EXPECT_EQ(rig.state(b).total, 140);
}

TEST_P(Pressure, MailAndStuckSendsWaitOnDiskThroughSnapshotsAndFailovers) {
    std::vector<Report> expected;
    rig.stopped = {1};
    rig.run(c, {{fail}});
    for (int round = 0; round < 8; ++round) {
        const std::string text(10'000, static_cast<char>('a' + round));
        for (const std::string& to : {b, c}) rig.run(a, {{send, 0, to}, {emit, 1, text}});
        expected.push_back({0, text});
        rig.pass(200ms);
    }
    restart_from_snapshots();
    EXPECT_GT(rig.spill_file->contents.size(), 130'000);

    rig.fail_over();
    rig.stopped.clear();
    rig.ask(request::Resume{c, true, rig.fresh_key()});
    rig.pass(200ms);
    EXPECT_EQ(rig.records(b), expected);
    EXPECT_EQ(rig.records(c), expected);
    EXPECT_THAT(rig.spill_file->contents, IsEmpty());
}

TEST_P(Pressure, ABacklogOfMegabytesComesBackWholeFromASnapshot) {
    std::vector<Report> expected;
    rig.stopped = {1};
    for (int sender = 0; sender < 30; ++sender) {
        const std::string text = std::to_string(sender);
        rig.run(name_on(0, sender), {{send, 0, b}, {add, 1, std::string(100'000, 'x')}, {emit, 1, text}});
        expected.push_back({sender + 1, text});
    }
    rig.pass(1s);
    ASSERT_GT(rig.snapshot_of(0, true).size(), 3'000'000);
    restart_from_snapshots();

    rig.fail_over();
    rig.stopped.clear();
    rig.pass(200ms);
    EXPECT_EQ(rig.records(b), expected);
}

TEST(Spilling, ACopyWhoseFileIsDamagedStopsAndSaysWhy) {
    Rig rig;
    const std::string parked = name_on(0);
    rig.run(parked, {{fail}});
    rig.run(parked, {{add, 1, std::string(10'000, 'x')}});
    rig.spill_file->contents.at(5000) ^= 1;
    rig.ask(request::Resume{parked, true, rig.fresh_key()});
    EXPECT_THAT(rig.divergences, ElementsAre(HasSubstr("spilled to disk fails its checksum")));
    EXPECT_EQ(rig.state(parked).total, 1);
}

TEST_P(PressureOnAll, ASlowProcessGetsASliceForEachTickWhileItsShardCarriesOn) {
    const auto flood = [&](std::int64_t count, std::int64_t microseconds) {
        rig.run(b, {{send_each, count, a}, {toil, microseconds}, {add, 1}});
    };
    flood(50, 1000);
    flood(100, 1000);
    EXPECT_EQ(rig.state(a).total, 50 + 10);
    rig.run(c, {{send, 0, beside_a}, {add, 1}});
    EXPECT_EQ(rig.state(beside_a).total, 1);
    EXPECT_NE(std::get<answer::Saved>(rig.run(a, {{reply}})).reply, "");
    restart_from_snapshots();
    rig.jump(15ms);
    EXPECT_EQ(rig.state(a).total, 50 + 10) << "only a Tick shows that the node can afford every period";
    rig.pass(1ms);
    EXPECT_EQ(rig.state(a).total, 50 + 20);
    rig.pass(100ms);
    EXPECT_EQ(rig.state(a).total, 50 + 20 + 30) << "with rare Ticks, it gets a slice for every two periods";
    rig.pass(2s);
    EXPECT_EQ(rig.state(a).total, 150);

    flood(200, 0);  // It has become quick, and is freed.
    rig.pass(1s);
    flood(200, 0);
    EXPECT_EQ(rig.state(a).total, 550);
}

TEST_P(Pressure, ATimerThatIsASecondLateOvertakesTheMailOfASlowProcess) {
    constexpr std::int64_t by_timer = 1'000'000;
    rig.run(b, {{send_each, 50, a}, {toil, 1000}, {add, 1}});
    rig.run(b, {{send_each, 3000, a}, {toil, 1000}, {add, 1}});
    rig.run(a, {{after, 10}, {add, by_timer}});
    rig.pass(900ms);
    EXPECT_LT(rig.state(a).total, by_timer);
    rig.pass(300ms);
    EXPECT_GT(rig.state(a).total, by_timer);
    EXPECT_LT(rig.state(a).total, by_timer + 3050);
}

struct Canvass {
    std::int64_t count = 0;
};
TANDEM_FIELDS(Canvass, count)
struct Ballot {};
TANDEM_FIELDS(Ballot)
struct ForCanvass {};
TANDEM_FIELDS(ForCanvass)

struct Canvasser {
    std::int64_t replies = 0;
    std::int64_t timeouts = 0;

    static void on(Context& context, const Canvass& canvass) {
        for (std::int64_t left = canvass.count; left > 0; --left)
            context.ask(name_on(1, 0, "canvasser"), Ballot{}, 200ms, ForCanvass{});
    }
    static void on(Context& context, const Ballot& /*ballot*/) { context.reply(Report{}); }
    void on(Context& context, const Report& /*report*/, const ForCanvass& /*purpose*/) {
        Worker().on(context, Script{{{Verb::toil, 5000}}});
        ++replies;
    }
    void on(Context& /*context*/, Timeout /*timeout*/, const ForCanvass& /*purpose*/) { ++timeouts; }
};
TANDEM_FIELDS(Canvasser, replies, timeouts)

void define_canvasser(Types& types) {
    types.process<Canvasser, Canvass, Ballot, Report, ForCanvass>("canvasser", ignoring<Late<Report>>);
}

TEST(SlowAsker, HasNoTimeoutForAReplyThatWaitsInItsMail) {
    Rig rig(add_test_module(&module_entry<&define_canvasser>));
    const std::string name = name_on(0, 0, "canvasser");
    for (const std::int64_t count : {50, 950}) {
        rig.input(name, Canvass{count});
        rig.pass(100ms);
    }
    rig.reload_backup(0);
    rig.fail_over();
    for (int step = 0; step < 300; ++step) rig.pass(100ms);
    EXPECT_EQ(rig.state<Canvasser>(name).replies, 1000);
    EXPECT_EQ(rig.state<Canvasser>(name).timeouts, 0);
}

TEST_P(Pressure, ATimerDoesNotOvertakeTheInputsThatAParkedProcessSaved) {
    rig.run(a, {{after, 10'000}, {add, 1'000'000}});
    rig.run(a, {{fail}});
    for (int count = 0; count < 300; ++count) rig.run(a, {{toil, 1000}, {add, 1}});
    rig.run(a, {{cancel}});
    rig.jump(20s);
    rig.ask(request::Resume{a, true, rig.fresh_key()});
    rig.pass(5s);
    EXPECT_EQ(rig.state(a).total, 300);
}

TEST_P(Pressure, ACopyThatIsLoadedJustBeforeALateTimerFiresItAtTheSamePlace) {
    rig.run(b, {{send_each, 50, a}, {toil, 1000}, {add, 1}});
    rig.run(b, {{send_each, 3000, a}, {toil, 1000}, {add, 1}, {emit, 1, "mail"}});
    rig.run(a, {{after, 10}, {emit, 1, "timer"}});
    for (int step = 0; step < 15; ++step) {
        rig.reload_backup(0);
        rig.pass(100ms);
        ASSERT_TRUE(rig.snapshot_of(0, true) == rig.snapshot_of(0, false)) << "after step " << step;
    }
}

TEST_P(Pressure, OneThatFloodsItselfLevelsOff) {
    rig.run(a, {{spin, 2, std::string(100'000, 'x')}});
    rig.pass(1s);
    const std::int64_t total = rig.state(a).total;
    rig.pass(1s);
    EXPECT_EQ(rig.state(a).total, total);
    EXPECT_NE(rig.summary(a).parked, std::nullopt);
    EXPECT_FALSE(is_pressed(beside_a));
}

// By processor time, which other programs hardly change.
TEST(Holds, CostNoMoreEachWhenAProcessHasMany) {
    const auto cost_of = [](int holds) {
        Rig rig;
        Buffer parcel;
        Parcel::put_head(parcel, holds);
        const std::string sender = name_on(0);
        for (int nth = 0; nth < holds; ++nth) {
            wire::put_frame<runtime::letter::Any>(
                parcel, runtime::letter::Pressure{sender, "w/" + std::to_string(nth), {.hops = 2}});
        }
        rig.run(sender, {});
        const std::clock_t before = std::clock();
        rig.log(0, event::Message{1, 1, parcel.view()});
        const std::clock_t cost = std::clock() - before;
        EXPECT_TRUE(rig.summary(sender).pressed);
        return cost;
    };
    EXPECT_LT(cost_of(16'000), 16 * 5 * cost_of(1000));
}

INSTANTIATE_TEST_SUITE_P(, Pressure, both_protocols);
INSTANTIATE_TEST_SUITE_P(, PressureOnAll, testing::Values(oldest_protocol));

}  // namespace
}  // namespace tandem::rig
