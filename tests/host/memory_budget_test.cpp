#include "host/memory_budget.hpp"

#include <gmock/gmock.h>

namespace tandem {
namespace {

using testing::ElementsAre;
using Needs = std::vector<std::uint64_t>;

TEST(MemoryBudget, AnyNodeMayTakeAllThatIsLeft) {
    EXPECT_THAT(share_memory(1000, Needs{600, 100, 0}), ElementsAre(900, 400, 300));
}

TEST(MemoryBudget, IsSharedByNeedOnceItIsShort) {
    EXPECT_THAT(share_memory(1000, Needs{3000, 1000, 0}), ElementsAre(751, 251, 1));
}

TEST(MemoryBudget, IsDividedAmongTheBoxesOfOneMachineUnlessItIsSet) {
    BoxConfig config{.boxes = {{"b0", "10.0.0.1"}, {"b1", "10.0.0.2"}}};
    const std::uint64_t alone = memory_budget_of(config);
    config.boxes[1].address = config.boxes[0].address;
    EXPECT_EQ(memory_budget_of(config), alone / 2);
    config.memory_bytes = 12345;
    EXPECT_EQ(memory_budget_of(config), 12345);
}

}  // namespace
}  // namespace tandem
