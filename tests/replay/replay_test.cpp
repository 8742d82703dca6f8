#include "tools/replay/replay.hpp"

#include <boost/json/parse.hpp>

#include "protocol/transcript.hpp"
#include "runtime/fixture.hpp"
#include "runtime/snapshot/snapshot.hpp"
#include "tools/replay/changes.hpp"
#include "tools/replay/past.hpp"

namespace tandem::rig {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::StartsWith;

class Replay : public Story {
protected:
    std::vector<std::string> lines_of(ReplayOptions options) {
        const Rig::Shard& shard = rig.shards[0];
        const Chain chain{shard.snapshot_position, shard.snapshot, {shard.entries.begin(), shard.entries.end()}};
        std::vector<std::string> lines;
        options.say = [&](std::string_view line) { lines.emplace_back(line); };
        replay_chain(first_shard_of(options.process, shard_count), chain, {shard_count, first_version, test_module},
                     options);
        return lines;
    }
};

TEST_F(Replay, ShowsEachEventOfOneProcessWithItsEffectsAndChanges) {
    rig.run(a, {{add, 1}});
    rig.reload_backup(0);
    rig.run(beside_a, {{add, 50}, {send, 0, a}, {add, 2}, {emit, 1, "open"}, {send, 0, b}});
    rig.run(a, {{exit}});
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
    std::vector<std::string> kinds;
    for (const std::string& line : lines_of({.process = a, .json = true})) {
        kinds.emplace_back(boost::json::parse(line).at("kind").as_string());
    }
    EXPECT_THAT(kinds,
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
    Buffer pieces;
    for (const auto& [of, lines] : shard.transcripts)
        wire::put(pieces, TranscriptPiece{shard.position.index + 1 - of, TranscriptPiece::Part::whole, lines});
    Buffer preface;
    wire::put(preface, preface_mark, Preface{1, pieces.view()});
    rig.append(0, preface.view());
    EXPECT_THAT(lines_of({a}), testing::Contains(HasSubstr("parks: " + a)));
    EXPECT_THAT(lines_of({a}), testing::Not(testing::Contains(HasSubstr("total: 0 -> 1"))));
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
