#include "gateway/dispatch/call_table.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

namespace tandem {
namespace {

struct Call {
    std::uint64_t number = 0;
    std::uint64_t value = 0;
};

TEST(CallTable, AnOldCallOutlastsManyTurnsOfTheRing) {
    CallTable<Call> table(0);
    const CallSlot old = table.add();
    for (int count = 0; count < 10'000; ++count) table.remove(table.add());
    EXPECT_EQ(table.size(), 1);
    for (std::uint64_t number = 0; number < 11'000; ++number)
        EXPECT_EQ(table.find(number), number == 0 ? old : no_slot);
}

TEST(CallTable, FindsEveryCallThroughBursts) {
    std::mt19937_64 random(1);
    CallTable<Call> table(random() >> 32U);
    std::map<std::uint64_t, std::uint64_t> pending;
    for (std::uint64_t burst = 1; burst <= 20; ++burst) {
        for (std::uint64_t count = random() % (500 * burst); count > 0; --count) {
            const std::uint64_t earlier = table.spare_number();
            Call& call = table[table.add()];
            ASSERT_GT(call.number, earlier);
            pending[call.number] = call.value = random();
        }
        std::erase_if(pending, [&](const auto& entry) {
            const CallSlot slot = table.find(entry.first);
            EXPECT_TRUE(slot != no_slot && table[slot].value == entry.second);
            if (slot == no_slot || random() % 10 == 0) return false;
            table.remove(slot);
            EXPECT_EQ(table.find(entry.first), no_slot);
            return true;
        });
        ASSERT_EQ(table.size(), pending.size());
    }
}

TEST(CallTable, GivesBackABacklogsMemoryUnderASteadyLoadAndKeepsEveryCall) {
    CallTable<Call> table(0);
    std::deque<std::uint64_t> pending;
    const auto churn = [&](std::size_t added, std::size_t kept) {
        for (; added > 0; --added) {
            Call& call = table[table.add()];
            pending.push_back(call.value = call.number);
        }
        for (; pending.size() > kept; pending.pop_front()) {
            const CallSlot slot = table.find(pending.front());
            ASSERT_TRUE(slot != no_slot && table[slot].value == pending.front());
            table.remove(slot);
        }
        table.trim();
        ASSERT_EQ(table.size(), kept);
    };
    churn(200'000, 1000);
    churn(0, 1000);
    const std::size_t largest = table.capacity();
    EXPECT_GT(largest, 200'000);

    churn(150'000, 1000);  // A second backlog finds the upper half retired, and takes it back.
    EXPECT_EQ(table.capacity(), largest);
    for (int second = 0; second < 20; ++second) churn(500, 1000);
    EXPECT_FALSE(table.is_large());
}

}  // namespace
}  // namespace tandem
