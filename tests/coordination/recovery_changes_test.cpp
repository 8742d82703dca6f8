// What the map keeps for a recovery, and what a recovery makes of the map.
#include <gmock/gmock.h>

#include "cluster/coordinator/changes.hpp"
#include "cluster/map/map_codec.hpp"

namespace tandem {
namespace {

// Its one shard is whole on the first three.
Map map_of_serving_boxes(std::size_t count) {
    std::vector<Box> boxes(count, {.state = BoxState::up});
    for (std::size_t box = 0; box < count; ++box) boxes[box].name = "b" + std::to_string(box);
    Map map = first_map(boxes, 1, 1, "");
    map.shards[0].line_ups = {{Epoch{}, {{0, true, true}, {1, true, true}, {2, true, true}}}};
    return map;
}

Map recovered_without(Map map, std::vector<std::string> gone) {
    EXPECT_EQ(apply_change(map, change::Recover{std::move(gone)}), std::nullopt);
    return map;
}

TEST(RecoveryChanges, NamingAMajorityMakesAClusterThatSharesNoMapWithTheFormerOne) {
    const Map former = map_of_serving_boxes(7);
    Map map = recovered_without(former, {"b3", "b4", "b5", "b6"});
    EXPECT_NE(map.latest_origin(), former.latest_origin());
    EXPECT_TRUE(map.is_set_back(0));
    EXPECT_TRUE(map.is_foreign_to(3, &former));
    EXPECT_FALSE(map.is_foreign_to(0, &former));
    EXPECT_TRUE(former.is_foreign_to(0, &map));
    EXPECT_NE(apply_change(map, change::Release{0}), std::nullopt);
    EXPECT_TRUE(map.is_held());
    EXPECT_EQ(apply_change(map, change::Release{1}), std::nullopt);
    EXPECT_FALSE(map.is_held());
}

TEST(RecoveryChanges, NamingAMajorityPartsFromItInAnOperatorsEtcdToo) {
    Map former = map_of_serving_boxes(5);
    former.site_etcd = true;
    EXPECT_TRUE(recovered_without(former, {"b0", "b1", "b2"}).is_foreign_to(0, &former));
}

// The origin names the new cluster's keys in an operator's etcd, where both may be in use.
TEST(RecoveryChanges, TwoClustersThatPartFromOneMajorityHaveDifferentOrigins) {
    const Map former = map_of_serving_boxes(5);
    Map later = former;
    later.boxes[3].incarnation = 7;
    const auto origin_after = [](const Map& map) { return recovered_without(map, {"b0", "b1", "b2"}).latest_origin(); };
    EXPECT_NE(origin_after(former), origin_after(later));
    EXPECT_NE(origin_after(former), origin_after(refounded(former)));
}

TEST(RecoveryChanges, NamingHalfMakesNoNewClusterThoughABoxIsNamedTwice) {
    EXPECT_EQ(recovered_without(map_of_serving_boxes(6), {"b3", "b4", "b5", "b5"}).parting(), Parting{});
}

TEST(RecoveryChanges, ErasuresAreRememberedWhileABoxIsAwayUpToALimit) {
    Map map = map_of_serving_boxes(4);
    map.shards[0].former = {3};
    for (int erasure = 0; erasure < 4096; ++erasure) ASSERT_EQ(apply_change(map, change::PurgeProcess{}), std::nullopt);
    EXPECT_THAT(apply_change(map, change::PurgeProcess{}),
                testing::Optional(testing::HasSubstr("boxes that are away")));
    map.shards[0].former.clear();
    EXPECT_EQ(apply_change(map, change::PurgeProcess{}), std::nullopt);
    EXPECT_EQ(map.later.since_9.erased.size(), 256);
}

TEST(Upgrades, LeaveTheNumberOfSparesAlone) {
    const auto spares_after = [](Protocol from, std::uint8_t spares) {
        Map map = map_of_serving_boxes(5);
        map.protocol = from;
        map.spares = spares;
        for (Box& box : map.boxes) box.equipment.protocol = newest_protocol;
        EXPECT_EQ(apply_change(map, change::Upgrade{}), std::nullopt);
        return map.spares;
    };
    EXPECT_EQ(spares_after(oldest_protocol, 1), 1);
}

}  // namespace
}  // namespace tandem
