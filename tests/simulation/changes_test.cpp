// An operator's change that was confirmed is as safe as an acknowledged input.
#include "base/box_ids.hpp"
#include "cluster/map/map_codec.hpp"
#include "simulation/story.hpp"

namespace tandem::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Optional;

const change::AddToken add_token{{.name = "console", .hash = "0123"}};

void black_out(Story& story, const std::vector<BoxId>& wiped) {
    Cluster& cluster = story.cluster;
    const std::uint32_t founding = cluster.map().founding;
    for (const BoxId box : box_ids(cluster.box_count())) cluster.power_off(box);
    for (const BoxId box : wiped) cluster.machine(box).disk = {};
    for (const BoxId box : box_ids(cluster.box_count())) cluster.start(box);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.map().founding > founding; }));
}

TEST(ConfirmedChange, SurvivesABlackoutAtOnceAndTheLossOfAnyTwoDisks) {
    for (BoxId one = 0; one < 5; ++one) {
        for (BoxId other = 0; other < one; ++other) {
            Options options = with_boxes(5, 5 * one + other);
            options.sync_delay = 100ms;
            Story story(options);
            ASSERT_EQ(story.cluster.change(add_token), std::nullopt);
            story.cluster.run_for(1s);
            ASSERT_EQ(story.cluster.change(change::RevokeToken{"console"}), std::nullopt);
            black_out(story, {one, other});
            EXPECT_THAT(story.cluster.map().tokens, IsEmpty()) << "without the disks of " << one << " and " << other;
        }
    }
}

TEST(ConfirmedChange, WaitsForNoDeadBoxAndNoStuckDiskThatItCanSpare) {
    for (const BoxId boxes : {4, 5, 40}) {
        Story story(with_boxes(boxes));
        story.cluster.power_off(1);
        if (boxes > 4) story.cluster.set_disk_stuck(0, true);
        EXPECT_EQ(story.cluster.change(add_token), std::nullopt) << boxes << " boxes";
    }
}

TEST(ConfirmedChange, AmongThreeBoxesWithOneDeadIsOnlyUnknown) {
    Story story(with_boxes(3));
    story.cluster.power_off(1);
    EXPECT_THAT(story.cluster.change(add_token), Optional(HasSubstr("unknown: the change is made")));
}

TEST(ConfirmedChange, OfBoxesIsOnlyPendingOnTwoDisks) {
    Story story(with_boxes(3));
    story.cluster.add_box();
    story.settle();
    for (const BoxId box : {2, 3}) story.cluster.set_disk_stuck(box, true);
    EXPECT_EQ(story.cluster.change(change::AddBox{"b3", "b3", 0}), change_is_pending);
}

TEST(ConfirmedChange, SurvivesTwoStuckDisksAndTheLossOfTwoOthers) {
    for (const std::vector<BoxId>& wiped : {std::vector<BoxId>{0, 1}, {0, 2}, {1, 2}}) {
        Story story(with_boxes(5));
        for (const BoxId box : {3, 4}) story.cluster.set_disk_stuck(box, true);
        ASSERT_EQ(story.cluster.change(add_token), std::nullopt);
        black_out(story, wiped);
        EXPECT_EQ(story.cluster.map().tokens.size(), 1);
    }
}

TEST(ConfirmedChange, AmongThreeBoxesWithAStuckDiskIsOnBothOthersButOnlyUnknown) {
    for (const BoxId wiped : {0, 1}) {
        Story story(with_boxes(3));
        story.cluster.set_disk_stuck(2, true);
        EXPECT_THAT(story.cluster.change(add_token), Optional(HasSubstr("unknown: the change is made")));
        black_out(story, {wiped});
        EXPECT_EQ(story.cluster.map().tokens.size(), 1);
    }
}

// Boxes 2, 3 and 4 must be slow to write the map. A founding may go on without box 5, and the disks of 0 and 1.
void expect_a_slow_disk_to_be_awaited(Cluster& cluster) {
    ASSERT_EQ(cluster.change(add_token), std::nullopt);
    const auto leads_to_token = [&](BoxId box) {
        const MapPtr map = decode_map(*cluster.machine(box).disk.map);
        return !map->tokens.empty() || map->boxes[5].serves();
    };
    EXPECT_TRUE(leads_to_token(2) || leads_to_token(3) || leads_to_token(4));
}

void slow_three_maps_down(Cluster& cluster) {
    for (const BoxId box : {2, 3, 4}) cluster.host(box)->slow_maps_down(240ms);
}

