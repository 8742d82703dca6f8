// Requests that a gateway made from what it knew some time ago.
#include <set>

#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class Fences : public Story {
protected:
    Fence fence() { return std::get<Fence>(rig.ask(0, request::Fenced{})); }

    template <class Command>
    answer::Any give(Fence under, std::string_view subject, const Command& command) {
        Buffer frame;
        wire::put_frame<request::Any>(frame, command);
        return rig.ask(0, request::Fenced{under, wire::Fixed64{hash64(subject)}, frame.view()});
    }

    Fence fence_of(std::string_view subject) {
        return std::get<Fence>(rig.ask(0, request::Fenced{.subject = wire::Fixed64{hash64(subject)}}));
    }

    // The result lasts until the next call.
    request::Guarded guarded(const auto& command, bool is_bare = false) {
        inner.clear();
        wire::put_frame<request::Any>(inner, command);
        return {.process = command.process, .is_bare = is_bare, .command = inner.view()};
    }

    std::size_t consumers() { return std::get<answer::Backlogs>(rig.ask(0, request::ListConsumers{})).backlogs.size(); }

    Buffer inner;
    const request::PutConsumer put{{.name = "trial", .prefix = "w/"}};
    const request::DeleteConsumer deletion{"trial"};
};

TEST_F(Fences, ALatePutDoesNotBringADeletedConsumerBack) {
    const Fence early = fence();
    EXPECT_TRUE(is<answer::Done>(give(fence(), "trial", put)));
    EXPECT_TRUE(is<answer::Done>(give(fence(), "trial", deletion)));
    restart_from_snapshots();
    EXPECT_TRUE(is<Fence>(give(early, "trial", put)));
    EXPECT_EQ(consumers(), 0);
}

TEST_F(Fences, ALateDeletionSparesAConsumerThatWasMadeSinceHoweverManyCommandsFollow) {
    const Fence early = fence();
    give(fence(), "trial", put);
    for (int other = 0; other < 300; ++other) {
        EXPECT_TRUE(is<Fence>(give(early, "trial", deletion)));
        give(fence(), "other", request::ForgetProducer{});
    }
    EXPECT_EQ(consumers(), 1);
}

TEST_F(Fences, OutlastCommandsOnOtherSubjectsButNotTheGatewaysPatience) {
    const Fence early = fence();
    give(fence(), "other", request::ForgetProducer{});
    EXPECT_TRUE(is<answer::Done>(give(early, "trial", put)));
    const Fence later = fence();
    rig.pass(11s);
    EXPECT_TRUE(is<Fence>(give(later, "trial", deletion)));
}

TEST_F(Fences, AProducerThatHasStartedAgainIsNotForgottenByALateCopy) {
    const request::ForgetProducer forget{producer_id("head-end")};
    const std::string message = encode_message(Script{{{add, 100}}});
    const Fence early = fence();
    give(fence(), "head-end", forget);
    EXPECT_TRUE(is<answer::Saved>(rig.ask(request::Input{a, forget.producer, 1, message})));
    EXPECT_TRUE(is<answer::Done>(give(early, "head-end", forget)));
    EXPECT_TRUE(is<answer::Saved>(rig.ask(request::Input{a, forget.producer, 2, message})));
    give(fence(), "head-end", forget);
    EXPECT_TRUE(is<answer::Gap>(rig.ask(request::Input{a, forget.producer, 3, message})));
}

TEST_F(Fences, OfOneSubjectMoveWithEachOfItsCommandsAndSeldomWithOthers) {
    std::set<std::uint64_t> seen{fence_of("trial").commands};
    for (int own = 0; own < 100; ++own) {
        EXPECT_TRUE(is<answer::Done>(give(fence_of("trial"), "trial", put)));
        EXPECT_TRUE(seen.insert(fence_of("trial").commands).second);
    }
    for (int other = 0; other < 300; ++other) {
        give(fence(), "other", request::ForgetProducer{});
        EXPECT_GE(fence_of("trial").commands, *seen.rbegin());
        seen.insert(fence_of("trial").commands);
    }
    EXPECT_LE(seen.size(), 106);
    EXPECT_TRUE(is<answer::Done>(give(fence_of("trial"), "trial", deletion)));
}

TEST_F(Fences, ALateKillSparesTheNextLife) {
    const auto start = [&](std::uint64_t seq) {
        rig.ask(request::Input{a, {}, seq, encode_message(Script{{{add, 1}}})});
    };
    start(1);
    const Fence early = fence_of(a);
    EXPECT_TRUE(is<answer::Done>(give(early, a, guarded(request::Kill{a, ProducerId{2}}))));
    start(2);
    EXPECT_TRUE(is<Fence>(give(early, a, guarded(request::Kill{a, ProducerId{1}}))));
    EXPECT_TRUE(is<answer::State>(rig.ask(0, request::Read{a})));
}

