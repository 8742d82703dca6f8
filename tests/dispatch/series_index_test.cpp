#include "gateway/dispatch/series_index.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tandem {
namespace {

// Many series share a hash, and the hashes crowd round the table's end.
TEST(SeriesIndex, AgreesWithAMapWhileItGrowsAndShrinks) {
    std::mt19937_64 dice(1);  // NOLINT(cert-msc*): the seed is fixed on purpose.
    SeriesIndex index;
    std::vector<std::uint64_t> series_by_slot;
    std::map<std::uint64_t, std::vector<CallSlot>> calls;
    for (int step = 0; step < 60'000; ++step) {
        const std::uint64_t series = (dice() % 400 - 200) << 32U | dice() % 3;
        std::vector<CallSlot>& own = calls[series];
        const auto newest = [&] { return own.empty() ? no_slot : own.back(); };
        if (dice() % 100 < (step / 10'000 % 2 == 0 ? 45U : 1U)) {
            const auto slot = static_cast<CallSlot>(series_by_slot.size());
            series_by_slot.push_back(series);
            ASSERT_EQ(index.add(series, slot, [&](CallSlot each) { return series_by_slot[each]; }), newest());
            own.push_back(slot);
        } else if (!own.empty()) {
            const CallSlot ended = own.back();
            own.pop_back();
            index.remove(series, ended, newest());
        }
        index.trim();
    }
}

}  // namespace
}  // namespace tandem
