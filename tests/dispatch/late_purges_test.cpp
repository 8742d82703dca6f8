#include <gtest/gtest.h>

#include "dispatch/rig.hpp"

namespace tandem {
namespace {

TEST(LatePurges, BeginAtOnceAndThenGrowRarerButCoverEveryRequest) {
    using namespace std::chrono_literals;
    Rig rig;
    std::vector<Position> asked;
    rig.dispatcher.late_purges().set_ask([&](const auto& erasures) { asked.push_back(erasures.at(0).through); });
    Position latest{Term{1}, {}};
    for (int request = 0; request < 1000; ++request) {
        latest.index = latest.index + 1;
        rig.answer(0, answer::NeedsPurge{0, latest});
        rig.pass(100ms);
        ASSERT_FALSE(asked.empty());
    }
    EXPECT_TRUE(rig.dispatcher.tick_interval());
    rig.pass(60s);
    EXPECT_EQ(asked.size(), 8);
    EXPECT_EQ(asked.back(), latest);
}

TEST(LatePurges, AreAskedForUntilTheMapHasOrderedThem) {
    using namespace std::chrono_literals;
    Rig rig;
    int asked = 0;
    rig.dispatcher.late_purges().set_ask([&](const auto& /*erasures*/) { ++asked; });
    const Position trace{Term{1}, LogIndex{7}};
    const auto probe = [&] {
        rig.answer(0, answer::NeedsPurge{0, trace});
        rig.pass(5s);
    };
    probe();
    probe();
    EXPECT_EQ(asked, 2);
    Map map = *rig.dispatcher.map();
    map.erasures.push_back({0, trace, 1});
    rig.dispatcher.set_map(std::make_shared<const Map>(map));
    probe();
    EXPECT_EQ(asked, 2);
}

}  // namespace
}  // namespace tandem
