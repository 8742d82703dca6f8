// Asks, deferred replies, timers, refusals and logs, on the test kit's simulated cluster.
#include <gmock/gmock.h>

#include <random>
#include <tandem/test_kit.hpp>

#include "asking/desks.hpp"

extern "C" const tandem::abi::Module* tested_desks();

namespace desks {

void PrintTo(const Ended& ended, std::ostream* out) {  // NOLINT(readability-identifier-naming)
    *out << ended.number << ' ' << ended.how;
}

namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Optional;
using testing::ThrowsMessage;

constexpr int until_released = -1;

struct Asking : testing::Test {
    Asking() { send("desk/1", Open{}); }

    void send(std::string_view process, const auto& message) {
        cluster.submit(process, message);
        cluster.run_until_saved();
        cluster.run_for(200ms);
    }
    std::vector<Ended> ended(std::string_view caller) { return cluster.output<Ended>(caller); }

    tandem::TestCluster cluster{tested_desks};
};

TEST_F(Asking, RepliesFindTheirOwnPurposeInAnyOrder) {
    cluster.submit("caller/a", Ask{"desk/1", {1, 900}, 5000});
    cluster.submit("caller/a", Ask{"desk/1", {2, 400}, 5000});
    cluster.submit("caller/a", Ask{"desk/1", {3}, 5000});
    cluster.run_for(10s);
    EXPECT_THAT(ended("caller/a"), ElementsAre(Ended{3, "reply"}, Ended{2, "reply"}, Ended{1, "reply"}));
}

TEST_F(Asking, ALateReplyGoesToItsHandlerOrIsIgnoredAsAsked) {
    send("caller/a", Ask{"desk/1", {1, until_released}, 100});
    send("careful/a", Ask{"desk/1", {2, until_released}, 100});
    send("careful/a", Ask{"desk/1", {3, until_released}, 60'000, true});
    send("desk/1", Ring{});
    cluster.run_for(3s);
    send("desk/1", Release{});
    cluster.skip(2min);
    EXPECT_THAT(ended("caller/a"), ElementsAre(Ended{1, "timeout"}));
    EXPECT_THAT(ended("careful/a"), ElementsAre(Ended{2, "timeout"}, Ended{2, "late"}, Ended{3, "late"}));
    const auto sent_after = cluster.output<Rang>("careful/a").at(0).at - cluster.output<Rang>("desk/1").at(0).at;
    EXPECT_TRUE(sent_after > 3s && sent_after < 4s);
}

TEST_F(Asking, AReplyNeitherStartsItsAskerAgainNorFitsTheNextLifesAsk) {
    send("caller/a", Ask{"desk/1", {1, 1000}, 5000, false, true});
    send("caller/b", Ask{"desk/1", {1, 1000}, 5000, false, true});
    send("caller/b", Ask{"desk/1", {2, 2000}, 5000});
    cluster.run_for(6s);
    EXPECT_FALSE(cluster.is_running("caller/a"));
    EXPECT_THAT(ended("caller/b"), ElementsAre(Ended{2, "reply"}));
}

TEST(AskingUnderFaults, EachAskEndsExactlyOnce) {
    std::map<std::string, int> ways;
    for (std::uint64_t seed = 1; seed <= 6; ++seed) {
        tandem::TestCluster cluster(tested_desks, {.seed = seed});
        std::mt19937_64 random(seed);
        const auto any = [&](const char* type) { return type + std::to_string(random() % 4); };
        for (int desk = 0; desk < 4; ++desk) cluster.submit("desk/" + std::to_string(desk), Open{});
        cluster.run_until_saved();
        constexpr int asks = 300;
        for (int number = 100, down = -1; number < 100 + asks; ++number) {
            cluster.submit(any("careful/"), Ask{any("desk/"), {number, static_cast<int>(random() % 200)}, 120});
            cluster.run_for(20ms);
            if (number % 100 == 10) cluster.kill(down = cluster.primary_of(any("careful/")));
            if (number % 100 == 40) cluster.restart(down);
            if (number % 100 == 80) cluster.pause(cluster.primary_of(any("desk/")), 300ms);
        }
        cluster.run_until_saved();
        cluster.run_for(10s);
        std::map<int, std::string> stories;
        for (int caller = 0; caller < 4; ++caller) {
            for (const Ended& one : cluster.output<Ended>("careful/" + std::to_string(caller))) {
                stories[one.number] += one.how + ".";
            }
        }
        EXPECT_EQ(stories.size(), asks) << "seed " << seed;
        for (const auto& [number, story] : stories) ++ways[story];
    }
    EXPECT_THAT(ways, ElementsAre(testing::Key("reply."), testing::Key("timeout.late.")));
}

TEST_F(Asking, AnAskWhoseReplyParksEndsOnceWhetherThatIsRunAgainOrSkipped) {
    send("caller/a", Ask{"desk/1", {7}, 5000});
    send("caller/b", Ask{"desk/1", {7}, 5000});
    cluster.run_for(10s);
    ASSERT_THAT(cluster.why_parked("caller/a"), Optional(HasSubstr("seven is unlucky")));
    cluster.resume("caller/b", /*skip=*/true);
    cluster.run_for(1s);
    cluster.deploy(DESKS2);
    cluster.resume("caller/a");
    cluster.run_for(10s);
    EXPECT_THAT(ended("caller/a"), ElementsAre(Ended{7, "reply in version 2"}));
    EXPECT_THAT(ended("caller/b"), ElementsAre(Ended{7, "timeout"}));
    EXPECT_THAT([&] { cluster.resume("caller/a"); }, ThrowsMessage<std::runtime_error>(HasSubstr("not parked")));
}

TEST_F(Asking, ADeployConvertsOpenAsksOrIsRefused) {
    send("caller/a", Ask{"desk/1", {1, until_released}, 60'000});
    send("caller/a", Ask{"desk/1", {2, 70'000}, 60'000});
    EXPECT_THAT([&] { cluster.deploy(DESKS3); }, ThrowsMessage<std::runtime_error>(HasSubstr("--drop Purpose.number")));
    cluster.deploy(DESKS2);
    cluster.kill(cluster.primary_of("caller/a"));
    send("desk/1", Release{});
    cluster.run_for(2s);
    cluster.skip(2min);
    EXPECT_THAT(ended("caller/a"), ElementsAre(Ended{1, "reply in version 2"}, Ended{2, "timeout in version 2"}));
    cluster.deploy(tested_desks, {"Purpose.suffix"});
    EXPECT_EQ(cluster.call<Answer>("desk/1", Question{4}).twice, 8);
}

TEST_F(Asking, AClientGetsADeferredReplyThroughAKillAndABlackout) {
    cluster.pause(cluster.primary_of("desk/1"), 1s);
    EXPECT_EQ(cluster.call<Answer>("desk/1", Question{4, 3000}).twice, 8);

    send("caller/a", Ask{"desk/1", {1, until_released}, 600'000});
    for (int box = 0; box < 5; ++box) cluster.kill(box);
    for (int box = 0; box < 5; ++box) cluster.restart(box);
    cluster.submit("desk/1", Release{});
    EXPECT_EQ(cluster.call<Answer>("desk/1", Question{5, 500}).twice, 10);
    cluster.run_for(5s);
    EXPECT_THAT(ended("caller/a"), ElementsAre(Ended{1, "reply"}));
    EXPECT_THAT(cluster.logs("desk/1"), ElementsAre("open after 0 0.5 true", "question 4", "question 1", "question 5"));
}

TEST_F(Asking, AClientIsNotKeptWaitingForEver) {
    const auto ask = [&] { cluster.call<Answer>("desk/1", Question{4, until_released}); };
    EXPECT_THAT(ask, ThrowsMessage<std::runtime_error>(HasSubstr("did not reply")));
}

TEST_F(Asking, ARepeatingTimerDoesNotDriftThroughAKill) {
    send("desk/1", Ring{1000, 30});
    cluster.run_for(10s);
    cluster.kill(cluster.primary_of("desk/1"));
    cluster.run_for(30s);
    const std::vector<Rang> rings = cluster.output<Rang>("desk/1");
    ASSERT_EQ(rings.size(), 31U);
    for (int ring = 1; ring <= 30; ++ring) EXPECT_GE(rings[ring].at, rings[0].at + ring * 1s);
    EXPECT_LT(rings[30].at, rings[0].at + 30s + 20ms);
}

TEST_F(Asking, MissedPeriodsCountAsOneAndATimeIsKept) {
    send("desk/1", Ring{3'600'000, 30});
    cluster.skip(5h + 30min);
    cluster.skip(31min);
    EXPECT_EQ(cluster.output<Rang>("desk/1").size(), 3U);

    const auto due = std::chrono::ceil<std::chrono::milliseconds>(cluster.output<Rang>("desk/1").back().at + 10s);
    send("desk/2", Open{});
    send("desk/2", Ring{due.time_since_epoch().count()});
    cluster.run_for(20s);
    const auto lateness = cluster.output<Rang>("desk/2").at(1).at - due;
    EXPECT_TRUE(lateness >= 0s && lateness < 20ms);

    send("desk/2", Ring{0, 5});
    EXPECT_THAT(cluster.why_parked("desk/2"), Optional(HasSubstr("at least a millisecond")));
}

TEST_F(Asking, OnlyChosenMessagesStartAProcess) {
    EXPECT_THAT(cluster.why_refused("desk/typo", Question{1}), Optional(HasSubstr("does not start it")));
    send("careful/a", Ask{"desk/typo", {1}});
    send("caller/a", Ask{"desk/typo", {1}, 100});
    EXPECT_FALSE(cluster.is_running("desk/typo"));
    const std::string why = "the process is not running, and this message does not start it";
    EXPECT_THAT(ended("careful/a"), ElementsAre(Ended{0, "Question to desk/typo: " + why}));
    EXPECT_THAT(ended("caller/a"), ElementsAre(Ended{1, "timeout"}));
    EXPECT_THAT(cluster.logs("caller/a"), ElementsAre("Question to desk/typo was not delivered: " + why));
    EXPECT_EQ(cluster.why_refused("desk/typo", Open{}), std::nullopt);
    EXPECT_EQ(cluster.call<Answer>("desk/typo", Question{1}).twice, 2);
}

TEST_F(Asking, MailBehindAnExitDoesNotStartTheProcessEither) {
    send("desk/1", Question{13});
    send("desk/1", Close{});
    send("careful/a", Ask{"desk/1", {1}});
    cluster.resume("desk/1", /*skip=*/true);
    cluster.run_for(1s);
    EXPECT_FALSE(cluster.is_running("desk/1"));
    EXPECT_THAT(ended("careful/a").at(0).how, HasSubstr("does not start it"));
}

// After a failure, a shard holds back the effects of similar events until their handlers have returned.
TEST_F(Asking, EffectsThatAreHeldBackHappenUnlessTheEventIsUndone) {
    for (int round = 0; round < 2; ++round) {
        send("desk/1", Question{13});
        cluster.resume("desk/1", /*skip=*/true);
        EXPECT_EQ(cluster.call<Answer>("desk/1", Question{1, 100}).twice, 2);
        EXPECT_EQ(cluster.why_refused("desk/1", Question{-1}), "the number is negative");
        send("careful/a", Ask{"desk/1", {-1}});
        send("careful/a", Ask{"desk/1", {2}, 5000});
    }
    EXPECT_THAT(cluster.logs("desk/1"),
                ElementsAre(testing::_, "question 1", "question 2", "question 1", "question 2"));
    const Ended refused{0, "Question to desk/1: the number is negative"};
    EXPECT_THAT(ended("careful/a"), ElementsAre(refused, Ended{2, "reply"}, refused, Ended{2, "reply"}));
}

TEST_F(Asking, RefusalsReachClientsAndProcesses) {
    EXPECT_EQ(cluster.why_refused("desk/1", Question{-1}), "the number is negative");
    EXPECT_THAT(cluster.why_refused("desk/1", Beat{}), Optional(HasSubstr("internal")));
    EXPECT_THAT(cluster.why_refused("caller/a", Answer{}), Optional(HasSubstr("internal")));
    EXPECT_EQ(cluster.call<Answer>("desk/1", Question{1}).twice, 2);
    send("careful/a", Ask{"desk/1", {-1}});
    EXPECT_THAT(ended("careful/a"), ElementsAre(Ended{0, "Question to desk/1: the number is negative"}));
}

TEST_F(Asking, ALogKeepsItsLatestLinesAndOutlastsAnExitForAWhile) {
    for (int number = 100; number < 400; ++number) cluster.submit("desk/1", Question{number});
    send("desk/1", Close{});
    const std::vector<std::string> lines = cluster.logs("desk/1");
    ASSERT_EQ(lines.size(), 200U);
    EXPECT_EQ(lines.back(), "question 399");
    cluster.skip(6min);
    EXPECT_THAT(cluster.logs("desk/1"), IsEmpty());
}

}  // namespace
}  // namespace desks
