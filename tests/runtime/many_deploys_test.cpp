// What a node keeps of the modules that it has run.
#include "runtime/versions.hpp"

namespace tandem::rig {
namespace {

using KnownBugManyDeploys = Versions;

TEST_F(KnownBugManyDeploys, LeaveOnlyAFewModulesLoaded) {
    std::vector<std::weak_ptr<const Module>> modules;
    for (int count = 0; count < 30; ++count) {
        std::shared_ptr<const Module> module = test_module(first_version);
        modules.push_back(module);
        ASSERT_EQ(deploy(add_test_module(std::move(module))), "");
    }
    // The tests' list of modules holds each once.
    EXPECT_LT(std::ranges::count_if(modules, [](const auto& module) { return module.use_count() > 1; }), 15);
}

}  // namespace
}  // namespace tandem::rig
