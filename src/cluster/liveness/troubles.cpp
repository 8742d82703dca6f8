#include "cluster/liveness/troubles.hpp"

#include <set>
#include <tuple>

namespace tandem {

// One end of the longest trouble must be among those chosen, or nothing is gained.
Duration longest_unexplained(std::vector<Trouble> troubles, std::size_t boxes) {
    if (troubles.empty()) return {};
    const Trouble longest = std::ranges::max(troubles, {}, &Trouble::length);
    if (boxes == 0) return longest.length;
    std::vector<Trouble> others = troubles;
    forget_troubles_of(longest.waiting, troubles);
    forget_troubles_of(longest.awaited, others);
    return std::min(longest_unexplained(std::move(troubles), boxes - 1),
                    longest_unexplained(std::move(others), boxes - 1));
}

BoxId likelier_culprit(const Trouble& trouble, const std::vector<Trouble>& all, const Map& map,
                       std::span<const BoxId> cut_ends) {
    if (!trouble.may_blame_waiter) return trouble.awaited;
    return std::ranges::max({trouble.waiting, trouble.awaited}, {}, [&](BoxId box) {
        std::set<BoxId> partners;
        for (const Trouble& each : all) {
            if (each.awaited == box) partners.insert(each.waiting);
            if (each.waiting == box && each.may_blame_waiter) partners.insert(each.awaited);
        }
        const auto accusers = std::ranges::count(all, box, &Trouble::awaited);
        return std::tuple(partners.size(), std::ranges::count(cut_ends, box), map.boxes[box].strikes, accusers, box);
    });
}

void forget_troubles_of(BoxId box, std::vector<Trouble>& troubles) {
    std::erase_if(troubles, [&](const Trouble& trouble) { return trouble.involves(box); });
}

}  // namespace tandem
