#include "runtime/consume/parts.hpp"
#include "runtime/consume/sifting.hpp"
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class ConsumerStreams : public Story {
protected:
    answer::Followed follow(std::uint64_t stream) {
        return std::get<answer::Followed>(
            rig.ask(0, request::FollowBacklog{{.consumer = "c", .page_bytes = 1'000'000}, stream}));
    }
    std::vector<RecordNumber> numbers(std::uint64_t stream) {
        std::vector<RecordNumber> found;
        runtime::for_each_kept(follow(stream).page.records, [&](const KeptRecord& record, ByteView /*bytes*/) {
            found.push_back(record.number);
            last = record.position();
        });
        return found;
    }
    std::uint64_t backlog() {
        return std::get<answer::Backlogs>(rig.ask(0, request::ListConsumers{})).backlogs.at(0).records;
    }

    void fill() {
        rig.ask(0, request::PutConsumer{{.name = "c", .quota_bytes = 400}});
        while (is<answer::Saved>(rig.run(a, {{emit, 1}}))) numbers(1);
    }
    void resume_after(StreamPosition stored) { rig.ask(0, request::FollowBacklog{{"c", "", stored}, 1}); }
    bool may_emit(std::string_view process) { return is<answer::Saved>(rig.run(process, {{emit, 1}})); }

    StreamPosition last;
};

TEST_F(ConsumerStreams, AnOpenOneGetsWhatAnotherReaderAcknowledgesAndANewOneDoesNot) {
    rig.ask(0, request::PutConsumer{{"c"}});
    follow(2);
    rig.run(a, {{emit, 1}, {emit, 1}});
    EXPECT_THAT(numbers(1), ElementsAre(1, 2));
    rig.ask(0, request::Acknowledge{"c", "", last});
    rig.run(a, {{emit, 1}});
    restart_from_snapshots();
    EXPECT_EQ(backlog(), 1);
    EXPECT_THAT(numbers(3), ElementsAre(3));
    EXPECT_THAT(numbers(2), ElementsAre(1, 2, 3));
}

TEST_F(ConsumerStreams, OneThatLagsFillsNoQuotaAndLearnsWhatItLost) {
    rig.ask(0, request::PutConsumer{{.name = "c", .quota_bytes = 40}});
    follow(2);
    rig.run(a, {{emit, 1}});
    EXPECT_THAT(numbers(1), ElementsAre(1));
    rig.ask(0, request::Acknowledge{"c", "", last});
    EXPECT_EQ(follow(2).from, last);
    EXPECT_TRUE(is<answer::Saved>(rig.run(a, {})));
}

TEST_F(ConsumerStreams, OneThatOpensPastAFullBacklogGetsARecordToAcknowledge) {
    fill();
    resume_after({last.stamp - 1});
    EXPECT_FALSE(may_emit(a));
    EXPECT_FALSE(may_emit(beside_a));
    resume_after(last);
    restart_from_snapshots();
    EXPECT_TRUE(may_emit(beside_a));
    EXPECT_FALSE(may_emit(name_on(0, 2)));
    EXPECT_TRUE(may_emit(a));
    EXPECT_FALSE(may_emit(a));
}

TEST_F(ConsumerStreams, OneOfAPartGetsThatRecordFromItsOwnProcesses) {
    fill();
    const Point other = point_of(beside_a);
    rig.ask(0, request::FollowPart{{"c", "", last}, {other, other + 1ULL}});
    EXPECT_FALSE(may_emit(a));
    EXPECT_FALSE(may_emit(name_on(0, 2)));
    rig.ask(0, request::FollowPart{{"c", "", last}, {last.point, last.point + 1ULL}});
    EXPECT_TRUE(may_emit(a));
    EXPECT_TRUE(may_emit(beside_a));
}

TEST_F(ConsumerStreams, AQuietPartThatResumesPastItsRecordsHoldsUpNoOther) {
    rig.ask(0, request::PutConsumer{{.name = "c", .quota_bytes = 400}});
    may_emit(beside_a);
    numbers(1);
    const StreamPosition stored = last;
    for (int count = 0; count < 100; ++count) {
        rig.ask(0, request::FollowPart{{"c", "", stored}, {stored.point, stored.point + 1ULL}});
        ASSERT_TRUE(may_emit(a)) << "after " << count;
        const Stamp latest = std::get<answer::Followed>(rig.ask(0, request::FollowBacklog{{"c"}})).page.latest;
        const Point busy = point_of(a);
        rig.ask(0, request::AcknowledgePart{{"c", "", {latest, busy}}, {busy, busy + 1ULL}});
    }
}

