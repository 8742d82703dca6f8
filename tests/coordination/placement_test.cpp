#include <gmock/gmock.h>

#include <map>
#include <ranges>
#include <set>

#include "cluster/health.hpp"
#include "coordination/placed_map.hpp"

namespace tandem {
namespace {

std::size_t count_line_ups(const Map& map) {
    std::set<std::set<BoxId>> line_ups;
    for (const ShardPlan& plan : map.shards) {
        std::set<BoxId> boxes;
        for (const Member& member : plan.members()) boxes.insert(member.box);
        line_ups.insert(boxes);
    }
    return line_ups.size();
}

TEST(Placement, SharesPrimariesAndBackupsEvenly) {
    for (const Health::OfBox& box : health_of(placed_map(25, 4000, 2)).boxes) {
        EXPECT_EQ(box.primaries, 160);
        EXPECT_EQ(box.backups, 480);
    }
    for (const Health::OfBox& box : health_of(placed_map(400, 1600)).boxes) {
        EXPECT_EQ(box.primaries, 4);
        EXPECT_EQ(box.backups, 12);
    }
}

TEST(Placement, GivesEachBoxAShareThatFollowsItsNodes) {
    constexpr std::array<std::uint16_t, 12> nodes{2, 2, 2, 2, 2, 2, 2, 2, 4, 4, 8, 64};
    constexpr std::array<std::size_t, 12> shares{1, 1, 1, 1, 1, 1, 1, 1, 2, 2, 4, 8};  // Eight at most.
    std::vector<Box> boxes = placed_map(nodes.size(), 1).boxes;
    for (std::size_t box = 0; box < nodes.size(); ++box) boxes[box].equipment.nodes = nodes.at(box);
    const Health health = health_of(after_settling(after(first_map(boxes, 2400, 1, "first"), [](Map& /*map*/) {})));
    EXPECT_EQ(health.without_spare, 0);
    const auto copies = [&](std::size_t box) { return health.boxes[box].primaries + health.boxes[box].backups; };
    for (std::size_t box = 0; box < nodes.size(); ++box) {
        EXPECT_EQ(health.boxes[box].primaries, 100 * shares.at(box)) << box;
        // No box holds two copies of a shard, so the largest fall short of their share of those.
        for (std::size_t other = 0; other < box; ++other) {
            EXPECT_TRUE(shares.at(other) == shares.at(box) || copies(other) < copies(box)) << other << " and " << box;
        }
    }
}

TEST(Placement, BoundsTheLineUpsByTheScatterWidth) {
    EXPECT_EQ(count_line_ups(placed_map(25, 4000, 1, 6)), 25);
    EXPECT_THAT(count_line_ups(placed_map(25, 4000, 1, 24)), testing::AllOf(testing::Gt(90), testing::Le(100)));
}

TEST(Placement, SharesADeadBoxsCopiesAmongMany) {
    Map map = after_settling(after_deaths(placed_map(25, 4000), {7}));
    for (const Health::OfBox& box : health_of(map).boxes) EXPECT_LE(box.primaries, 160 + 160 / 4);
    for (int round = 0; round < 400 && health_of(map).without_spare > 0; ++round)
        map = after_settling(after_moves(map, std::chrono::minutes(1)));
    EXPECT_EQ(health_of(map).without_spare, 0);
    for (const Health::OfBox& box : health_of(map).boxes) EXPECT_LE(box.primaries + box.backups, 640 + 640 / 8);
    EXPECT_LE(count_line_ups(map), 4 * 24);
}

TEST(Placement, SpreadsEachShardOverTheZones) {
    for (const BoxId zones : std::to_array<BoxId>({2, 3, 4, 6})) {
        const Map map = placed_map(12, 200, 1, 24, zones);
        for (const ShardPlan& plan : map.shards) {
            std::map<std::string, std::size_t> counts;
            for (const Member& member : plan.members()) ++counts[map.boxes[member.box].zone];
            EXPECT_EQ(counts.size(), std::min<std::size_t>(zones, map.members_per_shard()));
            EXPECT_THAT(counts, testing::Each(testing::Pair(testing::_, testing::Le(2))));
        }
        EXPECT_EQ(health_of(map).can_lose_zone, zones > 2) << zones;
    }
    EXPECT_THAT(health_of(placed_map(12, 200, 1, 24, 2)).advice,
                testing::Contains(testing::HasSubstr("half the boxes")));
}

TEST(Placement, RepairsAfterAZonesLossWithoutWaitingForThatZone) {
    const Map map = after_deaths(placed_map(12, 200, 1, 24, 3), {0, 3, 6, 9});
    for (const ShardPlan& plan : map.shards) {
        EXPECT_EQ(plan.members().size(), copies_per_shard);
        EXPECT_GE(plan.complete_count(), 2);
    }
}

TEST(Placement, FindsManyHomesInStepsAndKeepsTheOldOnesMeanwhile) {
    const Map before = placed_map(400, 4000);
    const Map grown = placed_map(401, 4000);
    const auto is_placed_as = [](const Placement& placement, const Map& map) {
        return std::ranges::all_of(std::views::iota(ShardId{0}, ShardId{4000}),
                                   [&](ShardId shard) { return placement.home(shard) == map.shards[shard].primary(); });
    };
    Placement placement(24);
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
