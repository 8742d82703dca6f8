#include <gmock/gmock.h>

#include "cluster/health.hpp"
#include "coordination/placed_map.hpp"

namespace tandem {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

class OneShard : public testing::Test {
protected:
    [[nodiscard]] const ShardPlan& plan() const { return map.shards[0]; }
    void petition(Petition::Kind kind, BoxId box) { map = after_petitions(map, {{kind, 0, plan().epoch, box}}); }

    Map map = placed_map(7, 1);
    const BoxId first = plan().members[0].box;
    const BoxId second = plan().members[1].box;
    const BoxId third = plan().members[2].box;
};

TEST_F(OneShard, PromotesACompleteMemberAndKeepsTheDeadOnesFilesUntilThreeAreComplete) {
    map = after_deaths(map, {first, second});
    EXPECT_EQ(plan().primary(), third);
    EXPECT_EQ(plan().epoch, Epoch{2});
    EXPECT_EQ(plan().reign, Epoch{2});
    EXPECT_EQ(health_of(map).degraded, 1);
    EXPECT_EQ(health_of(map).spare_boxes, 0);

    petition(Petition::Kind::complete, plan().members[1].box);
    EXPECT_THAT(plan().keepers, UnorderedElementsAre(first, second));
    petition(Petition::Kind::complete, plan().members[2].box);
    EXPECT_THAT(plan().keepers, ElementsAre());
    EXPECT_EQ(plan().epoch, Epoch{2});
    EXPECT_TRUE(health_of(map).healthy);
}

TEST_F(OneShard, KeepsItsReignWhenABackupDies) {
    map = after_deaths(map, {third});
    EXPECT_EQ(plan().primary(), first);
    EXPECT_EQ(plan().reign, Epoch{1});
}

TEST_F(OneShard, IgnoresAPetitionFromAnotherEpoch) {
    map = after_deaths(map, {third});
    const Petition stale{Petition::Kind::complete, 0, plan().epoch, plan().members[2].box};
    map = after_deaths(map, {second});
    EXPECT_EQ(after_petitions(map, {stale}).shards, map.shards);
}

TEST_F(OneShard, RaisesTheEpochWhenAJoinerRestarts) {
    map = after_deaths(map, {third});
    const ShardPlan before = plan();
    map = after_restart(map, before.members[2].box);
    EXPECT_EQ(plan().members, before.members);
    EXPECT_EQ(plan().epoch, next(before.epoch));
    EXPECT_TRUE(plan().is_keeper(before.members[2].box));
}

TEST_F(OneShard, ChangesBothEndsOfASlowCopyButNotForEver) {
    map = after_deaths(map, {third});
    const BoxId slow = plan().members[2].box;
    petition(Petition::Kind::slow_copy, slow);
    EXPECT_EQ(plan().primary(), second);
    EXPECT_EQ(plan().find(slow), nullptr);
    EXPECT_THAT(plan().keepers, UnorderedElementsAre(third, slow));

    petition(Petition::Kind::slow_copy, plan().members[2].box);
    const ShardPlan last_try = plan();
    petition(Petition::Kind::slow_copy, plan().members[2].box);
    EXPECT_EQ(plan(), last_try);
    EXPECT_EQ(plan().complete_count(), 2);
}

TEST_F(OneShard, WaitsForItsLastCompleteMemberAndRecoversIfThatRestarts) {
    map = after_deaths(map, {first, second});
    const ShardPlan before = plan();
    map = after_deaths(map, {third});
    EXPECT_EQ(plan(), before);
    EXPECT_THAT(health_of(map).awaited, ElementsAre(third));
    EXPECT_THAT(health_of(map).halted, ElementsAre(0));

    map = after_restart(map, third);
    EXPECT_EQ(plan().phase, Phase::recovering);
    EXPECT_THAT(plan().members, ElementsAre(Member{third, false}));
    EXPECT_THAT(plan().keepers,
                UnorderedElementsAre(first, second, third, before.members[1].box, before.members[2].box));
    EXPECT_THAT(health_of(map).awaited, UnorderedElementsAre(first, second));

    petition(Petition::Kind::recovered, third);
    EXPECT_EQ(plan().phase, Phase::running);
    EXPECT_EQ(plan().members.front(), (Member{third, true}));
    EXPECT_EQ(plan().members.size(), 3);
}

TEST_F(OneShard, GoesOnAfterALossOnlyAtAnOperatorsWord) {
    map = after_deaths(map, {first, second});
    petition(Petition::Kind::rejoin, third);
    petition(Petition::Kind::lost, third);
    EXPECT_FALSE(plan().forced);
    EXPECT_THAT(health_of(map).advice.at(0), HasSubstr("tandem recover"));

    EXPECT_EQ(apply_change(map, change::Recover{{map.boxes[first].name}}), std::nullopt);
    EXPECT_TRUE(plan().forced);
    EXPECT_FALSE(plan().is_keeper(first));
    EXPECT_THAT(map.lost, ElementsAre());
    petition(Petition::Kind::recovered, third);
    EXPECT_TRUE(plan().forced);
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
    EXPECT_EQ(map.modules, (Modules{"first", "second", "", {"first", "second"}}));
}

}  // namespace
}  // namespace tandem
