// How long a gateway's inputs have lately taken, at worst, to be answered at their first attempt. One that is no later
// than that is likelier to be in a queue than lost, and its repeat would lengthen that queue (journal/full-links.md).
#pragma once

#include <algorithm>

#include "base/ids.hpp"

namespace tandem {

class SlowestAnswer {
public:
    void note(Duration took, Instant now) { fades_at_ = std::max(fades_at_, now + took); }
    // It fades as fast as time passes.
    [[nodiscard]] Duration of_late(Instant now) const { return std::max(fades_at_, now) - now; }

private:
    Instant fades_at_;
};

}  // namespace tandem
