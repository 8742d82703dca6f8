#include <gtest/gtest.h>

#include "runtime/family.hpp"
#include "runtime/state/timers.hpp"

namespace tandem::runtime {
namespace {

// Such a set would be saved with the wrong count, and its process could then never wake.
TEST(SavedTimers, AreRefusedIfTwoDeadlinesHaveOneId) {
    using namespace std::chrono_literals;
    for (const std::uint64_t second_id : {7, 8}) {
        Buffer saved;
        wire::put(saved, 2U, TimerKey{WallTime(1h), 7}, ByteView("a"), TimerKey{WallTime(2h), second_id},
                  ByteView("b"));
        wire::Reader in(saved.view());
        TimerSet().load_deadlines(in);
        EXPECT_EQ(in.ok(), second_id != 7);
    }
}

TEST(SavedTimers, InAHalfArePutOffOnceByAStepOfTheClocksBeforeOrAfterTheSplit) {
    using namespace std::chrono_literals;
    for (const bool is_before : {true, false}) {
        rig::Family family({}, {}, WallTime(500'000h));
        family.log(family.parent, event::UseProtocol{newest_protocol});
        if (!is_before) family.divide();
        family.now += 1h;
        for (ShardState* const shard : {&family.parent, &family.child}) family.log(*shard, event::ClockStep{1h});
        if (is_before) family.divide();
        family.inherit();
        EXPECT_EQ(family.child.clock_stepped / 1s, 3600) << is_before;
    }
}

}  // namespace
}  // namespace tandem::runtime
