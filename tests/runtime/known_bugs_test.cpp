// Each of these asserts what should hold, and fails. journal/bugs has their stories.
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class KnownBugRuntime : public Story {
protected:
    void TearDown() override {}  // The copies may differ, and only the test's own assertion is to fail.
};

TEST_F(KnownBugRuntime, AShortBurstOfVerySlowMessagesIsPaced) {
    const Instant before = handler_clock();
    rig.run(b, {{send_each, 250, a}, {toil, 50'000}});
    EXPECT_LT(handler_clock() - before, 5s);
}

TEST_F(KnownBugRuntime, ASlowBurstToAProcessThatIsBusyWithQuickMessagesIsPaced) {
    rig.run(b, {{send_each, 1000, a}});
    rig.work_off();
    const Instant before = handler_clock();
    rig.run(b, {{send_each, 1000, a}, {toil, 10'000}});
    EXPECT_LT(handler_clock() - before, 5s);
}

}  // namespace
}  // namespace tandem::rig
