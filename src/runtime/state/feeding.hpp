// How much each sender has lately added to the congestion of a shard's processes, so that only those who flood are
// pressed (flow/pressure.hpp). It is the shard's, since a flood may bring each receiver only one message.
// It is a count-min sketch of 256 KiB. A count may be too high, so among many millions of senders all seem to flood.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "base/hash.hpp"

namespace tandem::runtime {

class Feeding {
public:
    // A sender floods once it has added 32 messages or 64 KiB.
    bool adds_to_flood(std::string_view sender, std::size_t message_bytes) {
        constexpr std::size_t bytes_per_unit = 2048;
        constexpr std::size_t line = 64;  // A sender's counters lie together.
        units_.resize(counters);
        const std::uint64_t hash = hash64(sender);
        std::uint8_t* const first = &units_[(hash >> 32U) % (counters / line) * line];
        const std::array own{first + hash % line, first + (hash >> 8U) % line, first + (hash >> 16U) % line};
        const std::size_t before = std::min({*own[0], *own[1], *own[2]});
        const auto units = static_cast<std::uint8_t>(
            std::min(before + std::max<std::size_t>(message_bytes / bytes_per_unit, 1), flood));
        for (std::uint8_t* const counter : own) *counter = std::max(*counter, units);
        return units == flood;
    }
    // For each sweep.
    void halve() {
        for (std::uint8_t& units : units_) units /= 2;
        if (std::ranges::count(units_, 0) == std::ssize(units_)) units_ = std::vector<std::uint8_t>();
    }

    // For each counter that is not zero, how many zeros precede it and, in the lowest bits, its count.
    [[nodiscard]] std::vector<std::uint64_t> saved() const {
        std::vector<std::uint64_t> counts;
        std::uint64_t zeros = 0;
        for (const std::uint8_t units : units_) {
            if (units != 0) counts.push_back(zeros << count_bits | units);
            zeros = units == 0 ? zeros + 1 : 0;
        }
        return counts;
    }
    void load(const std::vector<std::uint64_t>& counts) {
        units_.assign(counts.empty() ? 0 : counters, 0);
        std::size_t next = 0;
        for (const std::uint64_t count : counts) {
            next += count >> count_bits;
            units_[next++ % counters] = count & ((1U << count_bits) - 1);
        }
    }

private:
    static constexpr std::size_t flood = 32;
    static constexpr unsigned count_bits = 6;
    static constexpr std::size_t counters = std::size_t{1} << 18U;

    std::vector<std::uint8_t> units_;  // Empty while all are zero.
};

}  // namespace tandem::runtime
