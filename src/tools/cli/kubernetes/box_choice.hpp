// Which box a starting pod is. A folder is given up only on the word of a running box's map. The register alone never
// decides that, since it does not go back in time when the volumes do.
#pragma once

#include <optional>
#include <set>

#include "io/config/box_config.hpp"

namespace tandem::cli::kubernetes {

// The boxes of a map, or of the register.
struct BoxList {
    std::vector<BoxAddress> boxes;  // By number.
    std::set<BoxId> removed;

    // Unless that has been removed.
    [[nodiscard]] std::optional<BoxId> box_of(std::string_view pod) const;
};

struct Evidence {
    std::string pod;
    std::optional<BoxId> on_volume;  // Whose folder the pod has found.
    BoxList stored;                  // In that folder.
    BoxList registered;
    BoxList told;             // By a running box. Empty if none answers.
    bool is_current = false;  // That box's cluster serves, so no other has a newer map.
};

struct BoxChoice {
    BoxId box = 0;
    std::vector<BoxAddress> boxes;
};

// Empty while the pod must wait. Throws std::runtime_error if the volume is another pod's.
std::optional<BoxChoice> choose_box(const Evidence& evidence);

}  // namespace tandem::cli::kubernetes
