#include "tools/kafka/transaction_size.hpp"

#include <gtest/gtest.h>

namespace tandem::kafka {
namespace {

using namespace std::chrono_literals;

constexpr Duration kafkas_timeout = 30s;

// Returns how many transactions time out. As in Kafka, the quota of 11 s passes at once.
int write_backlog(TransactionSize& size, double bytes_a_second) {
    double burst = 11 * bytes_a_second;
    int timeouts = 0;
    for (int transaction = 0; transaction < 100; ++transaction) {
        const std::size_t bytes = size.most_bytes();
        const double delayed = std::max(0.0, static_cast<double>(bytes) - burst);
        burst -= static_cast<double>(bytes) - delayed;
        const Duration took = 20ms + 1ms * static_cast<std::int64_t>(1000 * delayed / bytes_a_second);
        took < kafkas_timeout ? size.note_commit(bytes, took) : size.note_failure(bytes);
        timeouts += took < kafkas_timeout ? 0 : 1;
    }
    return timeouts;
}

TEST(TransactionSizes, FitAnyQuotaWithoutATimeout) {
    for (std::int64_t quota = 10'000; quota < 100'000'000; quota += quota / 3) {
        TransactionSize size(kafkas_timeout);
        EXPECT_EQ(write_backlog(size, static_cast<double>(quota)), 0) << quota;
        EXPECT_GT(size.most_bytes(), quota) << "a commit costs little beside a second's records";
    }
}

TEST(TransactionSizes, SoonFitATinyQuotaThatIsSetLater) {
    TransactionSize size(kafkas_timeout);
    write_backlog(size, 1e8);
    EXPECT_LE(write_backlog(size, 2000), 5);
}

}  // namespace
}  // namespace tandem::kafka
