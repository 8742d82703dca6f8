#include "gateway/dispatch/deployer.hpp"

#include <gmock/gmock.h>

#include "rig.hpp"

namespace tandem {
namespace {

struct Deployers : testing::Test, Rig {
    explicit Deployers(std::uint32_t shards = 1) : Rig({}, shards) {}

    // Its check is refused.
    void deploy() {
        deployer.deploy({.module = next}, [this](const DeployResult& ended) { results.push_back(ended.kind); });
        answer(sent().back().id, answer::Refused{"a field has data"});
    }

    const std::string next = name_of_module(ModuleHash{2});
    Map agreed;  // The gateway's own map lags behind it.
    Duration pause_before_change{};
    Duration paused_for{};
    Deployer deployer{dispatcher,
                      [this](const change::Any& change, const auto& done, const Consent& consent) {
                          paused_for = std::exchange(pause_before_change, {});
                          if (!consent.is_wanted()) return done(ChangeResult{ChangeResult::Kind::unknown});
                          const std::optional<std::string> refusal = apply_change(agreed, change);
                          done(ChangeResult::of(refusal, std::make_shared<const Map>(agreed)));
                      },
                      [this] { return dispatcher.calls().now() + paused_for; }};
    std::vector<DeployResult::Kind> results;
};

TEST_F(Deployers, JoinADeployThatHasBegunThoughItsCheckNowFails) {
    agreed.modules.current = name_of_module(ModuleHash{1});
    deploy();
    EXPECT_THAT(results, testing::ElementsAre(DeployResult::Kind::refused));
    EXPECT_EQ(agreed.modules.deploying, "");

    agreed.modules.deploying = next;
    deploy();
    EXPECT_EQ(results.size(), 1);
    EXPECT_TRUE(sent().at(0).is<request::PrepareIfFit>());
}

TEST_F(Deployers, BeginNoDeployWhoseCheckLapsesOnTheWayToTheMap) {
    pause_before_change = check_lease;
    deployer.deploy({.module = next}, [this](const DeployResult& ended) { results.push_back(ended.kind); });
    for (int pass = 0; pass < 2; ++pass) answer(sent().at(0).id, answer::Modules{ModuleHash{}});
    EXPECT_THAT(results, testing::ElementsAre(DeployResult::Kind::unknown));
    EXPECT_EQ(agreed.modules.deploying, "");
}

TEST_F(Deployers, BeginNoDeployWhoseCheckHasLapsed) {
    deployer.deploy({.module = next}, [this](const DeployResult& ended) { results.push_back(ended.kind); });
    answer(sent().at(0).id, answer::Modules{ModuleHash{1}});  // The first pass, which binds no shard.
    const auto check = sent().at(0).id;
    dispatcher.set_time(dispatcher.calls().now() + check_lease);
    answer(check, answer::Modules{ModuleHash{1}});
    const auto renewal = sent().at(0);
    ASSERT_TRUE(renewal.is<request::KeepCheck>());
    answer(renewal.id, answer::NotFound{});
    EXPECT_THAT(results, testing::ElementsAre(DeployResult::Kind::unknown));
    EXPECT_EQ(agreed.modules.deploying, "");
}

// Each of eight shards has twenty slices to check.
struct LongChecks : Deployers {
    LongChecks() : Deployers(8) {
        deployer.deploy({.module = next, .consent = {.is_wanted = [this] { return is_wanted; }}},
                        [this](const DeployResult& ended) { results.push_back(ended.kind); });
    }

    // Answers the first pass's open requests, but for those to `crashed`. Returns how many there were.
    std::size_t commit(std::optional<ShardId> crashed = {}) {
        std::size_t asked = 0;
        for (const SentRequest& request : sent()) {
            is_bound |= request.is<request::Check>();
            if (!request.is<request::DryCheck>() || request.shard == crashed) continue;
            ++asked;
            ++slices_done[request.shard] < slices ? answer(request.id, answer::Unfinished{})
                                                  : answer(request.id, answer::Modules{ModuleHash{1}});
        }
        return asked;
    }

    static constexpr int slices = 20;
    std::array<int, 8> slices_done{};
    bool is_wanted = true;
    bool is_bound = false;
};

TEST_F(LongChecks, GoOnSideBySideAfterAFewSlices) {
    EXPECT_EQ(commit(), 1);
    EXPECT_EQ(commit(), 2);
    int commits = 2;
    while (commit() != 0) ++commits;
    EXPECT_THAT(slices_done, testing::Each(slices));
    EXPECT_TRUE(is_bound);
    EXPECT_LE(commits, 2 * slices + 4);  // The rig's map has no boxes, so four shards go at a time.
}

TEST_F(LongChecks, StandStillWhileAShardThatMayHaveCrashedIsSilent) {
    for (int each = 0; each < 5; ++each) commit();
    const std::array before = slices_done;
    for (int each = 0; each < slices; ++each) commit(0);
    for (std::size_t shard = 0; shard < before.size(); ++shard) EXPECT_LE(slices_done[shard], before[shard] + 4);
}

TEST_F(LongChecks, EndAndBindNoShardOnceTheirClientHasLeft) {
    for (int each = 0; each < 5; ++each) commit();
    is_wanted = false;
    commit();
    EXPECT_THAT(sent(), testing::IsEmpty());
    EXPECT_THAT(results, testing::ElementsAre(DeployResult::Kind::unknown));
}

// The map has granted a deploy whose own gateway had given up.
struct LateDeploys : Deployers {
    LateDeploys() {
        agreed = *dispatcher.map();
        agreed.version = 7;
        agreed.modules = {.current = current, .deploying = next, .known = {current, next}, .began = 5};
        deploy();
    }

    const std::string current = name_of_module(ModuleHash{1});
    const answer::Modules unprepared{ModuleHash{1}, {}, {ModuleHash{1}}};
};

TEST_F(LateDeploys, AreTurnedBackIfAShardNoLongerFits) {
    const SentRequest first = sent().at(0);
    ASSERT_TRUE(first.is<request::PrepareIfFit>());
    answer(first.id, unprepared);
    const SentRequest second = sent().at(0);
    EXPECT_EQ(second.as<request::Prepare>().module, ModuleHash{1});
    answer(second.id, unprepared);
    answer(sent().at(0).id, unprepared);
    EXPECT_THAT(results, testing::ElementsAre(DeployResult::Kind::unknown));
    EXPECT_EQ(agreed.modules, (Modules{.current = current, .known = {current}, .began = 7}));
}

TEST_F(LateDeploys, TurnNoLaterOneBack) {
    agreed.modules.began = 6;
    answer(sent().at(0).id, unprepared);
    EXPECT_EQ(agreed.modules.deploying, next);
    EXPECT_THAT(sent(), testing::IsEmpty());
}

}  // namespace
}  // namespace tandem
