#include <gmock/gmock.h>

#include "protocol/notice.hpp"
#include "rig.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

struct CallsTest : testing::Test {
    bool send(std::uint64_t seq) {
        return rig.dispatcher.calls().send_input({"meter/1", producer_id("p"), seq, "body"}, outcomes, seq);
    }
    // The numbers of the inputs sent since the last call.
    std::vector<std::uint64_t> sent() {
        std::vector<std::uint64_t> numbers;
        for (const SentRequest& request : rig.sent()) {
            numbers.push_back(request.as<request::Input>().seq);
            id_of[numbers.back()] = request.id;
            follows[numbers.back()] = request.notes.follows;
        }
        return numbers;
    }
    void send_through(std::uint64_t last) {
        for (std::uint64_t seq = 1; seq <= last; ++seq) EXPECT_TRUE(send(seq));
        EXPECT_EQ(sent().size(), last);
    }

    Rig rig{{.calls = 16}};
    std::shared_ptr<Outcomes> outcomes = std::make_shared<Outcomes>();
    std::map<std::uint64_t, RequestId> id_of;
    std::map<std::uint64_t, bool> follows;
};

TEST_F(CallsTest, ANewPrimaryGetsTheUnansweredInputsInOrder) {
    send_through(3);
    rig.answer(id_of[1], answer::Saved{});
    rig.fail_over();
    EXPECT_THAT(sent(), ElementsAre(2, 3));
}

TEST_F(CallsTest, OnlyABrokenLinkToThePrimaryBringsAResend) {
    send_through(1);
    rig.dispatcher.deliver(Rig::frame_of(to_gateway::LinkBroke{3}));
    EXPECT_THAT(sent(), IsEmpty());
    rig.dispatcher.deliver(Rig::frame_of(to_gateway::LinkBroke{rig.primary}));
    EXPECT_THAT(sent(), ElementsAre(1));
}

TEST_F(CallsTest, OurOwnRepeatIsNotReportedAsTheClients) {
    send_through(2);
    rig.answer(id_of[1], answer::Duplicate{});
    rig.fail_over();
    rig.answer(id_of[2], answer::Duplicate{});
    rig.answer(id_of[2], answer::Saved{});
    EXPECT_THAT(outcomes->seen, ElementsAre("1 duplicate", "2 saved"));
}

TEST_F(CallsTest, AGapBehindAnInputThatWasTurnedAwayIsClosedHere) {
    send_through(2);
    rig.dispatcher.deliver(Rig::frame_of(to_gateway::Busy{id_of[1]}));
    rig.answer(id_of[2], answer::Gap{1});
    rig.pass(30ms);
    EXPECT_THAT(sent(), ElementsAre(1, 2));
    EXPECT_THAT(outcomes->seen, IsEmpty());
}

TEST_F(CallsTest, OneRetryPutsABusySeriesBackInStep) {
    send_through(2);
    const RequestId doomed = id_of[2];
    rig.answer(id_of[1], answer::Busy{});
    EXPECT_TRUE(send(3));
    EXPECT_THAT(sent(), IsEmpty());
    rig.pass(30ms);
    EXPECT_THAT(sent(), ElementsAre(1, 2, 3));

    rig.answer(doomed, answer::Gap{1});
    EXPECT_TRUE(send(4));
    rig.pass(100ms);
    EXPECT_THAT(sent(), ElementsAre(4));
}

TEST_F(CallsTest, AGapShowsThatEarlierInputsWereLost) {
    send_through(4);
    rig.answer(id_of[4], answer::Gap{2});
    rig.pass(30ms);
    EXPECT_THAT(sent(), ElementsAre(2, 3, 4));
}

TEST_F(CallsTest, TheClientsOwnGapIsPassedOn) {
    EXPECT_TRUE(send(5));
    sent();
    rig.answer(id_of[5], answer::Gap{1});
    EXPECT_THAT(outcomes->seen, ElementsAre("5 gap"));
}

TEST_F(CallsTest, NoInputIsCalledUnappliedWhileAnotherCopyOfItMayRun) {
    const std::vector<answer::Any> refusals{answer::NotFound{}, answer::Refused{}, answer::Full{}, answer::Held{},
                                            answer::Gap{}};
    for (const answer::Any& refusal : refusals) {
        const auto refuse = [&](RequestId id) { std::visit([&](const auto& kind) { rig.answer(id, kind); }, refusal); };
        const auto send_twice = [&] {
            send_through(1);
            const RequestId first = id_of[1];
            rig.fail_over();
            sent();
            return std::pair(first, id_of[1]);
        };
        outcomes->seen.clear();

        auto [first, second] = send_twice();
        refuse(first);
        refuse(first);  // A new primary may repeat an answer.
        rig.answer(second, answer::Saved{});

        std::tie(first, second) = send_twice();
        refuse(second);

        std::tie(first, second) = send_twice();
        refuse(first);
        refuse(second);
        EXPECT_THAT(outcomes->seen, ElementsAre("1 saved", "1 unknown", testing::AnyOf("1 other", "1 gap")));
    }
}