TEST_F(Fences, AGatewaysRepeatOfABareKillGetsTheFirstAnswerAndAClientsIsRefused) {
    const auto start = [&](std::uint64_t seq) {
        rig.ask(request::Input{a, {}, seq, encode_message(Script{{{add, 1}}})});
    };
    const auto kill = [&](std::uint64_t once) { return rig.ask(0, guarded(request::Kill{a, ProducerId{once}}, true)); };
    EXPECT_TRUE(is<answer::NotFound>(kill(1)));
    start(1);
    EXPECT_TRUE(is<answer::Done>(kill(2)));
    start(2);
    restart_from_snapshots();
    EXPECT_TRUE(is<answer::Done>(kill(2)));
    EXPECT_TRUE(is<answer::MayBeRepeat>(kill(3)));
    EXPECT_TRUE(is<answer::State>(rig.ask(0, request::Read{a})));
}

TEST_F(Fences, ASkipOfAllSparesAnEventThatFailedAfterItsFence) {
    rig.run(b, {{send, 0, a}, {fail}});
    rig.run(b, {{send, 0, a}, {fail}});
    const WallTime fenced_at = fence().time;
    rig.pass(10ms);
    const auto skip = [&](std::uint64_t once) {
        request::Guarded command = guarded(request::Resume{a, true, ProducerId{once}});
        command.parked_by = fenced_at;
        return rig.ask(0, command);
    };
    EXPECT_TRUE(is<answer::Done>(skip(1)));
    rig.pass(10ms);
    EXPECT_TRUE(is<answer::NotFound>(skip(2)));
    EXPECT_TRUE(rig.summary(a).parked.has_value());
}

TEST_F(Fences, AKillWithinOneAwaitsTheReleaseOfAHeldCluster) {
    const auto frame_of = [](const auto& request) {
        Buffer frame;
        wire::put_frame<request::Any>(frame, request);
        return std::string(frame.view());
    };
    EXPECT_TRUE(request::awaits_release(frame_of(request::Fenced{Fence{}, {}, frame_of(guarded(request::Kill{a}))})));
    EXPECT_FALSE(request::awaits_release(frame_of(request::Fenced{Fence{}, {}, frame_of(put)})));
    EXPECT_FALSE(request::awaits_release(frame_of(request::Fenced{})));
}

class ReadByAModule : public Story {
protected:
    answer::Any pay(std::uint64_t seq, const InputNotes& notes) {
        return rig.ask({account, producer_id("till"), seq, encode_message(v1::Pay{1})}, notes);
    }
    void prepare() { rig.ask(0, request::Prepare{second_version, 1}); }
    void switch_over() { rig.ask(0, request::Switch{second_version, 1}); }

    const std::string account = name_on(0, 0, "account");
};

TEST_F(ReadByAModule, ThatTheShardDoesNotRunAnInputIsNeitherAppliedNorRefused) {
    EXPECT_TRUE(is<answer::Saved>(pay(1, {.read_by = first_version})));
    prepare();
    EXPECT_TRUE(is<answer::Busy>(pay(2, {.read_by = second_version})));
    switch_over();
    EXPECT_TRUE(is<answer::Duplicate>(pay(1, {.read_by = first_version})));
    EXPECT_TRUE(is<answer::Modules>(pay(2, {.read_by = first_version})));
    EXPECT_TRUE(is<answer::Modules>(rig.ask({account}, {.outdated = "unknown field", .read_by = first_version})));
    EXPECT_EQ(refusal(rig.ask({account}, {.outdated = "unknown field", .read_by = second_version})), "unknown field");
    EXPECT_EQ(rig.state<v2::Account>(account).cents, 1);
}

TEST_F(ReadByAModule, AndByTheNextAnInputMeansWhatTheRunningOneSays) {
    const std::string with_tip = encode_message(v2::Pay{7, 1});
    const InputNotes both{.read_by = first_version, .alternative = {second_version, with_tip}};
    prepare();
    EXPECT_TRUE(is<answer::Saved>(pay(1, both)));
    switch_over();
    EXPECT_TRUE(is<answer::Saved>(pay(2, both)));
    EXPECT_EQ(rig.state<v2::Account>(account).tips, 107);
    EXPECT_EQ(refusal(pay(3, {.read_by = first_version, .alternative = {second_version, {}, "too low"}})), "too low");
}

}  // namespace
}  // namespace tandem::rig
