// A disk that has lost the end of a log says so, and one that has not never does.
#include "io/storage/high_water.hpp"
#include "base/page.hpp"
#include "storage/bad_sector.hpp"
#include "storage/store_fixture.hpp"

namespace tandem::storage {
namespace {

namespace fs = std::filesystem;

class HighWaterTest : public StoreFixture {
protected:
    ~HighWaterTest() override { mend_sector(); }

    // As `write_three_blocks`, but the power fails before the mark has caught up with any of them.
    fs::path write_three_unmarked_blocks() {
        store.reset();
        fs::remove_all(options.folder);
        reopen();
        const std::string first_mark = os::read_file(folder().high_water(1));
        fs::path segment = write_three_blocks();
        fs::remove(folder().high_water(0));
        os::replace_file(folder().high_water(1), first_mark);
        return segment;
    }

    bool may_lack_after_restart(ShardId shard) {
        reopen();
        return read(shard).may_lack_entries;
    }
};

TEST_F(HighWaterTest, ADamagedLastBlockIsOwnedUpToUntilItIsWrittenAgain) {
    append(2);
    flip(write_three_blocks(), 5 * page_bytes);
    for (int run = 0; run < 3; ++run) EXPECT_TRUE(may_lack_after_restart(1));
    expect_complete(2);
    last[1] = 4;
    append(1);
    settle();
    EXPECT_TRUE(read(1).may_lack_entries);
    append(1);
    settle();
    expect_complete(1);
    EXPECT_FALSE(may_lack_after_restart(1));
}

TEST_F(HighWaterTest, AShardsReachIsToldWithoutReadingItUnlessSomethingIsLost) {
    save(3, 7, "state");
    settle();
    append(2);
    append(2);
    flip(write_three_blocks(), 5 * page_bytes);
    reopen();
    EXPECT_EQ(store->inherited_reach(2), std::nullopt) << "before the survey";
    ASSERT_TRUE(read(1).may_lack_entries);
    EXPECT_EQ(store->inherited_reach(1), std::nullopt);
    EXPECT_EQ(store->inherited_reach(2), at(2));
    EXPECT_EQ(store->inherited_reach(3), at(7));
    EXPECT_EQ(store->inherited_reach(4), Position{});
    store->doubt(2, at(3));
    EXPECT_EQ(store->inherited_reach(2), std::nullopt);
}

TEST_F(HighWaterTest, ALossInTheMiddleIsOnlyAHole) {
    flip(write_three_blocks(), 3 * page_bytes);
    EXPECT_FALSE(may_lack_after_restart(1));
    EXPECT_EQ(indexes(1), (Indexes{1, 2, 5, 6}));
}

TEST_F(HighWaterTest, ADisksAgeRisesThroughARestart) {
    append(1);
    settle();
    const DiskAge before = store->age();
    EXPECT_GT(before.now, 0U);
    reopen();
    EXPECT_GE(store->age().at_start, before.now);
}

TEST_F(HighWaterTest, AnotherDiskThatHasGoneBackIsNoticedOnceAndAfterARestart) {
    for (const BoxId box : {1, 2, 3, 4}) EXPECT_FALSE(store->witness(box, {10, 50}));
    append(1);
    settle();
    reopen();
    EXPECT_FALSE(store->witness(1, {50, 51}));
    EXPECT_FALSE(store->witness(2, {0, 1}));  // An empty disk shows in other ways.
    EXPECT_TRUE(store->witness(3, {40, 60}));
    EXPECT_FALSE(store->witness(3, {40, 61}));
    EXPECT_TRUE(store->witness(4, {10, 11}));  // From a copy that was made while it was stopped.
}

TEST_F(HighWaterTest, AnIdleDiskRemembersOthersWithoutGrowingOlder) {
    write_three_blocks();
    std::uint64_t age = 0;
    for (std::uint64_t seen = 50; seen < 54; ++seen) {
        Completions completions;
        HighWater mark(folder(), true, completions);
        EXPECT_EQ(mark.witnessed(1), age == 0 ? 0 : seen - 1);
        if (age == 0) age = mark.age().now;
        EXPECT_EQ(mark.age().now, age);
        mark.witness(1, {10, seen});
    }
}

TEST_F(HighWaterTest, OnlyARunThatConfidesInAWitnessRaisesWhatThatMayHaveSeen) {
    const auto run_with = [&](const std::vector<BoxId>& witnesses) {
        store->confide_in(witnesses);
        append(1);
        settle();
        reopen();
        return store->age().at_start;
    };
    const std::uint64_t first = run_with({1, 2});
    run_with({});
    const std::uint64_t last = run_with({2});
    EXPECT_GT(last, first);
    EXPECT_EQ(store->age_told_before(1), first);
    EXPECT_EQ(store->age_told_before(2), last);
    EXPECT_EQ(store->age_told_before(3), 0);
}

TEST_F(HighWaterTest, ADiskThatWasToldOfItsLossOwnsUpThroughRestarts) {
    append(1);
    settle();
    store->doubt(1, {Term{2}, LogIndex{}});
    store->skip_age_to(1000);
    append(1);
    settle();
    EXPECT_TRUE(may_lack_after_restart(1));
    EXPECT_GE(store->age().at_start, 1000U);
    const Position later{Term{2}, LogIndex{3}};
    appended = store->append(1, later, wire::encode(Entry{1, later}));
    settle();
    EXPECT_FALSE(may_lack_after_restart(1));
}

TEST_F(HighWaterTest, ALossThatIsOnRecordIsNoNewsFromAWitnessThatWasAway) {
    store->confide_in({1});
    append(1);
    settle();
    reopen();
    store->skip_age_to(1000);
    append(1);
    settle();
    reopen();
    EXPECT_EQ(store->age_told_before(1), 1000U);
    EXPECT_EQ(store->age_told_before(2), 1000U);
}

// The power fails as the write is reported, so the mark gets no further.
TEST_F(HighWaterTest, DamageToAWriteThatWasJustReportedDoesNotPassForATornOne) {
    for (int write = 0; write < 3; ++write) {
        append(1, 6000);
        settle();
    }
    const std::array marks{os::read_file(folder().high_water(0)), os::read_file(folder().high_water(1))};
    store.reset();
    for (const std::uint64_t turn : {0U, 1U}) os::replace_file(folder().high_water(turn), marks.at(turn));
    flip(folder().segment(1), 5 * page_bytes);
    EXPECT_TRUE(may_lack_after_restart(1));
    EXPECT_EQ(indexes(1), range(1, 2));
}

TEST_F(HighWaterTest, NeitherFileOfTheMarkTakesARemovedSegmentForALoss) {
    store.reset();
    for (const std::uint64_t damaged : {0U, 1U}) {
        for (const std::uint64_t turn : {0U, 1U}) fs::remove(folder().high_water(turn));
        Completions completions;
        {
            HighWater mark(folder(), false, completions);
            mark.add_segment(1, page_bytes);
            mark.remove_segment(1);
        }
        flip(folder().high_water(damaged), 20);
        HighWater mark(folder(), true, completions);
        mark.settle({});
        EXPECT_EQ(mark.inherited(1), Position{}) << damaged;
    }
}

TEST_F(HighWaterTest, WhatWasCommittedIsRememberedUntilTheShardIsDropped) {
    for (const ShardId shard : {1, 2}) {
        store->note_committed(shard, at(5));
        append(shard);
    }
    settle();
    reopen();
    store->drop(2);
    reopen();
    EXPECT_EQ(read(1).committed, at(5));
    EXPECT_EQ(read(2).committed, Position{});
}

TEST_F(HighWaterTest, AWriteThatIsInFlightWhenItsShardIsDroppedLeavesNoMark) {
    append(1);
    store->flush();
    store->drop(1);
    settle();
    EXPECT_FALSE(read(1).may_lack_entries);
}

TEST_F(HighWaterTest, ATornWriteIsNoLoss) {
    flip(write_three_unmarked_blocks(), 5 * page_bytes);
    EXPECT_FALSE(may_lack_after_restart(1));
    EXPECT_EQ(indexes(1), range(1, 4));
}

TEST_F(HighWaterTest, ALossBeyondTheMarkPutsEveryShardInDoubtUntilALaterTerm) {
    const std::vector<std::function<void(const fs::path&)>> losses{
        [](const fs::path& segment) { fs::resize_file(segment, 4 * page_bytes); },
        [](const fs::path& segment) { fs::remove(segment); },
        [](const fs::path& segment) { flip(segment, 3 * page_bytes); },
        [&](const fs::path& /*segment*/) { fs::remove(folder().high_water(1)); },
        [](const fs::path& segment) { spoil(segment, 5); },
    };
    for (const auto& lose : losses) {
        SCOPED_TRACE(&lose - losses.data());
        lose(write_three_unmarked_blocks());
        EXPECT_TRUE(may_lack_after_restart(1));
        EXPECT_TRUE(may_lack_after_restart(2));
        store->drop(2);
        const Position later{Term{2}, LogIndex{1}};
        appended = store->append(1, later, wire::encode(Entry{1, later}));
        settle();
        EXPECT_FALSE(may_lack_after_restart(1));
        EXPECT_FALSE(read(2).may_lack_entries);
        EXPECT_TRUE(read(3).may_lack_entries);
    }
}

TEST_F(HighWaterTest, ASnapshotThatIsGoneIsOwnedUpTo) {
    save(1, 5, "state");
    settle();
    store.reset();
    fs::remove(snapshot_file(1));
    EXPECT_TRUE(may_lack_after_restart(1));
}

TEST_F(HighWaterTest, EitherFileOfTheMarkMayBeDamaged) {
    write_three_blocks();
    for (const std::uint64_t turn : {0U, 1U}) {
        flip(folder().high_water(turn), 20);
        reopen();
        expect_complete(1);
        store.reset();
    }
}

TEST_F(HighWaterTest, ASectorThatCannotBeReadCostsOnlyItsBlock) {
    save(2, 5, std::string(10'000, 's'));
    const fs::path segment = write_three_blocks();
    spoil(segment, 3);
    reopen();
    EXPECT_EQ(indexes(1), (Indexes{1, 2, 5, 6}));

    spoil(snapshot_file(2), 2, EBADMSG);
    EXPECT_TRUE(may_lack_after_restart(2));
    EXPECT_EQ(read(2).snapshot, "");

    spoil(options.folder / "identity", 0);
    reopen();
    expect_complete(1);
}

TEST_F(HighWaterTest, AnErrorThatIsNotDamageNamesTheFileAndGivesNothingUp) {
    spoil(write_three_blocks(), 3, ENOMEM);
    reopen();
    EXPECT_THAT([&] { read(1); }, testing::ThrowsMessage<std::system_error>(testing::HasSubstr("journal-0000000001")));
    mend_sector();
    reopen();
    expect_complete(1);
}

}  // namespace
}  // namespace tandem::storage
