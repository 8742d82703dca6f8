// Where exactly-once delivery ends for the neighbours of a handler that is not deterministic: it reaches a bound that
// they share, in one run and not in the other. Each story pins the damage, so that it neither grows nor is forgotten,
// and shows that the channel is exact again afterwards. journal/send-numbers.md says why they stay open.
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

enum class Reached : std::uint8_t { at_first, on_replay };

class SharedBound : public Story, public testing::WithParamInterface<Reached> {
protected:
    SharedBound() { rig.drops_notes = true; }

    void reach_with(std::int64_t reaching) {
        reaching_ = reaching;
        whim() = GetParam() == Reached::at_first ? reaching : 0;
    }
    void replay() {
        whim() = reaching_ - whim();
        rig.restart(0);
        rig.stopped.clear();
    }
    void tick_and_send_another() {
        rig.jump(20ms);
        rig.tick(0);
        rig.run(a, {{send, 0, b}, {add, 1}});
    }

    void expect_one_lost_or_repeated(std::int64_t sent) {
        rig.pass(1s);
        const std::int64_t arrived = GetParam() == Reached::at_first ? sent - 1 : sent + 1;
        EXPECT_EQ(rig.state(b).total, arrived);
        rig.run(a, {{send_each, 5, b}, {add, 100}});
        EXPECT_EQ(rig.state(b).total, arrived + 500);
    }

    const std::string& fickle = beside_a;
    const std::string beside_b = name_on(1, 1);
    const std::string over_half_a_parcel = std::string(600'000, 'x');

private:
    std::int64_t reaching_ = 0;
};

TEST_P(SharedBound, TheBudgetForTimers) {
    reach_with(1024);
    rig.run(fickle, {{after_whim, 10}});
    rig.run(a, {{after, 20}, {send, 0, b}, {add, 1}});
    tick_and_send_another();
    replay();
    expect_one_lost_or_repeated(2);
}

TEST_P(SharedBound, TheBudgetForLettersWithinTheShard) {
    reach_with(2048);
    rig.run(fickle, {{after, 10}, {send_whim, 0, fickle}});
    rig.run(a, {{after, 20}, {send, 0, a}, {send, 0, b}, {add, 1}});
    tick_and_send_another();
    replay();
    expect_one_lost_or_repeated(2);
}

TEST_P(SharedBound, TheSizeOfAParcel) {
    reach_with(1);
    rig.run(fickle, {{after, 10}, {send_whim, 0, beside_b}, {add, 0, over_half_a_parcel}});
    rig.run(a, {{after, 20}, {send_each, 2, b}, {add, 1, over_half_a_parcel}});
    rig.stopped = {1};
    rig.jump(20ms);
    rig.tick(0);
    rig.leak_one_parcel();
    replay();
    expect_one_lost_or_repeated(2);
}

TEST_P(SharedBound, TheNumbersOfAnEntry) {
    reach_with(60);
    rig.run(fickle, {{send_whim, 0, beside_b}, {add, 0, over_half_a_parcel}});
    if (GetParam() == Reached::at_first) replay();
    rig.run(a, {{send, 0, b}, {add, 1}});
    if (GetParam() == Reached::on_replay) replay();
    rig.run(b, {});
    expect_one_lost_or_repeated(1);
}

INSTANTIATE_TEST_SUITE_P(AtFirstOrOnReplay, SharedBound, testing::Values(Reached::at_first, Reached::on_replay));

}  // namespace
}  // namespace tandem::rig
