#include <gmock/gmock.h>

#include <sstream>

#include "base/os/file.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

// A rule on a metric that has been renamed never fires, and nothing else would say so.
TEST(Alerts, UseOnlyMetricsThatABoxServes) {
    TestCluster cluster({.module = TALLY_MODULE});
    cluster.send("tally/a", "Add", R"({"amount":1})");
    std::string rules = os::read_file(ALERT_RULES);
    std::ranges::replace_if(
        rules, [](char c) { return c != '_' && (c < 'a' || c > 'z'); }, ' ');
    const std::string metrics = cluster.call(0, {.target = "/metrics"}).body;

    int checked = 0;
    std::istringstream words(rules);
    for (std::string word; words >> word;) {
        if (!word.starts_with("tandem_")) continue;
        EXPECT_THAT(metrics, testing::HasSubstr("# TYPE " + word + " "));
        ++checked;
    }
    EXPECT_GT(checked, 0);
}

TEST(Alerts, FireForEachClusterThatDies) {
    const auto scenarios = std::filesystem::path(ALERT_RULES).parent_path() / "../tests/cluster/alerts_scenarios.yml";
    const Outcome outcome = Program({"/usr/bin/env", "promtool", "test", "rules", scenarios}).finish();
    EXPECT_EQ(outcome.status, 0) << outcome;
}

}  // namespace
}  // namespace tandem::support
