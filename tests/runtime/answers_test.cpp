// The answer to an input tells what its handler did, or says that it cannot.
#include "protocol/notice.hpp"
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

using Kind = Notice::Kind;

class Answers : public Story {
protected:
    // Number zero makes it a key.
    answer::Any submit(std::uint64_t seq, std::vector<Action> actions, const InputNotes& notes = {}) {
        return rig.ask(request::Input{a, producer, seq, encode_message(Script{std::move(actions)})}, notes);
    }
    // As a gateway asks for a reply that was deferred.
    answer::Any poll(const answer::Any& first) {
        const Notice notice = notice_in(reply_in(first), Kind::awaited).value();
        return rig.ask(request::FindReply{notice.text, notice.producer, notice.seq});
    }
    static std::optional<Report> report_in(const answer::Any& answer) {
        return decode_message<Report>(reply_in(answer));
    }
    static bool has(const answer::Any& answer, Kind kind) { return notice_in(reply_in(answer), kind).has_value(); }

    void park_with_mail() {
        rig.run(b, {{send, 0, a}, {fail}});
        rig.run(b, {{send_each, 1000, a}});
    }
    void skip() { rig.ask(request::Resume{a, true, rig.fresh_key()}); }

    const ProducerId producer = producer_id("p");
    const std::vector<Action> asking{{add, 1}, {reply}};
    const std::vector<Action> asking_for_much{{reply, 1'000'000}};
    const std::vector<Action> refusing{{refuse, 0, "no"}};
    const std::vector<Action> deferring{{defer, 0, c}};
};

TEST_F(Answers, AnInputOvertakesWaitingMessages) {
    park_with_mail();
    skip();
    EXPECT_EQ(report_in(submit(1, asking)), (Report{1, ""}));
    EXPECT_TRUE(has(submit(2, refusing), Kind::refused));
    EXPECT_EQ(rig.state(a).total, 1);
    EXPECT_GT(rig.summary(a).mail, 0);
}

TEST_F(Answers, NoneIsAcknowledgedWhileAResumedProcessHasInputsToRun) {
    park_with_mail();
    EXPECT_TRUE(has(submit(1, refusing), Kind::parked));
    EXPECT_TRUE(has(submit(0, asking), Kind::parked));
    rig.run(b, {{send_each, 3000, a}, {toil, 1000}});
    skip();
    restart_from_snapshots();
    EXPECT_TRUE(is<answer::Queued>(submit(1, refusing)));
    EXPECT_TRUE(is<answer::Queued>(submit(0, asking)));
    EXPECT_TRUE(is<answer::Busy>(submit(2, asking)));
    for (int tick = 0; tick < 2; ++tick) rig.tick(0);
    EXPECT_TRUE(has(submit(1, refusing), Kind::refused));
    EXPECT_EQ(report_in(submit(0, asking)), (Report{1, ""}));
    EXPECT_EQ(report_in(submit(2, asking)), (Report{2, ""}));
    EXPECT_GT(rig.summary(a).mail, 0) << "the messages behind those inputs hold up no new one";
}

TEST_F(Answers, AProcessThatHasParkedOnATimerOrADeadlineTakesInputsAndRepeats) {
    std::uint64_t seq = 0;
    for (const Verb timer : {after, deadline}) {
        const std::vector<Action> failing_later{{timer, 10}, {fail}};
        submit(++seq, failing_later);
        rig.pass(1s);
        EXPECT_TRUE(has(submit(seq, failing_later), Kind::parked));
        EXPECT_TRUE(has(submit(++seq, asking), Kind::parked));
        skip();
        rig.work_off();
    }
    EXPECT_EQ(rig.state(a).total, 2);
}

TEST_F(Answers, OnlyARefusalThatNobodyHearsGoesIntoTheLog) {
    EXPECT_TRUE(has(submit(1, refusing), Kind::refused));
    submit(2, {{fail}});
    EXPECT_TRUE(has(submit(3, refusing), Kind::parked));
    skip();
    rig.tick(0);
    EXPECT_THAT(std::get<answer::Log>(rig.ask(request::ReadLog{a})).lines,
                testing::ElementsAre(testing::Field(&LogLine::text, "the saved input Script was refused: no")));
}

TEST_F(Answers, ARepeatOfAnInputThatAnOperatorDroppedIsRefused) {
    submit(1, refusing);
    submit(2, {{fail}});
    skip();
    EXPECT_TRUE(has(submit(2, {{fail}}), Kind::refused));
    park_with_mail();
    submit(3, asking);
    submit(0, asking);
    rig.ask(request::Kill{a, rig.fresh_key()});
    EXPECT_TRUE(has(submit(1, refusing), Kind::refused));
    EXPECT_TRUE(has(submit(3, asking), Kind::refused));
    EXPECT_TRUE(has(submit(0, asking), Kind::refused));
}

TEST_F(Answers, AParkedProcessRefusesAnInputThatTheModuleCannotDecode) {
    park_with_mail();
    EXPECT_TRUE(is<answer::Refused>(rig.input(a, AddEven{{1}})));
    EXPECT_TRUE(has(rig.input(a, AddEven{{2}}), Kind::parked));
    skip();
    rig.work_off();
    EXPECT_EQ(rig.state(a).total, 2);
}

