// Where a shard leaves each branch of history, and what a recovery does with records that may not have been committed.
#include "protocol/plain_ids.hpp"
#include "runtime/consume/backlog.hpp"
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class ShardBranches : public Story {
protected:
    ShardBranches() {
        enter({BranchId{1}});
        rig.ask(0, request::PutConsumer{{"c"}});
    }

    void enter(Branch branch) {
        listed.push_back(branch);
        rig.log(0, event::Branches{listed});
    }
    void recover() {
        rig.pass(1s);
        rig.fail_over();
        enter({BranchId{listed.size() + 1}, 0, /*follows_loss=*/true});
        rig.log(0, event::Forked{});
    }
    void emit_committed(std::int64_t records = 1) {
        rig.run(a, {{emit, records}});
        rig.pass(1s);
        rig.log(0, event::CommittedBefore{rig.now});
        rig.pass(1s);
    }
    LoggedBranches logged() { return std::get<answer::Branches>(rig.ask(0, request::ListBranches{})).branches; }
    std::vector<KeptRecord> kept_after(StreamPosition after = {}) {
        const answer::Any answer = rig.ask(0, request::ReadBacklog{"c", "", after, {}, 0, 10'000'000});
        std::vector<KeptRecord> records;
        runtime::for_each_kept(std::get<answer::Backlog>(answer).records,
                               [&](const KeptRecord& record, ByteView /*bytes*/) { records.push_back(record); });
        return records;
    }
    std::vector<EraStart> listed_eras() { return std::get<answer::Subscribed>(rig.ask(request::Subscribe{a, 0})).eras; }
    [[nodiscard]] Stamp stamp_now() const { return stamp_like(0, rig.now); }

    std::vector<Branch> listed;
};

TEST_F(ShardBranches, EndAtTheirLastEntryAndThoseThatWereMissedEndThereToo) {
    rig.run(a, {{emit, 1}});
    const WallTime last_entry = rig.now;
    rig.jump(1h);
    listed.push_back({BranchId{2}});
    enter({BranchId{3}});
    rig.log(0, event::Branches{{listed[0]}});  // By a primary whose map is behind.
    restart_from_snapshots();
    const LoggedBranches branches = logged();
    ASSERT_THAT(branches, SizeIs(3));
    EXPECT_EQ(branches[0].ended, last_entry);
    EXPECT_EQ(branches[0].shared_through, static_cast<Stamp>(kept_after().at(0).stamp));
    EXPECT_EQ(branches[0].next_after, stamp_now());
    EXPECT_FALSE(branches[1].has_entries());
    EXPECT_EQ(branches[1].shared_through, branches[0].shared_through);
}

