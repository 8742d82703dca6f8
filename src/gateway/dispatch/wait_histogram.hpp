// How long a gateway's requests took to end, in buckets that double.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "base/ids.hpp"

namespace tandem {

struct WaitHistogram {
    static constexpr Duration first_bound{250};
    static constexpr std::size_t bounds = 17;  // The last is 16.384 s.

    std::array<std::uint64_t, bounds + 1> counts{};
    Duration sum{};

    static constexpr Duration bound(std::size_t bucket) { return first_bound * (1U << bucket); }

    void add(Duration wait) {
        const auto multiples = static_cast<std::uint64_t>((wait - Duration(1)) / first_bound);
        ++counts[std::min<std::size_t>(std::bit_width(multiples), bounds)];
        sum += wait;
    }
};

}  // namespace tandem
