#include "replication/seating.hpp"

#include <gmock/gmock.h>

#include <set>

#include "cluster/placement/placement.hpp"
#include "cluster/tuning.hpp"

namespace tandem {
namespace {

TEST(Seating, EveryNodeGetsItsShareAndPrimariesKeepTogether) {
    Map map{.boxes = std::vector<Box>(5, {.incarnation = 1, .state = BoxState::up}),
            .shards = std::vector<ShardPlan>(120)};
    Placement placement(ClusterTuning{}.scatter_width);
    ASSERT_TRUE(placement.follow(map));

    std::vector<std::size_t> loads(12);
    std::set<NodeId> leading;
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
        std::vector<BoxId> members;
        placement.walk(shard, [&](BoxId box) {
            members.push_back(box);
            return members.size() < map.executing_per_shard();
        });
        if (std::ranges::count(members, 0) == 0) continue;
        map.shards[shard].home = members.front();
        const NodeId node = choose_node(map, 0, shard, loads, loads.size());
        ++loads[node];
        if (members.front() == 0) leading.insert(node);
    }
    EXPECT_THAT(loads, testing::Each(6));
    EXPECT_THAT(leading, testing::ElementsAre(0, 1, 2, 3));
}

TEST(Seating, PrimariesTakeNoMoreNodesThanTheirShareOfTheCores) {
    Map map{.boxes = std::vector<Box>(5, {.incarnation = 1, .state = BoxState::up}),
            .shards = std::vector<ShardPlan>(30)};
    std::vector<std::size_t> loads(22);
    for (ShardId shard = 0; shard < 30; ++shard) {
        map.shards[shard].home = shard % 3;
        ++loads[choose_node(map, 0, shard, loads, 8)];
    }
    EXPECT_THAT(std::vector(loads.begin(), loads.begin() + 2), testing::Each(5));
    EXPECT_THAT(std::vector(loads.begin() + 2, loads.end()), testing::Each(1));
}

TEST(Seating, CopiesBeyondTheFairShareGoToTheEmptiestNodes) {
    const Map map{.boxes = std::vector<Box>(5, {.incarnation = 1, .state = BoxState::up}),
                  .shards = std::vector<ShardPlan>(5)};
    const std::vector<std::size_t> loads{2, 1, 2};
    for (ShardId shard = 0; shard < 5; ++shard) EXPECT_EQ(choose_node(map, 0, shard, loads, loads.size()), 1);
}

}  // namespace
}  // namespace tandem
