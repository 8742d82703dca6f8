#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tandem::runtime
