// A service's open calls, for the status. A shard keeps them as a consumer's backlog, and from `since::ended_asks` on
// its census reports them as one, under a name that no consumer can have.
#pragma once

#include <map>

#include "protocol/consumer_requests.hpp"

namespace tandem {

struct ServiceTotal {
    static constexpr std::string_view start_of_name = "service ";

    std::uint64_t waiting = 0;
    std::uint64_t failing = 0;
    std::string last_failure;

    [[nodiscard]] BacklogSummary as_backlog(std::string_view service) const {
        return {.spec = {.name = std::string(start_of_name).append(service), .prefix = last_failure},
                .records = waiting,
                .bytes = failing};
    }

    // Empty for a consumer's.
    static std::string_view service_of(const BacklogSummary& part) {
        const std::string_view name = part.spec.name;
        return name.starts_with(start_of_name) ? name.substr(start_of_name.size()) : std::string_view();
    }

    void add(const BacklogSummary& part) {
        waiting += part.records;
        failing += part.bytes;
        if (!part.spec.prefix.empty()) last_failure = part.spec.prefix;
    }
};

using ServiceTotals = std::map<std::string, ServiceTotal>;  // By name.

}  // namespace tandem
