#include "control/status.hpp"

#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "cluster/lost_shard_alert.hpp"
#include "control/timeline.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class StatusTest : public testing::Test {
protected:
    StatusTest() {
        for (BoxId box = 0; box < 5; ++box) {
            map->boxes.push_back(
                {.name = "b" + std::to_string(box), .incarnation = 1, .state = BoxState::up, .enlisted = true});
            view.roster.seats.push_back({.box = box, .member = box + 1U});
            figures[box] = {.incarnation = 1, .map_version = 1, .seat = box + 1U};
        }
        map->shards.push_back({Epoch{1},
                               {{Epoch{1}, {{0, true, true}, {1, true, true}, {2, true, true}}}},
                               {},
                               0,
                               term_of(Epoch{1}, 1, 0)});
    }
    [[nodiscard]] boost::json::value status() const {
        return boost::json::parse(status_json(view, figures, census, history.milestones));
    }
    void see_map(WallTime now) {
        ++map->version;
        history.merge({.milestones = timeline.on_map(std::make_shared<Map>(*map), now)});
    }

    std::shared_ptr<Map> map = std::make_shared<Map>();
    ClusterView view{.map = map, .founded = true, .in_touch = true, .heard = std::vector(5, true), .quorum = true};
    std::map<BoxId, BoxFigures> figures;
    CensusBook census;
    Timeline timeline;
    ClusterHistory history;
};

TEST_F(StatusTest, AWholeClusterIsHealthyAndCanLoseTwoBoxes) {
    EXPECT_EQ(status().at("healthy"), true);
    EXPECT_EQ(status().at("can_lose"), 2);
    EXPECT_EQ(status().at("advice"), boost::json::array());
}

TEST_F(StatusTest, ABoxWhoseDiskIsInItsReserveCountsAsLost) {
    for (BoxId box = 0; box < 5; ++box) map->boxes[box].zone = "z" + std::to_string(box);
    for (const BoxId box : {3, 4}) map->shards[0].line_ups[0].members.push_back({box, true, true});
    ASSERT_EQ(status().at("can_lose_zone"), true);
    figures[1].lanes.push_back({.alerts = {std::string(LaneFigures::full_disk_alert)}});
    EXPECT_EQ(status().at("can_lose"), 1);
    EXPECT_EQ(status().at("can_lose_zone"), false);
}

TEST_F(StatusTest, AShardWithoutRoomForInputsHasStopped) {
    figures[4].lanes.push_back({.alerts = {std::string(LaneFigures::full_disk_alert)}});
    EXPECT_EQ(status().at("healthy"), true);
    figures[1].lanes = figures[4].lanes;
    EXPECT_EQ(status().at("healthy"), false);
    EXPECT_EQ(status().at("shards").at("stopped"), 1);
    EXPECT_THAT(serialize(status().at("advice")), HasSubstr("Make room on b1, b4"));
}

TEST_F(StatusTest, ABoxThatIsOutOfTouchCallsNoShardStopped) {
    view.in_touch = false;
    EXPECT_EQ(status().at("healthy"), false);
    EXPECT_EQ(status().at("shards").at("stopped"), 0);
    EXPECT_EQ(status().at("shards").at("unknown"), 1);
    EXPECT_EQ(serialize(status().at("shards").at("stopped_ids")), "[]");
}

TEST_F(StatusTest, BoxesThatAreOnlyLateWithTheirFiguresStopNoShard) {
    for (const BoxId box : {1, 2}) figures.erase(box);
    EXPECT_EQ(status().at("healthy"), false);
    EXPECT_EQ(status().at("shards").at("stopped"), 0);
    EXPECT_EQ(status().at("shards").at("unknown"), 1);
}

TEST_F(StatusTest, ARemovedBoxSaysSoAndAdvisesNoRecovery) {
    map->boxes[0].state = BoxState::removed;
    view.in_touch = view.quorum = false;
    view.heard.assign(5, false);
    figures.erase(figures.find(1), figures.end());
    EXPECT_THAT(serialize(status().at("advice")),
                testing::AllOf(HasSubstr("has been removed"), testing::Not(HasSubstr("recover"))));
}