TEST_F(CallsTest, ALineOfABatchNamesTheOpenLineBeforeItAndIsGivenUpWithIt) {
    outcomes->make_batch();
    for (const std::uint64_t line : {1U, 2U, 3U}) {
        const request::Input input{"meter/1", ProducerId{line}, 1, "body"};
        ASSERT_TRUE(rig.dispatcher.calls().send_input(input, outcomes, line));
    }
    std::vector<SentRequest> lines = rig.sent();
    EXPECT_EQ(lines.at(1).notes.in_batch.after, 1);
    rig.answer(lines[0].id, answer::Saved{});
    rig.fail_over();
    lines = rig.sent();
    EXPECT_EQ(lines.at(0).notes.in_batch.after, 0);
    EXPECT_TRUE(lines[0].notes.in_batch.is_resent);
    EXPECT_EQ(lines.at(1).notes.in_batch.after, 2);
    rig.answer(lines[0].id, answer::NotFound{});
    rig.answer(lines[1].id, answer::Busy{});
    EXPECT_THAT(outcomes->seen, ElementsAre("1 saved", "2 unknown", "3 unknown"));
}

struct KeyedLines : CallsTest {
    void begin_batch(Protocol protocol) {
        Map map = *rig.dispatcher.map();
        map.protocol = protocol;
        rig.dispatcher.set_map(std::make_shared<const Map>(std::move(map)));
        outcomes->make_batch();
    }
    bool send_line(std::uint64_t line, std::string_view process = "meter/1") {
        return rig.dispatcher.calls().send_input({process, ProducerId{line}, 0, "body"}, outcomes, line);
    }
};

TEST_F(KeyedLines, AreGivenUpBehindOneThatIsRefused) {
    begin_batch(newest_protocol);
    ASSERT_TRUE(send_line(1) && send_line(2));
    const std::vector<SentRequest> lines = rig.sent();
    rig.answer(lines.at(0).id, answer::NotFound{});
    rig.answer(lines.at(1).id, answer::Busy{});
    EXPECT_THAT(outcomes->seen, ElementsAre(testing::Ne("1 unknown"), "2 busy"));
    ASSERT_TRUE(send_line(3));
    EXPECT_NE(rig.sent().at(0).notes.in_batch.after, 0);
}

TEST_F(KeyedLines, FollowNoOpenLineToTheirProcessBeforeTheUpgrade) {
    begin_batch(oldest_protocol);
    ASSERT_TRUE(send_line(1));
    rig.answer(rig.sent().at(0).id, answer::Saved{});
    ASSERT_TRUE(send_line(2));
    rig.answer(rig.sent().at(0).id, answer::NotFound{});
    EXPECT_FALSE(send_line(3));
    EXPECT_TRUE(send_line(4, "meter/2"));
}

TEST_F(CallsTest, HeldAcknowledgementsAreWaitedForDuringRepair) {
    rig.fail_over(false);
    send_through(1);
    rig.pass(2900ms);
    EXPECT_THAT(sent(), IsEmpty());
    EXPECT_TRUE(rig.dispatcher.calls().in_touch(0));
}

TEST_F(CallsTest, SilenceBringsEverSlowerResendsAndThenUnknown) {
    send_through(1);
    rig.pass(9900ms);
    EXPECT_THAT(sent(), ElementsAre(1, 1, 1));
    EXPECT_FALSE(rig.dispatcher.calls().in_touch(0));
    rig.pass(200ms);
    EXPECT_THAT(outcomes->seen, ElementsAre("1 unknown"));
    EXPECT_EQ(rig.dispatcher.tick_interval(), std::nullopt);
}

TEST_F(CallsTest, AnInputThatIsAlwaysTurnedAwayEndsAsBusy) {
    EXPECT_TRUE(send(1));
    for (int step = 0; step < 300; ++step) {
        if (!sent().empty()) rig.answer(id_of[1], answer::Busy{});
        rig.pass(10ms);
    }
    EXPECT_THAT(outcomes->seen, ElementsAre("1 busy"));
}

