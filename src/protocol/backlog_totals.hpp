// A consumer's backlog over all shards.
#pragma once

#include <algorithm>
#include <map>

#include "protocol/consumer_requests.hpp"

namespace tandem {

struct BacklogTotal {
    ConsumerSpec spec;
    std::uint64_t records = 0;
    std::uint64_t bytes = 0;
    std::optional<WallTime> oldest;
    std::uint64_t quota_percent = 0;  // The fullest shard's, of its share. At 100, producers there are pushed back.

    void add(const BacklogSummary& part) {
        spec = part.spec;
        records += part.records;
        bytes += part.bytes;
        if (part.oldest) oldest = std::min(*part.oldest, oldest.value_or(*part.oldest));
        quota_percent = std::max(quota_percent, 100 * part.bytes / std::max<std::uint64_t>(part.share_bytes, 1));
    }
    [[nodiscard]] Duration age(WallTime now) const { return std::max(now - oldest.value_or(now), Duration{}); }
};

using BacklogTotals = std::map<std::string, BacklogTotal>;  // By name.

}  // namespace tandem
