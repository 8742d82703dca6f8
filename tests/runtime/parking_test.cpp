#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class Parks : public Story {
protected:
    answer::Any resume(std::string_view process, bool skip) {
        return rig.ask(request::Resume{process, skip, rig.fresh_key()});
    }
    std::string reason_after(std::string_view process, std::vector<Action> actions) {
        rig.run(process, std::move(actions));
        return rig.summary(process).parked.value().reason;
    }
};

TEST_F(Parks, AThrowLeavesTheEarlierStateAndNoneOfTheEventsEffects) {
    rig.run(a, {{add, 1}});
    const Script poison{{{add, 10}, {emit, 1}, {fail}}};
    rig.run(b, {{send, 0, a}, {add, 10}, {emit, 1}, {fail}});

    EXPECT_THAT(rig.faults, ElementsAre(a + " on Script: threw: as asked"));
    EXPECT_EQ(rig.state(a).total, 1);
    EXPECT_THAT(rig.records(a), IsEmpty());
    const Parking parking = rig.summary(a).parked.value();
    EXPECT_EQ(parking.sender, b);
    EXPECT_EQ(parking.message, encode_message(poison));
    EXPECT_EQ(parking.message_type, "Script");
    EXPECT_EQ(rig.shards[0].census.at(0).parked, 1);
    rig.run(beside_a, {{add, 2}});
    EXPECT_EQ(rig.state(beside_a).total, 2);
    EXPECT_EQ(std::get<answer::Processes>(rig.ask(0, request::List{.which = request::Listed::parked})).matching, 1);
}

TEST_F(Parks, LaterMailAndTimersWaitInOrderUntilTheEventIsSkipped) {
    rig.run(a, {{after, 100}, {emit, 1, "timer"}});
    rig.run(a, {{fail}});
    const std::string asking = encode_message(Script{{{add, 3}, {emit, 1, "input"}, {reply}}});
    EXPECT_TRUE(is<answer::Saved>(rig.ask(request::Input{a, {}, 1, asking})));
    rig.run(b, {{send, 0, a}, {emit, 1, "message"}});
    rig.pass(1s);
    restart_from_snapshots();
    EXPECT_EQ(rig.summary(a).parked.value().kept, 3);

    EXPECT_TRUE(is<answer::Done>(resume(a, true)));
    rig.pass(100ms);
    EXPECT_THAT(rig.records(a), ElementsAre(Report{3, "input"}, Report{3, "message"}, Report{3, "timer"}));
    const auto repeat = std::get<answer::Duplicate>(rig.ask(request::Input{a, {}, 1, asking}));
    EXPECT_EQ(decode_message<Report>(repeat.reply), (Report{3, ""}));
    EXPECT_THAT(refusal(resume(a, true)), HasSubstr("not parked"));
}

TEST_F(Parks, ARetryThatFailsAgainParksAgainWithItsMail) {
    rig.run(a, {{fail_while_small, 1}});
    rig.run(a, {{add, 1}});
    EXPECT_TRUE(is<answer::Done>(resume(a, false)));
    EXPECT_THAT(rig.faults, SizeIs(1)) << "the second is undone on the spot";
    EXPECT_EQ(rig.summary(a).parked.value().kept, 2);
    EXPECT_EQ(rig.state(a).total, 0);
}

TEST_F(Parks, AfterOneThrowTheOthersAreUndoneOnTheSpot) {
    const std::string watched = name_on(1, 1);
    rig.run(a, {{fail}});
    restart_from_snapshots();
    whim() = 2;
    rig.run(beside_a, {{add, 1}, {after, 100}, {emit, 1, "timer"}});
    rig.run(beside_a,
            {{add, 10}, {emit, 1}, {cancel}, {follow_whim, 0, b}, {watch, 0, watched}, {reply}, {exit}, {fail}});

    EXPECT_THAT(rig.faults, SizeIs(1));
    EXPECT_EQ(rig.summary(beside_a).parked.value().reason, beside_a + " on Script: threw: as asked");
    EXPECT_EQ(rig.state(beside_a).total, 1);
    rig.run(watched, {{exit}});
    resume(beside_a, true);
    rig.pass(100ms);
    EXPECT_THAT(rig.records(beside_a), ElementsAre(Report{1, "timer"}));
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{b})));
}