TEST_F(StatusTest, TheAlertOfALostShardEndsWithTheRecovery) {
    figures[1].lanes.push_back({.alerts = {"shard 0 " + std::string(lost_shard_alert)}});
    map->lost = {0};
    EXPECT_EQ(status().at("alerts").as_array().size(), 1);
    map->lost.clear();
    EXPECT_EQ(status().at("alerts"), boost::json::array());
}

TEST_F(StatusTest, APerfectMapProvesNothingOnceABoxHasRestarted) {
    figures[3].incarnation = 2;
    EXPECT_EQ(status().at("healthy"), false);
    EXPECT_THAT(serialize(status().at("advice")), HasSubstr("b3"));
}

TEST_F(StatusTest, ASeatThatIsListedButDeadDoesNotCount) {
    figures[4].seat = 0;
    EXPECT_EQ(status().at("healthy"), false);
    EXPECT_EQ(status().at("can_lose"), 1);
}

TEST_F(StatusTest, ABoxThatIsDownButAnswersShouldHaveASeat) {
    map->boxes[4].state = BoxState::down;
    view.roster.seats.pop_back();
    for (const BoxFault fault : {BoxFault::stuck_disk, BoxFault::none, BoxFault::silent, BoxFault::unreachable}) {
        map->boxes[4].fault = fault;
        EXPECT_EQ(status().at("etcd").at("wanted"), fault == BoxFault::stuck_disk ? 4 : 5);
        EXPECT_EQ(status().at("healthy"), fault == BoxFault::stuck_disk);
    }
    figures.erase(4);
    EXPECT_EQ(status().at("etcd").at("wanted"), 4);
    EXPECT_EQ(status().at("healthy"), true);
}

TEST_F(StatusTest, AZoneThatIsDownForACutNeedsNoSeat) {
    map->boxes[4].state = BoxState::down;
    map->boxes[4].fault = BoxFault::unreachable;
    map->boxes[4].zone = "north";
    view.roster.unheard = {4};
    EXPECT_EQ(status().at("healthy"), true);
    EXPECT_EQ(status().at("can_lose"), 1);

    // Now only etcd's leader reaches it.
    view.roster.unheard.clear();
    figures.erase(4);
    EXPECT_EQ(status().at("etcd").at("seats").as_array().size(), 5);
}

TEST_F(StatusTest, ASeatThatTheStewardCannotHearDoesNotCount) {
    view.roster.unheard = {4};
    EXPECT_EQ(status().at("healthy"), false);
    EXPECT_EQ(status().at("can_lose"), 1);
}

TEST_F(StatusTest, ASeatThatIsKeptForADeadBoxIsNotShown) {
    map->boxes[4].state = BoxState::down;
    figures.erase(4);
    EXPECT_EQ(serialize(status().at("etcd").at("seats")), R"(["b0","b1","b2","b3"])");
    EXPECT_EQ(status().at("healthy"), true);
    EXPECT_EQ(status().at("can_lose"), 1);
}

TEST_F(StatusTest, WrongClocksAndADiskTooFullForEtcdAreNamed) {
    view.quorum = false;
    figures[0].surroundings.cluster_clock_behind = 1h;
    figures[1].surroundings.clock_error = -90s;
    figures[2].surroundings.seat_trouble = "the disk of /data has 50 MB free";
    const std::string advice = serialize(status().at("advice"));
    EXPECT_THAT(advice, HasSubstr("The cluster's clock is 3600 s before"));
    EXPECT_THAT(advice, HasSubstr("The clock of b1 is 90 s behind"));
    EXPECT_THAT(advice, HasSubstr("b2 cannot run etcd: the disk of /data has 50 MB free"));
    EXPECT_THAT(advice, testing::Not(HasSubstr("should pass")));
}

