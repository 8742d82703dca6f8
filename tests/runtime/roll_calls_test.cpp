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

TEST_F(RollCalls, ADeadlineFiresWhileAProcessOfAnotherShardAlwaysHasUnsentLetters) {
    rig.run(b, {{spin, 1}});
    rig.run(a, {{deadline, 1}, {emit, 1}});
    rig.pass(500ms);
    EXPECT_THAT(rig.records(a), SizeIs(1));
}

}  // namespace
}  // namespace tandem::rig