TEST(Retries, RetriesForAPressedProcessDoNotCrowdOutThoseForAnother) {
    Rig rig{{}};
    const auto outcomes = std::make_shared<Outcomes>();
    const auto send = [&](ByteView process, std::uint64_t seq) {
        ASSERT_TRUE(rig.dispatcher.calls().send_input({process, producer_id("p"), seq, "body"}, outcomes, seq));
    };
    // Turns every input away, and counts those for the sound process.
    const auto tries_in_a_while = [&] {
        int tries = 0;
        for (int round = 0; round < 20; ++round, rig.pass(30ms)) {
            for (const SentRequest& request : rig.sent()) {
                tries += request.as<request::Input>().process == "meter/{a}sound" ? 1 : 0;
                rig.answer(request.id, answer::Busy{});
            }
        }
        return tries;
    };
    for (std::uint64_t seq = 1; seq <= 1000; ++seq) send("meter/{a}pressed", seq);
    tries_in_a_while();
    send("meter/{a}sound", 1);
    EXPECT_GT(tries_in_a_while(), 1);
}

TEST_F(CallsTest, OneShardTakesOnlyItsShareOfTheLimit) {
    send_through(4);
    EXPECT_FALSE(send(5));
    rig.answer(id_of[1], answer::Saved{});
    EXPECT_TRUE(send(5));
}

TEST_F(CallsTest, NothingBehindAReusedNumberIsAcknowledgedOrSentOnItsOwn) {
    send_through(3);
    EXPECT_EQ(follows, (std::map<std::uint64_t, bool>{{1, false}, {2, true}, {3, true}}));
    rig.answer(id_of[1], answer::Reused{4});
    rig.answer(id_of[2], answer::Busy{});
    EXPECT_TRUE(send(4));
    rig.fail_over();
    EXPECT_THAT(sent(), ElementsAre(3));
    EXPECT_TRUE(follows[3]);
    rig.answer(id_of[3], answer::Busy{});  // Its first attempt may have been applied.
    EXPECT_THAT(outcomes->seen, ElementsAre("1 reused", "2 reused", "4 reused", "3 unknown"));
}

TEST_F(CallsTest, AShardThatHasNoNumbersOfAProducerIsToldItsNameBeforeTheClientHearsOfAGap) {
    const std::array<std::string_view, 2> names{"tandem-until-99999999999-a", "tandem-until-99999999999-b"};
    for (const std::string_view name : names) {
        const request::Input input{"meter/1", producer_id(name), 7, "body"};
        EXPECT_TRUE(rig.dispatcher.calls().send_input(input, outcomes, 7, {.producer = name}));
    }
    const auto answer_with_gaps = [&] {
        std::vector<std::string_view> named;
        for (const SentRequest& request : rig.sent()) {
            named.push_back(request.notes.producer);
            EXPECT_FALSE(request.notes.follows);
            rig.answer(request.id, answer::Gap{1});
        }
        return named;
    };
    EXPECT_THAT(answer_with_gaps(), ElementsAre("", ""));
    EXPECT_THAT(outcomes->seen, IsEmpty());
    rig.pass(30ms);
    EXPECT_THAT(answer_with_gaps(), testing::ElementsAreArray(names));
    EXPECT_THAT(outcomes->seen, ElementsAre("7 gap", "7 gap"));
}

TEST_F(CallsTest, NamingAProducerCostsAWholeSeriesOneRetry) {
    for (std::uint64_t seq = 2; seq <= 4; ++seq) {
        const request::Input input{"meter/1", producer_id("p"), seq, "body"};
        EXPECT_TRUE(rig.dispatcher.calls().send_input(input, outcomes, seq, {.producer = "p"}));
    }
    for (int round = 0; round < 2; ++round, rig.pass(30ms)) {
        for (const std::uint64_t seq : sent()) rig.answer(id_of[seq], answer::Gap{1});
    }
    EXPECT_THAT(outcomes->seen, ElementsAre("2 gap", "3 gap", "4 gap"));
}

TEST_F(CallsTest, ASeriesGoesOnOnceItsReusedNumberIsSentAgain) {
    send_through(2);
    const RequestId behind_the_reuse = id_of[2];
    rig.answer(id_of[1], answer::Reused{2});
    send_through(2);
    rig.answer(behind_the_reuse, answer::Busy{});
    rig.answer(id_of[1], answer::Duplicate{});
    rig.answer(id_of[2], answer::Gap{1});
    EXPECT_THAT(outcomes->seen, ElementsAre("1 reused", "2 reused", "1 duplicate", "2 gap"));
}

