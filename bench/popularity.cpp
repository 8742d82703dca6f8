#include "bench/popularity.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tandem::bench {

Popularity::Popularity(std::uint32_t meters, Range mine, double skew, std::uint64_t seed) {
    std::vector<double> weights(meters);
    for (std::uint32_t rank = 0; rank < meters; ++rank) weights[rank] = std::pow(rank + 1.0, -skew);
    std::shuffle(weights.begin(), weights.end(), std::mt19937_64(seed));
    busiest_ = static_cast<std::uint32_t>(std::ranges::max_element(weights) - weights.begin());
    const auto first = weights.begin() + mine.first;
    share_ = std::reduce(first, first + mine.count) / std::reduce(weights.begin(), weights.end());
    table_.param({first, first + mine.count});
}

}  // namespace tandem::bench
