#include "host/heap.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <bit>
#include <string>
#include <vector>

#include "base/page.hpp"

namespace tandem {
namespace {

bool is_resident(std::uintptr_t address) {
    unsigned char resident = 0;
    return ::mincore(std::bit_cast<void*>(whole_pages(address)), page_bytes, &resident) == 0 && (resident & 1U) != 0;
}

TEST(HeapReserve, FollowsTrafficWithinAShareOfTheBudget) {
    constexpr std::uint64_t mib = 1U << 20U;
    const auto both = [](std::uint64_t sent, std::uint64_t budget) {
        const HeapReserve::Sizes sizes = HeapReserve::sizes_for(sent, budget);
        return sizes.lane + sizes.gateway;
    };
    EXPECT_EQ(HeapReserve::sizes_for(mib, 8000 * mib).gateway, 0);
    EXPECT_EQ(both(10 * mib, 8000 * mib), 60 * mib);
    EXPECT_EQ(both(100 * mib, 8000 * mib), 80 * mib);
    EXPECT_EQ(both(100 * mib, 100 * mib), both(0, 0));
}

TEST(HeapTrimmer, GivesBackAFreedBacklogOnceItHasLainIdleForAWhile) {
#ifdef __SANITIZE_ADDRESS__
    GTEST_SKIP() << "the sanitizer has an allocator of its own";
#endif
    HeapTrimmer trimmer;
    const auto look = [&](int times) {
        while (times-- > 0) trimmer.look();
    };
    look(1);
    std::vector<std::string> backlog(4000, std::string(50'000, 'x'));
    const auto middle = std::bit_cast<std::uintptr_t>(backlog[2000].data());
    const std::string keeps_the_heap_from_shrinking = std::move(backlog.back());
    look(10);
    backlog.clear();
    look(2);
    EXPECT_TRUE(is_resident(middle));
    look(2);
    EXPECT_FALSE(is_resident(middle));
}

}  // namespace
}  // namespace tandem
