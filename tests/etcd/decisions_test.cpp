// The guards that matter only in races too narrow for random faults to find, stepped by hand.
#include <gmock/gmock.h>

#include "base/box_ids.hpp"
#include "io/etcd/seats.hpp"

namespace tandem::etcd {
namespace {

using namespace std::chrono_literals;

class Decisions : public testing::Test, public SeatShell {
public:
    Decisions() {
        Map boxes;
        for (const char* name : {"a", "b", "c", "d", "e"}) {
            boxes.boxes.push_back({.name = name, .address = name, .state = BoxState::up});
        }
        map = std::make_shared<const Map>(boxes);
    }

    void send_frame(BoxId /*to*/, ByteView bytes) override {
        wire::for_each_frame<frame::Any>(
            bytes, wire::Overloaded{[&](const frame::Poll& sent) { poll = sent; },
                                    [&](const frame::Announce& sent) { roster = sent.roster; }, [](const auto&) {}});
    }
    void start_seat(const SeatStart& start) override {
        ++seats_started;
        last_start = start;
    }
    void stop_seat() override { ++seats_stopped; }
    void take_step(const Step& step) override { steps.push_back(step); }
    void use_roster(const Roster& /*roster*/) override {}
    [[nodiscard]] const MapPtr& newest() const override { return map; }
    void on_map(ByteView /*bytes*/) override {}
    void fence(Founding founding) override { fenced_at = founding; }
    void note(std::string_view /*line*/) override {}

    MapPtr map;
    Instant now{1h};
    frame::Poll poll;
    Roster roster;
    std::vector<Step> steps;
    SeatStart last_start;
    int seats_started = 0;
    int seats_stopped = 0;
    Founding fenced_at = 0;
};

class FounderTest : public Decisions {
protected:
    void SetUp() override {
        ASSERT_FALSE(round());
        for (Standing& standing : standings) standing.promised = {.founding = 2, .founder = 0};
    }
    std::optional<Founding> round() {
        (void)founder.tick(survey, now += 100ms);
        for (const BoxId box : survey.electorate.boxes())
            founder.on_vote(box, {.round = poll.round, .standing = standings.at(box)});
        return founder.tick(survey, now);
    }

    Founder founder{0, *this};
    Founder::Survey survey{.electorate = {map->boxes, {3, 4}}, .map = {1, 7}};
    std::array<Standing, 3> standings{};
};

TEST_F(FounderTest, FoundsAfterTwoFencedRounds) {
    EXPECT_FALSE(round());
    EXPECT_EQ(round(), 2);
}

TEST_F(FounderTest, ABoxThatRestartedBetweenTheRoundsMayHaveHadASeatMeanwhile) {
    EXPECT_FALSE(round());
    standings[2].incarnation = 9;
    EXPECT_FALSE(round());
    EXPECT_EQ(round(), 2);
}

TEST_F(FounderTest, WaitsForASeatToEndAndForANewerMapToArrive) {
    standings[1].seat = SeatState::hung;
    for (int rounds = 0; rounds < 3; ++rounds) EXPECT_FALSE(round());
    standings[1] = {.promised = standings[1].promised, .map = {1, 8}};
    for (int rounds = 0; rounds < 3; ++rounds) EXPECT_FALSE(round());
    survey.map = {1, 8};
    EXPECT_FALSE(round());
    EXPECT_EQ(round(), 2);
}

TEST_F(FounderTest, APromiseToAnotherFounderDoesNotCount) {
    standings[2].promised.founder = 1;
    EXPECT_FALSE(round());
    EXPECT_FALSE(founder.is_fencing());
}

TEST_F(FounderTest, FoundsNoNewClusterBesideADamagedDisk) {
    founder.give_up();
    survey.map = {};
    standings[1].had_map = true;
    EXPECT_FALSE(round());
    EXPECT_FALSE(founder.is_fencing());
}

TEST_F(Decisions, APromiseFreezesTheMapEndsTheSeatAndOutlastsLaterInvitations) {
    Seats seats({.self = 1, .incarnation = 5}, *this);
    const auto deliver = [&](const auto& frame) {
        Buffer bytes;
        wire::put_frame<frame::Any>(bytes, frame);
        seats.on_frame(0, bytes.view(), now);
        seats.tick(now);
    };
    const auto invite = [&](MemberId member) {
        deliver(
            frame::Announce{{.founding = 1, .serial = member, .seats = {{.box = 1, .member = member, .invited = 5}}}});
    };
    invite(1);
    deliver(frame::Poll{.founding = 2});
    EXPECT_EQ(fenced_at, 2);
    EXPECT_EQ(seats_stopped, 1);
    seats.on_seat_status({}, now);
    invite(2);
    EXPECT_EQ(seats_started, 1);
}

TEST_F(Decisions, ASeatThatHasMissedAnElectionIsNotCountedAsLive) {
    Seats seats({.self = 1, .incarnation = 5}, *this);
    Buffer bytes;
    wire::put_frame<frame::Any>(
        bytes, frame::Announce{{.founding = 1, .term = 3, .seats = {{.box = 1, .member = 7, .invited = 5}}}});
    seats.on_frame(0, bytes.view(), now);
    seats.on_seat_status({.state = SeatState::serving, .member = 7, .leader = 7, .term = 2}, now);
    EXPECT_EQ(seats.live_member(), 0);
    seats.on_seat_status({.state = SeatState::serving, .member = 7, .leader = 8, .term = 3}, now);
    EXPECT_EQ(seats.live_member(), 7);
}

TEST_F(Decisions, ALearnerIsPromotedBeforeItServesClients) {
    Steward steward({}, *this);
    steward.on_present(1, {.member = 7, .seat = SeatState::starting});
    steward.on_members({{{7, peer_url(1), true}}}, now);
    steward.tick(now);
    ASSERT_EQ(steps.size(), 1);
    EXPECT_EQ(steps[0].kind, Step::Kind::promote);
}

class FiveSeats : public Decisions {
protected:
    // Only the first `answering` boxes answer, and the last of those has `last_seat`.
    bool removes_within(Duration length, BoxId answering, SeatState last_seat = SeatState::serving) {
        std::vector<ListedMember> members;
        for (const BoxId box : box_ids(map->boxes.size())) members.push_back({box + 1U, peer_url(box)});
        steps.clear();
        for (const Instant end = now + length; now < end;) {
            steward.on_members(members, now);
            for (BoxId box = 0; box < answering; ++box) {
                steward.on_present(box,
                                   {.member = box + 1U, .seat = box + 1 < answering ? SeatState::serving : last_seat});
            }
            steward.tick(now += 125ms);
        }
        return std::ranges::count(steps, Step::Kind::remove, &Step::kind) > 0;
    }
    void set_state(BoxId box, BoxState state) {
        Map next = *map;
        next.boxes[box].state = state;
        map = std::make_shared<const Map>(next);
    }

