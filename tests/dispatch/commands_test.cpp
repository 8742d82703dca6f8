// Commands whose callers have given up, or that were worked out from an old map.
#include "gateway/dispatch/commands.hpp"

#include <gmock/gmock.h>

#include "gateway/dispatch/deployer.hpp"
#include "gateway/dispatch/table_setter.hpp"
#include "rig.hpp"

namespace tandem {
namespace {

using testing::IsEmpty;

struct Commands : testing::Test, Rig {
    void forget() {
        gateway::command_shards(
            dispatcher.calls(), {request::ForgetProducer{}, {}, consent}, [](ShardId, const auto&) {},
            [this](const auto& silent) { outcome = silent.empty() ? "done" : "unknown"; });
    }

    bool caller_waits = true;
    Consent consent{[this] { return caller_waits; }};
    std::string outcome;
};

TEST_F(Commands, AreGivenUnderEachNewFenceUntilTheyAreDone) {
    forget();
    answer(sent().at(0).id, Fence{3});
    answer(sent().at(0).id, Fence{4});
    const SentRequest last = sent().at(0);
    EXPECT_EQ(last.as<request::Fenced>().fence.value_or(Fence{}).commands, 4);
    answer(last.id, answer::Done{});
    EXPECT_EQ(outcome, "done");
}

TEST_F(Commands, ThatShard0DecidesReachNoOtherShardIfItRefuses) {
    Rig three({}, 3);
    const auto given_after = [&](const auto& verdict) {
        gateway::command_shards(
            three.dispatcher.calls(), {.request = request::PutConsumer{}, .consent = consent, .shard_0_decides = true},
            [](ShardId, const auto&) {},
            [this](const auto& silent) { outcome += silent.empty() ? "done" : "unknown"; });
        for (const SentRequest& each : three.sent()) three.answer(each.id, Fence{3});
        three.answer(three.sent().at(0).id, Fence{4});  // Another command has overtaken it there.
        const std::vector<SentRequest> first = three.sent();
        EXPECT_EQ(first.size(), 1);
        three.answer(first.at(0).id, verdict);
        const std::vector<SentRequest> rest = three.sent();
        for (const SentRequest& each : rest) three.answer(each.id, answer::Done{});
        return rest.size();
    };
    EXPECT_EQ(given_after(answer::Refused{"too many"}), 0);
    EXPECT_EQ(given_after(answer::Done{}), 2);
    EXPECT_EQ(outcome, "donedone");
}

TEST_F(Commands, ThatNeedShard0ReachNoOtherShardWhileItIsSilent) {
    const auto given_beside_a_silent_shard_0 = [&](bool needs_shard_0) {
        Rig three({}, 3);
        outcome.clear();
        gateway::command_shards(
            three.dispatcher.calls(),
            {.request = request::PutConsumer{},
             .consent = consent,
             .shard_0_decides = true,
             .needs_shard_0 = needs_shard_0},
            [](ShardId, const auto&) {}, [this](const auto& silent) { outcome = silent.empty() ? "done" : "unknown"; });
        int given = 0;
        for (int step = 0; step < 200 && outcome.empty(); ++step) {
            for (const SentRequest& each : three.sent()) {
                if (each.shard == 0 || !each.is<request::Fenced>()) continue;
                const bool is_given = each.as<request::Fenced>().fence.has_value();
                given += is_given ? 1 : 0;
                is_given ? three.answer(each.id, answer::Done{}) : three.answer(each.id, Fence{3});
            }
            three.pass(std::chrono::milliseconds(100));
        }
        EXPECT_EQ(outcome, "unknown");
        return given;
    };
    EXPECT_EQ(given_beside_a_silent_shard_0(false), 2);
    EXPECT_EQ(given_beside_a_silent_shard_0(true), 0);
}

TEST_F(Commands, AreNotGivenOnceTheirCallerHasLeft) {
    caller_waits = false;
    forget();
    answer(sent().at(0).id, Fence{3});
    EXPECT_THAT(sent(), IsEmpty());
    EXPECT_EQ(outcome, "unknown");
}

TEST_F(Commands, WaitForConsentToEachNewVersion) {
    std::vector<CommandVersion> versions;
    Consent::Then decide;
    consent.confirm = [&](CommandVersion version, const Consent::Then& then) {
        versions.push_back(version);
        decide = then;
    };
    forget();
    answer(sent().at(0).id, Fence{3});
    EXPECT_THAT(sent(), IsEmpty());
    decide(true);
    answer(sent().at(0).id, Fence{4});
    decide(false);
    EXPECT_THAT(sent(), IsEmpty());
    EXPECT_NE(versions.at(0), versions.at(1));
    EXPECT_EQ(outcome, "unknown");
}

TEST_F(Commands, ThatAreOvertakenGiveWayAndThenAskConsentOnlyToAFreshVersion) {
    int proofs = 0;
    std::function<void()> try_again;
    consent.confirm = [&](CommandVersion /*any*/, const Consent::Then& then) { then(++proofs <= 2); };
    consent.give_way = [&](const std::function<void()>& then) { try_again = then; };
    forget();
    answer(sent().at(0).id, Fence{3});
    answer(sent().at(0).id, Fence{4});
    ASSERT_THAT(sent(), IsEmpty());
    try_again();
    answer(sent().at(0).id, Fence{20});
    answer(sent().at(0).id, answer::Done{});
    EXPECT_EQ(outcome, "done");

    proofs = 0;
    gateway::set_table(
        dispatcher.calls(), "prices", "310", [](const auto& /*result*/) {}, consent);
    answer(sent().at(0).id, answer::Table{3});
    answer(sent().at(0).id, answer::NotFound{});
    ASSERT_THAT(sent(), IsEmpty());
    try_again();
    answer(sent().at(0).id, answer::Table{20});
    EXPECT_EQ(sent().at(0).as<request::SetTableOnce>().set.version, 21);
}

TEST_F(Commands, ATableThatWasOvertakenIsNotSetAgainForACallerWhoHasLeft) {
    gateway::set_table(
        dispatcher.calls(), "prices", "310", [&](const auto& result) { outcome = result.detail; }, consent);
    answer(sent().at(0).id, answer::Table{0});
    caller_waits = false;
    answer(sent().at(0).id, answer::NotFound{});
    answer(sent().at(0).id, answer::Table{2});
    EXPECT_THAT(sent(), IsEmpty());
    EXPECT_EQ(outcome, no_longer_wanted);
}

TEST_F(Commands, ATableIsSetOnlyWithConsentToItsVersion) {
    consent.confirm = [](CommandVersion version, const Consent::Then& then) { then(version == 3); };
    for (const std::uint64_t version : {3, 4}) {
        gateway::set_table(
            dispatcher.calls(), "prices", "310", [](const auto& /*result*/) {}, consent);
        answer(sent().at(0).id, answer::Table{version});
        EXPECT_EQ(sent().size(), version == 3 ? 1 : 0);
    }
}

TEST_F(Commands, ARollbackIsNotBegunFromAMapThatMissedADeploy) {
    Deployer deployer(dispatcher, [](const auto&... /*change*/) { ADD_FAILURE() << "the rollback began"; });
    DeployResult result;
    const std::string first = name_of_module(ModuleHash{1});
    deployer.deploy({.module = first, .assumes = Modules{.current = name_of_module(ModuleHash{2}), .previous = first}},
                    [&](const DeployResult& ended) { result = ended; });
    answer(sent().at(0).id, answer::Modules{ModuleHash{3}});
    EXPECT_EQ(result.kind, DeployResult::Kind::outdated);
}

}  // namespace
}  // namespace tandem
