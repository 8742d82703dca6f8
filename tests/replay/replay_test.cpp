#include "tools/replay/replay.hpp"

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/lsan_interface.h>
#endif

#include <boost/json/parse.hpp>

#include "protocol/transcript.hpp"
#include "runtime/fixture.hpp"
#include "runtime/snapshot/snapshot.hpp"
#include "tools/replay/changes.hpp"
#include "tools/replay/past.hpp"

namespace tandem::rig {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::EndsWith;
using testing::StartsWith;

class Replay : public Story {
protected:
    std::vector<std::string> lines_of(ReplayOptions options, std::optional<Position> committed = {}) {
        return lines_of(rig.shards[0], std::move(options), committed);
    }

    std::vector<std::string> lines_of(const Rig::Shard& shard, ReplayOptions options,
                                      std::optional<Position> committed) {
        const Chain chain{shard.snapshot_position, shard.snapshot, {shard.entries.begin(), shard.entries.end()}};
        lines.clear();
        doubts.clear();
        options.say = [&](std::string_view line) { lines.emplace_back(line); };
        options.warn = [&](std::string_view doubt) { doubts.emplace_back(doubt); };
        replay_chain(first_shard_of(options.process, shard_count), chain, committed.value_or(shard.position),
                     {shard_count, first_version, test_module}, options);
        return lines;
    }

    void log_transcripts() {
        const Rig::Shard& shard = rig.shards[0];
        Buffer pieces;
        for (const auto& [of, told] : shard.transcripts)
            wire::put(pieces, TranscriptPiece{shard.position.index + 1 - of, TranscriptPiece::Part::whole, told});
        Buffer preface;
        wire::put(preface, preface_mark, Preface{1, pieces.view()});
        rig.append(0, preface.view());
    }

    void fail_at(const std::string& process) {
        const std::size_t parks = rig.shards[0].parks.size();
        rig.run(process, {{fail}});
        if (rig.shards[0].parks.size() > parks) rig.log(0, rig.shards[0].parks.back());
    }

    std::vector<std::string> kinds_of_lines() {
        std::vector<std::string> kinds;
        for (const std::string& line : lines_of({.process = a, .json = true}))
            kinds.emplace_back(boost::json::parse(line).at("kind").as_string());
        return kinds;
    }