TEST_F(CallsTest, ARepeatIsNotAcknowledgedAheadOfAnEarlierInputThatWasLost) {
    send_through(2);
    rig.answer(id_of[2], answer::Duplicate{});
    rig.pass(30ms);
    EXPECT_THAT(sent(), ElementsAre(1, 2));
    EXPECT_THAT(outcomes->seen, IsEmpty());
}

TEST_F(CallsTest, AWithheldReplyIsFetchedOnceItsClientHasRoom) {
    send_through(1);
    outcomes->full = true;
    rig.answer(id_of[1], answer::Withheld{});
    rig.pass(3s);
    EXPECT_THAT(sent(), IsEmpty());
    outcomes->full = false;
    rig.pass(30ms);
    EXPECT_THAT(sent(), ElementsAre(1));
    rig.answer(id_of[1], answer::Duplicate{"reply"});
    EXPECT_THAT(outcomes->seen, ElementsAre("1 saved"));
}

TEST_F(CallsTest, AQueuedInputIsNotSentAgainAndHoldsUpNoLaterOne) {
    send_through(1);
    rig.answer(id_of[1], answer::Queued{});
    EXPECT_TRUE(send(2));
    EXPECT_THAT(sent(), ElementsAre(2));
    rig.answer(id_of[2], answer::Queued{});
    rig.pass(900ms);
    EXPECT_THAT(sent(), IsEmpty());
    for (const std::uint64_t seq : {1, 2}) rig.answer(id_of[seq], answer::Saved{});
    EXPECT_THAT(outcomes->seen, ElementsAre("1 saved", "2 saved"));
}

TEST_F(CallsTest, QueuedInputsWhoseAnswersDoNotComeAreSentAgain) {
    send_through(2);
    for (const std::uint64_t seq : {1, 2}) rig.answer(id_of[seq], answer::Queued{});
    for (int step = 0; step < 70; ++step) rig.pass(20ms);
    EXPECT_THAT(sent(), ElementsAre(1, 2));
    for (const std::uint64_t seq : {1, 2}) rig.answer(id_of[seq], answer::Duplicate{});
    EXPECT_THAT(outcomes->seen, ElementsAre("1 saved", "2 saved"));
}

TEST_F(CallsTest, AReplyThatStaysWithheldKeepsNoCallWaitingForGood) {
    EXPECT_TRUE(send(1));
    EXPECT_TRUE(send(2));
    for (int step = 0; step < 1100; ++step, rig.pass(10ms)) {
        for (const std::uint64_t seq : sent())
            seq == 1 ? rig.answer(id_of[1], answer::Withheld{}) : rig.answer(id_of[2], answer::Busy{});
    }
    EXPECT_THAT(outcomes->seen, ElementsAre("2 busy", "1 unknown"));
}

TEST_F(CallsTest, NoInputIsGivenUpWhileWithheldRepliesKeepComing) {
    send_through(3);
    for (std::uint64_t seq = 1; seq <= 3; ++seq) {
        for (int step = 0; step < 200; ++step) {
            for (std::uint64_t open = seq; open <= 3; ++open) rig.answer(id_of[open], answer::Withheld{});
            rig.pass(30ms);
            sent();
        }
        rig.answer(id_of[seq], answer::Duplicate{"reply"});
    }
    EXPECT_THAT(outcomes->seen, ElementsAre("1 saved", "2 saved", "3 saved"));
}

TEST_F(CallsTest, InputsAndDeferredRepliesAreSoonGivenUpOnceTheirClientHasLeft) {
    send_through(2);
    rig.answer(id_of[1], answer::Saved{seal(Notice{Notice::Kind::awaited, "meter/1"})});
    outcomes->left = true;
    rig.pass(2100ms);
    EXPECT_THAT(outcomes->seen, ElementsAre("1 unknown", "2 unknown"));
    EXPECT_EQ(rig.dispatcher.calls().pending(), 0);
}

TEST_F(CallsTest, AnInputBehindOneThatFoundNoRoomIsNotTakenEither) {
    send_through(4);
    EXPECT_FALSE(send(5));
    for (std::uint64_t seq = 1; seq <= 4; ++seq) rig.answer(id_of[seq], answer::Saved{});
    EXPECT_FALSE(send(6));
    EXPECT_TRUE(send(5));
    EXPECT_TRUE(send(6));
}

TEST_F(CallsTest, GivingUpTellsEveryClientUnknown) {
    send_through(2);
    rig.dispatcher.calls().give_up_inputs();
    EXPECT_THAT(outcomes->seen, ElementsAre("1 unknown", "2 unknown"));
}

}  // namespace
}  // namespace tandem
