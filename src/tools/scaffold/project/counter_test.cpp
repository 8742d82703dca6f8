#include <gtest/gtest.h>

#include <tandem/test_kit.hpp>

#include "counter.hpp"

using namespace std::chrono_literals;

extern "C" const tandem::abi::Module* tested_module();

TEST(Counter, CountsEachInputOnceThroughAFailover) {
    tandem::TestCluster cluster(tested_module);
    cluster.submit("counter/a", Add{1});
    cluster.run_until_saved();

    const int primary = cluster.primary_of("counter/a");
    cluster.submit("counter/a", Add{10});
    cluster.run_for(1ms);  // The input is on its way, so the client cannot know whether it was applied.
    cluster.kill(primary);

    EXPECT_EQ(cluster.call<Total>("counter/a", Add{100}).total, 111);
    EXPECT_EQ(cluster.output<Total>("counter/a").size(), 3U);
    EXPECT_NE(cluster.primary_of("counter/a"), primary);
}

TEST(Counter, ReportsAMinuteOfSilence) {
    tandem::TestCluster cluster(tested_module);
    cluster.submit("counter/a", Add{5});

    cluster.run_for(59s);
    EXPECT_TRUE(cluster.output<Idle>("counter/a").empty());
    cluster.run_for(2s);
    EXPECT_EQ(cluster.output<Idle>("counter/a").size(), 1U);
    EXPECT_EQ(cluster.state<Counter>("counter/a").total, 5);
}