TEST(ConfirmedChange, DoesNotRestOnADrainedBox) {
    Story story(with_boxes(6));
    Cluster& cluster = story.cluster;
    ASSERT_EQ(cluster.change(change::DrainBox{"b5"}), std::nullopt);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.map().boxes[5].state == BoxState::drained; }));
    slow_three_maps_down(cluster);
    expect_a_slow_disk_to_be_awaited(cluster);
}

TEST(ConfirmedChange, DoesNotRestOnABoxThatIsDownOrThatOtherDisksTakeForDown) {
    for (const bool returns : {false, true}) {
        Story story(with_boxes(6));
        Cluster& cluster = story.cluster;
        cluster.host(5)->lane(0).pause_until(cluster.world().now() + 4s);
        cluster.run_for(2s);
        slow_three_maps_down(cluster);
        ASSERT_TRUE(cluster.run_until([&] { return cluster.map().boxes[5].serves() == returns; }));
        expect_a_slow_disk_to_be_awaited(cluster);
    }
}

TEST(ConfirmedChange, IsNeverGivenForOneDiskOfThree) {
    for (const BoxId boxes : {3, 5}) {
        Story story(with_boxes(boxes));
        for (BoxId box = 3; box < boxes; ++box) story.cluster.set_disk_stuck(box, true);
        story.cluster.run_for(5s);
        ASSERT_EQ(std::ranges::count_if(story.cluster.map().boxes, &Box::serves), 3);
        for (const BoxId box : {1, 2}) story.cluster.set_disk_stuck(box, true);
        EXPECT_THAT(story.cluster.change(add_token), Optional(HasSubstr("unknown"))) << boxes << " boxes";
    }
}

TEST(ConfirmedChange, ARepeatedAdditionWaitsForTheDisksToo) {
    Story story(with_boxes(4));
    story.cluster.add_box();
    story.settle();
    const change::AddBox add_box{"b4", "b4", 0};
    for (const BoxId box : {2, 3, 4}) story.cluster.set_disk_stuck(box, true);
    EXPECT_THAT(story.cluster.change(add_box), Optional(HasSubstr("unknown")));
    for (const BoxId box : {2, 3, 4}) story.cluster.set_disk_stuck(box, false);
    EXPECT_EQ(story.cluster.change(add_box), std::nullopt);
    EXPECT_EQ(story.cluster.map().boxes.size(), 5);
}

TEST(ConfirmedChange, AddsABoxToThreeOfWhichOneHasAStuckDisk) {
    Story story(with_boxes(3));
    story.cluster.set_disk_stuck(2, true);
    story.cluster.add_box();
    EXPECT_THAT(story.cluster.problems(), IsEmpty());
    story.settle();
}

TEST(ConfirmedChange, AddsABoxToFourOfWhichOneIsDeadAndOneIsStuck) {
    Story story(with_boxes(4));
    story.cluster.power_off(3);
    story.cluster.set_disk_stuck(2, true);
    story.cluster.run_for(5s);
    story.cluster.add_box();
    EXPECT_THAT(story.cluster.problems(), IsEmpty());
}

TEST(ConfirmedChange, OfTwoThatConflictOneIsMadeAndOneRefused) {
    const ExpectRarePath rare_path("coordinator: a change waits for the map of one that it conflicts with");
    Story story;
    std::vector<std::optional<std::string>> refusals;
    story.cluster.map_store().set_down(true);
    for (const BoxId box : {3, 4}) {
        const change::AddToken own{{.name = "console", .hash = std::to_string(box)}};
        story.cluster.host(box)->request(own, [&](const auto& refusal) { refusals.push_back(refusal); });
    }
    story.cluster.run_for(100ms);
    story.cluster.map_store().set_down(false);
    story.cluster.run_for(3s);
    EXPECT_THAT(refusals, testing::UnorderedElementsAre(std::nullopt, Optional(HasSubstr("already a token"))));
}

TEST(ConfirmedChange, IsOnlyUnknownWhileThreeDisksAreStuck) {
    Story story(with_boxes(5));
    for (const BoxId box : {2, 3, 4}) story.cluster.set_disk_stuck(box, true);
    EXPECT_THAT(story.cluster.change(add_token), Optional(HasSubstr("unknown: the change is made")));
    EXPECT_EQ(story.cluster.map().tokens.size(), 1);
}

}  // namespace
}  // namespace tandem::sim
