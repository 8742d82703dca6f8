#include <gmock/gmock.h>

#include "etcd/seat_world.hpp"

namespace tandem::etcd {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

TEST(Seats, ANewClusterWaitsForEveryFounderAndThenFillsFiveSeats) {
    SeatWorld world(7);
    world.kill(6);
    world.run_for(10s);
    EXPECT_EQ(world.latest_founding(), 0);

    world.start(6);
    world.run_for(3s);
    EXPECT_THAT(world.voters(), SizeIs(5));
    EXPECT_EQ(world.latest_founding(), 1);
}

TEST(Seats, TwoDeadSeatsMoveToOtherBoxesTheLeadersIncluded) {
    SeatWorld world(7);
    world.run_for(3s);
    ASSERT_THAT(world.voters(), ElementsAre(0, 1, 2, 3, 4));
    world.kill(0);
    world.kill(3);
    world.run_for(4s);
    EXPECT_THAT(world.voters(), ElementsAre(1, 2, 4, 5, 6));
    EXPECT_EQ(world.latest_founding(), 1);
}

TEST(Seats, NumbersComeAgainOnlyIfEveryBoxHasJustStartedFromACopy) {
    SeatWorld world(3);
    const auto restart = [&](const std::set<BoxId>& boxes, const std::set<BoxId>& copied) {
        const Founding before = world.latest_founding();
        world.copied = copied;
        for (const BoxId box : boxes) world.kill(box);
        for (const BoxId box : boxes) world.start(box);
        world.run_for(15s);
        EXPECT_GT(world.latest_founding(), before);
        return !world.disk(0)->since_10().epochs_on_copies.empty();
    };
    world.run_for(3s);
    EXPECT_FALSE(restart({0, 1, 2}, {}));
    EXPECT_FALSE(restart({0, 1, 2}, {0, 1}));
    EXPECT_FALSE(restart({1, 2}, {1, 2})) << "the first has caught up since it started from its copy";
    EXPECT_TRUE(restart({0, 1, 2}, {0, 1, 2}));
}

TEST(Seats, ARestartedBoxGetsANewSeat) {
    SeatWorld world(5);
    world.run_for(3s);
    const MemberId before = world.host(2).member;
    world.kill(2);
    world.start(2);
    world.run_for(2s);
    EXPECT_THAT(world.voters(), ElementsAre(0, 1, 2, 3, 4));
    EXPECT_NE(world.host(2).member, before);
}

TEST(Seats, ABoxThatWaitsToBeReadmittedHoldsASeatUntilOneThatIsUpCanTakeIt) {
    SeatWorld world(6);
    world.run_for(3s);
    world.on_probation = {3};
    world.kill(3);
    world.kill(5);
    world.run_for(3s);
    ASSERT_THAT(world.voters(), ElementsAre(0, 1, 2, 4, SeatWorld::dead_seat));
    world.start(3);
    world.run_for(1s);
    EXPECT_THAT(world.voters(), ElementsAre(0, 1, 2, 3, 4));

    world.start(5);
    world.run_for(3s);
    EXPECT_THAT(world.voters(), ElementsAre(0, 1, 2, 4, 5));
}

// Some two of the first three boxes die, the leader among them or not.
void expect_a_quorum_without_two(SeatWorld& world, std::uint64_t seed) {
    for (const BoxId box : box_ids(3)) {
        if (box != seed % 3) world.kill(box);
    }
    world.run_for(4s);
    EXPECT_THAT(world.voters(), Not(IsEmpty()));
    EXPECT_EQ(world.latest_founding(), 1);
}

TEST(Seats, TwoBoxesCanDieTheMomentThatOthersAreBackFromACutOfAnyLength) {
    for (std::uint64_t seed = 1; seed <= 120; ++seed) {
        SCOPED_TRACE(seed);
        SeatWorld world(5 + seed % 4, seed);
        world.run_for(3s);
        world.cut_off = seed % 5 == 0 ? std::set<BoxId>{3, 4} : std::set<BoxId>{4};
        world.run_for(seed < 110 ? 30ms * seed : 400ms * seed);
        world.cut_off.clear();
        expect_a_quorum_without_two(world, seed);
    }
}

TEST(Seats, ABoxThatIsStoppedBesideTwoSilentOnesOfFiveFirstHasTheirSeatsGivenUp) {
    for (const BoxId stopped : box_ids(3)) {
        SeatWorld world(5);
        world.run_for(3s);
        for (const BoxId box : {3, 4}) world.kill(box);
        world.run_for(5s);
        ASSERT_TRUE(world.host(stopped).seats.is_needed_beside_silent_seats());
        world.host(stopped).seats.on_departure();
        for (int ms = 0; ms < 1000 && world.host(stopped).seats.is_needed_beside_silent_seats(); ++ms)
            world.run_for(1ms);
        ASSERT_FALSE(world.host(stopped).seats.is_needed_beside_silent_seats());
        world.kill(stopped);
        world.start(stopped);
        world.run_for(5s);
        EXPECT_THAT(world.voters(), ElementsAre(0, 1, 2));
    }
}

TEST(Seats, ACrashBesideTwoSilentBoxesOfSixKeepsTheQuorum) {
    SeatWorld world(6);
    world.run_for(3s);
    for (const BoxId box : {3, 4}) world.kill(box);
    world.run_for(3s);
    world.kill(2);
    world.start(2);
    world.run_for(5s);
    EXPECT_THAT(world.voters(), Contains(2));
}

TEST(Seats, TwoBoxesCanDieAtAnyMomentOfADrainOrOfSettingABoxAside) {
    for (std::uint64_t seed = 1; seed <= 120; ++seed) {
        SCOPED_TRACE(seed);
        SeatWorld world(5 + seed % 4, seed);
        world.run_for(3s);
        (seed % 5 == 0 ? world.set_aside : world.draining) = {4};
        world.run_for(10ms * seed);
        expect_a_quorum_without_two(world, seed);
    }
}

TEST(Seats, NoZoneKeepsMoreThanTwoSeatsAndNoBoxThatIsSetAsideKeepsOne) {
    SeatWorld world(9);
    world.run_for(3s);
    for (const BoxId box : box_ids(9)) world.zones[box] = box < 5 ? "east" : box < 8 ? "west" : "north";
    world.set_aside = {0, 5};
    world.run_for(5s);
    using testing::AnyOfArray;
    const auto east = AnyOfArray<BoxId>({1, 2, 3, 4});
    EXPECT_THAT(world.voters(), ElementsAre(east, east, 6, 7, 8));

    // Five seats come before spreading them.
    world.kill(8);
    world.set_aside.clear();
    world.run_for(5s);
    EXPECT_THAT(world.voters(), testing::AllOf(SizeIs(5), Not(Contains(SeatWorld::dead_seat))));
    world.start(8);
    world.run_for(5s);
    EXPECT_THAT(world.voters(), Contains(8));
}

TEST(Seats, TheLeadLeavesAZoneThatIsDownForACutThoughTheOtherSeatsAreCrowded) {
    SeatWorld world(9);
    world.run_for(3s);
    for (const BoxId box : box_ids(9)) world.zones[box] = std::to_string(box % 3);
    world.set_aside = {6};
    world.cut_off = {2, 5, 8};
    world.run_for(5s);
    ASSERT_THAT(world.voters(), ElementsAre(0, 1, 3, 4, 7));
    ASSERT_EQ(world.host(1).seats.roster().steward, 0);

    world.set_aside = {0, 3, 6};
    world.bridging = {1, 4, 7};
    world.run_for(5s);
    for (const BoxId box : std::array<BoxId, 6>{1, 2, 4, 5, 7, 8}) EXPECT_TRUE(world.has_quorum(box)) << box;
    std::multiset<std::string> zones;
    for (const BoxId box : world.voters()) zones.insert(world.zones[box]);
    EXPECT_THAT(zones, ElementsAre("0", "1", "1", "2", "2"));
}

TEST(Seats, AFounderThatCannotRunEtcdLeavesTheFoundingToTheNext) {
    SeatWorld world(5);
    world.run_for(3s);
    for (const BoxId box : box_ids(5)) world.kill(box);
    world.full_disks = {0, 1};
    for (const BoxId box : box_ids(5)) world.start(box);
    world.run_for(5s);
    EXPECT_THAT(world.voters(), ElementsAre(2, 3, 4));
}

TEST(Seats, ABlackoutEndsThoughTheFounderIsCutOffFromOneBoxOrTwo) {
    for (const std::set<BoxId>& bridging : {std::set<BoxId>{1, 2, 4}, {2, 3, 4}, {4}}) {
        SeatWorld world(5);
        world.run_for(3s);
        for (const BoxId box : box_ids(5)) world.kill(box);
        world.cut_off = bridging.size() > 1 ? std::set<BoxId>{0} : std::set<BoxId>{0, 1};
        world.bridging = bridging;
        for (const BoxId box : box_ids(5)) world.start(box);
        world.run_for(12s);
        const Founding founding = world.latest_founding();
        EXPECT_GE(world.voters().size(), 3U);
        world.run_for(20s);
        EXPECT_EQ(world.latest_founding(), founding) << "the first box goes on calling others, who must do nothing";
    }
}

TEST(Seats, AFoundingGoesOnWithoutAFirstBoxThatDiedLongBefore) {
    SeatWorld world(7);
    world.run_for(3s);
    world.kill(0);
    world.run_for(5s);
    for (const BoxId box : {1, 2, 3}) world.kill(box);
    for (const BoxId box : {1, 2, 3}) world.start(box);
    world.run_for(10s);
    EXPECT_THAT(world.voters(), testing::AllOf(SizeIs(5), Not(Contains(SeatWorld::dead_seat))));
    EXPECT_EQ(world.latest_founding(), 2);
}

TEST(Seats, ALearnerThatEndsIsReplacedAtOnce) {
    SeatWorld world(5);
    world.run_for(3s);
    world.promotes = false;
    world.host(2).stop_seat();
    world.run_for(300ms);
    ASSERT_NE(world.host(2).member, 0);
    world.host(2).stop_seat();
    world.promotes = true;
    world.run_for(300ms);
    EXPECT_THAT(world.voters(), ElementsAre(0, 1, 2, 3, 4));
}

TEST(Seats, ALearnerThatOutlivesTheQuorumDoesNotPreventAFounding) {
    SeatWorld world(5);
    world.run_for(3s);
    world.promotes = false;
    world.host(4).stop_seat();
    world.run_for(1s);
    for (const BoxId box : {0, 1, 2}) world.kill(box);
    for (const BoxId box : {0, 1, 2}) world.start(box);
    world.promotes = true;
    world.run_for(5s);
    EXPECT_THAT(world.voters(), SizeIs(5));
    EXPECT_EQ(world.latest_founding(), 2);
}

TEST(Seats, ADrainingLeaderHandsOverAndGivesUpItsSeat) {
    SeatWorld world(6);
    world.run_for(3s);
    world.draining = {0};
    world.run_for(4s);
    EXPECT_THAT(world.voters(), ElementsAre(1, 2, 3, 4, 5));
    EXPECT_FALSE(world.host(0).seats.is_seated());
}

TEST(Seats, AMinorityFoundsNothingHoweverLongItIsCutOff) {
    SeatWorld world(5);
    world.run_for(3s);
    world.cut_off = {0, 1};
    world.run_for(70s);
    EXPECT_THAT(world.voters(), ElementsAre(2, 3, 4));

    world.cut_off = {};
    world.run_for(5s);
    EXPECT_THAT(world.voters(), SizeIs(5));
    EXPECT_EQ(world.latest_founding(), 1);
}

TEST(Seats, AFirstBoxWithAnEmptyDiskJoinsAndFoundsNothing) {
    SeatWorld world(5);
    world.run_for(3s);
    world.replace_disk(0, nullptr);
    world.start(0);
    world.run_for(5s);
    EXPECT_THAT(world.voters(), ElementsAre(0, 1, 2, 3, 4));
    EXPECT_EQ(world.latest_founding(), 1);
}

TEST(Seats, AfterABlackoutTheFoundingWaitsForTheOneDiskThatHasTheNewestMap) {
    SeatWorld world(5);
    world.run_for(2s);
    const MapPtr old_map = world.disk(0);
    world.run_for(2s);
    for (BoxId box = 0; box < 4; ++box) world.replace_disk(box, box < 2 ? nullptr : old_map);
    world.kill(4);
    const std::uint64_t newest = world.disk(4)->proposal;
    for (BoxId box = 0; box < 4; ++box) world.start(box);
    world.run_for(20s);
    EXPECT_THAT(world.voters(), IsEmpty());

    world.start(4);
    world.run_for(3s);
    EXPECT_THAT(world.voters(), SizeIs(5));
    EXPECT_GT(world.disk(0)->proposal, newest);
}

TEST(Seats, AnOperatorCanNameTheMissingBoxesEvenTheFirst) {
    SeatWorld world(7);
    world.run_for(3s);
    for (const BoxId box : {0, 1, 2}) world.kill(box);
    world.run_for(10s);
    ASSERT_THAT(world.voters(), IsEmpty());

    world.recover(5, {0, 1, 2});
    world.run_for(2s);
    EXPECT_THAT(world.voters(), ElementsAre(3, 4, 5, 6));
    EXPECT_EQ(world.disk(6)->boxes[0].state, BoxState::removed);

    world.start(0);
    world.run_for(10s);
    EXPECT_THAT(world.voters(), ElementsAre(3, 4, 5, 6));
    EXPECT_EQ(world.latest_founding(), 2);
}

void strike(SeatWorld& world, std::size_t boxes) {
    const auto box = static_cast<BoxId>(world.draw(boxes));
    const std::size_t kind = world.draw(10);
    if (kind == 0) world.cut_off.insert(box);
    if (kind == 1) world.cut_off.clear();
    if (kind == 2) world.replace_disk(box, world.draw(2) == 0 ? nullptr : world.disk(world.draw(boxes)));
    if (kind == 3 || kind == 4) world.kill(box);
    if (kind < 5) return;
    for (const BoxId each : box_ids(boxes)) {
        if (kind == 5 && world.draw(4) > 0) world.kill(each);
        world.start(each);
    }
}

TEST(Seats, RandomFaultsNeverForkTheMapAndAlwaysEndWithEverySeatFilled) {
    std::size_t refounded = 0;
    for (std::uint64_t seed = 1; seed <= 150 && !HasFailure(); ++seed) {
        SCOPED_TRACE("seed " + std::to_string(seed));
        const std::size_t boxes = 3 + seed % 6;
        SeatWorld world(boxes, seed);
        world.loss_percent = seed % 4 * 5;
        for (int fault = 0; fault < 40; ++fault) {
            world.run_for(10ms * world.draw(world.draw(3) == 0 ? 200 : 15));
            strike(world, boxes);
        }
        world.cut_off.clear();
        world.loss_percent = 0;
        for (const BoxId box : box_ids(boxes)) world.start(box);
        world.run_for(10s);
        EXPECT_THAT(world.voters(), SizeIs(std::min(boxes, most_seats)));
        EXPECT_THAT(world.voters(), Not(Contains(SeatWorld::dead_seat)));
        refounded += world.latest_founding() > 1 ? 1 : 0;
    }
    EXPECT_GT(refounded, 100);
}

TEST(Seats, RubbishFramesAreIgnored) {
    SeatWorld world(5);
    world.run_for(3s);
    for (int round = 0; round < 20'000; ++round) {
        std::string frame(world.draw(12), '\0');
        for (char& byte : frame) byte = static_cast<char>(0x80 | world.draw(128));
        frame.insert(0, 1, static_cast<char>(world.draw(12)));
        world.host(0).seats.on_frame(1, frame, {});
    }
    world.run_for(3s);
    EXPECT_THAT(world.voters(), SizeIs(5));
}

TEST(OldDisks, FoundNoEtcdWithoutABoxThatWasDrainedThen) {
    SeatWorld world{5};
    world.run_for(3s);
    Map old = *world.disk(0);
    old.boxes[4].state = BoxState::drained;
    old.boxes[4].enlisted = false;
    world.run_for(3s);
    world.kill(4);
    for (const BoxId box : box_ids(4)) world.replace_disk(box, std::make_shared<const Map>(old));
    for (const BoxId box : box_ids(4)) world.start(box);
    world.run_for(10s);
    EXPECT_EQ(world.latest_founding(), 1) << "only the absent box has the latest map";
}

}  // namespace
}  // namespace tandem::etcd
