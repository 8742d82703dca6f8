#include "runtime/state/least_tree.hpp"

#include <bit>
#include <utility>

#include "base/prefetch.hpp"

namespace tandem::runtime {

std::uint64_t LeastTree::least_in(std::size_t level, std::size_t group) const {
    const std::uint64_t* const numbers = &levels_[level][group * fan];
    std::uint64_t least = numbers[0];
#pragma GCC unroll 16
    for (std::size_t at = 1; at < fan; ++at) least = std::min(least, numbers[at]);
    return least;
}

std::vector<std::uint32_t> LeastTree::places_up_to(std::uint64_t bound, std::size_t most) const {
    bound = std::min(bound, none - 1);
    if (least_ > bound) return {};
    std::vector<std::uint32_t> groups{0};
    std::vector<std::uint32_t> found;
    for (std::size_t level = levels_.size(); level-- > 0; groups.swap(found)) {
        constexpr std::size_t lead = 8;
        const std::uint64_t* const numbers = levels_[level].data();
        const auto fetch = [&](std::size_t nth) {
            if (nth < groups.size()) prefetch_bytes(numbers + groups[nth] * fan, fan * sizeof *numbers);
        };
        for (std::size_t nth = 0; nth < lead; ++nth) fetch(nth);
        found.clear();
        for (std::size_t nth = 0; nth < groups.size() && found.size() < most; ++nth) {
            fetch(nth + lead);
            const std::size_t first = groups[nth] * fan;
            std::uint32_t low = 0;  // As bits, since a branch for each would be mispredicted.
#pragma GCC unroll 16
            for (std::size_t at = 0; at < fan; ++at) low |= (numbers[first + at] <= bound ? 1U : 0U) << at;
            for (; low != 0 && found.size() < most; low &= low - 1)
                found.push_back(static_cast<std::uint32_t>(first + std::countr_zero(low)));
        }
    }
    return groups;
}

void LeastTree::grow_past(std::size_t place) {
    const auto whole_groups = [](std::size_t count) { return (count + fan - 1) / fan * fan; };
    levels_.resize(1);
    const std::size_t size = whole_groups(place < expected_places_ ? expected_places_ : place + 1 + place / 8);
    levels_[0].reserve(size);
    levels_[0].resize(size, none);
    for (std::size_t level = 0; levels_[level].size() > fan; ++level) {
        const std::size_t groups = levels_[level].size() / fan;
        levels_.emplace_back(whole_groups(groups), none);
        for (std::size_t group = 0; group < groups; ++group) levels_[level + 1][group] = least_in(level, group);
    }
}

void LeastTree::set(std::size_t place, std::uint64_t number) {
    std::uint64_t old = at(place);
    if (old == number) return;
    if (place >= places()) grow_past(place);
    if (old == none) ++count_;
    if (number == none) --count_;
    levels_[0][place] = number;
    for (std::size_t level = 0; level < levels_.size(); ++level) {
        place /= fan;
        std::uint64_t& above = level + 1 < levels_.size() ? levels_[level + 1][place] : least_;
        if (number > above) {
            if (old != above) return;
            number = least_in(level, place);
        }
        if (number == above) return;
        old = std::exchange(above, number);
    }
}

}  // namespace tandem::runtime
