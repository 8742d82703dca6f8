// Which meter the next input goes to: Zipf's law over shuffled ranks, the same for a seed however it is shared out.
#pragma once

#include <boost/random/discrete_distribution.hpp>
#include <random>
#include <vector>

#include "base/ids.hpp"

namespace tandem::bench {

// A run of consecutive numbers.
struct Range {
    std::uint32_t first = 0;
    std::uint32_t count = 0;
};

inline Range share_of(std::uint32_t total, std::uint32_t part, std::uint32_t parts) {
    const auto boundary = [&](std::uint64_t place) { return static_cast<std::uint32_t>(total * place / parts); };
    return {boundary(part), boundary(part + 1) - boundary(part)};
}

class Popularity {
public:
    // Draws only among `mine`, out of so many meters.
    Popularity(std::uint32_t meters, Range mine, double skew, std::uint64_t seed);

    [[nodiscard]] double share() const { return share_; }  // Of all the traffic.
    [[nodiscard]] std::uint32_t busiest() const { return busiest_; }
    // Counted from `mine.first`.
    std::uint32_t draw(std::mt19937_64& random) const { return table_(random); }

private:
    boost::random::discrete_distribution<std::uint32_t> table_;  // An alias table: a draw takes constant time.
    double share_ = 0;
    std::uint32_t busiest_ = 0;
};

// The times at which inputs are due in an open loop, whatever became of the earlier ones.
class Schedule {
public:
    Schedule(Instant start, double per_second) : start_(start), per_second_(per_second) {}

    [[nodiscard]] Instant next() const {
        if (per_second_ == 0) return Instant::max();
        return start_ + Duration(static_cast<std::int64_t>(1e6 * static_cast<double>(taken_) / per_second_));
    }
    void advance() { ++taken_; }

private:
    Instant start_;
    double per_second_;
    std::uint64_t taken_ = 0;
};

}  // namespace tandem::bench
