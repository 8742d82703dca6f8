// How much each sender has lately added to the congestion of a shard's processes, so that only those who flood are
// pressed (flow/pressure.hpp). It is the shard's, since a flood may bring each receiver only one message.
// A million senders take about 10 MB.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>
#include <vector>

#include "base/hash.hpp"

namespace tandem::runtime {

class Feeding {
public:
    // A sender floods once it has added 32 messages or 64 KiB. With more senders than this can count, all do.
    bool adds_to_flood(std::string_view sender, std::size_t message_bytes) {
        constexpr std::size_t bytes_per_unit = 2048;
        constexpr std::size_t most_senders = std::size_t{1} << 24U;
        if (units_.size() >= most_senders) return true;
        std::uint8_t& units = units_[static_cast<std::uint32_t>(hash64(sender))];
        units = std::min(units + std::max<std::size_t>(message_bytes / bytes_per_unit, 1), flood);
        return units == flood;
    }
    // For each sweep.
    void halve() {
        for (const auto& [sender, units] : std::exchange(units_, {})) {
            if (units > 1) units_.emplace(sender, units / 2);
        }
    }

    // Each is a sender's hash, and its count in the lowest byte.
    [[nodiscard]] std::vector<std::uint64_t> saved() const {
        std::vector<std::uint64_t> counts;
        counts.reserve(units_.size());
        for (const auto& [sender, units] : units_) counts.push_back(std::uint64_t{sender} << 8U | units);
        std::ranges::sort(counts);
        return counts;
    }
    void load(const std::vector<std::uint64_t>& counts) {
        units_.clear();
        for (const std::uint64_t count : counts) units_[count >> 8U] = static_cast<std::uint8_t>(count);
    }

private:
    static constexpr std::size_t flood = 32;

    boost::unordered_flat_map<std::uint32_t, std::uint8_t> units_;
};

}  // namespace tandem::runtime
