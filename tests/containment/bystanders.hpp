// Well-behaved accounts on every shard, kept busy from a thread of their own. Every reply is checked: an input that is
// lost or doubled, or an account that goes back to earlier code, fails the test.
#pragma once

#include <atomic>
#include <future>

#include "base/ids.hpp"
#include "support/test_cluster.hpp"
#include "tandem/client.hpp"

namespace tandem::containment {

Client client_of(const LocalCluster& cluster, const ClientOptions& options = {});

// The nth name of that type on that shard.
std::string name_on(const LocalCluster& cluster, ShardId shard, std::string_view prefix, int nth = 0);

class Bystanders {
public:
    // Returns once each has answered. There is one on each shard, or on each that is `wanted`.
    explicit Bystanders(const LocalCluster& cluster, const std::function<bool(ShardId)>& wanted = {});
    Bystanders(const Bystanders&) = delete;
    Bystanders& operator=(const Bystanders&) = delete;
    ~Bystanders() { stopping_ = true; }

    // Waits until each has answered a new input. Returns the longest wait since the last call.
    Duration longest_wait();
    // The tariffs that they last billed.
    [[nodiscard]] std::set<std::int64_t> tariffs() const;

private:
    struct Account {
        std::string name;
        std::atomic<std::int64_t> answers = 0;
        std::atomic<std::int64_t> tariff = 1;
        std::int64_t total = 0;
        bool waiting = false;
    };

    void run(Client client);
    void check(Account& account, const Outcome& outcome, Duration wait);

    std::deque<Account> accounts_;
    std::atomic<Duration> longest_{};
    std::atomic<bool> stopping_ = false;
    std::future<void> done_;
};

}  // namespace tandem::containment
