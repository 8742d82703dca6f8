#include "protocol/compact/patterns.hpp"

#include <utility>

namespace tandem::compact {

void Order::clear() {
    known_.clear();
    previous_ = 0;
    for (Family family = 0; family < families; ++family) {
        known_.push_back({.family = family});
        members_[family].assign(1, latest_[family] = family);
    }
}

// It is probably followed by whatever followed the last of its family.
PatternId Order::add(Family family) {
    const auto pattern = static_cast<PatternId>(known_.size());
    known_.push_back({family, static_cast<PatternId>(members_[family].size()), known_[latest_[family]].successor});
    members_[family].push_back(pattern);
    return pattern;
}

Shapes::Shape Shapes::add(std::span<const std::uint8_t> spans) {
    // Up to this, rounding the inverse up changes no digit.
    constexpr std::uint64_t largest_product = std::uint64_t{1} << 32U;
    Shape shape{static_cast<std::uint32_t>(digits_.size()), static_cast<std::uint32_t>(numbers_.size())};
    std::uint64_t product = 1;
    std::uint32_t digits = 0;
    const auto end_number = [&] {
        numbers_.push_back({std::exchange(digits, 0), static_cast<unsigned>(std::bit_width(product - 1)),
                            ~std::uint64_t{0} / product + 1});
        product = 1;
        ++shape.numbers;
    };
    for (std::uint32_t offset = 0; offset < spans.size(); ++offset) {
        if (spans[offset] == 0) continue;
        const std::uint32_t range = spans[offset] + 1U;
        if (product * range > largest_product) end_number();
        product *= range;
        ++digits;
        digits_.push_back({offset, range});
    }
    if (digits != 0) end_number();
    return shape;
}

}  // namespace tandem::compact
