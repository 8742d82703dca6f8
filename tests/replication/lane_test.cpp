#include <gmock/gmock.h>

#include <random>

#include "replication/stepped_shard.hpp"

namespace tandem::stepped {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

TEST(Commit, AnyThreeDisksWillDoAndThePrimarysNeedNotBeOne) {
    for (BoxId slow = 0; slow < 4; ++slow) {
        Shard shard;
        shard.boxes[slow].disk_stuck = true;
        EXPECT_THAT(answers_to(shard, "a", 40), ElementsAre("record a", "saved a")) << slow;
    }
}

TEST(Commit, NothingLeavesWhileOnlyTwoDisksHaveTheEntry) {
    for (const auto& [members, stuck] : {std::pair<std::vector<BoxId>, std::vector<BoxId>>{{0, 1, 2, 3}, {0, 3}},
                                         {{0, 1, 2, 3}, {2, 3}},
                                         {{0, 1, 2}, {0}},
                                         {{0, 1, 2}, {2}}}) {
        Shard shard(members);
        for (const BoxId box : stuck) shard.boxes[box].disk_stuck = true;
        EXPECT_THAT(answers_to(shard, "a"), IsEmpty());
        EXPECT_EQ(shard.boxes[0].state, "a");
        EXPECT_EQ(shard.boxes[1].state, "");

        shard.boxes[stuck.back()].disk_stuck = false;
        shard.run();
        EXPECT_THAT(shard.boxes[outsider].heard, ElementsAre("record a", "saved a"));
        EXPECT_EQ(shard.boxes[1].state, "a");
    }
}

TEST(Commit, AnAnswerFromAnEndedTermCountsForNothing) {
    Shard shard;
    const Term ended = shard.boxes[0].lane->term_led(0).value();
    shard.line_up({0, 1, 2, 3});
    shard.run();
    shard.boxes[2].disk_stuck = shard.boxes[3].disk_stuck = true;
    answers_to(shard, "a");
    const auto acknowledge_all = [&](Term term) {
        Buffer packet;
        for (LogIndex held = LogIndex{} + 1; held < LogIndex{} + 10; held = held + 1)
            wire::put_frame<peer::Any>(packet, peer::Ack{0, term, held, true});
        shard.boxes[0].inbox.emplace_back(2, packet.view());
        shard.run(20);
    };
    acknowledge_all(ended);
    EXPECT_THAT(shard.boxes[outsider].heard, IsEmpty());
    acknowledge_all(shard.boxes[0].lane->term_led(0).value());
    EXPECT_THAT(shard.boxes[outsider].heard, ElementsAre("record a", "saved a"));
}

TEST(Ticks, OneThatMayWaitGoesBeforeTheNextRequestOrElseAtItsLatest) {
    using namespace std::chrono_literals;
    Shard shard;
    const auto has_logged = [&](ByteView text) { return shard.boxes[1].disk.entries.find(text); };
    const auto wake = [&](ByteView agenda) {
        const WallTime now{shard.now().time_since_epoch()};
        shard.boxes[0].ask_for_tick(now + 10ms, now + 100ms, agenda);
        shard.run(80);
        EXPECT_EQ(has_logged(agenda), std::string::npos);
    };
    wake("first agenda");
    shard.run(35);
    EXPECT_NE(has_logged("first agenda"), std::string::npos);

    wake("second agenda");
    answers_to(shard, "the request", 100);
    EXPECT_LT(has_logged("second agenda"), has_logged("the request"));
    EXPECT_NE(has_logged("the request"), std::string::npos);
}

TEST(Commit, AnOpenEntryGathersEventsAndReachesNobody) {
    Shard shard;
    shard.boxes[0].entries = Lane::Entries::leave_open;
    const std::string on_disk = shard.boxes[1].disk.entries;
    for (const char* text : {"a", "b"}) EXPECT_THAT(answers_to(shard, text), IsEmpty());
    EXPECT_EQ(shard.boxes[0].state, "");
    EXPECT_EQ(shard.boxes[1].disk.entries, on_disk);

    shard.boxes[0].entries = Lane::Entries::close;
    shard.run();
    EXPECT_THAT(shard.boxes[outsider].heard, ElementsAre("record a", "saved a", "record ab", "saved ab"));
}

// Otherwise the next primary could not know that the event had run, and a resume would send its messages again.
TEST(Commit, NothingLeavesBeforeTheLogShowsThatItsEventHasRun) {
    Shard shard;
    Box& primary = shard.boxes[0];
    primary.transcribes = primary.node_stuck = true;
    answers_to(shard, "a", 50);  // It is committed without its transcript.
    for (const BoxId box : {1, 2, 3}) shard.boxes[box].disk_stuck = true;
    primary.node_stuck = false;
    shard.run(50);
    ASSERT_EQ(primary.state, "a");
    EXPECT_EQ(primary.lane->take_figures().messages_taken, 0);
    EXPECT_THAT(shard.boxes[outsider].heard, IsEmpty());

    for (const BoxId box : {1, 2, 3}) shard.boxes[box].disk_stuck = false;
    shard.run(30);
    EXPECT_EQ(primary.lane->take_figures().messages_taken, 1);
    EXPECT_THAT(shard.boxes[outsider].heard, ElementsAre("record a", "saved a"));
}

TEST(Commit, EntriesWaitForACongestedLinkAndThenGoUnasked) {
    Shard shard;
    shard.boxes[0].congested = true;
    const std::string on_disk = shard.boxes[1].disk.entries;
    EXPECT_THAT(answers_to(shard, "a"), IsEmpty());
    EXPECT_EQ(shard.boxes[1].disk.entries, on_disk);

    shard.boxes[0].congested = false;
    shard.run();
    EXPECT_THAT(shard.boxes[outsider].heard, ElementsAre("record a", "saved a"));
}

TEST(Commit, TwoMembersCommitNothing) {
    Shard shard({0, 1, 2});
    shard.cut_off = {2};
    shard.line_up({0, 1});
    EXPECT_THAT(answers_to(shard, "a", 2000), IsEmpty());

    // A map fences nothing, so the earlier term may still commit, but only with its third disk.
    const std::string on_disk = shard.boxes[2].disk.entries;
    shard.cut_off = {};
    shard.run(2000);
    EXPECT_TRUE(shard.boxes[outsider].heard.empty() || shard.boxes[2].disk.entries != on_disk);
}

TEST(Commit, LostEntriesThatItNeedsAreSentAgain) {
    Shard shard({0, 1, 2});
    shard.cut_off = {2};
    EXPECT_THAT(answers_to(shard, "a"), IsEmpty());
    shard.cut_off = {};
    shard.run();
    EXPECT_THAT(shard.boxes[outsider].heard, ElementsAre("record a", "saved a"));
}

TEST(Commit, ALateMemberIsSentWhatItMissedAndNoCopy) {
    Shard shard;
    shard.cut_off = {2};
    for (const char* text : {"a", "b"}) EXPECT_THAT(answers_to(shard, text), Not(IsEmpty()));
    shard.cut_off = {};
    shard.run();
    EXPECT_EQ(shard.boxes[2].state, "ab");
    EXPECT_EQ(bytes_copied(shard, 2), 0);
    EXPECT_TRUE(shard.leads(0));
}

TEST(Commit, ADroppedMemberThatReturnsAsASpareIsSentWhatItMissedAndNoCopy) {
    Shard shard;
    answers_to(shard, "a");
    shard.grant_petitions();
    shard.cut_off = {2};
    shard.line_up({0, 1, 3});
    answers_to(shard, "b");
    shard.grant_petitions();
    shard.boxes[2].restart();
    shard.cut_off = {};
    shard.line_up({0, 1, 3, 2});
    shard.run();
    shard.grant_petitions();
    shard.line_up({0, 1, 2});  // Only now does it execute, which shows what it holds.
    shard.run(2000);
    EXPECT_EQ(shard.boxes[2].state, "ab");
    EXPECT_EQ(bytes_copied(shard, 2), 0);
}

TEST(Commit, ADroppedMemberThatRestartsIsSentWhatItMissedAndNoCopy) {
    Shard shard;
    answers_to(shard, "a");
    shard.grant_petitions();
    shard.cut_off = {2};
    shard.line_up({0, 1, 3});
    answers_to(shard, "b");
    shard.grant_petitions();
    shard.boxes[2].restart();
    shard.cut_off = {};
    shard.line_up({0, 1, 2, 3});
    shard.run();
    EXPECT_EQ(shard.boxes[2].state, "ab");
    EXPECT_EQ(bytes_copied(shard, 2), 0);
}

TEST(TakeOver, ABackupReplacesASilentPrimaryWithNoNewMap) {
    Shard shard;
    answers_to(shard, "a", 50);
    shard.cut_off = {0};
    shard.run(100);
    EXPECT_THAT(answers_to(shard, "b", 40), ElementsAre("record ab", "saved ab"));
}

TEST(TakeOver, OneMemberThatMissesThePrimaryCannotUnseatIt) {
    Shard shard;
    shard.cuts = {{0, 1}, {1, 0}};
    shard.run(2000);
    EXPECT_TRUE(shard.leads(0));
    EXPECT_FALSE(shard.leads(1));
    EXPECT_THAT(answers_to(shard, "a", 40), ElementsAre("record a", "saved a"));
}

TEST(TakeOver, ABusyLaneOnALiveBoxIsGivenASecond) {
    Shard shard;
    answers_to(shard, "a", 50);
    shard.boxes[0].lane_is_busy = true;
    shard.run(900);
    EXPECT_FALSE(shard.leads(1) || shard.leads(2) || shard.leads(3));
    shard.run(300);
    EXPECT_THAT(answers_to(shard, "b", 40), ElementsAre("record ab", "saved ab"));
}

TEST(TakeOver, APrimaryThatIsDeafIsReplaced) {
    Shard shard;
    answers_to(shard, "a", 50);
    shard.cuts = {{1, 0}, {2, 0}, {3, 0}, {outsider, 0}};
    shard.run(250);
    EXPECT_THAT(answers_to(shard, "b", 40), ElementsAre("record ab", "saved ab"));
}

TEST(TakeOver, WhicheverBackupLacksACommittedEntryItSurvives) {
    for (BoxId behind = 1; behind < 4; ++behind) {
        Shard shard;
        shard.cuts = {{0, behind}};
        EXPECT_THAT(answers_to(shard, "a", 40), ElementsAre("record a", "saved a"));
        shard.cut_off = {0};
        shard.run();
        EXPECT_THAT(answers_to(shard, "b"), ElementsAre("record ab", "saved ab")) << behind;
    }
}

TEST(TakeOver, AReplacedPrimaryHasNoEffectAndDiscardsWhatItRanAlone) {
    Shard shard;
    answers_to(shard, "a");
    shard.cut_off = {0};
    shard.submit(0, "zombie");
    shard.run();
    EXPECT_EQ(shard.boxes[0].state, "azombie");
    answers_to(shard, "b");
    shard.cut_off = {};
    shard.run();
    EXPECT_THAT(shard.boxes[0].heard, IsEmpty());
    for (BoxId box = 0; box < 3; ++box) EXPECT_EQ(shard.boxes[box].state, "ab") << box;
}

TEST(TakeOver, TheHomeBoxIsHandedTheLeadOnceItHasKeptUp) {
    Shard shard;
    shard.cut_off = {0};
    shard.run();
    shard.cut_off = {};
    shard.run(800);
    EXPECT_FALSE(shard.leads(0));
    shard.run(1000);
    EXPECT_TRUE(shard.leads(0));
}

TEST(TakeOver, APrimaryWhoseNodeDiesOrStallsHandsOver) {
    for (const bool dies : {true, false}) {
        Shard shard;
        answers_to(shard, "a");
        shard.boxes[0].node_stuck = shard.boxes[0].disk_stuck = true;
        if (dies) shard.boxes[0].lane->on_node_restarted(0);
        answers_to(shard, dies ? "" : "b", dies ? 40 : 1200);
        EXPECT_FALSE(shard.leads(0));
        EXPECT_THAT(answers_to(shard, "c", 40), testing::Contains(dies ? "saved ac" : "saved abc"));
    }
}

TEST(TakeOver, AClaimEndsWithItsEpochThoughThePromisesComeInTheSameTurn) {
    for (const bool stays : {true, false}) {
        Shard shard;
        answers_to(shard, "a");
        shard.plan().home = 1;
        shard.publish();
        shard.cut_off = {0};
        const auto has_a_promise = [&] {
            bool found = false;
            for (const auto& [from, packet] : shard.boxes[1].inbox) {
                wire::for_each_frame<peer::Any>(
                    packet, wire::Overloaded{[&](const peer::Promise&) { found = true; }, [](const auto&) {}});
            }
            return found;
        };
        for (int turn = 0; turn < 200 && !has_a_promise(); ++turn) shard.run(5);
        ASSERT_TRUE(has_a_promise());
        shard.line_up({stays ? BoxId{1} : BoxId{0}, 2, 3, outsider});
        shard.run(5);
        EXPECT_FALSE(shard.leads(1));
        shard.run();
        EXPECT_THAT(answers_to(shard, "b"), ElementsAre("record ab", "saved ab"));
    }
}

// No member is complete yet, as at a shard's birth.
TEST(TakeOver, AJoinerVotesWithoutTheWitnessesOfALineUpThatItWasNotIn) {
    Shard shard;
    shard.cut_off = {0, 3};
    shard.line_up({0, 1, 3, 4});
    shard.line_up({1, 2, 4});
    shard.run(1500);
    EXPECT_TRUE(shard.leads(1) || shard.leads(2));
}

TEST(Repair, AfterTwoDeathsRecordsFlowAtOnceButAcknowledgementsWaitForTheCopy) {
    Shard shard;
    answers_to(shard, "a");
    shard.cut_off = {0, 1};
    shard.boxes[outsider].saves_stuck = true;
    shard.line_up({2, 3, outsider});
    shard.run();
    EXPECT_THAT(answers_to(shard, "b"), ElementsAre("record ab"));
    EXPECT_EQ(shard.boxes[outsider].state, "ab");

    shard.boxes[outsider].saves_stuck = false;
    shard.run();
    EXPECT_THAT(shard.boxes[outsider].heard, ElementsAre("record ab", "saved ab"));
}

TEST(Repair, OneOfFourIsTooFewToGoOnButOneOfThreeIsNot) {
    for (const bool fourth_was_dropped : {false, true}) {
        Shard shard;
        answers_to(shard, "a");
        shard.cut_off = {0};
        if (fourth_was_dropped) {
            shard.line_up({1, 2, 3});
            shard.run();
            shard.grant_petitions();
        }
        shard.cut_off = {0, 1, 2};
        shard.line_up({3, outsider, 2});
        shard.run(2000);
        EXPECT_EQ(shard.leads(3) && epoch_of(*shard.boxes[3].lane->term_led(0)) == shard.plan().epoch,
                  fourth_was_dropped);
    }
}

TEST(Frames, RandomBytesFromAStrangerChangeNothing) {
    Shard shard;
    std::mt19937 random(1);  // NOLINT(cert-msc*): the seed is fixed on purpose.
    for (int round = 0; round < 20'000; ++round) {
        std::string packet(random() % 24, '\0');
        for (char& byte : packet) byte = static_cast<char>(random() % 4 == 0 ? random() : random() % 8);
        shard.boxes[1].inbox.emplace_back(outsider, packet);
    }
    EXPECT_THAT(answers_to(shard, "a"), ElementsAre("record a", "saved a"));
    EXPECT_EQ(shard.boxes[1].state, "a");
}

}  // namespace
}  // namespace tandem::stepped
