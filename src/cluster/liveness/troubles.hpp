// What is being waited for in the cluster just now, and the fewest boxes that explain it.
#pragma once

#include <span>
#include <vector>

#include "cluster/map/map.hpp"

namespace tandem {

// A box waits for another, and either may be to blame. Or its own disk, lane or links fail, and it is both ends.
struct Trouble {
    BoxId waiting = 0;
    BoxId awaited = 0;
    Duration length{};
    BoxFault fault = BoxFault::unreachable;
    bool may_blame_waiter = true;  // Not if the awaited box has not reported since, or is known to ail.

    [[nodiscard]] bool is_own() const { return waiting == awaited; }
    [[nodiscard]] bool involves(BoxId box) const { return waiting == box || awaited == box; }
};

// The longest trouble that is left, however well `boxes` boxes are chosen to take the blame for the rest.
Duration longest_unexplained(std::vector<Trouble> troubles, std::size_t boxes);

// The end of `trouble` that may be to blame for trouble with more boxes. Of equals, it is the one with more cut links
// to boxes that are down (`cut_ends` names it once for each), and then the one that has failed more.
BoxId likelier_culprit(const Trouble& trouble, const std::vector<Trouble>& all, const Map& map,
                       std::span<const BoxId> cut_ends = {});

void forget_troubles_of(BoxId box, std::vector<Trouble>& troubles);

}  // namespace tandem