    Steward steward{{}, *this};
};

TEST_F(FiveSeats, NoSeatIsRemovedWhileTheRestMightLackAQuorum) {
    EXPECT_FALSE(removes_within(90s, 2));
    for (const BoxId box : {2, 3, 4}) set_state(box, BoxState::down);
    EXPECT_FALSE(removes_within(90s, 2));
    EXPECT_TRUE(removes_within(1s, 3));
}

TEST_F(FiveSeats, ASeatThatHangsIsGivenTimeToRecoverAndOneThatEndedIsNot) {
    EXPECT_FALSE(removes_within(8s, 5, SeatState::hung));
    EXPECT_FALSE(removes_within(1s, 5));
    EXPECT_FALSE(removes_within(8s, 5, SeatState::hung));
    EXPECT_TRUE(removes_within(4s, 5, SeatState::hung));
    EXPECT_FALSE(removes_within(1s, 5));
    EXPECT_TRUE(removes_within(1s, 5, SeatState::none));
}

TEST_F(FiveSeats, BoxesThatOnlyTheStewardCannotHearAreNamedAndKeepTheirSeatsForAMinute) {
    EXPECT_FALSE(removes_within(1250ms, 3));
    EXPECT_THAT(roster.unheard, testing::ElementsAre(3, 4));
    EXPECT_FALSE(removes_within(500ms, 5));
    EXPECT_THAT(roster.unheard, testing::IsEmpty());
    EXPECT_FALSE(removes_within(55s, 3));
    EXPECT_TRUE(removes_within(10s, 3));
}

TEST_F(FiveSeats, ASuccessorIsToldNotToAskTheSeatsThatAreCutOffFromTheLeader) {
    set_state(4, BoxState::down);
    EXPECT_FALSE(removes_within(1s, 5));
    EXPECT_FALSE(removes_within(500ms, 4));  // From now on a successor would be invited.
    roster.seats[1].invited = 5;
    Seats seats({.self = 1, .incarnation = 5}, *this);
    Buffer bytes;
    wire::put_frame<frame::Any>(bytes, frame::Announce{roster});
    seats.on_frame(0, bytes.view(), now);
    EXPECT_THAT(last_start.cut_off, testing::ElementsAre(4));
}

TEST_F(FiveSeats, ASeatWithNoSuccessorStaysUntilItsBoxIsDrainedAndStoppedOrIsRemoved) {
    set_state(4, BoxState::down);
    EXPECT_FALSE(removes_within(300s, 4));
    set_state(4, BoxState::drained);
    EXPECT_FALSE(removes_within(300s, 5));
    EXPECT_TRUE(removes_within(2s, 4));
    set_state(4, BoxState::removed);
    EXPECT_TRUE(removes_within(1s, 5));
}

TEST(Electorate, DoesWithoutBoxesThatAreDownOnlyWhileEveryMajorityHasAThirdDiskAmongTheRest) {
    const auto of = [](std::size_t up, std::size_t down) {
        std::vector<Box> boxes(up + down, {.state = BoxState::up, .enlisted = true});
        for (std::size_t box = 0; box < down; ++box) boxes[box].state = BoxState::down;
        return boxes;
    };
    EXPECT_FALSE(Electorate(of(4, 1), {}).can_do_without({0}));
    EXPECT_TRUE(Electorate(of(5, 1), {}).can_do_without({0}));
    EXPECT_FALSE(Electorate(of(5, 2), {}).can_do_without({0, 1}));
    EXPECT_TRUE(Electorate(of(6, 2), {}).can_do_without({0, 1}));
    EXPECT_FALSE(Electorate(of(24, 1), {}).can_do_without({1}));
}

}  // namespace
}  // namespace tandem::etcd
