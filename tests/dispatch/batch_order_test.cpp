#include "gateway/dispatch/batch_order.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tandem {
namespace {

TEST(BatchOrder, NamesTheLatestOpenLineToTheSameProcessWhateverIsSettledFirst) {
    std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
    BatchOrder order;
    std::map<std::uint64_t, std::string> open;
    for (std::uint64_t call = 7; call < 3000; call += random() % 4 == 0 ? 5 : 1) {
        order.add(call, open[call] = std::to_string(random() % 6));
        while (!open.empty() && random() % 2 == 0) {
            const auto any = std::next(open.begin(), static_cast<std::ptrdiff_t>(random() % open.size()));
            order.settle(open.extract(any).key());
        }
        std::map<std::string, std::optional<std::uint64_t>> latest;
        for (const auto& [line, process] : open) ASSERT_EQ(order.before(line), std::exchange(latest[process], line));
    }
}

}  // namespace
}  // namespace tandem
