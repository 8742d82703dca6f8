// However work reaches a slow process, no entry takes long, and all of the work gets done.
#include "runtime/fixture.hpp"
#include "runtime/limits.hpp"

namespace tandem::rig {
namespace {

class SlowProcesses : public StoryOfBoth {
protected:
    static Duration time_of(const auto& act) {
        const Instant before = handler_clock();
        act();
        return (handler_clock() - before) / 2;  // Both copies move the clock.
    }
    Duration longest_tick_until_total(std::int64_t total) {
        Duration longest{};
        for (int tick = 0; tick < 10'000 && rig.state(a).total != total; ++tick)
            longest = std::max(longest, time_of([&] { rig.pass(15ms); }));
        EXPECT_EQ(rig.state(a).total, total);
        return longest;
    }
    bool takes(std::uint64_t seq, std::int64_t microseconds) {
        const std::string message = encode_message(Script{{{toil, microseconds}, {add, 1}}});
        return is<answer::Saved>(rig.ask(request::Input{a, producer_id("p"), seq, message}));
    }
};

// These are about mechanisms of protocol 10. scheduler_test.cpp has their successors.
using PacedProcesses = SlowProcesses;

TEST_P(SlowProcesses, ManyTimersThatAreDueTogetherAreSpreadOverTicks) {
    whim() = 1500;
    rig.run(a, {{after_whim, 1}, {toil, 10'000}, {add, 1}});
    EXPECT_LT(longest_tick_until_total(1500), 500ms);
}

TEST_P(SlowProcesses, MessagesToItselfAreSpreadOverTicks) {
    rig.run(a, {{send_each, 200, a}, {toil, 50'000}, {add, 1}});
    EXPECT_LT(time_of([&] { rig.tick(0); }), 1s);  // Before any read, which would work some off too.
    EXPECT_LT(longest_tick_until_total(200), 1s);
}

TEST_P(SlowProcesses, AFirstBurstWaitsAsMail) {
    EXPECT_LT(time_of([&] { rig.run(b, {{send_each, 3000, a}, {toil, 1000}, {add, 1}}); }), 500ms);
    restart_from_snapshots();
    EXPECT_LT(longest_tick_until_total(3000), 100ms);
}

TEST_P(SlowProcesses, AShortBurstOfVerySlowMessagesIsPaced) {
    EXPECT_LT(time_of([&] { rig.run(b, {{send_each, 250, a}, {toil, 50'000}, {add, 1}}); }), 500ms);
    rig.reload_backup(0);
    EXPECT_LT(longest_tick_until_total(250), 500ms);
}

TEST_P(SlowProcesses, ASlowBurstToAProcessThatIsBusyWithQuickMessagesIsPaced) {
    rig.run(b, {{send_each, 1000, a}});
    rig.work_off();
    EXPECT_LT(time_of([&] { rig.run(b, {{send_each, 1000, a}, {toil, 10'000}, {add, 1}, {emit, 1, "mail"}}); }), 500ms);
    restart_from_snapshots();
    EXPECT_LT(longest_tick_until_total(1000), 500ms);
}

TEST_P(SlowProcesses, ABurstThatIsSpreadOverManyEntriesIsPaced) {
    EXPECT_LT(time_of([&] {
                  for (int entry = 0; entry < 100; ++entry) rig.run(b, {{send_each, 1, a}, {toil, 50'000}, {add, 1}});
              }),
              1s);
    EXPECT_LT(longest_tick_until_total(100), 500ms);
}

TEST_P(PacedProcesses, SlowMailBehindQuickMailEndsItsTick) {
    rig.run(b, {{send_each, 300, a}, {toil, 1000}});
    rig.run(b, {{send_each, 3000, a}});
    rig.run(b, {{send_each, 300, a}, {toil, 50'000}, {add, 1}});
    for (int tick = 0; tick < 500; ++tick) ASSERT_LT(time_of([&] { rig.pass(15ms); }), 1s);
    EXPECT_EQ(rig.state(a).total, 300);
}

TEST_P(SlowProcesses, NoInputOvertakesTheTimerOnWhichItHadParked) {
    whim() = -1;
    for (int input = 0; input < 260; ++input) rig.run(a, {});
    rig.run(a, {{after, 0}, {follow_whim}, {add, 1}});
    rig.tick(0);
    ASSERT_TRUE(rig.summary(a).parked);
    whim() = 0;
    rig.ask(request::Resume{.process = a, .once = rig.fresh_key()});
    const bool has_cancelled = is<answer::Saved>(rig.run(a, {{cancel}}));
    const std::int64_t fired_by_then = rig.state(a).total;
    rig.work_off();
    EXPECT_EQ(rig.state(a).total, has_cancelled ? fired_by_then : 1);
}

TEST_P(SlowProcesses, AQuickOneIsFreedAfterTwoTicks) {
    rig.run(b, {{send_each, 3000, a}, {add, 1}});
    restart_from_snapshots();
    for (int tick = 0; tick < 2; ++tick) rig.tick(0);
    rig.run(b, {{send_each, 3000, a}, {add, 1}});
    EXPECT_EQ(rig.state(a).total, 6000);
}

TEST_P(SlowProcesses, QuickInputsDoNotLetItsSlowMailLoose) {
    rig.run(b, {{send_each, 3000, a}, {toil, 1000}, {add, 1}});
    std::uint64_t seq = 1;
    EXPECT_LT(time_of([&] {
                  while (seq < 1000 && takes(seq, 0)) ++seq;
              }),
              100ms);
    EXPECT_GT(rig.summary(a).mail, 2000);
}

TEST_P(PacedProcesses, ABatchOfInputsWaitsForTicks) {
    for (std::uint64_t seq = 1; seq <= 1000; rig.pass(1ms)) {
        const std::uint64_t first = seq;
        EXPECT_LT(time_of([&] {
                      while (seq <= 1000 && takes(seq, 1000)) ++seq;
                  }),
                  500ms);
        ASSERT_GT(seq, first);
        rig.reload_backup(0);
    }
}

TEST_P(SlowProcesses, InputsThatTrickleInAreNeverTurnedAway) {
    for (std::uint64_t seq = 1; seq <= 1000; ++seq) {
        ASSERT_TRUE(takes(seq, 1000));
        if (seq % 10 == 0) rig.pass(15ms);
    }
}

TEST_P(SlowProcesses, VerySlowInputsAfterQuickOnesAreTakenFewAtATime) {
    std::uint64_t seq = 1;
    while (seq < 100 && takes(seq, 0)) ++seq;
    for (int round = 0; round < 4; ++round) {
        EXPECT_LT(time_of([&] {
                      while (seq < 300 && takes(seq, 400'000)) ++seq;
                  }),
                  2s);
        rig.pass(3s);
    }
}

TEST_P(PacedProcesses, InputsThatTurnQuickAreSoonTakenFreelyAgain) {
    std::uint64_t seq = 1;
    while (seq < 100 && takes(seq, 50'000)) ++seq;
    EXPECT_LT(seq, 30);
    restart_from_snapshots();
    for (; seq < 100; ++seq) {
        rig.pass(100ms);
        ASSERT_TRUE(takes(seq, 0));
    }
    for (; seq < 200; ++seq) ASSERT_TRUE(takes(seq, 0));
}

TEST_P(PacedProcesses, InputsThatArriveTogetherHoldUpTheirShardForUnderFiveSeconds) {
    const std::string message = encode_message(Script{{{toil, 50'000}, {add, 1}}});
    Buffer events;
    for (std::uint64_t seq = 1; seq <= 300; ++seq) {
        Buffer input;
        wire::put_frame<request::Any>(input, request::Input{a, producer_id("p"), seq, message});
        wire::put_frame<event::Any>(events, event::Request{{}, 1'000'000 + seq, input.view()});
    }
    EXPECT_LT(time_of([&] { rig.append(0, events.view()); }) / 1ms, 5000);
    EXPECT_TRUE(is<answer::Saved>(rig.run(beside_a, {})));
    const std::int64_t taken = rig.state(a).total;
    rig.restart(0);
    EXPECT_EQ(rig.state(a).total, taken);
    for (int round = 0; round < 12; ++round) {
        rig.pass(2s);
        rig.append(0, events.view());
    }
    EXPECT_EQ(rig.state(a).total, 300);
}

// The shard's answers wait until all of a transcript is saved.
class LongTranscripts : public StoryOfBoth {
protected:
    void expect_bounded() {
        std::size_t longest = 0;
        for (const auto& [index, transcript] : rig.shards[0].transcripts) {
            Buffer plain;
            longest = std::max(longest, unpack_events(transcript, plain).value().size());
        }
        EXPECT_LT(longest, runtime::limits::transcript_bytes + 4 * runtime::limits::mib);
        rig.work_off();
    }

    const Action emit_much{emit, 40, std::string(100'000, 'x')};
};

TEST_P(LongTranscripts, MessagesThatEmitMuchAreSpreadOverEntries) {
    rig.run(b, {{send_each, 10, a}, emit_much, {add, 1}});
    expect_bounded();
    EXPECT_EQ(rig.state(a).total, 10);
}

TEST_P(LongTranscripts, SoAreTheTimersOfManyProcesses) {
    for (int nth = 0; nth < 10; ++nth) rig.run(name_on(0, nth), {{after, 10}, emit_much, {add, 1}});
    rig.pass(100ms);
    expect_bounded();
    for (int nth = 0; nth < 10; ++nth) EXPECT_EQ(rig.state(name_on(0, nth)).total, 1);
}

TEST_P(SlowProcesses, HundredsWithOneInputEachHoldUpTheirShardForUnderFiveSeconds) {
    const std::string message = encode_message(Script{{{toil, 50'000}}});
    Buffer events;
    for (int nth = 0; nth < 200; ++nth) {
        Buffer input;
        wire::put_frame<request::Any>(input, request::Input{name_on(0, nth), producer_id("p"), 1, message});
        wire::put_frame<event::Any>(events, event::Request{{}, 1'000'000, input.view()});
    }
    for (int round = 0; round < 12; ++round) {
        EXPECT_LT(time_of([&] { rig.append(0, events.view()); }) / 1ms, 5000);
        EXPECT_TRUE(is<answer::Saved>(rig.run(name_on(0, 200), {})));
        if (round == 0) rig.restart(0);
        rig.pass(2s);
    }
    for (int nth = 0; nth < 200; ++nth) EXPECT_EQ(rig.summary(name_on(0, nth)).events, 1);
}

INSTANTIATE_TEST_SUITE_P(, SlowProcesses, both_protocols);
INSTANTIATE_TEST_SUITE_P(, LongTranscripts, both_protocols);
INSTANTIATE_TEST_SUITE_P(, PacedProcesses, testing::Values(oldest_protocol));

}  // namespace
}  // namespace tandem::rig
