// What a client has read stands, even if a handler would leave another state when it is run again.
#include "runtime/fixture.hpp"
#include "support/known_bug.hpp"

namespace tandem::rig {
namespace {

class ShownStates : public Story {
protected:
    void TearDown() override {}  // The copies do differ.

    std::int64_t change_of_a_shown_state_in_a_blackout() {
        rig.run(a, {{keep_unsteady}});
        const std::int64_t shown = rig.state(a).total;
        rig.run(a, {{add, 1000}});
        rig.restart(0);
        return rig.state(a).total - (shown + 1000);
    }
};

TEST_F(ShownStates, OutlastABlackoutAndTheDifferenceIsStillFound) {
    for (int event = 0; event < 20; ++event) rig.run(a, {});
    EXPECT_EQ(change_of_a_shown_state_in_a_blackout(), 0);
    rig.pass(1s);
    EXPECT_THAT(rig.divergences, testing::Contains(testing::HasSubstr(a)));
}

TEST_F(ShownStates, AreLoggedOnceWhileTheyDoNotChange) {
    rig.run(a, {{grow, 10'000}});
    for (int read = 0; read < 10; ++read) rig.state(a);
    std::size_t logged = 0;
    for (const auto& [index, transcript] : rig.shards[0].transcripts) logged += transcript.size();
    EXPECT_THAT(logged, testing::AllOf(testing::Gt(10'000), testing::Lt(20'000)));
}

using KnownBugUnsteadyHandlers = ShownStates;

TEST_F(KnownBugUnsteadyHandlers, ALargeStateThatWasReadOutlastsABlackout) {
    rig.run(a, {{grow, 5'000'000}});
    KNOWN_BUG(EXPECT_EQ(change_of_a_shown_state_in_a_blackout(), 0));
}

// A transcript has no sends.
TEST_F(KnownBugUnsteadyHandlers, AMessageAgreesWithTheRecordOfItsEvent) {
    rig.run(b, {});
    rig.stopped.insert(first_shard_of(b, shard_count));
    whim() = 1;
    rig.run(a, {{emit, 1}, {send_whim, 0, b}, {add, 1}});
    whim() = 2;
    rig.shards[0].undelivered.clear();
    rig.shards[0].last_sent_to.clear();
    rig.restart(0);
    rig.stopped.clear();
    rig.pass(1s);
    KNOWN_BUG(EXPECT_EQ(rig.state(b).total, 1));
}

}  // namespace
}  // namespace tandem::rig
