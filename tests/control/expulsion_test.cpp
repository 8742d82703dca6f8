#include "control/expulsion.hpp"

#include <gmock/gmock.h>

namespace tandem {
namespace {

TEST(ExpulsionTest, ABoxThatServedOnWithoutTheOthersSaysSinceWhen) {
    const WallTime cut_off_at(std::chrono::hours(1));
    const Map own{.boxes = {{.state = BoxState::up, .enlisted = true}, {.since = cut_off_at, .enlisted = true}}};
    const Map recovered{.boxes = {{.state = BoxState::removed}, {.state = BoxState::up, .enlisted = true}}};
    Expulsions expulsions(0);
    expulsions.on_map(own, recovered);
    EXPECT_TRUE(expulsions.is_expelled());
    EXPECT_THAT(expulsions.ran_apart(), testing::ElementsAre(testing::Pair(0, cut_off_at)));
}

}  // namespace
}  // namespace tandem
