// The one account of each token that has a rate, kept by the primary of a shard that its id names. Gateways take inputs
// on their last word from here, and report them afterwards, so no input waits for it (journal/token-shares.md).
// It is not replicated: a new primary begins with a full bucket.
#pragma once

#include <algorithm>
#include <cmath>
#include <map>

#include "protocol/gateway_frames.hpp"

namespace tandem {

class TokenBuckets {
public:
    to_gateway::RateLevel on(Endpoint gateway, const from_gateway::RateReport& report, Instant now) {
        std::erase_if(buckets_, [&](const auto& each) { return now - each.second.filled_at > forgotten_after; });
        const double rate = report.rate;
        Bucket& bucket = buckets_.try_emplace(report.token, Bucket{rate, now}).first->second;
        User& user = bucket.users[gateway];
        user.heard_at = now;
        if (report.taken) user.busy_at = now;
        std::erase_if(bucket.users,
                      [&](const auto& each) { return now - each.second.heard_at > 4 * counts_as_busy_for; });
        const auto shares_it = [&](const auto& each) {
            return each.first == gateway || each.second.busy_at > now - counts_as_busy_for;
        };
        // Idle ones count a little, so that a burst through all of them at once is within the longest debt.
        const double gateways =
            std::max(static_cast<double>(std::ranges::count_if(bucket.users, shares_it)),
                     std::ceil(static_cast<double>(bucket.users.size()) / (longest_debt_seconds - 2)));
        const std::chrono::duration<double> passed = now - std::exchange(bucket.filled_at, now);
        // However many share it, each must be able to save up for one input.
        bucket.level = std::min(bucket.level + rate * passed.count(), std::max(rate, gateways));
        bucket.level =
            std::max(bucket.level - report.taken.value_or(0), -longest_debt_seconds * std::max(rate, gateways));
        return {report.token, static_cast<std::int64_t>(1000 * bucket.level), static_cast<std::uint32_t>(gateways)};
    }

private:
    struct User {
        Instant heard_at;
        Instant busy_at = Instant::min();
    };
    struct Bucket {
        double level = 0;  // In inputs.
        Instant filled_at;
        std::map<Endpoint, User> users;
    };
    static constexpr Duration counts_as_busy_for = std::chrono::milliseconds(400);
    static constexpr Duration forgotten_after = std::chrono::minutes(1);
    static constexpr double longest_debt_seconds = 10;

    std::map<std::uint64_t, Bucket> buckets_;
};

}  // namespace tandem
