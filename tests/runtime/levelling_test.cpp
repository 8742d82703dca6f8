// After the upgrade, copies compare all that they hold, however much that is.
#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class AfterTheUpgrade : public Story {
protected:
    AfterTheUpgrade() : Story(oldest_protocol) {
        constexpr int processes = 1000;
        for (int nth = 0; nth < processes; ++nth) rig.run(last = name_on(0, nth), {});
    }

    void upgrade() {
        rig.pass(1s);
        ASSERT_THAT(rig.divergences, IsEmpty());
        rig.log(0, event::UseProtocol{newest_protocol});
    }

    std::string last;
};

TEST_F(AfterTheUpgrade, LevellingFindsNothingInCopiesThatAreAlikeThoughOneIsLoadedHalfWay) {
    upgrade();
    rig.reload_backup(0);
    for (int round = 0; round < 10; ++round) {
        rig.run(last, {{add, 1}});
        rig.pass(1s);
    }
}

class UnlikeAfterTheUpgrade : public AfterTheUpgrade {
protected:
    void TearDown() override {}
};

// A burst of inputs makes many entries, and each would wait for the disk.
TEST_F(UnlikeAfterTheUpgrade, LevellingGoesNoFasterForABurstOfEntries) {
    for (int event = 0; event < 20; ++event) rig.run(last, {});
    rig.run(last, {{keep_unsteady}});
    rig.run(a, {});
    upgrade();
    for (int input = 0; input < 100; ++input) rig.run(a, {});
    rig.pass(200ms);
    EXPECT_THAT(rig.divergences, IsEmpty()) << "it has reached the last process already";
    rig.pass(10s);
    EXPECT_THAT(rig.divergences, testing::Not(IsEmpty()));
}

TEST_F(UnlikeAfterTheUpgrade, LevellingFindsADifferenceInTheLastProcessOfAnIdleShard) {
    for (int event = 0; event < 20; ++event) rig.run(last, {});  // It is then seldom audited.
    rig.run(last, {{keep_unsteady}});
    rig.run(a, {});
    upgrade();
    rig.pass(10s);
    EXPECT_THAT(rig.divergences, testing::Contains(HasSubstr("an earlier release")));
}

}  // namespace
}  // namespace tandem::rig
