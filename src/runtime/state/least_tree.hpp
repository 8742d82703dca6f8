// A number for each place, of which the least ones are found quickly. It takes under nine bytes for each place, where a
// heap or a search tree that could be changed by place would take 24 or more.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/prefetch.hpp"

namespace tandem::runtime {

class LeastTree {
public:
    static constexpr std::uint64_t none = ~std::uint64_t{0};

    [[nodiscard]] std::uint64_t least() const { return least_; }
    // How many places have a number.
    [[nodiscard]] std::size_t count() const { return count_; }
    [[nodiscard]] std::uint64_t at(std::size_t place) const { return place < places() ? levels_[0][place] : none; }
    // What `set` needs of the two lowest levels.
    void prefetch(std::size_t place) const {
        if (place >= places()) return;
        prefetch_lines<3>(&levels_[0][place / fan * fan]);
        if (levels_.size() > 1) prefetch_lines<3>(&levels_[1][place / fan / fan * fan]);
    }
    // The part of that which a lower number needs.
    void prefetch_to_lower(std::size_t place) const {
        if (place >= places()) return;
        prefetch_lines<1>(&levels_[0][place]);
        if (levels_.size() > 1) prefetch_lines<1>(&levels_[1][place / fan]);
    }
    [[nodiscard]] std::size_t bytes() const { return sizeof(std::uint64_t) * (places() + places() / (fan - 1)); }
    void set(std::size_t place, std::uint64_t number);
    // For when the first number is set.
    void reserve(std::size_t places) { expected_places_ = places; }

    // The places whose numbers are no higher than `bound`, in order, or else `most` of them. It goes level by level, so
    // that it waits for memory only a few times.
    [[nodiscard]] std::vector<std::uint32_t> places_up_to(std::uint64_t bound, std::size_t most = SIZE_MAX) const;
    // Calls `visit(place, number)` for each number up to `bound`, which it may lower meanwhile.
    void for_each_up_to(const std::uint64_t& bound, const auto& visit) const {
        if (count_ != 0 && least_ <= bound) descend(levels_.size() - 1, 0, bound, visit);
    }

private:
    static constexpr std::size_t fan = 16;

    [[nodiscard]] std::size_t places() const { return levels_.empty() ? 0 : levels_[0].size(); }
    [[nodiscard]] std::uint64_t least_in(std::size_t level, std::size_t group) const;
    void grow_past(std::size_t place);

    // NOLINTNEXTLINE(misc-no-recursion)
    void descend(std::size_t level, std::size_t group, const std::uint64_t& bound, const auto& visit) const {
        for (std::size_t at = group * fan; at < (group + 1) * fan; ++at) {
            const std::uint64_t number = levels_[level][at];
            if (number > bound || number == none) continue;
            level == 0 ? visit(at, number) : descend(level - 1, at, bound, visit);
        }
    }

    std::uint64_t least_ = none;
    std::size_t count_ = 0;
    std::size_t expected_places_ = 0;
    // The first has the numbers, and each further one the least of each group of the one before. All are whole groups,
    // and the last is one.
    std::vector<std::vector<std::uint64_t>> levels_;
};

}  // namespace tandem::runtime
