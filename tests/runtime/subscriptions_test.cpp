#include "runtime/state/subscriptions.hpp"

#include <gtest/gtest.h>

namespace tandem::runtime {
namespace {

TEST(Subscriptions, ALeaseFromAFarTimeDoesNotOverflow) {
    ProcessTable processes;
    Subscriptions subscriptions;
    subscriptions.add({}, processes.find_or_add("cell/a"), WallTime::max());
    subscriptions.excuse_silence(std::chrono::hours(1));
    subscriptions.expire(WallTime{}, processes);
    Buffer reminders;
    subscriptions.append_reminders(reminders);
    EXPECT_FALSE(reminders.empty());
}

}  // namespace
}  // namespace tandem::runtime
