#include <gmock/gmock.h>

#include "cluster/health.hpp"
#include "coordination/placed_map.hpp"

namespace tandem {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

using namespace std::chrono_literals;

class OneShard : public testing::Test {
protected:
    [[nodiscard]] const ShardPlan& plan() const { return map.shards[0]; }
    [[nodiscard]] std::vector<BoxId> members() const {
        std::vector<BoxId> boxes;
        for (const Member& member : plan().members()) boxes.push_back(member.box);
        return boxes;
    }
    void report(Petition petition) { map = after_petitions(map, {std::move(petition)}); }

    Map map = placed_map(7, 1);
    const BoxId first = members()[0];
    const BoxId second = members()[1];
    const BoxId third = members()[2];
    const BoxId fourth = members()[3];
};

TEST_F(OneShard, DropsADeadMemberWithNoCopyAndKeepsItsLineUpUntilALaterTermIsSettled) {
    map = after_deaths(map, {fourth});
    EXPECT_THAT(members(), ElementsAre(first, second, third));
    EXPECT_THAT(plan().former, ElementsAre(fourth));
    EXPECT_EQ(health_of(map).spare_boxes, 1);

    report({.term = term_of(Epoch{1}, 2, second), .is_settled = true, .complete = {first, second, third}});
    report({.term = term_of(Epoch{2}, 1, second), .complete = {first, second, third}});
    EXPECT_TRUE(plan().lists(fourth));
    report({.term = term_of(Epoch{2}, 1, second), .is_settled = true, .complete = {first, second, third}});
    EXPECT_FALSE(plan().lists(fourth));
    EXPECT_TRUE(plan().names(fourth));
    EXPECT_TRUE(health_of(map).healthy);
    EXPECT_EQ(health_of(map).spare_boxes, 2);
    EXPECT_EQ(health_of(map).without_spare, 1);
}

TEST_F(OneShard, ALateReportRemovesOnlyTheLineUpsBelowItsOwnEpoch) {
    map = after_deaths(after_deaths(map, {fourth}), {third});
    report({.term = term_of(Epoch{2}, 1, first), .is_settled = true});
    ASSERT_EQ(plan().line_ups.size(), 2);
    EXPECT_TRUE(plan().lists(third));
    EXPECT_EQ(plan().complete_count(), 2);
}

TEST_F(OneShard, ReplacesTheSpareOnlyAfterTheGraceAndTakesItBackBefore) {
    map = after_settling(after_deaths(map, {fourth}));
    EXPECT_EQ(after_moves(map, 9s).shards, map.shards);
    EXPECT_NE(after_restart(map, fourth).shards[0].find(fourth), nullptr);

    map = after_moves(map, 11s);
    EXPECT_EQ(members().size(), 4);
    EXPECT_TRUE(plan().names(fourth));
    map = after_moves(after_settling(map), 12s);
    EXPECT_FALSE(plan().lists(fourth));
    EXPECT_TRUE(plan().names(fourth)) << "its copy may yet be the last";
    map.boxes[fourth].state = BoxState::removed;
    map = after_moves(map, 13s);
    EXPECT_FALSE(plan().names(fourth));
}

TEST_F(OneShard, AddsAJoinerAtOnceAfterTwoDeathsAndASecondIfItsCopyIsSlow) {
    map = after_deaths(map, {first, second});
    EXPECT_EQ(members().size(), 3);
    EXPECT_EQ(health_of(map).degraded, 1);
    EXPECT_EQ(health_of(map).spare_boxes, 0);
    EXPECT_EQ(after_moves(map, 1s).shards, map.shards);
    EXPECT_EQ(after_moves(map, 2s).shards[0].members().size(), 4);
}

TEST_F(OneShard, RaisesTheEpochWhenAMemberRestarts) {
    map = after_restart(map, third);
    EXPECT_EQ(plan().epoch, Epoch{2});
    EXPECT_EQ(plan().line_ups.size(), 1);
    EXPECT_EQ(*plan().find(third), (Member{third, false, true}));
}

TEST_F(OneShard, CountsATakeOverOnceAndAHandOverNever) {
    const Petition taken{.term = term_of(Epoch{1}, 2, second), .took_over = true};
    report(taken);
    report(taken);
    report({.term = term_of(Epoch{1}, 3, first)});
    report(taken);
    EXPECT_EQ(map.takeovers, 1);
    EXPECT_EQ(plan().primary(), first);
}

TEST_F(OneShard, IsStoppedByThreeDeathsAndNamesThem) {
    map = after_deaths(map, {first, second, third});
    EXPECT_THAT(health_of(map).halted, ElementsAre(0));
    EXPECT_THAT(health_of(map).awaited, UnorderedElementsAre(first, second, third));
    const ShardPlan before = plan();
    EXPECT_EQ(after_deaths(map, {fourth}).shards[0], before);
}

TEST_F(OneShard, GoesOnAfterALossOnlyAtAnOperatorsWord) {
    report({.term = term_of(Epoch{1}, 2, third), .is_lost = true});
    EXPECT_EQ(plan().forked, Epoch{});
    EXPECT_THAT(health_of(map).advice.at(0), HasSubstr("tandem recover"));

    EXPECT_EQ(apply_change(map, change::Recover{}), std::nullopt);
    EXPECT_EQ(plan().forked, Epoch{2});
    EXPECT_THAT(map.lost, ElementsAre());
}

TEST_F(OneShard, ForksWithoutBoxesThatAreGoneOnlyIfItMust) {
    map = after_deaths(map, {first, second, third});
    const std::vector names{map.boxes[first].name, map.boxes[second].name, map.boxes[third].name};
    EXPECT_EQ(apply_change(map, change::Recover{names}), std::nullopt);
    EXPECT_EQ(plan().forked, Epoch{});
    EXPECT_FALSE(after_settling(map).shards[0].may_lose);
    report({.term = term_of(plan().epoch, 1, fourth), .is_lost = true});
    EXPECT_EQ(plan().forked, plan().epoch);
}

TEST(Changes, ARefusalSaysWhyAndLeavesTheMapAlone) {
    Map map = placed_map(3, 4);
    ASSERT_EQ(apply_change(map, change::AddToken{{"ops", "hash"}}), std::nullopt);
    ASSERT_EQ(apply_change(map, change::BeginDeploy{"second"}), std::nullopt);
    const Map before = map;
    const std::vector<std::pair<change::Any, std::string>> refusals{
        {change::AddBox{"b0", "10.0.0.2", 7000}, "already a box"},
        {change::AddBox{"b9", "10.0.0.1", 7002}, "uses ports"},
        {change::DrainBox{"b9"}, "no box named b9"},
        {change::DrainBox{"b0"}, "fewer than three"},
        {change::RemoveBox{"b0"}, "drain it first"},
        {change::Recover{}, "no shard is lost"},
        {change::Recover{{"b0", "b9"}}, "no box named b9"},
        {change::AddToken{{"ops", "other"}}, "already a token"},
        {change::RevokeToken{"dev"}, "no token named dev"},
        {change::BeginDeploy{"third"}, "under way"},
        {change::EndDeploy{"third"}, "not being deployed"},
    };
    for (const auto& [change, reason] : refusals) {
        EXPECT_THAT(apply_change(map, change), testing::Optional(HasSubstr(reason)));
        EXPECT_EQ(map, before) << reason;
    }
    EXPECT_EQ(apply_change(map, change::EndDeploy{"second"}), std::nullopt);
    EXPECT_EQ(map.modules, (Modules{"first", "second", "", {"first", "second"}, "first", {}, map.version}));
}

TEST(RestoredModules, AreToldFromThoseThatRanOnlyBeforeTheRestore) {
    Map map;
    map.modules = {.current = "newest", .known = {"backed up", "newest"}};
    const auto deploy = [&](const std::string& module) {
        ASSERT_EQ(apply_change(map, change::BeginDeploy{module}), std::nullopt);
        ASSERT_EQ(apply_change(map, change::EndDeploy{module}), std::nullopt);
    };
    ASSERT_EQ(apply_change(map, change::AdvanceRestore{RestoreStage::loading}), std::nullopt);
    deploy("backed up");
    ASSERT_EQ(apply_change(map, change::AdvanceRestore{RestoreStage::loaded}), std::nullopt);
    EXPECT_THAT(map.since_10().modules_before_restore, testing::ElementsAre("newest"));
    EXPECT_THAT(map.modules.known, testing::ElementsAre("newest", "backed up"));
    EXPECT_EQ(map.modules.previous, "");
    deploy("newest");
    EXPECT_THAT(map.since_10().modules_before_restore, testing::IsEmpty());
}

TEST(Zones, NoneHoldsThreeMembersWhileShardsMoveToAnAddedBox) {
    Map map = after(placed_map(6, 42, 1, 24, 3), [](Map& next) {
        next.boxes.push_back(next.boxes.front());
        next.boxes.back().name = "b6";
    });
    for (Duration time = 1s; time < 100s; time += 1s) {
        map = after_moves(map, time);
        for (const ShardPlan& plan : map.shards) {
            std::map<std::string, int> members;
            for (const Member& member : plan.members()) ASSERT_LE(++members[map.boxes[member.box].zone], 2);
        }
        map = after_settling(map);
    }
    EXPECT_GT(health_of(map).boxes[6].backups, 0);
}

}  // namespace
}  // namespace tandem