TEST_F(ConsumerStreams, AQuietPartThatAloneHasFilledTheQuotaHoldsUpNoOther) {
    fill();
    const Point busy = point_of(beside_a);
    rig.ask(0, request::FollowPart{{"c", "", last}, {last.point, last.point + 1ULL}});
    for (int count = 0; count < 100; ++count) {
        ASSERT_TRUE(may_emit(beside_a)) << "after " << count;
        const Stamp latest = std::get<answer::Followed>(rig.ask(0, request::FollowBacklog{{"c"}})).page.latest;
        rig.ask(0, request::AcknowledgePart{{"c", "", {latest, busy}}, {busy, busy + 1ULL}});
    }
}

TEST_F(ConsumerStreams, AQuietPartThatKeepsResumingDoesNotUndoTheQuota) {
    fill();
    const std::uint64_t at_quota = backlog();
    for (int count = 0; count < 100; ++count) {
        rig.ask(0, request::FollowPart{{"c", "", last}, {last.point, last.point + 1ULL + count}});
        may_emit(beside_a);
    }
    EXPECT_GT(backlog(), at_quota);
    EXPECT_LE(backlog(), 2 * at_quota);
}

TEST_F(ConsumerStreams, AreToldHowFarTheShardHadBeenReadWhenItsClusterParted) {
    rig.ask(0, request::PutConsumer{{"c"}});
    const SharedPast expected{7, follow(1).page.latest};
    for (int term = 0; term < 2; ++term) {
        rig.pass(1s);
        rig.run(a, {{emit, 1}});
        rig.log(0, event::Parted{7});
        restart_from_snapshots();
        EXPECT_EQ(std::get<answer::FollowedWithNotes>(rig.ask(0, request::FollowBacklog{{"c"}})).shared_past, expected);
    }
}

// The primary was cut off, and then logged an input and a reader's question.
struct PartedTail : ConsumerStreams {
    PartedTail() {
        rig.ask(0, request::PutConsumer{{"c"}});
        rig.run(a, {{emit, 1}});
        numbers(1);
        delivered = last;
        rig.ask(0, request::FollowBacklog{{"c", "", delivered, delivered}, 1});
        rig.pass(1s);
        rig.run(a, {{emit, 1}});
        cut_off = rig.now;
        rig.pass(1s);
        numbers(2);
    }
    Stamp shared_through(WallTime first_in_doubt) {
        rig.log(0, event::Parted{7, first_in_doubt});
        return std::get<answer::FollowedWithNotes>(rig.ask(0, request::FollowBacklog{{"c"}})).shared_past.through;
    }

    StreamPosition delivered;
    WallTime cut_off;
};

TEST_F(PartedTail, IsNotSharedWithTheFormerCluster) {
    EXPECT_EQ(shared_through(cut_off), last.stamp - 1);
}

TEST_F(PartedTail, BeginsAfterWhatAStreamHadDeliveredIfARestartHasForgottenTheCommits) {
    EXPECT_EQ(shared_through(cut_off - 1h), delivered.stamp);
}

// The others never had record 2. They served on, their reader passed its stamp, and then they lost their disks.
using RecoveredTail = ConsumerStreams;

TEST_F(RecoveredTail, ReachesAReaderThatWentOnWithoutIt) {
    rig.ask(0, request::PutConsumer{{"c"}});
    rig.run(a, {{emit, 1}});
    ASSERT_THAT(numbers(1), ElementsAre(1));
    rig.pass(1s);
    rig.run(a, {{emit, 1}});
    rig.pass(1s);
    const StreamPosition stored{static_cast<Stamp>(rig.now.time_since_epoch().count())};
    rig.pass(1s);
    rig.log(0, event::Forked{});
    const answer::Any resumed = rig.ask(0, request::FollowBacklog{{"c", "", stored, {}, 0, 1'000'000}, 2});
    EXPECT_FALSE(std::get<answer::Followed>(resumed).page.records.empty());
}