TEST_F(StatusTest, AJumpOfTheClustersClockIsNamedForAnHour) {
    ClockSteps steps;
    const Instant start;
    steps.note(5s, start);
    steps.note(65s, start + 1s);
    steps.note(65s, start + 59min);
    figures[0].surroundings.cluster_clock_step = steps.recent();
    EXPECT_THAT(serialize(status().at("advice")), HasSubstr("The cluster's clock has jumped 60 s ahead"));
    steps.note(65s, start + 61min);
    EXPECT_EQ(steps.recent(), 0s);
}

TEST_F(StatusTest, WithoutAQuorumItNamesTheMissingBoxesAndTheWayOut) {
    view.quorum = false;
    view.heard[4] = false;
    figures.erase(4);
    EXPECT_EQ(status().at("can_lose"), 0);
    EXPECT_EQ(serialize(status().at("shards").at("waiting_for")), R"(["b4"])");
    EXPECT_THAT(serialize(status().at("advice")), HasSubstr("tandem recover"));
}

TEST_F(StatusTest, AShardWhoseBoxesAreSilentHasStoppedWhateverTheMapSays) {
    for (const BoxId box : {1, 2}) {
        view.heard[box] = false;
        figures.erase(box);
    }
    EXPECT_EQ(status().at("shards").at("safe"), 0);
    EXPECT_EQ(status().at("shards").at("stopped"), 1);
    EXPECT_EQ(serialize(status().at("shards").at("waiting_for")), R"(["b1","b2"])");
}

TEST_F(StatusTest, AShardThatLeavesAnyGatewayUnansweredForSecondsHasStopped) {
    figures[3].unanswered = {{0, 1500ms}};
    EXPECT_EQ(status().at("healthy"), true);
    EXPECT_EQ(status().at("longest_wait_ms"), 1500);

    figures[3].unanswered = {{0, 40s}};
    EXPECT_EQ(status().at("healthy"), false);
    EXPECT_EQ(status().at("can_lose"), 0);
    EXPECT_EQ(serialize(status().at("shards").at("stopped_ids")), "[0]");
    EXPECT_THAT(serialize(status().at("advice")), HasSubstr("unanswered for up to 40 s"));
}

TEST_F(StatusTest, LifetimeCountsNeitherFallNorDoubleWhenAShardChangesHands) {
    EXPECT_EQ(status().at("types_complete"), false);
    census.add({.shard = 0, .types = {{.type = "meter", .processes = 3, .inputs = 70}}});
    census.add({.shard = 0, .types = {{.type = "meter", .processes = 2, .inputs = 60}}});
    EXPECT_EQ(status().at("types_complete"), true);
    EXPECT_EQ(status().at_pointer("/types/0/inputs"), 70);
    EXPECT_EQ(status().at("processes"), 2);
}

