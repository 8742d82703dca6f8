#include <gmock/gmock.h>

#include <ranges>
#include <set>

#include "cluster/health.hpp"
#include "coordination/placed_map.hpp"

namespace tandem {
namespace {

std::size_t count_triples(const Map& map) {
    std::set<std::set<BoxId>> triples;
    for (const ShardPlan& plan : map.shards)
        triples.insert({plan.members[0].box, plan.members[1].box, plan.members[2].box});
    return triples.size();
}

TEST(Placement, SharesPrimariesAndBackupsEvenly) {
    for (const Health::OfBox& box : health_of(placed_map(25, 4000, 2)).boxes) {
        EXPECT_EQ(box.primaries, 160);
        EXPECT_EQ(box.backups, 320);
    }
    for (const Health::OfBox& box : health_of(placed_map(400, 1600)).boxes) {
        EXPECT_EQ(box.primaries, 4);
        EXPECT_EQ(box.backups, 8);
    }
}

TEST(Placement, BoundsTheTriplesByTheScatterWidth) {
    EXPECT_EQ(count_triples(placed_map(25, 4000, 1, 4)), 25);
    EXPECT_THAT(count_triples(placed_map(25, 4000, 1, 16)), testing::AllOf(testing::Gt(90), testing::Le(100)));
}

TEST(Placement, SharesADeadBoxsWorkAmongMany) {
    const Map map = after_deaths(placed_map(25, 4000), {7});
    std::vector<std::size_t> copies(25);
    for (const ShardPlan& plan : map.shards) {
        for (const Member& member : plan.members) copies[member.box] += member.complete ? 0 : 1;
    }
    EXPECT_LE(std::ranges::max(copies), 480 / 8);
    EXPECT_LE(count_triples(map), 4 * 24);
    for (const Health::OfBox& box : health_of(map).boxes) EXPECT_LE(box.primaries, 160 + 160 / 4);
}

TEST(Placement, FindsManyHomesInStepsAndKeepsTheOldOnesMeanwhile) {
    const Map before = placed_map(400, 4000);
    const Map grown = placed_map(401, 4000);
    const auto is_placed_as = [](const Placement& placement, const Map& map) {
        return std::ranges::all_of(std::views::iota(ShardId{0}, ShardId{4000}),
                                   [&](ShardId shard) { return placement.home(shard) == map.shards[shard].primary(); });
    };
    Placement placement(16);
    int steps = 1;
    while (!placement.follow(before)) ++steps;
    EXPECT_GT(steps, 4);
    while (!placement.follow(grown)) EXPECT_TRUE(is_placed_as(placement, before));
    EXPECT_TRUE(is_placed_as(placement, grown));
}

TEST(Placement, ANewBoxChangesFewHomes) {
    const Map before = placed_map(25, 4000);
    const Map grown = placed_map(26, 4000);
    std::size_t moved = 0;
    for (ShardId shard = 0; shard < 4000; ++shard)
        moved += before.shards[shard].primary() != grown.shards[shard].primary() ? 1 : 0;
    EXPECT_LT(moved, 4000 / 6);
}

}  // namespace
}  // namespace tandem
