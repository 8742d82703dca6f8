// Orders of boxes that look random, are the same on every box, and hardly change when a box is added or removed.
#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.hpp"

namespace tandem {

// The finaliser of SplitMix64, over two numbers.
constexpr std::uint64_t mix(std::uint64_t first, std::uint64_t second) {
    std::uint64_t bits = (first + 1) * 0x9E3779B97F4A7C15U + (second + 1) * 0xD1B54A32D192ED03U;
    bits = (bits ^ (bits >> 30U)) * 0xBF58476D1CE4E5B9U;
    bits = (bits ^ (bits >> 27U)) * 0x94D049BB133111EBU;
    return bits ^ (bits >> 31U);
}

template <class Id>
std::vector<Id> ring_of(std::vector<Id> boxes, std::uint64_t ring) {
    std::ranges::sort(boxes, {}, [&](Id box) { return mix(~ring, box); });
    return boxes;
}

}  // namespace tandem
