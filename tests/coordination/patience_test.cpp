#include "cluster/liveness/patience.hpp"

#include <gtest/gtest.h>

namespace tandem {
namespace {

using namespace std::chrono_literals;

TEST(Patience, CopyingExcusesASlowDiskUnlessItHasLatelyFailed) {
    const ClusterTuning tuning;
    const Instant start{1000s};
    const Map copying_to_0{
        .boxes = std::vector<Box>(5, {.state = BoxState::up}),
        .shards = {{.phase = Phase::running, .members = {{1, true}, {2, true}, {3, true}, {0, false}}}}};
    CopySpells spells;
    spells.follow(copying_to_0, start);
    Patience patience(tuning, spells);
    const auto condemns_at = [&](Instant now) {
        return patience.has_run_out({0, 0, 900ms, BoxFault::stuck_disk}, 450ms, long_ago, now);
    };
    EXPECT_FALSE(condemns_at(start + 2s));

    Map without_0 = copying_to_0;
    without_0.boxes[0] = {.state = BoxState::down, .fault = BoxFault::stuck_disk};
    patience.on_new_map(&copying_to_0, without_0, start + 3s);
    patience.on_new_map(&without_0, copying_to_0, start + 4s);
    EXPECT_TRUE(condemns_at(start + 6s));
    EXPECT_FALSE(condemns_at(start + 6s + tuning.forgiveness));
}

TEST(Patience, TheRestAfterCopyingExcusesALaneButNotADisk) {
    const ClusterTuning tuning;
    const Instant start{1000s};
    Map map{.boxes = std::vector<Box>(5, {.state = BoxState::up}),
            .shards = {{.phase = Phase::running, .members = {{1, true}, {2, true}, {0, false}}}}};
    CopySpells spells;
    spells.follow(map, start);
    map.shards[0].members[2].complete = true;
    spells.follow(map, start + 1s);
    const Patience patience(tuning, spells);
    const auto condemns = [&](BoxFault fault, Instant began) {
        return patience.has_run_out({0, 0, 500ms, fault}, 450ms, long_ago, began + 500ms);
    };
    EXPECT_FALSE(condemns(BoxFault::stuck_disk, start + 700ms));
    EXPECT_FALSE(condemns(BoxFault::stuck_lane, start + 1100ms));
    EXPECT_TRUE(condemns(BoxFault::stuck_disk, start + 1100ms));
}

}  // namespace
}  // namespace tandem
