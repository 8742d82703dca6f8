#include "runtime/state/least_tree.hpp"

#include <span>
#include <utility>

namespace tandem::runtime {

std::uint64_t LeastTree::least_in(std::size_t level, std::size_t group) const {
    std::uint64_t least = none;
    for (const std::uint64_t number : std::span(levels_[level]).subspan(group * fan).first<fan>())
        least = std::min(least, number);
    return least;
}

void LeastTree::grow_past(std::size_t place) {
    const auto whole_groups = [](std::size_t count) { return (count + fan - 1) / fan * fan; };
    levels_.resize(1);
    const std::size_t size = whole_groups(place + 1 + place / 8);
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