TEST_F(StatusTest, ADrainAndARemovalHaveTheirOwnTimes) {
    map->boxes[4].since = WallTime(5s);
    see_map(WallTime(10s));
    map->boxes[4].state = BoxState::draining;
    see_map(WallTime(20s));
    map->boxes[4].state = BoxState::removed;
    see_map(WallTime(30s));
    EXPECT_EQ(status().at_pointer("/timeline/0/at_ms"), 20'000);
    EXPECT_EQ(status().at_pointer("/timeline/1/at_ms"), 30'000);
}

TEST_F(StatusTest, TheTimelineShowsAFailoverAndHowLongItsRepairTook) {
    see_map(WallTime(10s));
    map->boxes[2].state = BoxState::down;
    map->shards[0].line_ups[0].members[2] = {.box = 3};
    see_map(WallTime(20s));
    map->shards[0].line_ups[0].members[2].complete = true;
    see_map(WallTime(22s));

    const boost::json::array events = status().at("timeline").as_array();
    ASSERT_EQ(events.size(), 2);
    EXPECT_EQ(events[0].at("box"), "b2");
    EXPECT_EQ(events[1].at("took_ms"), 2000);
}

TEST_F(StatusTest, TheTimelineShowsNoRepairWhileABoxThatIsDownCannotBeReplaced) {
    see_map(WallTime(10s));
    map->boxes[2].state = BoxState::down;
    ++map->failovers;
    see_map(WallTime(20s));
    EXPECT_EQ(status().at("timeline").as_array().size(), 1);
}

TEST_F(StatusTest, AZoneWithMostOfTheSeatsCannotBeLost) {
    for (BoxId box = 5; box < 7; ++box) {
        map->boxes.push_back(map->boxes.front());
        figures[box] = {.incarnation = 1, .map_version = 1};
    }
    const auto can_lose_one_of = [&](std::string_view zones) {
        for (std::size_t box = 0; box < zones.size(); ++box) map->boxes[box].zone = zones.substr(box, 1);
        return status().at("can_lose_zone") == true;
    };
    EXPECT_TRUE(can_lose_one_of("abcabab"));
    EXPECT_FALSE(can_lose_one_of("abcaabb"));
}

TEST_F(StatusTest, ADrainedBoxThatIsSilentIsNamedAndDoesNotCount) {
    map->boxes[4].state = BoxState::drained;
    map->boxes[4].enlisted = false;
    figures.erase(4);
    EXPECT_THAT(serialize(status().at("advice")), HasSubstr("b4 is drained and does not answer"));
    EXPECT_EQ(status().at_pointer("/boxes/4/counts"), false);
}

TEST_F(StatusTest, AnOperatorsEtcdThatIsAwayIsNamedEvenIfBoxesAreMissing) {
    map->site_etcd = view.site_etcd_is_away = true;
    view.quorum = false;
    view.heard[4] = false;
    figures.erase(4);
    EXPECT_THAT(serialize(status().at("advice").at(0)), HasSubstr("under [etcd]"));
}

TEST_F(StatusTest, AnOperatorsEtcdThatRefusesTheCoordinatorIsOfNoUseToAnyBox) {
    map->site_etcd = true;
    view.coordinator = 2;
    figures[3].surroundings.seat_trouble = "e1:2379 answers 403";
    EXPECT_EQ(status().at("healthy"), true);
    EXPECT_THAT(serialize(status().at("advice")), HasSubstr("b3 cannot use etcd: e1:2379 answers 403"));
    figures[2].surroundings.seat_trouble = "e1:2379 answers 429";
    EXPECT_EQ(status().at("healthy"), false);
    EXPECT_THAT(serialize(status().at("advice").at(0)), HasSubstr("e1:2379 answers 429"));
}

TEST_F(StatusTest, IsNotHealthyInTheMomentAfterADeath) {
    figures.erase(0);
    EXPECT_EQ(status().at("healthy"), false);
}

TEST_F(StatusTest, ABoxThatIsLateWithItsFiguresButAnswersAPingIsAlive) {
    figures.erase(1);
    view.answered_only_ping = {1};
    EXPECT_EQ(status().at("healthy"), true);
    EXPECT_EQ(status().at("can_lose"), 2);
}

TEST_F(StatusTest, AnOverloadIsNamedWithItsShardsAndNotBlamedOnAFailingHandler) {
    view.loads[1] = {97, {{.shard = 0, .is_overloaded = true, .events_per_second = 300}}};
    view.loads[2] = {40, {{.shard = 0, .is_led = true, .events_per_second = 500}}};
    figures[3].unanswered = {{0, 4s}};
    EXPECT_EQ(status().at_pointer("/boxes/1/load_percent"), 97);
    EXPECT_EQ(serialize(status().at_pointer("/shards/busiest")),
              R"([{"shard":0,"box":"b2","events_per_second":800,"overloaded":true}])");
    EXPECT_THAT(serialize(status().at("advice")),
                testing::AllOf(HasSubstr("Overloaded shards: 0."), testing::Not(HasSubstr("failing handler"))));
}

TEST_F(StatusTest, TheBytesOfEndedNamesAreThoseThatEachShardLastTold) {
    census.add_ended_names({{.shard = 0, .ended_names_bytes = 12}, {.shard = 1, .ended_names_bytes = 120}});
    census.add_ended_names({{.shard = 0, .ended_names_bytes = 24}, {.shard = 1}});
    EXPECT_EQ(status().at("ended_names_bytes"), 144);
}

}  // namespace
}  // namespace tandem
