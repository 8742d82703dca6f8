// The order of a listing, on which shards and the gateway that merges their answers must agree.
#pragma once

#include <utility>

#include "protocol/requests.hpp"

namespace tandem {

using ListingWeight = std::pair<std::uint64_t, std::uint64_t>;

// The heaviest is listed first, and equals by name.
inline ListingWeight listing_weight(const ProcessSummary& process, ProcessOrder order) {
    switch (order) {
        case ProcessOrder::name:
            break;
        case ProcessOrder::busiest:
            return {process.events_per_second, process.events};
        case ProcessOrder::most_events:
            return {process.events, 0};
        case ProcessOrder::most_cpu:
            return {process.cpu_per_second.count(), process.events_per_second};
        case ProcessOrder::most_memory:
            return {process.memory_bytes, 0};
        case ProcessOrder::most_mail:
            return {process.mail, process.events_per_second};
    }
    return {};
}

}  // namespace tandem