TEST_F(ShardBranches, ARecoveryMovesOnlyWhatIsNotKnownToBeCommitted) {
    emit_committed(30);
    const StreamPosition committed = kept_after().back().position();
    rig.run(a, {{emit, 30}});
    rig.pass(1s);
    const Stamp passed_elsewhere = stamp_now();
    recover();
    restart_from_snapshots();
    const std::vector<KeptRecord> all = kept_after();
    ASSERT_THAT(all, SizeIs(60));
    EXPECT_EQ(all[29].position(), committed);
    for (const KeptRecord& record : all) {
        ASSERT_EQ(record.is_perhaps_repeated, record.number > 30);
        ASSERT_EQ(record.id_offset != 0, record.number > 30);
    }
    EXPECT_THAT(kept_after({passed_elsewhere}), SizeIs(30));
    EXPECT_LT(logged()[0].shared_through, passed_elsewhere - 900'000);
}

TEST_F(ShardBranches, ARecordThatAStreamHadDeliveredIsBeyondDoubt) {
    rig.run(a, {{emit, 2}});
    const StreamPosition delivered = kept_after().at(0).position();
    rig.ask(0, request::FollowBacklog{{"c", "", delivered, delivered}, 1});
    recover();
    const std::vector<KeptRecord> all = kept_after();
    EXPECT_FALSE(all.at(0).is_perhaps_repeated);
    EXPECT_TRUE(all.at(1).is_perhaps_repeated);
}

// Otherwise their acknowledgements would hide it.
TEST_F(ShardBranches, AMovedTailFollowsTheStampsOfShardsWhoseClocksAreAhead) {
    emit_committed();
    rig.run(a, {{emit, 1}});
    recover();
    const Stamp ahead = stamp_like(0, rig.now + 1h);
    rig.ask(0, request::ReadBacklog{.consumer = "c", .latest = ahead, .page_bytes = 1});
    EXPECT_THAT(kept_after(), SizeIs(2));
    EXPECT_THAT(kept_after({ahead}), ElementsAre(testing::Field(&KeptRecord::number, 2)));
}

TEST_F(ShardBranches, ARecoveryLeavesACommittedOutputAsItWas) {
    emit_committed(2);
    recover();
    EXPECT_TRUE(PlainIds(listed_eras()).find(2, 2).is_own);
}

TEST_F(ShardBranches, ADoubtedOutputSetsAReaderBackOnceAndNoFurtherThanItsEra) {
    emit_committed(2);
    rig.fail_over();
    emit_committed(2);
    rig.run(a, {{emit, 1}});
    recover();
    const PlainIds ids(listed_eras());
    EXPECT_EQ(ids.find(5, 5).number, 2);
    EXPECT_TRUE(ids.find(ids.id_of(5), 5).is_own);
    EXPECT_THAT(rig.records(a), SizeIs(5));
}

TEST_F(ShardBranches, AStartFromCopiesDoubtsNothing) {
    rig.run(a, {{emit, 1}});
    rig.fail_over();
    rig.log(0, event::IdsAbove{});
    rig.run(a, {{emit, 1}});
    EXPECT_TRUE(PlainIds(listed_eras()).find(1, 2).is_own);
    EXPECT_FALSE(kept_after().at(0).is_perhaps_repeated);
    EXPECT_TRUE(has_id_offset(kept_after().at(1).id_offset));
}

TEST_F(ShardBranches, RecordsThatWaitGetPlainIdsAboveTheOperatorsWordOnce) {
    constexpr IdOffset above = 8'000'000'000'000'000;
    rig.run(a, {{emit, 1}});
    const StreamPosition position = kept_after().at(0).position();
    rig.log(0, event::IdsAbove{above}, /*times_in_entry=*/2);
    rig.run(a, {{emit, 1}});
    const std::vector<KeptRecord> all = kept_after();
    EXPECT_EQ(all.at(0).position(), position);
    EXPECT_TRUE(all.at(0).is_perhaps_repeated);
    EXPECT_GT(all.at(0).id_offset, above);
    EXPECT_EQ(all.at(1).id_offset, all.at(0).id_offset);
    EXPECT_EQ(PlainIds(listed_eras()).id_of(2), all.at(1).id_offset + 2);
}

TEST_F(ShardBranches, APositionRisesOnlyInTheTimelineInWhichItWasRead) {
    const auto raise = [&](BranchId timeline) {
        const request::RaiseOwnPosition raising{{{producer_id("p"), 0, 10}, 0, "p"}, 0, owner_id("t"), timeline};
        return std::get<answer::ProducersPosition>(rig.ask(0, raising)).through;
    };
    recover();                                            // It undoes the producer's first ten inputs.
    rig.ask(0, request::ReadPosition{producer_id("p")});  // By a monitor.
    EXPECT_EQ(raise(listed.front().id), 0U);
    EXPECT_EQ(raise(listed.back().id), 10U);
}

TEST(Backlogs, AreRewrittenFromAnyRecordOfAnyBlock) {
    Spill spill({.file = std::make_shared<HeapSpillFile>(), .page_bytes = 64});
    for (Stamp after = 0; after <= 100; ++after) {
        runtime::Backlog backlog;
        for (RecordNumber number = 1; number <= 100; ++number)
            backlog.append({spill}, {wire::Fixed64{number}, "w/1", number});
        backlog.rewrite_after({spill}, StreamPosition::last_at(after), [](KeptRecord& record) {
            record = {wire::Fixed64{1000 + record.number}, record.process, record.number, {}, 7, true};
        });
        Buffer page;
        backlog.read({}, SIZE_MAX, page);
        RecordNumber expected = 0;
        runtime::for_each_kept(page.view(), [&](const KeptRecord& record, ByteView /*bytes*/) {
            EXPECT_EQ(record.number, ++expected);
            EXPECT_EQ(record.is_perhaps_repeated, expected > after);
        });
        EXPECT_EQ(expected, 100);
        EXPECT_EQ(backlog.records(), 100);
        EXPECT_EQ(backlog.bytes(), page.size());
    }
}

}  // namespace
}  // namespace tandem::rig
