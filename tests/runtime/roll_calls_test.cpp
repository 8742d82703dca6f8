#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

using RollCalls = Story;

TEST_F(RollCalls, ADeadlineWaitsForTheUnsentLettersOfANeighbour) {
    constexpr std::int64_t bids = 12'000;
    rig.run(beside_a, {{send_each, bids, a}, {add, 1, std::string(1000, 'x')}});
    rig.run(a, {{deadline, 1}, {emit, 1}});
    rig.jump(1ms);
    for (int tick = 0; tick < 2; ++tick) rig.tick(0);  // The first was planned before the deadline was set.
    // The last letters are on their way through the log while the deadline's process has nothing else to do.
    rig.stopped = {0};
    rig.work_off();
    EXPECT_LT(rig.state(a).total, bids);
    EXPECT_THAT(rig.records(a), IsEmpty());
    rig.stopped.clear();
    rig.pass(200ms);
    EXPECT_THAT(rig.records(a), ElementsAre(Report{bids, ""}));
}

TEST_F(RollCalls, AGroupsLongJobHoldsUpOnlyItsOwnDeadlines) {
    constexpr std::int64_t pieces = 20'000;
    const std::string worker = "w/{job}worker";
    const ShardId shard = first_shard_of(worker, shard_count);
    const std::vector<std::string> others{name_on(shard), name_on((shard + 1) % shard_count)};
    rig.run("w/{job}boss", {{send_each, pieces, "w/{job}other"}, {add, 1}});
    rig.run("w/{job}boss", {{send, 0, worker}, {add, 1}});
    rig.run(worker, {{deadline, 1}, {emit, 1}});
    for (const std::string& other : others) rig.run(other, {{deadline, 1}, {emit, 1}});
    rig.pass(500ms);
    for (const std::string& other : others) EXPECT_THAT(rig.records(other), SizeIs(1));
    EXPECT_THAT(rig.records(worker), IsEmpty());
    restart_from_snapshots();
    rig.work_off();
    rig.pass(200ms);
    EXPECT_THAT(rig.records(worker), ElementsAre(Report{1, ""}));
}

TEST_F(RollCalls, ADeadlineWaitsForALetterBehindAnotherGroupsLongJob) {
    rig.run(b, {{send_each, 20'000, b}, {add, 1}});
    rig.run(b, {{send, 0, a}, {add, 1}});
    rig.run(a, {{deadline, 1}, {emit, 1}});
    rig.pass(200ms);
    restart_from_snapshots();
    rig.work_off();
    rig.pass(200ms);
    EXPECT_THAT(rig.records(a), ElementsAre(Report{1, ""}));
}

TEST_F(RollCalls, ADeadlineFiresWhileItsOwnGroupAlwaysHasUnsentLetters) {
    rig.run("w/{job}spinner", {{spin, 1}});
    rig.run("w/{job}waiter", {{deadline, 1}, {emit, 1}});
    rig.pass(1s);
    EXPECT_THAT(rig.records("w/{job}waiter"), SizeIs(1));
}

TEST_F(RollCalls, ADeadlineFiresWhileAProcessOfAnotherShardAlwaysHasUnsentLetters) {
    rig.run(b, {{spin, 1}});
    rig.run(a, {{deadline, 1}, {emit, 1}});
    rig.pass(500ms);
    EXPECT_THAT(rig.records(a), SizeIs(1));
}

}  // namespace
}  // namespace tandem::rig
