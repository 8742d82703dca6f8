#include "cluster/liveness/troubles.hpp"

#include <gmock/gmock.h>

namespace tandem {
namespace {

using namespace std::chrono_literals;

TEST(Troubles, TwoBoxesExplainAllTheirStallsThoughASoundOneHasAsManyPartners) {
    const std::vector<Trouble> troubles{{0, 1, 900ms}, {0, 2, 900ms}, {3, 1, 800ms}, {4, 2, 800ms}, {5, 5, 200ms}};
    EXPECT_EQ(longest_unexplained(troubles, 0), 900ms);
    EXPECT_EQ(longest_unexplained(troubles, 1), 800ms);
    EXPECT_EQ(longest_unexplained(troubles, 2), 200ms);
    EXPECT_EQ(longest_unexplained(troubles, 3), 0ms);
}

TEST(Troubles, ABoxIsBlamedForAwaitingTwoOthersOnlyIfTheyAreAlive) {
    const Map map{.boxes = std::vector<Box>(3)};
    std::vector<Trouble> troubles{{0, 1, 900ms}, {0, 2, 900ms}};
    EXPECT_EQ(likelier_culprit(troubles[0], troubles, map), 0);
    for (Trouble& trouble : troubles) trouble.may_blame_waiter = false;
    EXPECT_EQ(likelier_culprit(troubles[0], troubles, map), 1);
}

TEST(Troubles, AShorterStallWithAThirdBoxShowsWhichEndIsAtFault) {
    const Map map{.boxes = std::vector<Box>(3)};
    const std::vector<Trouble> troubles{{0, 1, 1100ms}, {0, 2, 200ms}};
    EXPECT_EQ(likelier_culprit(troubles[0], troubles, map), 0);
}

}  // namespace
}  // namespace tandem