TEST(Sifting, LeavesOfManyBlocksJustTheRecordsThatNoPartHasAcknowledged) {
    Spill spill({.file = std::make_shared<HeapSpillFile>(), .page_bytes = 64});
    runtime::Consumer consumer;
    std::vector<RecordNumber> expected;
    for (RecordNumber number = 1; number <= 1000; ++number) {
        const bool is_unread = number % 7 == 1;
        consumer.backlog.append({spill}, {wire::Fixed64{number}, is_unread ? "w/unread" : "w/busy", number});
        if (is_unread || number > 998) expected.push_back(number);
    }
    AcknowledgedParts parts;
    const Point busy = point_of("w/busy");
    runtime::acknowledge_part(parts, {busy, busy + 1ULL}, StreamPosition::last_at(998));
    for (std::uint64_t entry = 1; entry <= 300; ++entry) sift_backlog({spill, LogIndex{entry}}, consumer, parts);

    Buffer page;
    consumer.backlog.read({}, SIZE_MAX, page);
    std::vector<RecordNumber> found;
    runtime::for_each_kept(page.view(),
                           [&](const KeptRecord& record, ByteView /*bytes*/) { found.push_back(record.number); });
    EXPECT_EQ(found, expected);
    EXPECT_EQ(consumer.backlog.records(), expected.size());
    EXPECT_EQ(consumer.backlog.bytes(), page.size());
}

TEST_F(ConsumerStreams, OneOfTheWholeThatLagsLearnsThatAPartsRecordsHaveGone) {
    rig.ask(0, request::PutConsumer{{.name = "c", .quota_bytes = 400}});
    may_emit(beside_a);
    numbers(2);
    const request::FollowBacklog read_on{{"c", "", last, last}, 2};
    rig.ask(0, read_on);
    fill();
    rig.ask(0, request::AcknowledgePart{{"c", "", last}, {last.point, last.point + 1ULL}});
    EXPECT_EQ(std::get<answer::Followed>(rig.ask(0, read_on)).from, last);
    EXPECT_EQ(backlog(), 1);
}

TEST_F(ConsumerStreams, OneThatKeepsResumingAndNeverAcknowledgesDoesNotUndoTheQuota) {
    fill();
    const std::uint64_t at_quota = backlog();
    for (int count = 1; count <= 20; ++count) {
        resume_after(last);
        may_emit(name_on(0, count));
        numbers(1);
    }
    EXPECT_EQ(backlog(), at_quota + 8);
}

TEST_F(ConsumerStreams, OneWhoseLeaseRanOutLearnsWhatAPartHasAcknowledged) {
    rig.ask(0, request::PutConsumer{{"c"}});
    rig.run(a, {{emit, 1}});
    numbers(1);
    const StreamPosition delivered = last;
    rig.run(a, {{emit, 1}});
    numbers(1);
    rig.serve(100s);
    rig.ask(0, request::AcknowledgePart{{"c", "", last}, {last.point, last.point + 1ULL}});
    const answer::Any resumed = rig.ask(0, request::FollowBacklog{{"c", "", delivered, delivered}, 1});
    EXPECT_EQ(std::get<answer::Followed>(resumed).from, last);
}

TEST_F(ConsumerStreams, AConsumerThatIsMadeAgainHasAnotherBirth) {
    rig.ask(0, request::PutConsumer{{"c"}});
    const Stamp first = follow(1).birth;
    rig.pass(100ms);
    rig.ask(0, request::PutConsumer{{"c"}});
    EXPECT_EQ(follow(1).birth, first);
    rig.ask(0, request::DeleteConsumer{"c"});
    rig.ask(0, request::PutConsumer{{"c"}});
    EXPECT_NE(follow(1).birth, first);
}

TEST_F(ConsumerStreams, APrefixStreamOutlastsAStepOfTheClockButNotItsReader) {
    rig.ask(0, request::PutConsumer{{.name = "c", .is_transient = true}});
    rig.jump(32s);
    EXPECT_TRUE(is<answer::Backlog>(rig.ask(0, request::ReadBacklog{"c"})));
    rig.serve(100s);
    EXPECT_TRUE(is<answer::NotFound>(rig.ask(0, request::ReadBacklog{"c"})));
}

}  // namespace
}  // namespace tandem::rig