    std::vector<std::string> lines;
    std::vector<std::string> doubts;
};

TEST_F(Replay, ShowsEachEventOfOneProcessWithItsEffectsAndChanges) {
    rig.run(a, {{add, 1}});
    rig.reload_backup(0);
    rig.run(beside_a, {{add, 50}, {send, 0, a}, {add, 2}, {emit, 1, "open"}, {send, 0, b}});
    rig.run(a, {{exit}});
    log_transcripts();
    EXPECT_THAT(
        lines_of({a}),
        ElementsAre(StartsWith("In the latest snapshot, " + a + R"( is {"total":1,)"),
                    StartsWith("#1 2027-01-15T08:00:00.000000Z entry 4: message from " + beside_a),
                    R"(    emits record 1 {"type":"Report","body":{"number":3,"text":"open"}})",
                    StartsWith("    sends to " + b), "    total: 1 -> 3", AllOf(StartsWith("#2"), HasSubstr("input")),
                    "    exits", "After 2 events, " + a + " is not running"));
}

TEST_F(Replay, EveryJsonLineParses) {
    rig.run(a, {{add, 1}, {reply}, {emit, 1, "\"\n"}, {after, 5}, {send, 0, b}});
    rig.pass(100ms);
    log_transcripts();
    EXPECT_THAT(kinds_of_lines(),
                ElementsAre("begin", "event", "reply", "record", "timer", "change", "change", "event", "send", "end"));
}

TEST_F(Replay, AFaultIsSkippedAsInTheClusterOrRunOnRequest) {
    rig.run(a, {{fail}});
    const Rig::Shard& shard = rig.shards[0];
    rig.log(0, shard.parks.at(0));
    EXPECT_THAT(lines_of({a}), testing::Contains(EndsWith("parks: " + a + " on Script: threw: as asked")));
    EXPECT_THROW(lines_of({.process = a, .run_faults = true}), std::runtime_error);
}

// Only the transcript tells of it. If the handler crashed, running it again would end the command.
TEST_F(Replay, AFailureThatThePrimaryUndidOnTheSpotIsSkippedToo) {
    const Rig::Shard& shard = rig.shards[0];
    rig.run(beside_a, {{fail}});  // The shard is now cautious.
    rig.log(0, shard.parks.at(0));
    whim() = -1;
    rig.run(a, {{add, 1}, {follow_whim, 0, b}});
    whim() = 1;
    log_transcripts();
    EXPECT_THAT(lines_of({a}), testing::Contains(HasSubstr("parks: " + a)));
    EXPECT_THAT(lines_of({a}), testing::Not(testing::Contains(HasSubstr("total: 0 -> 1"))));
}

TEST_F(Replay, ACrashThatThePrimaryUndidIsUndoneAgainWhereNoTranscriptTellsOfIt) {
    Rig old(first_version, oldest_protocol);
    old.run(beside_a, {{fail}});
    old.log(0, old.shards[0].parks.at(0));
    whim() = -1;
    old.run(a, {{add, 1}, {follow_whim, 0, b}});
    whim() = INT32_MIN;  // The rig has no guard, so it is only here that the failure is a crash.
#ifdef __SANITIZE_ADDRESS__
    const __lsan::ScopedDisabler leaks_allowed;  // What a crashed handler held is leaked on purpose.
#endif
    EXPECT_THAT(lines_of(old.shards[0], {a}, {}),
                AllOf(Contains(HasSubstr("is undone")), Contains(HasSubstr("parks: its handler crashed"))));
    EXPECT_THAT(lines.back(), HasSubstr(R"({"total":0,)"));
    whim() = -1;
}

TEST_F(Replay, OnlyTheNamedProcessesLastFailureIsRunOnRequest) {
    for (const std::string& process : {beside_a, a}) {
        fail_at(process);
        rig.ask(request::Resume{process, true, rig.fresh_key()});
        rig.pass(2min);  // The shard is cautious no longer.
    }
    rig.run(a, {{add, 7}});
    fail_at(a);
    log_transcripts();
    EXPECT_THAT([&] { lines_of({.process = a, .run_faults = true}); },
                testing::ThrowsMessage<std::runtime_error>(StartsWith(a + " on")));
    EXPECT_THAT(lines, Contains("    total: 0 -> 7"));
}

TEST_F(Replay, TellsOfAKillAResumeAndASkip) {
    rig.run(a, {{add, 500}});
    fail_at(a);
    rig.ask(request::Resume{a, true, rig.fresh_key()});
    rig.ask(request::Kill{a, rig.fresh_key()});
    log_transcripts();
    std::vector<std::string> kinds = kinds_of_lines();
    std::erase(kinds, "change");
    EXPECT_THAT(kinds, ElementsAre("begin", "event", "park", "resume", "skip", "kill", "end"));
}

TEST_F(Replay, AnEventIsUncertainUntilItAndItsTranscriptAreKnownToBeCommitted) {
    rig.run(a, {{add, 5}});
    log_transcripts();
    const Position before = rig.shards[0].position;
    rig.run(a, {{add, 1000}});
    const Position without_transcript = rig.shards[0].position;
    log_transcripts();
    for (const Position committed : {before, without_transcript}) {
        lines_of({a}, committed);
        EXPECT_THAT(
            std::vector(lines.end() - 4, lines.end()),
            ElementsAre(HasSubstr("UNCERTAIN"), StartsWith("#2"), "    total: 5 -> 1005", HasSubstr("if all that")));
        EXPECT_THAT(doubts, Contains(HasSubstr("was committed")));
        EXPECT_THAT(lines_of({.process = a, .json = true}, committed).back(), HasSubstr(R"("certain":false)"));
    }
    EXPECT_THAT(lines_of({.process = a, .json = true}).back(), HasSubstr(R"("certain":true)"));
}

TEST_F(Replay, ACertainStateIsDatedByCommittedEntriesAlone) {
    rig.run(a, {{add, 5}});
    log_transcripts();
    const Position committed = rig.shards[0].position;
    rig.pass(9s);
    rig.run(beside_a, {{add, 1}});
    for (const std::optional<WallTime> at : {std::optional(rig.now), std::optional<WallTime>()}) {
        EXPECT_THAT(lines_of({.process = a, .json = true, .at = at}, committed).back(),
                    HasSubstr(R"("time":"2027-01-15T08:00:00.000000Z","log_ends":true,"certain":true)"));
    }
}

TEST_F(Replay, ShowsTheReplyThatTheClientGotWhateverTheHandlerNowMakes) {
    rig.run(a, {{reply, 8}});
    log_transcripts();
    // The transcript ends the entry, and the reply's text ends the transcript.
    std::string& entry = rig.shards[0].entries.back();
    entry.replace(entry.size() - 8, 8, "was told");
    EXPECT_THAT(lines_of({a}), AllOf(Contains(HasSubstr("replies")).Times(1), Contains(HasSubstr("was told")),
                                     Contains(HasSubstr("DIFFERS"))));
}

TEST_F(Replay, AStateIsCheckedAgainstTheDigestsThatFollowTheTimeAskedFor) {
    whim() = 1;
    rig.run(a, {{follow_whim, 0, b}});
    const WallTime at = rig.now;
    rig.pass(1s);
    log_transcripts();
    lines_of({.process = a, .at = at});
    EXPECT_THAT(doubts, ElementsAre());
    whim() = 2;
    EXPECT_THAT([&] { lines_of({.process = a, .at = at}); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr("differs from the primary's")));
}

TEST_F(Replay, TheLogBeforeAHoleCountsAsFarAsItWasCommitted) {
    const Rig::Shard& shard = rig.shards[0];
    rig.run(a, {{add, 1}});
    const WallTime wanted = rig.now;
    rig.pass(1s);
    rig.run(a, {{add, 1}});
    const Position committed = shard.position;
    rig.run(a, {{add, 1}});
    storage::Past past{.snapshots = {{{committed.term, LogIndex{}}, 1}}, .committed = {{committed, wanted + 1500ms}}};
    for (const std::string& entry : shard.entries) past.entries += entry;
    rig.pass(1s);
    for (int count = 0; count < 2; ++count) rig.run(a, {{add, 1}});
    past.snapshots[shard.position] = 2;
    const auto time_of = [&](Position /*only*/) { return rig.now; };
    EXPECT_EQ(find_stretch(past, {}, wanted, time_of).value().chain.end, committed);
    EXPECT_EQ(find_stretch(past, {}, wanted + 1400ms, time_of).value().chain.end, committed) << "the shard was quiet";
    EXPECT_EQ(find_stretch(past, {}, wanted + 1600ms, time_of).value().begins, rig.now) << "it lies in the hole";
    const Stretch later = find_stretch(past, wanted, rig.now, time_of).value();
    EXPECT_EQ(stretches_before(later, past, wanted, time_of).at(0).chain.end, committed);
}

TEST_F(Replay, ASnapshotWithNoEntryNextToItReachesBackOnlyToItsOwnTime) {
    rig.run(a, {{add, 1}});
    const WallTime wanted = rig.now;
    rig.pass(1s);
    rig.run(a, {{add, 1}});
    const std::string snapshot = rig.snapshot_of(0, true);
    const storage::Past past{.snapshots = {{rig.shards[0].position, 1}}};
    const auto time_of = [&](Position /*only*/) { return runtime::time_of_snapshot(snapshot); };
    EXPECT_EQ(find_stretch(past, {}, wanted, time_of).value().begins, rig.now);
}

TEST(ReplayFromDisk, SaysWhereToGoIfNoFolderHasTheProcess) {
    EXPECT_THAT([] { replay_from_disk({"/no/such/folder"}, {"w/1"}); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr("tandem inspect w/1")));
}

TEST(Changes, ArePlacedAsDeepAsTheyGo) {
    EXPECT_THAT(
        changes_between(R"({"a":[1,{"b":2},3],"c":null,"d":{"x":1}})", R"({"a":[1,{"b":5}],"c":[],"d":{"y":1}})"),
        ElementsAre(Change{"a[1].b", "2", "5"}, Change{"a[2]", "3", "null"}, Change{"c", "null", "[]"},
                    Change{"d.y", "null", "1"}, Change{"d.x", "1", "null"}));
}

}  // namespace
}  // namespace tandem::rig
