// The hosts of 0.6.1 and 0.7.0 let no box in whose program is two protocols ahead of the cluster, and `tandem migrate`
// runs such a host beside this program's. So in a cluster of `oldest_protocol`, this program offers only the next.
#pragma once

#include "cluster/map/map.hpp"

namespace tandem {

inline Equipment as_offered_to(const Map& map, Equipment equipment) {
    if (map.protocol == oldest_protocol && equipment.version == program_version())
        equipment.protocol = oldest_protocol + 1;
    return equipment;
}

// Whatever it has offered.
inline Protocol newest_protocol_of(const Equipment& equipment) {
    return equipment.version == program_version() ? newest_protocol : equipment.protocol;
}

}  // namespace tandem