TEST_F(Answers, SmallRepliesPushOutNoLargeOneThatTheGatewayMayLack) {
    std::uint64_t seq = 1;
    for (; seq <= 8; ++seq) submit(seq, asking_for_much, {.follows = true});
    while (is<answer::Saved>(submit(seq, {{reply, 4000}}, {.follows = true}))) ASSERT_LT(++seq, 200);
    EXPECT_GT(reply_in(submit(1, asking_for_much)).size(), 1'000'000);
    EXPECT_TRUE(is<answer::Saved>(submit(seq, {{reply, 4000}})));
}

TEST_F(Answers, RepliesPushOutNoRefusalAndARepeatIsToldOfOneThatIsGone) {
    submit(1, refusing);
    for (std::uint64_t seq = 2; seq <= 13; ++seq) submit(seq, asking_for_much);
    submit(14, {});
    restart_from_snapshots();
    EXPECT_TRUE(has(submit(1, refusing), Kind::refused));
    EXPECT_TRUE(has(submit(2, asking_for_much), Kind::forgotten));
    EXPECT_GT(reply_in(submit(13, asking_for_much)).size(), 1'000'000);
    EXPECT_EQ(std::get<answer::Duplicate>(submit(14, {})).reply, "");
}

TEST_F(Answers, RepliesToMailStayWithinTheirRoom) {
    park_with_mail();
    for (std::uint64_t seq = 1; seq <= 30; ++seq) submit(seq, asking_for_much);
    skip();
    rig.work_off();
    EXPECT_LT(std::get<answer::Producers>(rig.ask(0, request::ListProducers{})).producers.at(0).bytes, 11'000'000);
    EXPECT_TRUE(has(submit(1, asking_for_much), Kind::forgotten));
}

TEST_F(Answers, NobodyWaitsForTheReplyOfALifeThatHasEnded) {
    const answer::Any numbered = submit(1, deferring);
    const answer::Any keyed = submit(0, deferring);
    restart_from_snapshots();
    for (const answer::Any& first : {numbered, keyed}) EXPECT_TRUE(has(poll(first), Kind::awaited));
    rig.run(a, {{exit}});
    rig.run(a, {});
    for (const answer::Any& first : {numbered, keyed}) EXPECT_EQ(reply_in(poll(first)), "");
    rig.run(c, {{settle, 7}});
    EXPECT_EQ(reply_in(submit(1, deferring)), "") << "the client has been told that there is no reply";
}

TEST_F(Answers, ADeferredReplyOutlastsSweepsAndTheExitThatFollowsIt) {
    const answer::Any numbered = submit(1, deferring);
    const answer::Any keyed = submit(0, deferring);
    rig.serve(5min);
    restart_from_snapshots();
    rig.run(c, {{settle, 7}, {settle, 8}});
    rig.run(a, {{exit}});
    EXPECT_EQ(report_in(poll(numbered)), (Report{7, ""}));
    EXPECT_EQ(report_in(poll(keyed)), (Report{8, ""}));
}

TEST_F(Answers, ADeferredReplyDoesNotReachTheInputThatHasItsNumberAfterADeletion) {
    const answer::Any old_question = submit(1, deferring);
    rig.ask(0, request::ForgetProducer{producer});
    const answer::Any new_question = submit(1, deferring);
    rig.run(c, {{settle, 1}});
    EXPECT_TRUE(has(poll(new_question), Kind::awaited));
    rig.run(c, {{settle, 2}});
    EXPECT_EQ(report_in(poll(new_question)), (Report{2, ""}));
    EXPECT_TRUE(has(poll(old_question), Kind::forgotten));
}

TEST_F(Answers, ADeferredReplyIsFoundHoweverFarTheNumbersHaveSkipped) {
    constexpr std::uint64_t far = std::uint64_t{1} << 32U;
    std::vector<answer::Any> questions;
    std::uint64_t after = 0;
    for (const std::uint64_t seq : {std::uint64_t{7}, far + 7, 5 * far}) {
        questions.push_back(submit(seq, deferring, {.skips = input_note::Skips{std::exchange(after, seq)}}));
    }
    rig.run(c, {{settle, 0}, {settle, 1}, {settle, 2}});
    for (std::int64_t each = 0; each < 3; ++each) EXPECT_EQ(report_in(poll(questions[each])), (Report{each, ""}));
}

TEST_F(Answers, AnInputThatSkipsNumbersAndIsRefusedUsesUpNone) {
    const std::string odd = encode_message(AddEven{{1}});
    ASSERT_TRUE(is<answer::Refused>(rig.ask(request::Input{a, producer, 9, odd}, {.skips = input_note::Skips{}})));
    EXPECT_EQ(report_in(submit(1, asking)), (Report{1, ""}));
}

TEST_F(Answers, AFullConsumerTurnsAwayOnlyTheInputsThatWouldStartAProcess) {
    rig.run(beside_a, {});
    rig.ask(0, request::PutConsumer{{.name = "all", .prefix = "w/", .quota_bytes = 4000}});
    rig.run(a, {{emit, 1, std::string(1500, 'x')}});
    EXPECT_TRUE(is<answer::Saved>(rig.input(beside_a, AddEven{{2}})));
    EXPECT_TRUE(is<answer::Busy>(rig.input(name_on(0, 2), AddEven{{2}})));
}

TEST_F(Answers, NorDoesTheReplyToAnInputThatWaitedAsMail) {
    park_with_mail();
    submit(1, refusing);
    rig.ask(0, request::ForgetProducer{producer});
    submit(1, asking);
    skip();
    rig.work_off();
    EXPECT_EQ(report_in(submit(1, asking)), (Report{1, ""}));
}

}  // namespace
}  // namespace tandem::rig
