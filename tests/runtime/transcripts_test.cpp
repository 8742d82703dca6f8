// What clients have seen stands, whatever a handler that is not deterministic does on another copy or on a replay.
#include "protocol/notice.hpp"
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class Transcripts : public Story {
protected:
    Transcripts() { rig.drops_notes = true; }
    void TearDown() override {}  // The copies are meant to differ.

    void replay_with(std::int64_t other_whim) {
        whim() = other_whim;
        rig.restart(0);
    }
    void add_consumer() { rig.ask(0, request::PutConsumer{{.name = "all", .prefix = "w/", .quota_bytes = 1'000'000}}); }
    // With each record's stamp, process and number.
    std::string backlog() {
        const request::ReadBacklog read{.consumer = "all", .page_bytes = 10'000};
        return std::string(std::get<answer::Backlog>(rig.ask(0, read)).records);
    }
    std::string reply_to(std::uint64_t seq, std::vector<Action> actions) {
        const std::string message = encode_message(Script{std::move(actions)});
        return std::string(reply_in(rig.ask(request::Input{a, producer_id(seq == 0 ? "key" : "p"), seq, message})));
    }
};

TEST_F(Transcripts, AFickleHandlersReleasedRecordStands) {
    rig.run(a, {{emit_unsteady}});
    const std::vector<Report> released = rig.records(a);
    ASSERT_THAT(released, SizeIs(1));
    rig.fail_over();
    EXPECT_EQ(rig.records(a), released);
    rig.restart(0);
    EXPECT_EQ(rig.records(a), released);
}

TEST_F(Transcripts, ARepeatGetsTheReplyThatWasReleased) {
    for (const std::uint64_t seq : {0, 1}) {
        const std::string released = reply_to(seq, {{keep_unsteady}, {reply}});
        ASSERT_NE(released, "");
        rig.fail_over();
        EXPECT_EQ(reply_to(seq, {{keep_unsteady}, {reply}}), released);
    }
}

// A copy that ran ahead would differ from the log, and an erasure would miss the reply if it is of another shard.
TEST_F(Transcripts, AnEventThatIsSampledForItsTimeDoesNotLogAnEarlierReply) {
    rig.run(a, {{after, 100}, {toil, 10'000}, {add, 1}});
    ASSERT_NE(reply_in(rig.run(name_on(1), {{reply, 100}})), "");
    const LogIndex before = rig.shards[0].position.index;
    rig.pass(200ms);
    for (const auto& [entry, lines] : rig.shards[0].transcripts) EXPECT_TRUE(entry <= before || lines.empty());
    EXPECT_EQ(rig.state(a).total, 1);
}

TEST_F(Transcripts, AFickleHandlerMovesNoNeighboursRecordInAConsumersStream) {
    add_consumer();
    whim() = 3;
    rig.run(beside_a, {{after, 10}, {send_whim, 0, beside_a}, {emit, 1}});
    rig.run(a, {{after, 20}, {emit, 1}});
    rig.pass(20ms);
    ASSERT_THAT(rig.records(beside_a), SizeIs(3));
    const std::string first_run = backlog();
    for (const std::int64_t other : {5, 0, 2}) {
        replay_with(other);
        EXPECT_EQ(backlog(), first_run) << other;
    }
}

TEST_F(Transcripts, RecordsOfAProcessThatTheReplayNeverStartsStand) {
    const std::string first = "w/{" + a + "}1";
    const std::string second = "w/{" + a + "}2";
    whim() = 2;
    rig.run(first, {{send_whim, 0, second}, {emit, 2, "kept"}});
    whim() = 0;
    rig.restart(first_shard_of(first, shard_count));
    EXPECT_THAT(rig.records(second), SizeIs(4));
}

TEST_F(Transcripts, AFailureThatThePrimaryUndidOnTheSpotStands) {
    rig.run(beside_a, {{fail}});  // The shard is now cautious.
    whim() = -1;
    rig.run(a, {{add, 1}, {follow_whim, 0, b}});
    ASSERT_THAT(rig.faults, SizeIs(1));
    replay_with(1);
    EXPECT_NE(rig.summary(a).parked, std::nullopt);
    EXPECT_THAT(rig.records(b), IsEmpty());
}

TEST_F(Transcripts, InputsBehindALongOneWaitOnEveryCopyAndItIsCompressed) {
    const std::string message = encode_message(Script{{{add, 1}, {emit, 20, std::string(1'000'000, 'x')}}});
    Buffer events;
    for (std::uint64_t id = 1001; id <= 1003; ++id) {
        Buffer input;
        wire::put_frame<request::Any>(input, request::Input{a, rig.fresh_key(), 0, message});
        wire::put_frame<event::Any>(events, event::Request{{}, id, input.view()});
    }
    rig.append(0, events.view());
    EXPECT_TRUE(is<answer::Saved>(rig.answers_to(1002).at(0)));
    EXPECT_TRUE(is<answer::Busy>(rig.answers_to(1003).at(0)));
    EXPECT_LT(rig.shards[0].transcripts.rbegin()->second.size(), 1'000'000);
    rig.fail_over();
    EXPECT_EQ(rig.state(a).total, 2);
    EXPECT_EQ(rig.summary(a).records, 40);
}

class Reruns : public Transcripts {
protected:
    Reruns() { whim() = 1; }

    // As a primary does when no copy can run the event any more.
    void park_on_replay() {
        replay_with(-1);
        rig.log(0, event::Park(rig.shards[0].parks.back()));
        whim() = 1;
        EXPECT_THAT(why_parked(), HasSubstr("had run before"));
    }
    std::string why_parked() { return rig.summary(a).parked.value_or(Parking{}).reason; }
    answer::Any resume() { return rig.ask(request::Resume{a, false, rig.fresh_key()}); }

    const std::vector<Action> fickle{{add, 1}, {emit, 1}, {follow_whim, 0, b}, {reply}};
};

TEST_F(Reruns, AFailureThatComesOnlyOnReplayRepeatsNoSend) {
    rig.run(a, {{follow_whim, 0, b}});
    replay_with(-1);
    whim() = 1;
    resume();
    EXPECT_THAT(rig.records(b), SizeIs(1));
}

TEST_F(Reruns, AResumeRebuildsTheStateAndRepeatsNothing) {
    const std::string released = reply_to(0, fickle);
    rig.pass(200ms);
    park_on_replay();
    EXPECT_THAT(rig.records(a), SizeIs(1));
    EXPECT_EQ(reply_to(0, fickle), released);

    restart_from_snapshots();
    EXPECT_TRUE(is<answer::Done>(resume()));
    EXPECT_EQ(rig.state(a).total, 1);
    EXPECT_THAT(rig.records(a), SizeIs(1));
    EXPECT_THAT(rig.records(b), SizeIs(1));
    EXPECT_EQ(reply_to(0, fickle), released);

    rig.run(a, fickle);
    EXPECT_THAT(rig.records(a), SizeIs(2));
    EXPECT_THAT(rig.records(b), SizeIs(2));
}

TEST_F(Reruns, ACautiousShardDoesNotUndoAnEventThatHasRun) {
    rig.run(beside_a, {{fail}});
    rig.run(a, fickle);
    rig.pass(200ms);
    park_on_replay();
    EXPECT_THAT(rig.faults, SizeIs(2));
    resume();
    EXPECT_EQ(rig.state(a).total, 1);
    EXPECT_THAT(rig.records(b), SizeIs(1));
}

TEST_F(Reruns, TheOperatorChoosesIfAMessageMayNotHaveArrived) {
    rig.stopped = {1};
    rig.run(a, fickle);
    rig.pass(200ms);
    park_on_replay();
    rig.stopped.clear();
    rig.pass(200ms);
    resume();
    EXPECT_THAT(why_parked(), HasSubstr("--again"));
    EXPECT_THAT(rig.records(b), IsEmpty());

    EXPECT_TRUE(is<answer::Done>(rig.ask(request::RunAgain{a, rig.fresh_key()})));
    EXPECT_EQ(rig.state(a).total, 1);
    EXPECT_THAT(rig.records(b), SizeIs(1));
}

TEST_F(Reruns, TheOperatorChoosesIfLaterEventsHadRunToo) {
    rig.run(a, fickle);
    const std::string released = reply_to(0, {{keep_unsteady}, {reply}, {emit, 1}});
    rig.pass(200ms);
    park_on_replay();
    EXPECT_THAT(rig.records(a), SizeIs(2));
    EXPECT_THAT(refusal(resume()), HasSubstr("--again"));
    rig.ask(request::RunAgain{a, rig.fresh_key()});
    EXPECT_EQ(reply_to(0, {{keep_unsteady}, {reply}, {emit, 1}}), released);
}

TEST_F(Reruns, EveryInputThatWasTakenSinceWaitsAsMailHoweverMuchThatIs) {
    const std::vector<Action> bulky{{add, 1, std::string(500'000, 'x')}};
    reply_to(1, fickle);
    for (std::uint64_t seq = 2; seq <= 20; ++seq) reply_to(seq, bulky);
    park_on_replay();
    EXPECT_EQ(rig.summary(a).mail, 20);
    rig.ask(request::RunAgain{a, rig.fresh_key()});
    rig.work_off();
    reply_to(21, bulky);
    EXPECT_EQ(rig.state(a).total, 21);
}

TEST_F(Transcripts, AnInputThatWasTurnedAwayIsNotTakenOnAReplayThatHasRoom) {
    const std::string feeder = "w/{g}1";
    const std::string parked = "w/{g}2";
    rig.run(parked, {{fail}});
    whim() = 12;
    rig.run(feeder, {{send_whim, 0, parked}, {add, 0, std::string(500'000, 'x')}});
    ASSERT_TRUE(is<answer::Busy>(rig.run(parked, {{add, 1}})));
    whim() = 0;
    rig.restart(first_shard_of(parked, shard_count));
    EXPECT_EQ(rig.summary(parked).mail, 1);
}

TEST_F(Reruns, ALoggedSkipDropsTheEventThatItHadDroppedAndNoOther) {
    rig.run(a, {{follow_whim, 0, b}, {add, 1}});
    rig.run(a, {{add, 10}});
    rig.run(a, {{fail}});
    rig.ask(request::Resume{a, true, rig.fresh_key()});
    rig.ask(request::Resume{a, true, rig.fresh_key()});  // This one is refused.
    rig.run(a, {{add, 100}});
    park_on_replay();
    rig.ask(request::RunAgain{a, rig.fresh_key()});
    rig.work_off();
    EXPECT_EQ(rig.state(a).total, 111);
}

TEST_F(Reruns, ATimerThatWasSkippedDoesNotFireAgain) {
    rig.run(a, {{after, 100}, {fail}});
    rig.run(a, {{follow_whim, 0, b}, {add, 1}});
    rig.run(a, {{after, 300}, {add, 10}, {fail}});
    rig.run(a, {{after, 5000}, {fail}});
    for (int timer = 0; timer < 2; ++timer) {
        rig.pass(200ms);
        ASSERT_TRUE(is<answer::Done>(rig.ask(request::Resume{a, true, rig.fresh_key()})));
    }
    park_on_replay();
    restart_from_snapshots();
    rig.ask(request::RunAgain{a, rig.fresh_key()});
    rig.pass(1s);
    EXPECT_EQ(why_parked(), "");
    EXPECT_EQ(rig.state(a).total, 1);
    EXPECT_EQ(rig.summary(a).timers, 1);
}

TEST_F(Reruns, NorDoesABroadcastThatWasSkippedRunAgain) {
    rig.run(a, {{follow_whim, 0, b}});
    rig.run(c, {{broadcast, 0, a}, {fail}});
    rig.pass(200ms);
    ASSERT_TRUE(is<answer::Done>(rig.ask(request::Resume{a, true, rig.fresh_key()})));
    park_on_replay();
    rig.ask(request::RunAgain{a, rig.fresh_key()});
    rig.work_off();
    EXPECT_EQ(why_parked(), "");
}

TEST_F(Reruns, ALoggedKillCallsOnlyThoseInputsDroppedThatItHadDropped) {
    const std::vector<std::vector<Action>> inputs{{{follow_whim, 0, b}}, {{add, 1}}, {{fail}}, {{add, 2}}};
    const auto is_dropped = [&](std::uint64_t seq) {
        const answer::Any told =
            rig.ask(request::Input{a, producer_id("p"), seq, encode_message(Script{inputs[seq - 1]})});
        const auto* const repeat = std::get_if<answer::Duplicate>(&told);
        return repeat != nullptr && repeat->reply.find("dropped") != ByteView::npos;
    };
    for (const std::uint64_t seq : {1, 2, 3, 4}) is_dropped(seq);
    rig.ask(request::Kill{a, rig.fresh_key()});
    replay_with(-1);
    for (const std::uint64_t seq : {1, 2, 3, 4}) EXPECT_EQ(is_dropped(seq), seq > 2) << seq;
}

TEST_F(Reruns, AKillThatFoundNoProcessFindsNoneOnAReplay) {
    rig.run(a, {{follow_whim, 0, b}, {exit}});
    const request::Kill kill{a, rig.fresh_key()};
    ASSERT_TRUE(is<answer::NotFound>(rig.ask(kill)));
    replay_with(-1);
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(kill)));
}

TEST_F(Reruns, TheOperatorChoosesIfTheEventsTimerHadFired) {
    rig.run(a, {{follow_whim, 0, b}, {after, 10}, {send, 0, c}, {add, 1}});
    rig.pass(200ms);
    park_on_replay();
    resume();
    rig.pass(200ms);
    EXPECT_THAT(why_parked(), HasSubstr("--again"));
    EXPECT_EQ(rig.state(c).total, 1);
}

TEST_F(Reruns, TheOperatorChoosesInAClusterThatWasRestoredMeanwhile) {
    rig.run(a, fickle);
    rig.pass(200ms);
    park_on_replay();
    constexpr CutId cut{7};
    rig.ask(0, request::OpenCut{cut});
    for (const CutStep step : {CutStep::take, CutStep::seal}) rig.ask(0, request::AdvanceCut{cut, step});
    const auto page = std::get<answer::CutPage>(rig.ask(0, request::ReadCut{cut, {}, 1'000'000}));
    Rig restored;
    restored.ask(0, request::Restore{RestoreStep::begin});
    restored.ask(0, request::RestorePart{{}, 0, page.bytes});
    for (const RestoreStep step : {RestoreStep::finish, RestoreStep::release}) restored.ask(0, request::Restore{step});

    EXPECT_THAT(refusal(restored.ask(request::Resume{a, false, rig.fresh_key()})), HasSubstr("--again"));
    EXPECT_THAT(restored.records(a), SizeIs(1));
    EXPECT_THAT(restored.records(b), IsEmpty());
    restored.ask(request::RunAgain{a, rig.fresh_key()});
    EXPECT_THAT(restored.records(b), SizeIs(1));
}

TEST_F(Reruns, TheNextLifeOfAKilledProcessSendsAsUsual) {
    rig.run(a, fickle);
    rig.pass(200ms);
    park_on_replay();
    rig.ask(request::Kill{a, rig.fresh_key()});
    whim() = -1;
    rig.run(a, fickle);
    whim() = 1;
    resume();
    EXPECT_THAT(rig.records(b), SizeIs(2));
}

}  // namespace
}  // namespace tandem::rig
