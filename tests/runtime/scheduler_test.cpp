// Who is told to wait, what that costs the others, and that it changes no order and no answer.
#include "protocol/cut_items.hpp"
#include "protocol/notice.hpp"
#include "runtime/fixture.hpp"
#include "runtime/state/letters.hpp"

namespace tandem::rig {
namespace {

class Scheduler : public Story {
protected:
    explicit Scheduler(Protocol protocol = newest_protocol) : Story(protocol) {}

    // The logged time moves on by as much, as it would on a real node.
    Duration spend(const auto& act) {
        const Instant before = handler_clock();
        act();
        const Duration took = (handler_clock() - before) / 2;  // Both copies move the clock.
        rig.jump(took);
        return took;
    }
    answer::Any submit(std::string_view process, std::uint64_t seq, std::vector<Action> actions) {
        return rig.ask(request::Input{process, producer_id("p"), seq, encode_message(Script{std::move(actions)})});
    }
    // As a gateway sends a series again and again. Returns the longest that the shard was held up.
    Duration deliver_series(std::uint64_t first, std::uint64_t last, std::int64_t microseconds) {
        Duration longest{};
        const auto is_acknowledged = [&](std::uint64_t seq) {
            const answer::Any answer = submit(a, seq, {{toil, microseconds}, {add, 1}});
            return is<answer::Saved>(answer) || is<answer::Duplicate>(answer);
        };
        for (int round = 0; first <= last && round < 2000; ++round) {
            longest = std::max(longest, spend([&] {
                                   while (first <= last && is_acknowledged(first)) ++first;
                               }));
            longest = std::max(longest, spend([&] { rig.pass(20ms); }));
        }
        EXPECT_GT(first, last);
        return longest;
    }
    // Its next message is told to wait, and so is its next input.
    void make_slow(const std::string& process) {
        rig.run(c, {{send, 0, process}, {toil, 60'000}});
        rig.run(process, {{toil, 60'000}});
        ASSERT_EQ(rig.summary(process).mail, 0);
    }
    void send_letters(std::string_view to, int senders, int each) {
        Buffer letters;
        const std::string message = encode_message(Script{{{toil, 25}, {add, 1}}});
        for (int nth = 0; nth < senders * each; ++nth) {
            wire::put_frame<runtime::letter::Any>(
                letters, runtime::letter::Message{to, "w/meter" + std::to_string(nth % senders), message});
        }
        rig.log(0, event::Message{3, ++last_parcel, letters.view()});
    }
    bool is_pressed(std::string_view process) { return is<answer::Busy>(rig.run(process, {})); }

    const std::string job = name_on(0, 0, "job");
    SendNumber last_parcel = 0;
};

TEST_F(Scheduler, ABurstOfQuickEventsWaitsForNothingAndLogsNothing) {
    rig.run(b, {{send_each, 20'000, a}, {add, 1}});
    for (std::uint64_t seq = 1; seq <= 3000; ++seq) ASSERT_TRUE(is<answer::Saved>(submit(a, seq, {{add, 1}})));
    for (const auto& [index, transcript] : rig.shards[0].transcripts) ASSERT_THAT(transcript, IsEmpty());
    EXPECT_EQ(rig.state(a).total, 23'000);
}

TEST_F(Scheduler, AnInputThatWaitsIsAnsweredOnlyOnceItHasRun) {
    make_slow(a);
    EXPECT_TRUE(is<answer::Queued>(submit(a, 1, {{add, 1}, {reply}})));
    EXPECT_TRUE(is<answer::Saved>(rig.run(beside_a, {})));
    rig.restart(0);
    restart_from_snapshots();
    EXPECT_TRUE(is<answer::Queued>(submit(a, 1, {{add, 1}, {reply}})));
    const std::uint64_t repeat = rig.last_id();
    rig.work_off();
    EXPECT_EQ(decode_message<Report>(std::get<answer::Duplicate>(rig.answers_to(repeat).back()).reply),
              (Report{1, ""}));
    EXPECT_EQ(decode_message<Report>(reply_in(submit(a, 1, {{add, 1}, {reply}}))), (Report{1, ""}));
    EXPECT_TRUE(is<answer::Saved>(submit(a, 2, {{add, 1}})));
    EXPECT_EQ(rig.state(a).total, 2);
}

// Each client numbers its keys from zero, and sends its next input once the last is answered.
TEST_F(Scheduler, ProcessesTakeTurnsThoughTheirInputsHaveTheSameKeys) {
    constexpr int members = 20;
    const std::string work = encode_message(Script{{{toil, 40'000}}});
    std::vector<int> sent(members);
    std::vector<std::uint64_t> calls(members);
    while (std::ranges::min(sent) < 2) {
        for (int nth = 0; nth < members; ++nth) {
            if (sent[nth] != 0 && is<answer::Queued>(rig.answers_to(calls[nth]).back())) continue;
            const ProducerId key = producer_id(std::to_string(sent[nth]++));
            ASSERT_FALSE(is<answer::Busy>(rig.ask(request::Input{name_on(0, nth), key, 0, work})));
            calls[nth] = rig.last_id();
        }
        ASSERT_LE(std::ranges::max(sent), 4) << "one has run four inputs before another has run its first";
        spend([&] { rig.pass(20ms); });
    }
}

TEST_F(Scheduler, AScanDoesNotTakeAQueuedInputForAcknowledgedEvenAfterASnapshot) {
    make_slow(a);
    ASSERT_TRUE(is<answer::Queued>(submit(a, 1, {{add, 1}})));
    restart_from_snapshots();
    constexpr CutId cut{1};
    rig.ask(0, request::OpenCut{cut, {CutContents::Kind::states, a}});
    ASSERT_EQ(rig.summary(a).mail, 1);
    rig.ask(0, request::AdvanceCut{cut, CutStep::take});
    rig.ask(0, request::AdvanceCut{cut, CutStep::seal});
    ByteView items = std::get<answer::CutPage>(rig.ask(0, request::ReadCut{cut, {}, 1'000'000})).bytes;
    EXPECT_TRUE(std::holds_alternative<item::State>(decode_item(take_item(items)).value()));
}

TEST_F(Scheduler, AMomentsWorthOfInputsWaitsInOrderAndEachIsAnsweredUnasked) {
    ASSERT_TRUE(is<answer::Saved>(submit(a, 1, {})));
    make_slow(a);
    std::vector<std::uint64_t> ids;
    while (is<answer::Queued>(submit(a, 2 + ids.size(), {{add, 1}, {reply}}))) {
        ids.push_back(rig.last_id());
        ASSERT_LT(ids.size(), 10);
    }
    EXPECT_GT(ids.size(), 2);
    EXPECT_TRUE(is<answer::Duplicate>(submit(a, 1, {}))) << "it has run, whatever waits now";
    rig.work_off();
    for (std::int64_t total = 0; const std::uint64_t id : ids) {
        const answer::Saved pushed = std::get<answer::Saved>(rig.answers_to(id).back());
        EXPECT_EQ(decode_message<Report>(pushed.reply), (Report{++total, ""}));
    }
}

TEST_F(Scheduler, NoInputJoinsThoseThatAMessageWaitsBehind) {
    make_slow(a);
    ASSERT_TRUE(is<answer::Queued>(submit(a, 1, {{add, 1}})));
    rig.run(c, {{send, 0, a}, {add, 1}});
    EXPECT_TRUE(is<answer::Busy>(submit(a, 2, {{add, 1}})));
    rig.work_off();
    EXPECT_EQ(rig.state(a).total, 2);
}

TEST_F(Scheduler, NoLargeReplyToAQueuedInputIsLost) {
    for (int nth = 0; nth < 70; ++nth) rig.run(a, {{toil, 1000}});
    std::vector<std::uint64_t> ids;
    for (std::uint64_t seq = 1; seq <= 20; ++seq) {
        ASSERT_TRUE(is<answer::Queued>(submit(a, seq, {{reply, 1'000'000}})));
        ids.push_back(rig.last_id());
    }
    rig.work_off();
    for (const std::uint64_t id : ids) EXPECT_GT(reply_in(rig.answers_to(id).back()).size(), 1'000'000);
}

TEST_F(Scheduler, QueuedInputsPushOutNoReplyThatTheGatewayMayLack) {
    // The first replies are small, so they give no warning of the rest.
    const auto size_of = [](std::uint64_t seq) -> std::int64_t { return seq <= 2 ? 10 : 1'000'000; };
    const auto follow = [&](std::uint64_t seq) {
        const std::string message = encode_message(Script{{{reply, size_of(seq)}}});
        return rig.ask(request::Input{a, producer_id("p"), seq, message}, {.follows = true});
    };
    std::uint64_t next = 1;
    for (int spell = 0; spell < 2; ++spell) {  // The second begins with the replies of the first.
        for (int nth = 0; !is<answer::Queued>(rig.run(a, {{toil, 1000}})); ++nth) ASSERT_LT(nth, 1000);
        const std::uint64_t first = next;
        while (next < 30 && is<answer::Queued>(follow(next))) ++next;
        EXPECT_GT(next, first);
        rig.work_off();
    }
    rig.fail_over();
    for (std::uint64_t seq = 1; seq < next; ++seq) {
        const ByteView kept = reply_in(follow(seq));
        EXPECT_TRUE(!is_sealed(kept) && std::ssize(kept) > size_of(seq)) << seq;
    }
}

TEST_F(Scheduler, AnInputThatWouldWaitIsRefusedIfItCannotBeDecoded) {
    make_slow(a);
    EXPECT_THAT(refusal(rig.input(a, AddEven{{1}})), HasSubstr("SavedAs"));
    EXPECT_EQ(rig.summary(a).mail, 0);
}

TEST_F(Scheduler, AnInputThatFailsInItsTurnParksItsProcess) {
    make_slow(a);
    ASSERT_TRUE(is<answer::Queued>(submit(a, 1, {{fail}})));
    rig.work_off();
    EXPECT_TRUE(notice_in(reply_in(submit(a, 1, {{fail}})), Notice::Kind::parked));
}

TEST_F(Scheduler, InputsRunAFewAtATimeAndFreelyOnceTheyAreQuick) {
    EXPECT_LT(deliver_series(1, 1000, 1000), 100ms);
    EXPECT_LE(deliver_series(1001, 1300, 50'000), 100ms);
    for (std::uint64_t seq = 1301; seq <= 2000; ++seq) ASSERT_TRUE(is<answer::Saved>(submit(a, seq, {{add, 1}})));
    EXPECT_EQ(rig.state(a).total, 2000);
}

TEST_F(Scheduler, InputsThatArriveInOneEntryHoldUpTheirShardForTwoOfThem) {
    const std::string message = encode_message(Script{{{toil, 50'000}, {add, 1}}});
    Buffer events;
    for (std::uint64_t seq = 1; seq <= 300; ++seq) {
        Buffer input;
        wire::put_frame<request::Any>(input, request::Input{a, producer_id("p"), seq, message});
        wire::put_frame<event::Any>(events, event::Request{{}, 1'000'000 + seq, input.view()});
    }
    EXPECT_LE(spend([&] { rig.append(0, events.view()); }), 2 * 50ms + 250ms);
    EXPECT_TRUE(is<answer::Saved>(rig.run(beside_a, {})));
    const auto run_or_waiting = [&] {
        const ProcessSummary summary = rig.summary(a);
        return summary.events + summary.mail;
    };
    const auto taken = run_or_waiting();
    rig.restart(0);
    EXPECT_EQ(run_or_waiting(), taken);
    deliver_series(1, 300, 50'000);
    EXPECT_EQ(rig.state(a).total, 300);
}

// Only the primary times events.
TEST_F(Scheduler, WhatWaitsAfterSlowInputsIsTheSameOnEveryCopy) {
    const std::string busy = name_on(0, 100);
    rig.run(busy, {});
    for (int nth = 0; nth < 8; ++nth) rig.run(name_on(0, nth), {{toil, 500'000 + nth}});
    ASSERT_TRUE(is<answer::Queued>(rig.run(name_on(0, 8), {{toil, 500'000}})));
    rig.run(b, {{send_each, 100, busy}, {add, 1}});
    EXPECT_TRUE(rig.snapshot_of(0, true) == rig.snapshot_of(0, false));
    rig.pass(2s);
    EXPECT_EQ(rig.state(busy).total, 100);
}

TEST_F(Scheduler, SlowMailBehindQuickMailEndsItsTurn) {
    rig.run(b, {{send_each, 300, a}, {toil, 1000}});
    rig.run(b, {{send_each, 3000, a}});
    rig.run(b, {{send_each, 300, a}, {toil, 50'000}, {add, 1}});
    for (int step = 0; step < 1000; ++step) ASSERT_LT(spend([&] { rig.pass(5ms); }), 100ms);
    rig.work_off();
    EXPECT_EQ(rig.state(a).total, 300);
}

TEST_F(Scheduler, SlowProcessesShareThreeQuartersOfTheTime) {
    rig.run(b, {{send_each, 20'000, a}, {toil, 500}, {add, 500}});
    rig.run(c, {{send_each, 500, beside_a}, {toil, 20'000}, {add, 20'000}});
    for (const WallTime end = rig.now + 8s; rig.now < end;) spend([&] { rig.pass(1ms); });
    const std::array microseconds{rig.state(a).total, rig.state(beside_a).total};
    EXPECT_NEAR(microseconds[0] + microseconds[1], 6'000'000, 300'000);
    EXPECT_THAT(microseconds, testing::Each(testing::Gt(2'000'000)));
}

TEST_F(Scheduler, ABroadcastThatWaitsComesBeforeAnExit) {
    make_slow(job);
    rig.run(c, {{broadcast, 0, "job/"}, {emit, 1}});
    rig.tick(0);
    EXPECT_TRUE(is<answer::Busy>(rig.run(job, {{exit}})));
    rig.work_off();
    rig.run(job, {{exit}});
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{job})));
    EXPECT_THAT(rig.records(job), SizeIs(1));
}

TEST_F(Scheduler, AnExitedThatWaitsDoesNotReachTheNextLife) {
    rig.run(a, {{watch, 0, b}});
    rig.run(c, {{send, 0, a}, {toil, 60'000}});
    rig.run(b, {{exit}});
    ASSERT_EQ(rig.summary(a).mail, 1);
    rig.run(a, {{exit}});
    rig.run(a, {});
    rig.work_off();
    EXPECT_THAT(rig.records(a), IsEmpty());
}

class SchedulerOfProtocol11 : public Scheduler {
protected:
    SchedulerOfProtocol11() : Scheduler(protocol_of_0_7) {}
};

TEST_F(SchedulerOfProtocol11, NoInputCancelsATimerThatWaitsInTheMail) {
    rig.run(a, {{after, 1}, {add, 1}});
    rig.run(c, {{send, 0, a}, {toil, 60'000}});
    rig.pass(1ms);
    ASSERT_EQ(rig.summary(a).mail, 1);
    EXPECT_TRUE(is<answer::Busy>(rig.run(a, {{cancel}})));
    restart_from_snapshots();
    rig.log(0, event::UseProtocol{newest_protocol});
    EXPECT_TRUE(is<answer::Busy>(rig.run(a, {{cancel}}))) << "the upgrade cannot make it a timer again";
    rig.work_off();
    EXPECT_EQ(rig.state(a).total, 1);
}

TEST_F(Scheduler, ATimerDoesNotOvertakeAMessageThatHasHadNoTurn) {
    rig.run(a, {{after, 1000}, {add, 1}});
    rig.run(c, {{send, 0, a}, {toil, 60'000}});
    rig.run(c, {{send, 0, a}, {cancel}});
    rig.jump(10s);
    rig.work_off();
    EXPECT_EQ(rig.state(a).total, 0);
}

TEST_F(Scheduler, OfThoseWhoFeedACollectorOnlyTheFlooderIsPressed) {
    const std::string light = name_on(3);
    send_letters(a, /*senders=*/40'000, /*each=*/1);
    ASSERT_TRUE(rig.summary(a).pressed);
    rig.run(light, {{send_each, 31, a}, {add, 1}});
    rig.run(b, {{send_each, 20, a}, {add, 1}});
    restart_from_snapshots();
    rig.run(b, {{send_each, 12, a}, {add, 1}});
    EXPECT_TRUE(is_pressed(b));
    for (const std::string& other : {light, std::string("w/meter39999")}) EXPECT_FALSE(is_pressed(other));
    rig.work_off();
    EXPECT_FALSE(is_pressed(b));
    EXPECT_EQ(rig.state(a).total, 40'063);
}

TEST_F(Scheduler, PressurePassesUpstreamToThoseThatFlood) {
    const std::string source = name_on(3);
    const std::string light = name_on(3, 1);
    rig.stopped = {1};
    rig.run(a, {{send_each, 32, b}});
    rig.pass(1500ms);
    rig.run(light, {{send, 0, a}, {send, 0, b}});
    for (int hop = 0; hop < 2; ++hop)
        EXPECT_TRUE(is<answer::Saved>(rig.run(source, {{send_each, 32, c}, {send, 0, a}, {send, 0, b}})));
    rig.pass(10s);
    restart_from_snapshots();
    EXPECT_TRUE(is_pressed(source));
    EXPECT_FALSE(is_pressed(light));

    rig.stopped.clear();
    rig.pass(200ms);
    for (const std::string& process : {source, c}) EXPECT_FALSE(is_pressed(process));
}

TEST_F(Scheduler, ACycleDoesNotKeepItselfPressed) {
    rig.stopped = {1};
    rig.run(a, {{send_each, 32, b}});
    rig.pass(1500ms);
    rig.run(name_on(3), {{send_each, 32, c}, {send, 0, a}, {send, 0, b}});
    rig.run(name_on(3, 1), {{send_each, 32, c}, {send, 0, a}, {send, 0, c}, {send, 0, a}, {send, 0, c}, {send, 0, a}});
    EXPECT_TRUE(is_pressed(c));
    rig.stopped.clear();
    rig.pass(200ms);
    for (const std::string& process : {a, c}) EXPECT_FALSE(is_pressed(process));
}

struct SchedulerAfterAnUpgrade : Scheduler {
    SchedulerAfterAnUpgrade() : Scheduler(oldest_protocol) {}
};

TEST_F(SchedulerAfterAnUpgrade, LiftsTheOldLimitsAndLosesNoMail) {
    rig.run(b, {{send_each, 3000, a}, {toil, 1000}, {add, 1}});
    rig.pass(100ms, 15ms);
    for (std::uint64_t seq = 1; is<answer::Saved>(submit(beside_a, seq, {{toil, 400'000}}));) ++seq;
    for (ShardId shard = 0; shard < shard_count; ++shard) rig.log(shard, event::UseProtocol{newest_protocol});
    rig.restart(0);
    rig.pass(10s, 15ms);
    EXPECT_EQ(rig.state(a).total, 3000);
    rig.run(b, {{send_each, 3000, a}, {add, 1}});
    for (int input = 0; input < 1000; ++input) ASSERT_TRUE(is<answer::Saved>(rig.run(beside_a, {})));
    EXPECT_EQ(rig.state(a).total, 6000);
}

}  // namespace
}  // namespace tandem::rig
