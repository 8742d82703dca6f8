// A new primary runs its log by what the uncommitted tail says. If it is deposed, the next one may log otherwise.
#include "replication/log/replica.hpp"

#include <gtest/gtest.h>

#include "replication/stepped_shard.hpp"

namespace tandem::stepped {
namespace {

constexpr Position first{Term{1}, LogIndex{1}};

std::string transcript_of_first() {
    const std::string piece = wire::encode(TranscriptPiece{1, TranscriptPiece::Part::whole, "an overrun"});
    return wire::encode(preface_mark) + wire::encode(Preface{1, piece});
}

std::string park_in_first() {
    Buffer events;
    wire::put_frame<event::Any>(events, event::Park{{first.index, 0}, "it threw"});
    return std::string(events.view());
}

// Its first entry is committed. The second, which says how the first is to run, is not.
struct NewPrimary : testing::TestWithParam<std::string> {
    NewPrimary() {
        append(first, "");
        append({first.term, first.index + 1}, GetParam());
        replica.commit_through(first.index);
    }

    static LaneContext& with_map(LaneContext& lane) {
        Map map;
        map.boxes.assign(1, {.state = BoxState::up});
        map.shards.resize(1);
        open_epoch(map.shards[0], {Member{0}}, {});
        lane.map = std::make_shared<const Map>(map);
        return lane;
    }
    void append(Position position, ByteView events) {
        const Entry entry{.position = position, .previous_term = replica.log().last_position().term, .events = events};
        replica.append(entry, wire::encode(entry));
    }
    void run_log() {
        replica.execute_ahead(true);
        replica.on(from_node::Executed{.index = replica.log().last()});
    }

    Box box{0};
    LaneContext lane{{0, 0}, box, box, Tuning{}};
    Replica replica{with_map(lane), 0, 0, false};
};

TEST_P(NewPrimary, GivesAChildNoHalfUntilWhatShapedItIsCommitted) {
    run_log();
    replica.on(from_node::Divided{0, replica.load_generation(), 1, first});
    EXPECT_FALSE(replica.has_settled_half());
    replica.commit_through(replica.log().last());
    EXPECT_TRUE(replica.has_settled_half());
}

// The node may replace the half before the order reaches it, and the child's copy would then be taken for damaged.
TEST_P(NewPrimary, GivesAChildNoHalfOnceTheLogHasTheNextSplit) {
    Buffer split;
    wire::put_frame<event::Any>(split, event::SplitInPlace{.child = 2});
    append({first.term, first.index + 2}, split.view());
    run_log();
    replica.commit_through(replica.log().last());
    replica.on(from_node::Divided{0, replica.load_generation(), 1, first});
    EXPECT_FALSE(replica.has_settled_half());
}

TEST_P(NewPrimary, OfAChildSavesAgainIfItsOnlySnapshotHasGone) {
    Buffer inherit;
    wire::put_frame<event::Any>(inherit, event::Inherit{first});
    append({first.term, first.index + 2}, inherit.view());
    replica.commit_through(replica.log().last());
    replica.save_agreed({replica.log().last_position(), box.shelf().shelve("state")});
    replica.on_snapshot_saved(replica.log().last_position());
    replica.reload(work::LoadCause::node_restarted);
    replica.on_read(lane.last_ticket, {});
    EXPECT_TRUE(replica.saved().wanted());
}

TEST_P(NewPrimary, HandsOutNoCheckpointUntilWhatShapedItIsCommitted) {
    ASSERT_TRUE(replica.request_checkpoint(first.index, {}));
    run_log();
    ASSERT_EQ(lane.lent_bins.size(), 1);
    const Shelved state = box.bins.write(lane.lent_bins.begin()->first, [](Buffer& bytes) { bytes.append("state"); });
    replica.on(from_node::Snapshot{0, replica.load_generation(), first, state});
    EXPECT_FALSE(replica.has_snapshot_ready());
    replica.commit_through(replica.log().last());
    EXPECT_TRUE(replica.has_snapshot_ready());
}

// It could lead again before it is loaded. To log the second entry's transcript would be to call the first's empty.
TEST_P(NewPrimary, ThatLosesATranscriptWhichItFollowedLogsNoneOfThoseThatItMadeAfterIt) {
    const LogIndex second = first.index + 1;
    replica.cut_after(first.index);
    append({first.term, second}, "");
    const std::string piece = wire::encode(TranscriptPiece{2, TranscriptPiece::Part::whole, "a record"});
    append({first.term, second + 1}, wire::encode(preface_mark) + wire::encode(Preface{2, piece}));
    replica.execute_ahead(true);
    replica.on(from_node::Executed{.index = second, .transcripts = wire::encode(Transcript{second, "another"})});
    replica.execute_ahead(false);
    replica.cut_after(second);
    replica.transcripts().begin_logging();
    EXPECT_FALSE(replica.transcripts().has_unlogged());
}

INSTANTIATE_TEST_SUITE_P(Uncommitted, NewPrimary, testing::Values(transcript_of_first(), park_in_first()),
                         [](const auto& tail) { return tail.index == 0 ? "Transcript" : "Park"; });

}  // namespace
}  // namespace tandem::stepped
