// A shard whose members have all restarted.
#include <gmock/gmock.h>

#include "replication/election/quorum.hpp"
#include "replication/stepped_shard.hpp"

namespace tandem::stepped {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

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

}  // namespace
}  // namespace tandem::stepped
