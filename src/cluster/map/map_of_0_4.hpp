// Reads the map that 0.4.0 stored.
#pragma once

#include <optional>

#include "base/buffer.hpp"
#include "cluster/map/map.hpp"

namespace tandem {

// `plain` has been checked and decompressed. Empty if it is malformed.
std::optional<Map> convert_map_of_0_4(ByteView plain);

}  // namespace tandem