TEST_F(Parks, AnEventDoesTheSameWhetherOrNotItsEffectsAreHeld) {
    const auto act = [&](Rig& on) {
        on.run(beside_a, {{after, 50}, {emit, 1, "cancelled"}});
        on.run(beside_a, {{cancel}, {emit_random}, {watch, 0, b}, {after, 50}, {send, 0, b}, {exit}});
        on.pass(100ms);
        return std::pair(on.records(beside_a), on.state(beside_a).timer.id);
    };
    Rig careless;
    careless.run(a, {});
    rig.run(a, {{fail}});
    while (careless.shards[0].position.index < rig.shards[0].position.index) careless.tick(0);
    const auto held = act(rig);
    EXPECT_THAT(held.first, SizeIs(2));
    EXPECT_EQ(held, act(careless));
}

TEST_F(Parks, AKillDropsTheMail) {
    rig.run(a, {{fail}});
    rig.run(a, {{add, 1}});
    rig.ask(request::Kill{a, rig.fresh_key()});
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{a})));
    EXPECT_EQ(rig.shards[0].census.at(0).parked, 0);
}

TEST_F(Parks, ABadSendIsTheSendersFault) {
    EXPECT_THAT(reason_after(a, {{send, 0, "nobody/1"}}), HasSubstr("cannot send to \"nobody/1\""));
    EXPECT_THAT(reason_after(b, {{send_unwanted, 0, c}}), HasSubstr("Action"));
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{c})));
    EXPECT_THAT(reason_after(c, {{watch, 0, "w"}}), HasSubstr("type/key"));
}

TEST_F(Parks, AnEventsEffectsAreBounded) {
    EXPECT_THAT(reason_after(a, {{emit, 1000, std::string(1'000'000, 'x')}}), HasSubstr("at most 128 MiB"));
}

TEST_F(Parks, AStateThatKeepsGrowingStopsNearTheLimit) {
    int events = 0;
    for (; events < 20 && !(events > 0 && rig.summary(a).parked); ++events) rig.run(a, {{grow, 60'000'000}});
    EXPECT_EQ(events, 5);
    EXPECT_THAT(rig.summary(a).parked.value().reason, HasSubstr("256 MiB"));
    rig.ask(request::Kill{a, rig.fresh_key()});
}

TEST_F(Parks, ALateCopyOfACommandThatWasTurnedDownDoesNothing) {
    const request::Kill kill{a, rig.fresh_key()};
    const request::Resume skip{a, true, rig.fresh_key()};
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(kill)));
    rig.run(a, {{add, 1}});
    EXPECT_THAT(refusal(rig.ask(skip)), HasSubstr("not parked"));

    restart_from_snapshots();
    rig.run(a, {{fail}});
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(kill)));
    EXPECT_THAT(refusal(rig.ask(skip)), HasSubstr("not parked"));
    EXPECT_EQ(rig.summary(a).parked.value().kept, 1);
}

TEST_F(Parks, ACommandIsNotTakenForAnInputWithTheSameKey) {
    const ProducerId key = rig.fresh_key();
    rig.ask(request::Input{a, key, 0, encode_message(Script{{{add, 1}}})});
    EXPECT_TRUE(is<answer::Done>(rig.ask(request::Kill{a, key})));
    EXPECT_TRUE(rig.heard.back().acknowledges) << "it must wait for three complete copies, as an input does";
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(request::Read{a})));
}

using UnloadableState = Story;

TEST_F(UnloadableState, ParksItsProcessAtOnce) {
    rig.run(a, {{keep_odd}});
    rig.pass(1s);
    EXPECT_NE(rig.summary(a).parked, std::nullopt);
    EXPECT_THAT(refusal(rig.ask(request::Resume{a, false, rig.fresh_key()})), HasSubstr("cannot be loaded again"));
}

}  // namespace
}  // namespace tandem::rig
