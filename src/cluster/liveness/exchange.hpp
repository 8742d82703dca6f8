// A box that is down for a bad link stays out while the link's other end serves, though that end may be the sick one.
// When too few boxes are left to take another down, the two ends can still change places.
#pragma once

#include <optional>
#include <span>

#include "cluster/liveness/troubles.hpp"

namespace tandem {

// A box that is down, and would be fit to serve but for the boxes that it cannot reach.
struct KeptOut {
    BoxId box = 0;
    std::vector<BoxId> misses;
};

struct Exchange {
    std::vector<BoxId> leaving;
    std::vector<BoxId> returning;
};

// The fewest of `serving` whose leaving ends all those troubles, and lets in enough others to make three.
// Of equal choices, it takes the boxes that come first.
std::optional<Exchange> find_exchange(const std::vector<Trouble>& troubles, std::vector<BoxId> serving,
                                      std::span<const KeptOut> kept_out);

}  // namespace tandem
