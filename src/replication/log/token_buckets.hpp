// The one account of each token that has a rate, kept by the primary of a shard that its id names. Gateways take inputs
// on their last word from here, and report them afterwards, so no input waits for it (journal/token-shares.md).
// It is not replicated: a new primary begins with a full bucket.
#pragma once

#include <algorithm>
#include <map>

#include "protocol/gateway_frames.hpp"

namespace tandem {

class TokenBuckets {
public:
    to_gateway::RateLevel on(Endpoint gateway, const from_gateway::RateReport& report, Instant now) {
        std::erase_if(buckets_, [&](const auto& each) { return now - each.second.filled_at > forgotten_after; });
        const double rate = report.rate;
        Bucket& bucket = buckets_.try_emplace(report.token, Bucket{rate, now}).first->second;
        bucket.heard_at[gateway] = now;
        std::erase_if(bucket.heard_at, [&](const auto& each) { return now - each.second > counts_as_busy_for; });
        const auto gateways = static_cast<double>(bucket.heard_at.size());
        const std::chrono::duration<double> passed = now - std::exchange(bucket.filled_at, now);
        // However many share it, each must be able to save up for one input.
        bucket.level = std::min(bucket.level + rate * passed.count(), std::max(rate, gateways));
        bucket.level = std::max(bucket.level - report.taken, -longest_debt_seconds * std::max(rate, gateways));
        return {report.token, static_cast<std::int64_t>(1000 * bucket.level),
                static_cast<std::uint32_t>(bucket.heard_at.size())};
    }

private:
    struct Bucket {
        double level = 0;  // In inputs.
        Instant filled_at;
        std::map<Endpoint, Instant> heard_at;
    };
    static constexpr Duration counts_as_busy_for = std::chrono::milliseconds(400);
    static constexpr Duration forgotten_after = std::chrono::minutes(1);
    static constexpr double longest_debt_seconds = 2;

    std::map<std::uint64_t, Bucket> buckets_;
};

}  // namespace tandem
