// The map's bytes, the same in the map store, on disk and between boxes: versioned, checksummed and compressed.
// A map that decodes is well formed: every box that a shard names exists, and no member is listed twice.
#pragma once

#include <string>

#include "base/buffer.hpp"
#include "cluster/map/map.hpp"

namespace tandem {

std::string encode_map(const Map& map);
// Null if the bytes are damaged or of another format version.
MapPtr decode_map(ByteView bytes);

}  // namespace tandem
