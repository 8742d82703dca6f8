#include "cluster/liveness/troubles.hpp"

#include <map>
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

std::optional<BoxId> likeliest_culprit(const std::vector<Trouble>& troubles, const Map& map) {
    struct Blame {
        std::set<BoxId> partners;
        std::size_t accusers = 0;
    };
    std::map<BoxId, Blame> blames;
    for (const Trouble& trouble : troubles) {
        if (trouble.may_blame_waiter) blames[trouble.waiting].partners.insert(trouble.awaited);
        blames[trouble.awaited].partners.insert(trouble.waiting);
        ++blames[trouble.awaited].accusers;
    }
    const auto worst = std::ranges::max_element(blames, {}, [&](const auto& entry) {
        const auto& [box, blame] = entry;
        return std::tuple(blame.partners.size(), map.boxes[box].strikes, blame.accusers, box);
    });
    if (worst == blames.end()) return std::nullopt;
    return worst->first;
}

void forget_troubles_of(BoxId box, std::vector<Trouble>& troubles) {
    std::erase_if(troubles, [&](const Trouble& trouble) { return trouble.involves(box); });
}

}  // namespace tandem
