// Finds a zone that has fallen silent as a whole, or that is cut off from another zone while a third reaches both.
// The rules for single boxes cannot: they take a trouble that more than two boxes share to be common to all.
#pragma once

#include <functional>
#include <string>

#include "cluster/liveness/roster.hpp"
#include "cluster/post.hpp"

namespace tandem {

// The boxes that this one accuses. Null if it has not reported lately, or is out of touch.
using Accusations = std::function<const std::vector<BoxId>*(BoxId witness)>;

struct ZoneVerdict {
    BoxFault fault = BoxFault::none;  // `silent` if no other zone hears it, and otherwise `unreachable`.
    std::string zone;
    std::string accuser;           // A zone that hears none of its boxes.
    std::vector<BoxId> returning;  // These are down, and too few would be left without them.

    [[nodiscard]] bool finds(const Box& box, BoxFault kind) const { return fault == kind && box.zone == zone; }
};

class ZoneCuts {
public:
    // A cut counts once it has lasted for `patience`. By then a third zone has had its say, if it has any.
    ZoneVerdict judge(const Map& map, const Roster& roster, const Accusations& accusations,
                      std::vector<BoxId> fit_to_return, Duration patience, Instant now);

private:
    Instant cut_since_ = far_ahead;
};

// Whether all that accuse the box lie in one other zone, and some observer elsewhere hears it. Without this, both ends
// of a cut would be taken down as silent.
bool is_missed_by_one_zone_only(BoxId box, const Map& map, const Roster& roster, const Accusations& accusations);

}  // namespace tandem
