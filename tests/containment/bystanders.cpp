#include "bystanders.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "suspects.hpp"

namespace tandem::containment {

Client client_of(const LocalCluster& cluster, const ClientOptions& options) {
    return Client(load_access(cluster.folder().cluster_file()), options);
}

std::string name_on(const LocalCluster& cluster, ShardId shard, std::string_view prefix, int nth) {
    for (int key = 0;; ++key) {
        std::string name = fmt::format("{}{}", prefix, key);
        if (first_shard_of(name, cluster.config(0).shards) == shard && nth-- == 0) return name;
    }
}

Bystanders::Bystanders(const LocalCluster& cluster, const std::function<bool(ShardId)>& wanted) {
    for (ShardId shard = 0; shard < cluster.config(0).shards; ++shard) {
        if (!wanted || wanted(shard)) accounts_.emplace_back().name = name_on(cluster, shard, "account/bystander");
    }
    done_ = std::async(std::launch::async, &Bystanders::run, this, client_of(cluster));
    longest_wait();
}

Duration Bystanders::longest_wait() {
    std::vector<std::int64_t> goals;
    goals.reserve(accounts_.size());
    for (const Account& account : accounts_) goals.push_back(account.answers + 2);
    const auto has_reached = [](const Account& account, std::int64_t goal) { return account.answers >= goal; };
    const auto all_have = [&] { return std::ranges::equal(accounts_, goals, has_reached); };
    EXPECT_TRUE(support::eventually(all_have)) << "a bystander no longer answers";
    return longest_.exchange({});
}

std::set<std::int64_t> Bystanders::tariffs() const {
    std::set<std::int64_t> billed;
    for (const Account& account : accounts_) billed.insert(account.tariff);
    return billed;
}

void Bystanders::run(Client client) try {
    for (; !stopping_; std::this_thread::sleep_for(std::chrono::milliseconds(2))) {
        client.poll();
        for (Account& account : accounts_) {
            if (std::exchange(account.waiting, true)) continue;
            client.send(account.name, suspects::Add{1}, [this, &account, sent = steady_now()](const Outcome& outcome) {
                check(account, outcome, steady_now() - sent);
            });
        }
        client.poll();
    }
} catch (const ClientError& error) {
    ADD_FAILURE() << error.what();
}

void Bystanders::check(Account& account, const Outcome& outcome, Duration wait) {
    const auto reply = outcome.reply.as<suspects::Total>();
    ASSERT_TRUE(outcome.saved() && reply) << account.name << ": " << outcome.detail;
    ASSERT_EQ(reply->total, account.total + reply->tariff) << account.name;
    ASSERT_GE(reply->tariff, account.tariff) << account.name;
    account.total = reply->total;
    account.tariff = reply->tariff;
    account.waiting = false;
    if (wait > longest_.load()) longest_ = wait;
    ++account.answers;
}

}  // namespace tandem::containment
