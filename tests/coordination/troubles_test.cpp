#include "cluster/liveness/troubles.hpp"

#include <gmock/gmock.h>

#include "support/known_bug.hpp"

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

TEST(Troubles, ACutLinkToABoxThatIsDownShowsWhichEndIsAtFault) {
    const Map map{.boxes = std::vector<Box>(3)};
    const std::vector<Trouble> troubles{{0, 1, 1100ms}, {1, 0, 1000ms}};
    for (const BoxId end : {BoxId{0}, BoxId{1}})
        EXPECT_EQ(likelier_culprit(troubles[0], troubles, map, std::vector{end}), end);
}

// What a simulated coordinator knew (journal/bugs/sick-boxes-and-long-waits.md). No number of a box may decide it.
TEST(KnownBugLossyBox, IsBlamedThoughItsOwnReportIsOld) {
    const Map map{.boxes = std::vector<Box>(5)};
    for (const auto& [sound, lossy] : {std::pair<BoxId, BoxId>{2, 4}, {4, 2}}) {
        const std::vector<Trouble> troubles{
            {sound, lossy, 1006ms},
            {.waiting = 0, .awaited = lossy, .length = 101ms, .may_blame_waiter = false},
            {sound, 3, 101ms},
            {3, sound, 101ms},
            {.waiting = 3, .awaited = 1, .length = 101ms, .may_blame_waiter = false},
            {lossy, sound, 104ms},
            {lossy, sound, 169ms}};
        KNOWN_BUG(EXPECT_EQ(likelier_culprit(troubles[0], troubles, map), lossy));
    }
}

}  // namespace
}  // namespace tandem
