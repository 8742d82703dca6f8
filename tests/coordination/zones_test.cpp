// The placement of five members among zones.
#include <gmock/gmock.h>

#include <map>
#include <set>

#include "base/box_ids.hpp"
#include "cluster/coordinator/changes.hpp"
#include "coordination/placed_map.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

// Each letter is a box's zone. A capital is a box that has been removed from it.
Map placed_in(std::string_view zones, std::uint32_t shards) {
    std::vector<Box> boxes = placed_map(static_cast<BoxId>(zones.size()), 1).boxes;
    Map map = first_map(boxes, shards, 1, "first");
    for (const BoxId box : box_ids(boxes.size())) {
        map.boxes[box].zone = static_cast<char>(std::tolower(zones[box]));
        if (std::isupper(zones[box]) != 0) map.boxes[box].state = BoxState::removed;
    }
    map.spares = 2;
    return after_settling(after(map, [](Map& /*unchanged*/) {}));
}

constexpr std::string_view three_zones_of_eight = "aaaaaaaabbbbbbbbcccccccc";

// By box, how often it is among a shard's first so many members.
std::vector<int> places_held(const Map& map, std::size_t first) {
    std::vector<int> counts(map.boxes.size());
    for (const ShardPlan& plan : map.shards) {
        for (const Member& member : std::span(plan.members()).first(first)) ++counts[member.box];
    }
    return counts;
}

std::size_t percent_of_copies_moved(const Map& before, const Map& later) {
    std::size_t moved = 0;
    for (ShardId shard = 0; shard < before.shards.size(); ++shard) {
        for (const Member& member : later.shards[shard].members())
            moved += before.shards[shard].find(member.box) == nullptr ? 1 : 0;
    }
    return 100 * moved / (most_members * before.shards.size());
}

TEST(ThreeZones, HoldTwoTwoAndOneWithAnExecutingMemberInEach) {
    for (const std::string_view zones : {"aabbc", "abcabc", "aaaabbbbc", "aaaaabbbcc", "aAabbBbcCc"}) {
        const Map map = placed_in(zones, 120);
        for (const ShardPlan& plan : map.shards) {
            std::string held;
            for (const Member& member : plan.members()) held += map.boxes[member.box].zone;
            ASSERT_EQ(held.size(), 5) << zones;
            EXPECT_THAT(held.substr(0, 3), testing::UnorderedElementsAre('a', 'b', 'c')) << zones;
            EXPECT_NE(held[3], held[4]) << zones;
        }
    }
}

TEST(ThreeZones, KeepTheirMembersThroughAnUpgrade) {
    for (const Protocol founded_with : {oldest_protocol, protocol_of_0_7}) {
        Map map = placed_in("aaabbbccc", 36);
        map.protocol = founded_with;
        for (Box& box : map.boxes) box.equipment.protocol = newest_protocol;
        const auto orders = [&] {
            Placement placement(24);
            while (!placement.follow(map)) {
            }
            std::vector<BoxId> boxes;
            for (ShardId shard = 0; shard < map.shard_count(); ++shard) {
                placement.walk(shard, [&](BoxId box) {
                    boxes.push_back(box);
                    return true;
                });
            }
            return boxes;
        };
        const std::vector<BoxId> before = orders();
        ASSERT_EQ(apply_change(map, change::Upgrade{}), std::nullopt);
        ASSERT_EQ(map.protocol, newest_protocol);
        EXPECT_EQ(orders(), before) << founded_with;
    }
}

TEST(ThreeZones, GiveEveryBoxTheSameShareAlsoOfALostZonesPrimaries) {
    const Map map = placed_in(three_zones_of_eight, 24 * 32);
    EXPECT_THAT(places_held(map, 3), testing::Each(3 * 32));
    EXPECT_THAT(places_held(map, 5), testing::Each(5 * 32));
    EXPECT_THAT(places_held(after_deaths(map, {0, 1, 2, 3, 4, 5, 6, 7}), 1), testing::Each(testing::AnyOf(0, 48)));
    EXPECT_THAT(places_held(after_deaths(map, {9}), 1), testing::Each(testing::Le(32 + 8)));
}

TEST(ThreeZones, ShareOutWhatAShorterZoneMustHold) {
    const Map map = placed_in(three_zones_of_eight.substr(1), 23 * 64);
    EXPECT_THAT(places_held(map, 3), testing::Each(testing::Le(23 * 64 / 7 * 11 / 10)));
}

TEST(ThreeZones, MoveFewCopiesWhenBoxesAreAddedOrReplaced) {
    const std::string zones(three_zones_of_eight);
    const Map map = placed_in(zones, 960);
    EXPECT_LE(percent_of_copies_moved(map, placed_in(zones + "a", 960)), 20);
    EXPECT_LE(percent_of_copies_moved(map, placed_in(zones + "abc", 960)), 35);
    EXPECT_LE(percent_of_copies_moved(map, placed_in("A" + zones.substr(1) + "a", 960)), 20);
}

TEST(ThreeZones, TakeBackAllThatALostZoneKeptOnItsDisks) {
    const Map whole = placed_in("abcabcabc", 36);
    Map map = after_settling(after_deaths(whole, {0, 3, 6}));
    for (int round = 0; round < 50; ++round) map = after_settling(after_moves(map, 1min));
    for (const BoxId box : {0, 3, 6}) map = after_moves(after_settling(after_restart(map, box)), 0s);
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
        for (const Member& member : whole.shards[shard].members()) {
            const Member* const again = map.shards[shard].find(member.box);
            EXPECT_TRUE(again != nullptr && again->has_held) << shard;
        }
    }
}

}  // namespace
}  // namespace tandem
