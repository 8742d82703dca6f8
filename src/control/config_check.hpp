// The `[cluster]` part of a box's configuration is the map's first draft. Once there is a map, the two must agree.
#pragma once

#include "cluster/map/map.hpp"
#include "io/config/box_config.hpp"

namespace tandem {

// Throws std::runtime_error if the cluster runs a protocol that this program cannot.
void require_protocol(const Map& map);

// Throws std::runtime_error, naming the key that differs.
void require_agreement(const BoxConfig& config, const Map& map);

}  // namespace tandem
