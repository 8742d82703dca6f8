// What a node keeps of the modules that it has run.
#include "runtime/versions.hpp"

namespace tandem::rig {
namespace {

class ManyDeploys : public Versions {
protected:
    // Each has the same code, under a hash of its own.
    std::weak_ptr<const Module> deploy_another(ModuleHash like, const Drops& drops = {}) {
        const std::shared_ptr<const Module> module = test_module(like);
        latest = add_test_module(module);
        EXPECT_EQ(deploy(latest, drops), "");
        return module;
    }

    ModuleHash latest{};
    const std::string account = name_on(0, 0, "account");
};

TEST_F(ManyDeploys, LeaveOnlyAFewModulesLoaded) {
    std::vector<std::weak_ptr<const Module>> modules;
    while (modules.size() < 30) modules.push_back(deploy_another(first_version));
    // The tests' list of modules holds each once.
    EXPECT_LT(std::ranges::count_if(modules, [](const auto& module) { return module.use_count() > 1; }), 15);
}

TEST_F(ManyDeploys, AnOldTimerNeedsNoCodeOfItsModuleAndARollbackLoadsThatAgain) {
    const std::weak_ptr<const Module> oldest = deploy_another(first_version);
    const ModuleHash oldest_hash = latest;
    rig.input(account, v1::PayLater{"", 30});
    for (int count = 0; count < 8; ++count) deploy_another(second_version);
    rig.pass(1min);
    EXPECT_EQ(rig.state<v2::Account>(account).cents, 2);
    EXPECT_EQ(oldest.use_count(), 1);

    rig.ask(0, request::Kill{account, rig.fresh_key()});
    ASSERT_EQ(deploy(oldest_hash, {"Pay"}), "");
    rig.input(account, v1::Pay{7});
    EXPECT_EQ(rig.state<v1::Account>(account).cents, 7);
}

// The rig's backup keeps it at rest, and so has no object that holds the code.
TEST_F(ManyDeploys, AProcessThatIsParkedWithAnOldStateCanStillBeWoken) {
    deploy_another(first_version);
    rig.input(account, v1::Pay{-5});
    prepare(third_version);
    for (ShardId shard = 0; shard < shard_count; ++shard) rig.ask(shard, request::Switch{third_version, deploys});
    rig.pass(15s);
    for (int count = 0; count < 8; ++count)
        rig.ask(1, request::DryCheck{{add_test_module(test_module(third_version))}});
    EXPECT_TRUE(rig.summary(account).parked);
    EXPECT_EQ(rig.state<v1::Account>(account).cents, -5);
    EXPECT_TRUE(is<answer::Done>(rig.ask(0, request::Kill{account, rig.fresh_key()})));
}

}  // namespace
}  // namespace tandem::rig
