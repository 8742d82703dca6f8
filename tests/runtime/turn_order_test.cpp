// However one process is flooded, an event of every other source gets its turn.
#include <fmt/format.h>

#include <random>

#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class TurnOrder : public Story {
protected:
    // The logged time moves on by as much as the handlers take, as it would on a real node.
    void spend(const auto& act) {
        const Instant before = handler_clock();
        act();
        rig.jump((handler_clock() - before) / 2);  // Both copies move the clock.
    }
    void make_timer_wait() {
        rig.run(a, {{after, 1}, {add, 1}});
        rig.run(c, {{send, 0, a}, {toil, 60'000}});
        rig.pass(1ms);
        ASSERT_EQ(rig.state(a).total, 0);
    }
};

TEST_F(TurnOrder, ATimerThatWaitsFiresOnceAfterARestart) {
    make_timer_wait();
    restart_from_snapshots();
    rig.work_off();
    EXPECT_EQ(rig.state(a).total, 1);
}

TEST_F(TurnOrder, ATimerThatWaitsCanStillBeCancelled) {
    make_timer_wait();
    rig.jump(1s);  // There is time for an input again.
    ASSERT_TRUE(is<answer::Saved>(rig.run(a, {{cancel}})));
    rig.pass(1s);
    EXPECT_EQ(rig.state(a).total, 0);
    rig.run(a, {{after, 100}, {add, 10}});
    rig.pass(1s);
    EXPECT_EQ(rig.state(a).total, 10) << "its later timers are in the shard's queue again";
}

TEST_F(TurnOrder, ATimerGoesBeforeASlowInputThatCameAfterItWasToldToWait) {
    make_timer_wait();
    ASSERT_TRUE(is<answer::Saved>(rig.run(a, {{toil, 60'000}}))) << "nothing shows it to be slow yet";
    ASSERT_TRUE(is<answer::Queued>(rig.run(a, {{toil, 60'000}, {emit, 1}})));
    rig.work_off();
    EXPECT_THAT(rig.records(a), ElementsAre(Report{1, ""}));
}

TEST_F(TurnOrder, AProcessThatWasOnceSlowGoesToDisk) {
    make_timer_wait();
    rig.run(c, {{send_each, 5, a}, {toil, 60'000}});
    rig.run(c, {{send, 0, a}, {emit, 20, "its last event"}});
    ASSERT_GT(rig.summary(a).mail, 0);
    rig.work_off();
    rig.pass(10s);
    EXPECT_THAT(rig.cold_file->contents, HasSubstr("its last event"));
}

TEST_F(TurnOrder, ABystandersTimerPassesTensOfThousandsOfSlowOnes) {
    constexpr int slow = 20'000;
    for (int nth = 0, made = 0; made < slow; ++nth) {
        const std::string name = fmt::format("job/{}", nth);
        if (first_shard_of(name, shard_count) != 0) continue;
        rig.run(name, {{after, 1000}, {toil, 2000}});
        ++made;
    }
    rig.run(a, {{after, 2000}, {add, 1}});
    for (const WallTime end = rig.now + 4s; rig.now < end;) spend([&] { rig.pass(20ms); });
    EXPECT_EQ(rig.state(a).total, 1);
}

TEST_F(TurnOrder, AWatchThatABroadcastPassesIsToldOfTheExitThatItCauses) {
    rig.run(a, {});
    rig.run(c, {{send_each, 12, a}, {toil, 60'000}});
    rig.run(b, {{watch, 0, a}});
    rig.run(name_on(3), {{broadcast, 0, a}, {exit}});
    ASSERT_GT(rig.summary(a).mail, 3);
    for (int step = 0; step < 100; ++step) {
        rig.ask(request::Input{a, producer_id("p"), 1, encode_message(Script{})});
        spend([&] { rig.pass(20ms); });
    }
    EXPECT_THAT(rig.records(b), ElementsAre(Report{0, a}));
}

enum class Kind : std::uint8_t { letter, timer, input, deadline };

class DrawnFloods : public TurnOrder, public testing::WithParamInterface<int> {
protected:
    void TearDown() override {
        TurnOrder::TearDown();
        whim() = 0;
    }

    bool draws(int one_in) { return random() % one_in == 0; }

    void begin_flood() {
        if (has_quick_letters) {
            rig.run(c, {{send, 0, a}, {toil, 150'000}});
            rig.run(c, {{send_each, 8, a}, {spin, 1}});
        }
        whim() = has_timers ? 1000 : 0;
        rig.run(c, {{send, 0, a}, {after_whim, 10}, {toil, cost}});
    }

    // Each sender goes on as soon as the process has taken what it sent, as a closed loop does.
    void go_on_flooding() {
        for (std::uint64_t mail = rig.summary(a).mail; mail < slow_letters + (has_quick_letters ? 8 : 0); ++mail)
            rig.run(c, {{send, 0, a}, {toil, cost}});
        for (std::size_t client = 0; client < numbers.size(); ++client) {
            if (is_done(std::to_string(client), numbers[client] + 1, {{toil, cost}})) ++numbers[client];
        }
        rig.pass(20ms);
        if (draws(40)) restart_from_snapshots();
    }

    bool is_done(const std::string& producer, std::uint64_t seq, std::vector<Action> actions) {
        const answer::Any answer =
            rig.ask(request::Input{a, producer_id(producer), seq, encode_message(Script{std::move(actions)})});
        return is<answer::Saved>(answer) || is<answer::Duplicate>(answer);
    }

    std::mt19937 random{static_cast<std::uint32_t>(GetParam())};
    const Kind awaited = static_cast<Kind>(GetParam() % 4);
    const std::int64_t cost = 20'000 + static_cast<std::int64_t>(random() % 60'000);
    const bool has_timers = awaited != Kind::timer && awaited != Kind::deadline && draws(2);
    const bool has_quick_letters = draws(3);
    const std::uint64_t slow_letters = draws(2) ? 1 + random() % 6 : 0;
    std::vector<std::uint64_t> numbers = std::vector<std::uint64_t>(draws(2) ? 1 + random() % 8 : 0);
};

INSTANTIATE_TEST_SUITE_P(Seed, DrawnFloods, testing::Range(0, 96), testing::PrintToStringParamName());

TEST_P(DrawnFloods, HoldUpNoEventOfAnotherSourceForLong) {
    const std::vector<Action> mark{{toil, draws(2) ? cost : 0}, {emit, 1}};
    const auto after_verb = [&](Action first) {
        std::vector<Action> actions = mark;
        actions.insert(actions.begin(), std::move(first));
        return actions;
    };
    const WallTime ready = rig.now + 2s;
    if (awaited == Kind::timer) rig.run(a, after_verb({after, 2000}));
    if (awaited == Kind::deadline) rig.run(a, after_verb({deadline, 2000}));
    begin_flood();
    while (rig.now < ready) spend([&] { go_on_flooding(); });
    if (awaited == Kind::letter) rig.run(b, after_verb({send, 0, a}));
    while (rig.records(a).empty()) {
        ASSERT_LT(rig.now - ready, 5s);
        spend([&] {
            if (awaited == Kind::input) is_done("awaited", 1, mark);
            go_on_flooding();
        });
    }
    EXPECT_THAT(rig.records(a), SizeIs(1));
}

}  // namespace
}  // namespace tandem::rig
