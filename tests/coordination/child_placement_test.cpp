// Where a split's child lies until it is whole.
#include <gtest/gtest.h>

#include "coordination/placed_map.hpp"

namespace tandem {
namespace {

// After a blackout a split goes ahead though its parent is not sound.
TEST(ChildPlacement, AChildComesToTheOnlyCompleteCopyOfAParentWithAFourthMember) {
    Map map = first_map(std::vector<Box>(5, {.state = BoxState::up}), 2, 1, "");
    for (std::size_t box = 0; box < map.boxes.size(); ++box) map.boxes[box].name = fmt::format("b{}", box);
    map.spares = 0;
    map.splits = {{0, Point{1} << 31U}};
    map.later.since_9.children = {{.parent = 0}};
    const Epoch epoch{1};
    map.shards[0] = {
        .epoch = epoch, .line_ups = {{epoch, {{0}, {1}, {2}, {3, true, true}}}}, .led = term_of(epoch, 1, 3)};
    map.shards[1] = {.epoch = epoch,
                     .line_ups = {{epoch, {{0, true, true}, {1, true, true}, {2, true, true}}}},
                     .led = term_of(epoch, 1, 0),
                     .birth = Birth::awaited};
    map = after(
        map, [](Map& /*unchanged*/) {}, {}, 24, Duration{});
    EXPECT_NE(map.shards[1].find(3), nullptr);
}

}  // namespace
}  // namespace tandem
