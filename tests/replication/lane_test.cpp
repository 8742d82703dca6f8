#include <gmock/gmock.h>

#include <random>

#include "replication/stepped_shard.hpp"

namespace tandem::stepped {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

auto petitions_for(Petition::Kind kind) {
    return ElementsAre(Field(&Petition::kind, kind));
}

TEST(Commit, NothingLeavesUntilEveryMemberHasTheEntryOnDisk) {
    for (BoxId slow = 0; slow < 3; ++slow) {
        Shard shard;
        shard.boxes[slow].disk_stuck = true;
        shard.submit(3, "a");
        shard.run();
        EXPECT_EQ(shard.boxes[0].state, "a");
        EXPECT_EQ(shard.boxes[1].state, "");
        EXPECT_THAT(shard.boxes[3].heard, IsEmpty());

        shard.boxes[slow].disk_stuck = false;
        shard.run();
        EXPECT_THAT(shard.boxes[3].heard, ElementsAre("record a", "saved a"));
        EXPECT_EQ(shard.boxes[1].state, "a");
    }
}

TEST(Commit, AnOpenEntryGathersEventsAndReachesNobody) {
    Shard shard;
    shard.boxes[0].entries = Lane::Entries::leave_open;
    const std::string on_disk = shard.boxes[1].disk.entries;
    for (const char* text : {"a", "b"}) {
        shard.submit(3, text);
        shard.run();
    }
    EXPECT_EQ(shard.boxes[0].state, "");
    EXPECT_EQ(shard.boxes[1].disk.entries, on_disk);

    shard.boxes[0].entries = Lane::Entries::close;
    shard.run();
    EXPECT_THAT(shard.boxes[3].heard, ElementsAre("record a", "saved a", "record ab", "saved ab"));
}

TEST(Commit, EntriesWaitForACongestedLinkAndThenGoUnasked) {
    Shard shard;
    shard.boxes[0].congested = true;
    const std::string on_disk = shard.boxes[1].disk.entries;
    shard.submit(0, "a");
    shard.run();
    EXPECT_EQ(shard.boxes[1].disk.entries, on_disk);

    shard.boxes[0].congested = false;
    shard.run();
    EXPECT_THAT(shard.boxes[0].heard, ElementsAre("record a", "saved a"));
}

TEST(Birth, ASnapshotOfAnEarlierAttemptIsNeverLoaded) {
    Shard shard(Holdings{{Term{0}, LogIndex{1}}, "abandoned", {}});
    shard.boxes[0].lane.on_node_restarted(0);
    shard.run();
    shard.submit(3, "a");
    shard.run();
    EXPECT_THAT(shard.boxes[3].heard, ElementsAre("record a", "saved a"));
}

TEST(Commit, TwoMembersCommitNothing) {
    Shard shard;
    shard.publish(Shard::running(2, {{0, true}, {1, true}}, {2}));
    shard.submit(0, "a");
    shard.run();
    EXPECT_THAT(shard.boxes[0].heard, IsEmpty());
}

TEST(Commit, LostEntriesAreSentAgain) {
    Shard shard;
    shard.cut_off = {2};
    shard.submit(0, "a");
    shard.run();
    shard.cut_off = {};
    shard.run();
    EXPECT_THAT(shard.boxes[0].heard, ElementsAre("record a", "saved a"));
}

TEST(Lag, ABackupThatAloneStaysBehindCountsAgainstItsBox) {
    for (const bool primary_lags_too : {false, true}) {
        Shard shard;
        shard.boxes[0].node_stuck = primary_lags_too;
        shard.boxes[2].node_stuck = true;
        shard.submit(0, "a");
        for (int half_seconds = 0; half_seconds < 3; ++half_seconds) shard.run();
        EXPECT_THAT(shard.boxes[0].stalls, IsEmpty());
        for (int half_seconds = 0; half_seconds < 3; ++half_seconds) shard.run();
        if (primary_lags_too) {
            EXPECT_THAT(shard.boxes[0].stalls, IsEmpty());
        } else {
            EXPECT_THAT(shard.boxes[0].stalls, ElementsAre(Field(&Stall::box, 2)));
        }
    }
}

TEST(Failover, RecordsFlowAtOnceButAcknowledgementsWaitForThreeCompleteCopies) {
    Shard shard;
    shard.submit(0, "a");
    shard.run();
    shard.cut_off = {0};
    shard.publish(Shard::running(2, {{1, true}, {2, true}, {3, false}}, {0}));
    shard.submit(2, "b");
    shard.run();
    EXPECT_THAT(shard.boxes[2].heard, ElementsAre("record ab"));
    EXPECT_THAT(shard.boxes[3].petitions, petitions_for(Petition::Kind::complete));
    EXPECT_EQ(shard.boxes[3].state, "ab");

    shard.publish(Shard::running(2, {{1, true}, {2, true}, {3, true}}));
    shard.run();
    EXPECT_THAT(shard.boxes[2].heard, ElementsAre("record ab", "saved ab"));
}

TEST(Failover, AJoinerComplainsOfASilentSourceButNotOfOneThatIsMakingItsSnapshot) {
    Shard shard;
    shard.boxes[0].node_stuck = true;
    shard.publish(Shard::running(2, {{0, true}, {1, true}, {3, false}}, {2}));
    for (int half_seconds = 0; half_seconds < 6; ++half_seconds) shard.run();
    EXPECT_THAT(shard.boxes[3].petitions, IsEmpty());
    shard.cut_off = {0};
    shard.run();
    shard.run();
    EXPECT_THAT(shard.boxes[3].petitions, petitions_for(Petition::Kind::slow_copy));
}

TEST(Failover, AJoinerComplainsOfItsOwnDiskIfThatDoesNotSaveTheSnapshot) {
    Shard shard;
    shard.boxes[3].saves_stuck = true;
    shard.publish(Shard::running(2, {{0, true}, {1, true}, {3, false}}, {2}));
    shard.run();
    EXPECT_THAT(shard.boxes[3].petitions, IsEmpty());
    shard.run();
    EXPECT_THAT(shard.boxes[3].petitions, petitions_for(Petition::Kind::slow_copy));
}

TEST(Failover, AReplacedPrimaryThatKnowsNoBetterHasNoEffect) {
    Shard shard;
    shard.cut_off = {0};
    shard.publish(Shard::running(2, {{1, true}, {2, true}, {3, false}}, {0}));
    shard.run();
    shard.cut_off = {};
    shard.submit(0, "zombie");
    shard.run();
    EXPECT_EQ(shard.boxes[0].state, "zombie");
    EXPECT_THAT(shard.boxes[0].heard, IsEmpty());
    EXPECT_EQ(shard.boxes[1].state, "");
}

TEST(Failover, APrimaryWhoseTailIsCutDiscardsItsState) {
    Shard shard;
    shard.submit(0, "a");
    shard.run();
    shard.cut_off = {0};
    shard.submit(0, "x");
    shard.run();
    shard.cut_off = {};
    shard.publish(Shard::running(2, {{1, true}, {0, true}, {2, true}}));
    shard.submit(1, "b");
    shard.run();
    EXPECT_EQ(shard.boxes[0].state, "ab");
}

// Box 2 is dropped with "a"; joiner 3 gets "b" but no snapshot; then the disks of 0 and 1 are emptied.
void lose_both_complete_members(Shard& shard) {
    shard.submit(0, "a");
    shard.run();
    shard.publish(Shard::running(2, {{0, true}, {1, true}, {3, false}}, {2}));
    shard.submit(0, "b");
    shard.run();
    shard.boxes[3].disk.snapshot_position = {};
    shard.boxes[0].disk = shard.boxes[1].disk = {};
}

const ShardPlan recovering{Epoch{3}, Epoch{3}, Phase::recovering, {{2, false}}, {0, 1, 2, 3}};

TEST(Recovery, SplicesAJoinersEntriesOntoAnOlderCopy) {
    Shard shard;
    lose_both_complete_members(shard);
    shard.publish(recovering);
    shard.run();
    EXPECT_THAT(shard.boxes[2].petitions, petitions_for(Petition::Kind::recovered));

    shard.publish(Shard::running(4, {{2, true}, {0, false}, {1, false}}, {3}));
    shard.submit(2, "c");
    shard.run();
    EXPECT_THAT(shard.boxes[2].heard, ElementsAre("record abc"));
}

TEST(Recovery, ShipsOnlyWhatFewerThanThreeDisksHold) {
    Shard shard;
    shard.submit(0, "on three disks, ");
    shard.run();
    shard.cut_off = {1};
    shard.submit(0, "on two");
    shard.run();
    shard.cut_off = {};
    shard.publish({Epoch{2}, Epoch{2}, Phase::recovering, {{2, false}}, {0, 1, 2}});
    shard.run();

    shard.boxes[2].node_stuck = true;  // So the joiners get no snapshot.
    shard.publish(Shard::running(3, {{2, true}, {1, false}, {3, false}}, {0, 1, 2}));
    shard.run();
    EXPECT_THAT(shard.boxes[3].disk.entries, testing::AllOf(HasSubstr("on two"), testing::Not(HasSubstr("on three"))));
    shard.boxes[2].node_stuck = false;
    shard.run();
    EXPECT_EQ(shard.boxes[3].state, "on three disks, on two");
}

TEST(Recovery, WaitsForEveryDisk) {
    Shard shard;
    lose_both_complete_members(shard);
    shard.cut_off = {3};
    shard.publish(recovering);
    shard.run();
    EXPECT_THAT(shard.boxes[2].petitions, IsEmpty());
}

TEST(Recovery, StaysStoppedAtAHole) {
    Shard shard;
    lose_both_complete_members(shard);
    shard.boxes[2].disk = {};
    shard.publish(recovering);
    shard.run();
    EXPECT_THAT(shard.boxes[2].petitions, petitions_for(Petition::Kind::lost));
}

TEST(Frames, RandomBytesFromAStrangerChangeNothing) {
    Shard shard;
    std::mt19937 random(1);  // NOLINT(cert-msc*): the seed is fixed on purpose.
    for (int round = 0; round < 20'000; ++round) {
        std::string packet(random() % 24, '\0');
        for (char& byte : packet) byte = static_cast<char>(random() % 4 == 0 ? random() : random() % 8);
        shard.boxes[1].inbox.emplace_back(3, packet);
    }
    shard.submit(0, "a");
    shard.run();
    EXPECT_THAT(shard.boxes[0].heard, ElementsAre("record a", "saved a"));
    EXPECT_EQ(shard.boxes[1].state, "a");
}

}  // namespace
}  // namespace tandem::stepped
