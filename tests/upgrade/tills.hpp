// Clients that deposit one coin after another, each into an account that nobody else pays. The number of a deposit must
// be the balance in its reply and in its record, so a lost, repeated or reordered one fails the test at once.
#pragma once

#include <array>
#include <atomic>
#include <thread>

#include "backup/fixture.hpp"

namespace tandem::support {

class Tills {
public:
    static constexpr std::size_t count = 6;
    using Counts = std::array<std::uint64_t, count>;

    explicit Tills(const ClusterFile& cluster) {
        for (std::size_t till = 0; till < count; ++till) {
            start([=, this](const std::stop_token& stop) { deposit(cluster, till, stop); });
            start([=, this](const std::stop_token& stop) { read(cluster, till, stop); });
        }
    }

    static std::string account(std::size_t till) { return fmt::format("account/till{}", till); }
    static rest::Request deposit_number(std::size_t till, std::uint64_t number) {
        return {"POST",
                rest::process_path(account(till)) + "/inputs/Deposit",
                R"({"amount":1})",
                {{"Tandem-Producer", "till"}, {"Tandem-Seq", std::to_string(number)}}};
    }

    [[nodiscard]] Counts acknowledged() const {
        Counts counts{};
        std::ranges::copy(acknowledged_, counts.begin());
        return counts;
    }
    [[nodiscard]] Duration longest_wait() const { return longest_wait_; }

    // Waits until every till has made a new deposit, and has read its record.
    [[nodiscard]] bool go_on() const {
        const Counts before = acknowledged();
        return eventually([&] { return std::ranges::equal(read_, before, std::greater()); });
    }

private:
    void start(const auto& work) {
        threads_.emplace_back([work](const std::stop_token& stop) { EXPECT_NO_THROW(work(stop)); });
    }

    void deposit(const ClusterFile& cluster, std::size_t till, const std::stop_token& stop) {
        rest::Client client(cluster, patience);
        for (std::uint64_t number = 1; !stop.stop_requested(); ++number) {
            const Instant began = steady_now();
            const boost::json::value answer = client.ask(deposit_number(till, number), std::chrono::seconds(1));
            ASSERT_EQ(answer.at_pointer("/reply/balance"), number) << account(till);
            acknowledged_[till] = number;
            const Duration wait = steady_now() - began;
            for (Duration known = longest_wait_; wait > known && !longest_wait_.compare_exchange_weak(known, wait);)
                continue;
            std::this_thread::sleep_for(std::chrono::milliseconds(5));
        }
    }

    void read(const ClusterFile& cluster, std::size_t till, const std::stop_token& stop) {
        rest::OutputReader reader(cluster, account(till), 0);
        while (!stop.stop_requested()) {
            const std::optional<rest::Event> event = reader.next(std::chrono::seconds(1));
            if (!event) continue;
            ASSERT_EQ(event->name, "") << account(till);
            ASSERT_EQ(rest::parse_json(event->data).at_pointer("/body/balance"), read_[till] + 1) << account(till);
            ++read_[till];
        }
    }

    std::array<std::atomic<std::uint64_t>, count> acknowledged_{};
    std::array<std::atomic<std::uint64_t>, count> read_{};
    std::atomic<Duration> longest_wait_{};
    std::vector<std::jthread> threads_;
};

}  // namespace tandem::support
