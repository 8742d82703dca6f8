#include "cluster/liveness/diagnosis.hpp"

#include <gtest/gtest.h>

#include "coordination/placed_map.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

// With no spare, every member is relied on.
BoxFault verdict_on_a_box_that_names_itself() {
    constexpr BoxId named = 2;
    Map map = placed_map(5, 8);
    for (ShardPlan& plan : map.shards) plan.line_ups.back().members.resize(copies_per_shard);
    const ClusterTuning tuning;
    Roster roster(0, map.boxes.size(), tuning.out_of_touch);
    roster.follow(map);
    Diagnosis diagnosis(tuning, roster);
    const Instant now{1h};
    diagnosis.on_new_map(nullptr, map, now - 1min);
    for (const BoxId box : roster.boxes()) {
        agent_frame::Report report{.incarnation = 1, .sequence = 1, .recorded = 1, .in_touch = true, .ready = true};
        if (box == named) report.stalls = {{box, 300ms}};
        diagnosis.take(box, report, now);
    }
    return diagnosis.judge(map, now)[named].fault;
}

TEST(Diagnosis, TakesABoxThatNamesItselfToHaveBadLinks) {
    EXPECT_EQ(verdict_on_a_box_that_names_itself(), BoxFault::unreachable);
}

}  // namespace
}  // namespace tandem
