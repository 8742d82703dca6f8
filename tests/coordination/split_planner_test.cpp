#include "cluster/placement/split_planner.hpp"

#include <gmock/gmock.h>

#include "coordination/placed_map.hpp"

namespace tandem {
namespace {

using testing::ElementsAre;

Map after_planning(const Map& map) {
    Draft draft(map);
    plan_splits(draft);
    return draft.map();
}

Map with_sound_standbys(const Map& map) {
    return after_settling(after_petitions(after_planning(map), {}));
}

Split wish_for_a_split(Map& map, ShardId shard) {
    const auto at = static_cast<Point>(map.layout().range_of(shard).from + 1000);
    map.shards[shard].wish = SplitWish{0, at};
    return {shard, at};
}

// Logs may have the first choice although a blackout has lost the map that made it.
TEST(SplitPlanner, EveryMapThatHasAStandbyLeadsToTheSameSplit) {
    Map map = placed_map(5, 5);
    map.shards_wanted = 6;
    const Map survivor = with_sound_standbys(map);
    Map lost = survivor;
    wish_for_a_split(lost, 3);
    lost = after_planning(lost);
    ASSERT_EQ(lost.splits.size(), 1);
    EXPECT_EQ(after_planning(refounded(survivor)).splits, lost.splits);
    EXPECT_TRUE(lost.shards[3].wish) << "it is served in the next round";
}

TEST(SplitPlanner, AShardThatHasAskedGoesFirst) {
    Map map = placed_map(5, 5);
    map.shards_wanted = 6;
    const Split wished = wish_for_a_split(map, 3);
    map = after_planning(with_sound_standbys(map));
    EXPECT_THAT(map.splits, ElementsAre(wished));
    for (const ShardPlan& plan : map.shards) EXPECT_FALSE(plan.wish);
}

TEST(SplitPlanner, AChildHasItsParentsBoxesAndLane) {
    Map map = placed_map(12, 6, 4);
    const Split wished = wish_for_a_split(map, 3);
    map = with_sound_standbys(map);
    EXPECT_EQ(map.shards[6].members(), map.shards[3].members());
    EXPECT_EQ(map.lane_of(6), map.lane_of(3));
    EXPECT_THAT(after_planning(map).splits, ElementsAre(wished));
}

// That box may have the only copy of the parent, whose other copies cannot be repaired until the child has saved.
TEST(SplitPlanner, AChildThatIsNotWholeIsGivenItsParentsMembersWithoutWaitingForAMove) {
    Map map = placed_map(12, 6);
    wish_for_a_split(map, 3);
    map = after_planning(with_sound_standbys(map));
    const BoxId missing = map.shards[6].members().back().box;
    map.shards[6].line_ups.back().members.pop_back();
    EXPECT_NE(after_petitions(map, {}).shards[6].find(missing), nullptr);
}

TEST(SplitPlanner, AStandbyFromAnEarlierVersionIsGivenARangeToo) {
    Map map = placed_map(5, 5);
    const Split wished = wish_for_a_split(map, 3);
    map = with_sound_standbys(map);
    map.shards.back().wish.reset();
    EXPECT_THAT(after_planning(map).splits, ElementsAre(wished));
}

}  // namespace
}  // namespace tandem
