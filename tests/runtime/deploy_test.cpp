#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

class Deploy : public Story {
protected:
    void prepare(ModuleHash module, const std::vector<std::string>& drops = {}) {
        ++version;
        for (ShardId shard = 0; shard < shard_count; ++shard) {
            ASSERT_TRUE(is<answer::Modules>(rig.ask(shard, request::Prepare{module, version, drops})));
        }
    }
    void switch_shard(ShardId shard, ModuleHash module) {
        ASSERT_EQ(std::get<answer::Modules>(rig.ask(shard, request::Switch{module, version})).current, module);
    }
    void deploy(ModuleHash module, const std::vector<std::string>& drops = {}) {
        prepare(module, drops);
        for (ShardId shard = 0; shard < shard_count; ++shard) switch_shard(shard, module);
    }
    ModuleHash running_on(ShardId shard) {
        return std::get<answer::Modules>(rig.ask(shard, request::WhichModules{})).current;
    }

    std::uint64_t version = 0;
    const std::string here = name_on(0, 0, "account");
    const std::string there = name_on(1, 0, "account");
};

TEST_F(Deploy, FieldsGoByNameAndTheEarlierModuleRollsBack) {
    rig.input(here, v1::Pay{10});
    prepare(second_version);
    restart_from_snapshots();
    rig.input(here, v1::Pay{1});
    switch_shard(0, second_version);
    rig.input(here, v2::Pay{3, 10});
    restart_from_snapshots();
    EXPECT_EQ(rig.state<v2::Account>(here).cents, 31);
    EXPECT_EQ(rig.state<v2::Account>(here).tips, 103);

    EXPECT_THAT(refusal(rig.ask(0, request::Check{first_version, {"Pay.tip"}})), HasSubstr("--drop Account.tips"));
    deploy(first_version, {"Account.tips"});
    rig.input(here, v1::Pay{1});
    EXPECT_EQ(rig.state<v1::Account>(here).cents, 32);
}

TEST_F(Deploy, OldEntriesReplayUnderOldCode) {
    rig.input(here, v1::Pay{10});
    deploy(second_version);
    rig.run(a, {{fail}});  // Replays the shard from its beginning.
    EXPECT_EQ(rig.state<v2::Account>(here).cents, 10);
}

TEST_F(Deploy, OldMessagesTimersAndInputsArrive) {
    rig.stopped = {1};
    rig.input(here, v1::PayLater{there, 0});
    rig.input(there, v1::PayLater{"", 1});
    deploy(second_version);
    restart_from_snapshots();
    rig.stopped.clear();
    rig.pass(1s);
    rig.input(there, v1::Pay{1});
    EXPECT_EQ(rig.state<v2::Account>(there).cents, 6);
}

TEST_F(Deploy, NewFieldsAreNotLostOnAShardThatHasYetToSwitch) {
    prepare(second_version);
    switch_shard(0, second_version);
    EXPECT_TRUE(is<answer::Busy>(rig.input(there, v2::Pay{1, 1})));
    rig.input(here, v1::PayLater{there, 0});
    EXPECT_EQ(running_on(1), second_version);
    EXPECT_EQ(rig.state<v2::Account>(there).tips, 105);
    switch_shard(1, second_version);
}

TEST_F(Deploy, AHookConvertsTheState) {
    rig.input(here, v1::Pay{12});
    deploy(third_version);
    EXPECT_EQ(rig.state<v3::Account>(here).balance, "12 cents");
}

TEST_F(Deploy, AModuleThatCannotReadTheStateIsRefusedBeforeAnythingSwitches) {
    rig.input(here, v1::Pay{-1});
    const std::string why = refusal(rig.ask(0, request::Check{third_version, {"PayLater"}}));
    EXPECT_THAT(why, HasSubstr(here));
    EXPECT_THAT(why, HasSubstr("overdrawn"));
    EXPECT_THAT(refusal(rig.ask(0, request::Switch{third_version})), HasSubstr("not been prepared"));
    EXPECT_EQ(rig.state<v1::Account>(here).cents, -1);
}

TEST_F(Deploy, AStateThatNoCheckHasSeenParksAndIsKept) {
    rig.input(here, v1::Pay{-1});
    prepare(third_version);
    switch_shard(0, third_version);
    restart_from_snapshots();
    EXPECT_THAT(rig.summary(here).parked.value().reason, HasSubstr("overdrawn"));
    EXPECT_EQ(std::get<answer::State>(rig.ask(request::Read{here})).module, first_version);
    EXPECT_THAT(refusal(rig.ask(request::Resume{here, false, rig.fresh_key()})), HasSubstr("overdrawn"));

    deploy(first_version);
    EXPECT_TRUE(is<answer::Done>(rig.ask(request::Resume{here, false, rig.fresh_key()})));
    EXPECT_EQ(rig.state<v1::Account>(here).cents, -1);
}

TEST_F(Deploy, ATypeCanBeDroppedOnlyOnceNoneIsRunning) {
    const std::string newcomer = name_on(0, 0, "newcomer");
    deploy(second_version);
    rig.input(newcomer, v1::Pay{1});
    EXPECT_THAT(refusal(rig.ask(0, request::Check{first_version, {"Pay.tip"}})), HasSubstr(newcomer));
    rig.ask(request::Kill{newcomer, rig.fresh_key()});
    deploy(first_version);
}

TEST_F(Deploy, ARefusedRollbackLeavesNothingForAnOldMessageToSwitch) {
    rig.stopped = {1};
    rig.input(here, v1::PayLater{there, 0});
    deploy(second_version);
    const request::Check rollback{first_version, {"Pay.tip"}};
    EXPECT_FALSE(std::get<answer::Modules>(rig.ask(1, rollback)).prepared);
    EXPECT_TRUE(is<answer::Busy>(rig.ask(0, rollback)));

    rig.stopped.clear();
    rig.pass(1s);
    EXPECT_EQ(running_on(1), second_version);
    EXPECT_EQ(rig.state<v2::Account>(there).cents, 2);
    EXPECT_TRUE(is<answer::Modules>(rig.ask(0, rollback)));
}

TEST_F(Deploy, AFieldThatGainsDataAfterTheChecksLeaseIsKept) {
    deploy(second_version);
    rig.input(here, v2::Pay{0, 1});
    EXPECT_TRUE(is<answer::Modules>(rig.ask(0, request::Check{first_version, {"Pay.tip"}})));
    rig.pass(check_lease + 1s);
    rig.input(here, v2::Pay{3, 1});
    deploy(first_version, {"Pay.tip"});
    EXPECT_THAT(rig.summary(here).parked.value().reason, HasSubstr("Account.tips"));
    EXPECT_EQ(rig.state<v2::Account>(here).tips, 103);
}

TEST_F(Deploy, AStaleDeployCannotUndoALaterOne) {
    deploy(second_version);
    deploy(first_version);
    EXPECT_THAT(refusal(rig.ask(0, request::Prepare{second_version, 1})), HasSubstr("later deploy"));
    EXPECT_THAT(refusal(rig.ask(0, request::Switch{second_version, 1})), HasSubstr("later deploy"));
    EXPECT_EQ(running_on(0), first_version);
}

}  // namespace
}  // namespace tandem::rig
