// A handler that is not deterministic ran once and its sends left. Whatever it does on a replay, the messages of the
// other processes of its shard arrive exactly once.
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

constexpr std::int64_t first_whim = 3;
constexpr std::int64_t throws = -1;

// The parameter is the whim on replay.
class UnfaithfulReplay : public Story, public testing::WithParamInterface<std::int64_t> {
protected:
    UnfaithfulReplay() {
        whim() = first_whim;
        rig.drops_notes = true;  // A primary that dies may not have logged its last digests.
    }

    void replay() {
        whim() = GetParam();
        rig.restart(0);
        EXPECT_EQ(rig.summary(fickle).parked.has_value(), GetParam() == throws);
        rig.stopped.clear();
        rig.pass(200ms);
    }

    const std::string& fickle = beside_a;
    const std::string beside_b = name_on(1, 1);
};

TEST_P(UnfaithfulReplay, SparesMessagesThatHadArrivedAndThoseToCome) {
    rig.run(fickle, {{follow_whim, 0, beside_b}});
    rig.run(a, {{send_each, 5, b}, {add, 1}});
    replay();
    rig.run(a, {{send_each, 5, b}, {add, 100}});
    EXPECT_EQ(rig.state(b).total, 505);
}

TEST_P(UnfaithfulReplay, SparesMessagesThatWereOnTheirWay) {
    rig.run(fickle, {{follow_whim, 0, beside_b}});
    rig.run(a, {{send_each, 5, b}, {add, 1}});
    rig.stopped = {1};
    rig.run(a, {{send_each, 5, b}, {add, 100}});
    rig.pass(100ms);
    replay();
    EXPECT_EQ(rig.state(b).total, 505);
}

TEST_P(UnfaithfulReplay, SparesTimersThatFiredInTheSameTick) {
    for (const std::int64_t delay : {10, 11}) rig.run(fickle, {{after, delay}, {follow_whim, 0, beside_b}});
    for (const std::string& to : {b, c}) rig.run(a, {{after, 20}, {send_each, 5, to}, {add, 1}});
    rig.stopped = {2};
    rig.jump(20ms);
    rig.tick(0);
    replay();
    EXPECT_EQ(rig.state(b).total, 5);
    EXPECT_EQ(rig.state(c).total, 5);
}

TEST_P(UnfaithfulReplay, SparesAnEntryThatFilledSeveralParcels) {
    rig.run(fickle, {{after, 10}, {follow_whim, 0, beside_b}});
    rig.run(a, {{after, 20}, {send_each, 12, b}, {add, 1, std::string(262'100, 'x')}});
    rig.jump(20ms);
    rig.tick(0);
    replay();
    EXPECT_EQ(rig.state(b).total, 12);
}

TEST_P(UnfaithfulReplay, LeavesOthersTheRandomNumbersThatTheyDrew) {
    rig.run(fickle, {{after, 10}, {follow_whim, 0, beside_b}});
    rig.run(a, {{after, 20}, {send_random, 0, b}});
    rig.pass(20ms);
    replay();
    EXPECT_THAT(rig.records(b), ElementsAre(Report{rig.state(a).total, ""}));
}

INSTANTIATE_TEST_SUITE_P(ItThrowsOrSendsFewerOrMore, UnfaithfulReplay, testing::Values(throws, 0, 2, 4, 50'000));

}  // namespace
}  // namespace tandem::rig
