#include "replication/seating.hpp"

#include <gmock/gmock.h>

#include <set>

namespace tandem {
namespace {

TEST(Seating, EveryNodeGetsItsShareAndPrimariesKeepTogether) {
    Map map{.boxes = std::vector<Box>(5, {.incarnation = 1, .state = BoxState::up}),
            .shards = std::vector<ShardPlan>(120)};
    Placement placement(ClusterTuning{}.scatter_width);
    ASSERT_TRUE(placement.follow(map));

    Seating seating;
    std::vector<std::size_t> loads(12);
    std::set<NodeId> leading;
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
        std::vector<BoxId> members;
        placement.walk(shard, [&](BoxId box) {
            members.push_back(box);
            return members.size() < copies_per_shard;
        });
        if (std::ranges::count(members, 0) == 0) continue;
        const NodeId node = seating.choose(map, 0, shard, loads);
        ++loads[node];
        if (members.front() == 0) leading.insert(node);
    }
    EXPECT_THAT(loads, testing::Each(6));
    EXPECT_THAT(leading, testing::ElementsAre(0, 1, 2, 3));
}

TEST(Seating, CopiesBeyondTheFairShareGoToTheEmptiestNodes) {
    const Map map{.boxes = std::vector<Box>(5, {.incarnation = 1, .state = BoxState::up}),
                  .shards = std::vector<ShardPlan>(5)};
    const std::vector<std::size_t> loads{2, 1, 2};
    for (ShardId shard = 0; shard < 5; ++shard) EXPECT_EQ(Seating().choose(map, 0, shard, loads), 1);
}

}  // namespace
}  // namespace tandem
