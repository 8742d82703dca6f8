// A gateway's part in keeping each token to its rate, which holds for the whole cluster. It takes inputs from its share
// of the token's bucket, and settles with the bucket's keeper ten times a second (replication/log/token_buckets.hpp).
// Until the first word from there, it counts on all of a full bucket. It goes on asking for a minute after the
// token's last input, since a balancer may be sending the others to other boxes.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/gateway_frames.hpp"

namespace tandem {

class TokenRates {
public:
    // False if the token has no input left for now.
    bool take(std::uint64_t token, std::uint32_t rate, Instant now) {
        Share& share = shares_.try_emplace(token, Share{rate, 1, static_cast<double>(rate), now}).first->second;
        const std::chrono::duration<double> passed = now - std::exchange(share.filled_at, now);
        const double per_second = static_cast<double>(rate) / share.gateways;
        share.level = std::min(share.level + per_second * passed.count(), std::max({share.level, per_second, 1.0}));
        share.is_in_use = true;
        share.used_at = now;
        if (share.level < 1) return false;
        --share.level;
        ++share.unreported;
        return true;
    }
    [[nodiscard]] bool is_spent(std::uint64_t token) const {
        const auto share = shares_.find(token);
        return share != shares_.end() && share->second.level < 1;
    }

    [[nodiscard]] bool has_any() const { return !shares_.empty(); }
    // Calls `send` with each report that is due.
    void report(Instant now, const auto& send) {
        boost::unordered::erase_if(shares_, [&](auto& each) {
            auto& [token, share] = each;
            if (share.reported_at <= now - (share.is_in_use ? 1 : 3) * report_interval) {
                const std::uint32_t taken = std::exchange(share.unreported, 0);
                const bool is_busy = std::exchange(share.is_in_use, false);
                send(from_gateway::RateReport{token, share.rate, is_busy ? std::optional(taken) : std::nullopt});
                share.reported_at = now;
            }
            return now - share.used_at > forgotten_after;
        });
    }
    void on(const to_gateway::RateLevel& level, Instant now) {
        const auto found = shares_.find(level.token);
        if (found == shares_.end()) return;
        Share& share = found->second;
        share.gateways = std::max(level.gateways, 1U);
        share.level = static_cast<double>(level.thousandths) / 1000 / share.gateways - share.unreported;
        share.filled_at = now;
    }

private:
    struct Share {
        std::uint32_t rate = 0;
        std::uint32_t gateways = 1;  // That have lately had inputs of the token.
        double level = 0;            // In inputs.
        Instant filled_at;
        std::uint32_t unreported = 0;
        bool is_in_use = false;  // Since the last report.
        Instant used_at;
        Instant reported_at = Instant::min();
    };
    static constexpr Duration report_interval = std::chrono::milliseconds(100);
    static constexpr Duration forgotten_after = std::chrono::minutes(1);

    boost::unordered_flat_map<std::uint64_t, Share> shares_;
};

}  // namespace tandem
