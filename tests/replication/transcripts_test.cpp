#include "replication/log/transcripts.hpp"

#include <gtest/gtest.h>

namespace tandem {
namespace {

// A primary's transcripts, and the entries that it logs them in.
struct Transcribing {
    void run(std::uint64_t index, ByteView lines) {
        own.on_executed(LogIndex{index}, wire::encode(Transcript{LogIndex{index}, lines}));
    }

    void log(std::size_t most_bytes, std::size_t most_entries = SIZE_MAX) {
        while (own.has_unlogged() && entries.size() < most_entries) {
            Buffer events;
            own.put_preface(last = last + 1, most_bytes, events);
            entries.push_back({.position = {Term{1}, last}, .events = prefaces.emplace_back(events.view())});
            own.read(entries.back());
        }
    }

    LogIndex last{10};
    Transcripts own;
    std::deque<std::string> prefaces;
    std::vector<Entry> entries;
};

TEST(LoggedTranscripts, AHugeOneIsNotCopiedInOneTurn) {
    Transcribing primary;
    const auto frame = std::make_shared<Buffer>();
    wire::put(*frame, Transcript{LogIndex{1}, std::string(5'000'000, 'r')});
    primary.own.on_executed(LogIndex{1}, frame->view(), frame);
    EXPECT_EQ(frame.use_count(), 2);
    primary.log(1'000'000);
    primary.own.commit_through(primary.last);
    EXPECT_TRUE(primary.own.settle());
    EXPECT_EQ(frame.use_count(), 1);
}

TEST(LoggedTranscripts, AreSettledOnlyOnceTheyAreCommittedEvenIfEmpty) {
    Transcribing primary;
    primary.run(1, "");
    primary.run(2, "record");
    primary.log(100);
    EXPECT_TRUE(primary.own.settle());
    EXPECT_EQ(primary.own.settled_through(), LogIndex{0});

    primary.own.commit_through(primary.last);
    EXPECT_TRUE(primary.own.settle());
    EXPECT_GT(primary.own.settled_through(), primary.last);
}

TEST(LoggedTranscripts, ASuccessorThatRanAheadOfThemLogsNoneUntilItHasBeenCompared) {
    for (const std::string_view made : {"record", "another"}) {
        Transcribing primary;
        primary.run(1, "record");
        primary.log(100);

        Transcribing successor;
        successor.own.on_fed_without_transcript(LogIndex{1});
        successor.own.read(primary.entries.back());
        successor.own.begin_logging();
        successor.run(1, made);
        successor.run(2, "what follows from that");
        EXPECT_FALSE(successor.own.has_unlogged() || successor.own.has_unlogged_lines());

        successor.own.commit_through(primary.last);
        EXPECT_EQ(successor.own.settle(), made == "record");
        EXPECT_EQ(successor.own.has_unlogged(), made == "record");
    }
}

TEST(LoggedTranscripts, LongOnesArriveWholeThroughSmallEntries) {
    const std::string lines = std::string(95, 'x') + "end";
    Transcribing primary;
    primary.run(1, "short");
    primary.run(2, lines);
    primary.run(3, "");
    primary.run(4, lines);
    primary.log(10);
    Transcripts backup;
    for (const Entry& entry : primary.entries) {
        EXPECT_LT(entry.events.size(), 30);
        backup.read(entry);
    }
    Buffer scratch;
    EXPECT_EQ(backup.logged_through(), LogIndex{4});
    EXPECT_EQ(backup.logged(LogIndex{1}, scratch), "short");
    EXPECT_EQ(backup.logged(LogIndex{2}, scratch), lines);
    EXPECT_EQ(backup.logged(LogIndex{3}, scratch), "");
    EXPECT_EQ(backup.logged(LogIndex{4}, scratch), lines);
}

TEST(LoggedTranscripts, ThePiecesOfOneThatItsTermLeftUnfinishedDoNotCount) {
    for (const std::string& of_successor : {std::string(), std::string("new"), std::string(25, 'n')}) {
        Transcribing first;
        first.run(1, std::string(50, 'o'));
        first.log(10);
        Transcribing second;
        for (const Entry& entry : first.entries) second.own.read(entry);
        second.own.cut_after(second.last = first.entries[1].position.index);
        second.run(1, of_successor);
        second.log(10);

        Buffer scratch;
        EXPECT_EQ(second.own.logged(LogIndex{1}, scratch), of_successor);
        second.own.commit_through(second.last);
        EXPECT_TRUE(second.own.settle());
    }
}

TEST(LoggedTranscripts, APrimaryThatLeadsAgainLogsAnUnfinishedOneFromItsStart) {
    const std::string lines(50, 'o');
    Transcribing first;
    first.run(1, lines);
    first.log(10, 2);
    EXPECT_EQ(first.own.unlogged_bytes(), 30);
    Transcribing second;
    second.last = first.last;
    second.run(1, std::string(50, 'n'));
    second.log(10, 1);
    first.own.read(second.entries.front());
    first.last = second.last;

    first.own.begin_logging();
    first.log(10);
    Buffer scratch;
    EXPECT_EQ(first.own.logged(LogIndex{1}, scratch), lines);
    EXPECT_EQ(first.own.unlogged_bytes(), 0);
}

TEST(LoggedTranscripts, ASuccessorGoesOnFromPiecesOnlyIfAllAreTheStartOfItsOwn) {
    const std::string lines(50, 'o');
    for (const auto& [own, entries] : {std::pair(lines, 2U), {'n' + lines.substr(1), 5U}, {lines.substr(20), 1U}}) {
        Transcribing first;
        first.run(1, lines);
        first.log(10, 3);
        Transcribing second;
        for (const Entry& entry : first.entries) second.own.read(entry);
        second.last = first.last;
        second.own.begin_logging();
        second.run(1, own);
        second.log(10);

        Buffer scratch;
        EXPECT_EQ(second.entries.size(), entries);
        EXPECT_EQ(second.own.logged(LogIndex{1}, scratch), own);
    }
}

TEST(LoggedTranscripts, ThoseOfEntriesThatWereCutAreNeverLogged) {
    Transcribing former_primary;
    former_primary.run(5, "of an abandoned branch");
    former_primary.own.cut_after(LogIndex{4});
    EXPECT_FALSE(former_primary.own.has_unlogged());
    EXPECT_FALSE(former_primary.own.has_unlogged_lines());
}

TEST(LoggedTranscripts, ACopyThatRanAheadAndMadeOtherLinesIsFound) {
    for (const auto& [logged, made] : {std::pair("a", "b"), {"a", ""}, {"", "b"}}) {
        Transcribing primary;
        Transcribing backup;
        primary.run(1, logged);
        backup.run(1, made);
        primary.log(100);
        backup.own.read(primary.entries.front());
        EXPECT_TRUE(backup.own.settle());
        backup.own.commit_through(primary.last);
        EXPECT_FALSE(backup.own.settle());
    }
}

}  // namespace
}  // namespace tandem
