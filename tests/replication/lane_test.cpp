#include <gmock/gmock.h>

#include <random>

#include "replication/election/quorum.hpp"
#include "replication/stepped_shard.hpp"

namespace tandem::stepped {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

constexpr BoxId outsider = 4;

// What the outsider's gateway hears of one more request.
std::vector<std::string> answers_to(Shard& shard, ByteView text, int milliseconds = 500) {
    shard.boxes[outsider].heard.clear();
    shard.submit(outsider, text);
    shard.run(milliseconds);
    return shard.boxes[outsider].heard;
}

std::uint64_t bytes_copied(Shard& shard, BoxId box) {
    return shard.boxes[box].lane->take_figures().bytes_copied;
}

bool is_lost(const Shard& shard) {
    return std::ranges::any_of(shard.boxes, [](const Box& box) {
        return std::ranges::any_of(box.petitions, [](const Petition& petition) { return petition.is_lost; });
    });
}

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

void black_out(Shard& shard, const std::vector<BoxId>& members) {
    for (Box& box : shard.boxes) box.restart();
    for (LineUp& line_up : shard.plan().line_ups) {  // As the coordinator does when it records a restart.
        for (Member& member : line_up.members) member.complete = false;
    }
    shard.line_up(members);
    shard.run(1500);
}

TEST(Blackout, TheFurthestDiskLeadsAndNothingIsCopied) {
    Shard shard;
    answers_to(shard, "a");
    const Holdings old = shard.boxes[0].disk;
    answers_to(shard, "b");
    shard.grant_petitions();
    shard.boxes[0].disk = shard.boxes[1].disk = old;
    black_out(shard, {0, 1, 2, 3});
    EXPECT_THAT(answers_to(shard, "c"), ElementsAre("record abc", "saved abc"));
    for (BoxId box = 0; box < 4; ++box) EXPECT_EQ(bytes_copied(shard, box), 0);
}

TEST(Blackout, WaitsForEveryDisk) {
    Shard shard;
    answers_to(shard, "a");
    shard.cut_off = {3};
    black_out(shard, {0, 1, 2, 3});
    EXPECT_THAT(answers_to(shard, "b"), IsEmpty());
    EXPECT_FALSE(is_lost(shard));
}

// Box 2 is dropped with "a"; the joiner logs "b" but saves no snapshot; then the disks of 0 and 1 are emptied.
void lose_both_complete_members(Shard& shard) {
    answers_to(shard, "a");
    shard.grant_petitions();
    shard.boxes[3].saves_stuck = true;
    shard.line_up({0, 1, 3});
    shard.run();
    answers_to(shard, "b");
    shard.grant_petitions();
    shard.boxes[3].saves_stuck = false;
    shard.boxes[3].disk.snapshot_position = {};
    shard.boxes[0].disk = shard.boxes[1].disk = {};
}

TEST(Blackout, SplicesAJoinersEntriesOntoAnOlderCopy) {
    Shard shard({0, 1, 2});
    lose_both_complete_members(shard);
    black_out(shard, {0, 1, 3});
    EXPECT_THAT(answers_to(shard, "c"), ElementsAre("record abc", "saved abc"));
}

// Copying hundreds of megabytes in one turn would take longer than the claimant waits for a silent box.
TEST(Blackout, ABoxSendsItsDiskToAClaimantWithoutFirstCopyingIt) {
    Shard shard;
    answers_to(shard, "a");
    Box& source = shard.boxes[1];
    source.disk.bin = source.bins.shelve(std::string(300'000, 's'));
    source.disk.snapshot = source.disk.bin->view();
    const BinNumber bins_before = source.bins.take_bin()->number();
    std::string received;
    for (int round = 0; round < 6; ++round) {
        Buffer fetch;
        wire::put_frame<peer::Any>(fetch, peer::Fetch{0, wire::Fixed64{1}, std::nullopt, received.size(), 100'000});
        source.inbox.emplace_back(2, fetch.view());
        source.turn(shard.now());
        wire::for_each_frame<peer::Any>(
            std::exchange(source.outboxes[2], {}).view(),
            wire::Overloaded{[&](const peer::Chunk& chunk) { received += chunk.bytes; }, [](const auto&) {}});
    }
    const SentHoldings sent = wire::decode<SentHoldings>(received).value_or(SentHoldings{});
    EXPECT_TRUE(sent.snapshot == source.disk.snapshot);
    EXPECT_TRUE(sent.entries.starts_with(source.disk.entries));
    // One bin is the store's, and the other is taken here.
    EXPECT_EQ(source.bins.take_bin()->number() - bins_before, 2);
}

TEST(Blackout, StaysStoppedAtAHoleUntilTheHistoryIsForked) {
    Shard shard({0, 1, 2});
    lose_both_complete_members(shard);
    shard.boxes[2].disk = {};
    black_out(shard, {0, 1, 3});
    EXPECT_TRUE(is_lost(shard));
    EXPECT_THAT(answers_to(shard, "c"), IsEmpty());

    shard.plan().forked = shard.plan().epoch = next(shard.plan().epoch);
    shard.publish();
    shard.run(1500);
    EXPECT_THAT(answers_to(shard, "d"), ElementsAre("record d", "saved d"));
}

TEST(Blackout, ThreeEmptiedDisksStopTheShardThoughTheFourthLooksWhole) {
    Shard shard;
    answers_to(shard, "a");
    shard.grant_petitions();
    shard.cut_off = {3};
    EXPECT_THAT(answers_to(shard, "b"), ElementsAre("record ab", "saved ab"));
    shard.cut_off = {};
    for (const BoxId box : {0, 1, 2}) shard.boxes[box].disk = {};
    black_out(shard, {0, 1, 2, 3});
    EXPECT_TRUE(is_lost(shard));
    EXPECT_THAT(answers_to(shard, "c"), IsEmpty());
}

TEST(Blackout, AnEmptiedDiskStillCountsAsLostAfterItHasClaimed) {
    Shard shard;
    answers_to(shard, "a");
    shard.grant_petitions();
    shard.cut_off = {3};
    EXPECT_THAT(answers_to(shard, "b"), ElementsAre("record ab", "saved ab"));
    shard.cut_off = {};
    for (const BoxId box : {0, 1, 2}) shard.boxes[box].disk = {};
    // Box 3 is no member now, so it leaves the claims to the others.
    black_out(shard, {0, 1, 2});
    EXPECT_TRUE(is_lost(shard));
    black_out(shard, {0, 1, 2});
    EXPECT_TRUE(is_lost(shard));
    EXPECT_THAT(answers_to(shard, "c"), IsEmpty());
}

TEST(Blackout, AHoleAmongEntriesThatNeverCommittedStopsNothing) {
    Shard shard;
    answers_to(shard, "a");
    shard.grant_petitions();
    shard.run();
    for (const BoxId box : {1, 2, 3}) shard.boxes[box].disk_stuck = true;
    std::string& entries = shard.boxes[0].disk.entries;
    const std::size_t committed = entries.size();
    answers_to(shard, "b");
    const std::size_t damaged = entries.size() - committed;
    answers_to(shard, "c");
    entries.erase(committed, damaged);
    for (const BoxId box : {1, 2, 3}) shard.boxes[box].disk_stuck = false;
    black_out(shard, {0, 1, 2, 3});
    EXPECT_FALSE(is_lost(shard));
    EXPECT_THAT(answers_to(shard, "d"), ElementsAre("record ad", "saved ad"));
    black_out(shard, {0, 1, 2, 3});
    EXPECT_THAT(answers_to(shard, "e"), ElementsAre("record ade", "saved ade"));
}

TEST(Blackout, AHoleStopsTheShardIfThreeDisksMayHaveHeldWhatIsMissing) {
    for (const BoxId emptied : {0, 1, 2}) {
        Shard shard;
        answers_to(shard, "a");
        shard.grant_petitions();
        shard.run();
        shard.cut_off = {3};
        const std::size_t before = shard.boxes[0].disk.entries.size();
        EXPECT_THAT(answers_to(shard, "b"), ElementsAre("record ab", "saved ab"));
        const std::size_t damaged = shard.boxes[0].disk.entries.size() - before;
        answers_to(shard, "c");
        shard.cut_off = {};
        for (BoxId box = 0; box < 3; ++box) shard.boxes[box].disk.entries.erase(before, damaged);
        for (BoxId box = 0; box < emptied; ++box) shard.boxes[box].disk = {};
        black_out(shard, {0, 1, 2, 3});
        EXPECT_TRUE(is_lost(shard)) << emptied;
        EXPECT_THAT(answers_to(shard, "d"), IsEmpty());
    }
}

// Two boxes that restart beside a running one vote before they know whether their disks are old.
TEST(Quorum, AHoleIsPassedOnlyOnTheWordOfBoxesThatHaveAskedTheirWitnesses) {
    Map map;
    map.boxes.assign(3, {.state = BoxState::up});
    ShardPlan plan{.epoch = Epoch{2}, .line_ups = {{Epoch{1}, {{0, true, true}, {1, false, true}, {2, false, true}}}}};
    const Position end{term_of(Epoch{1}, 1), LogIndex{5}};
    const std::vector<Vote> votes{{0, Epoch{1}, {end.term, LogIndex{9}}}, {1, Epoch{2}, end}, {2, Epoch{2}, end}};
    EXPECT_FALSE(has_no_commit_beyond(end, map, plan, Epoch{1}, votes));
    plan.line_ups[0].members[0].complete = false;
    EXPECT_TRUE(has_no_commit_beyond(end, map, plan, Epoch{1}, votes));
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
