// Reads the compact form (patterns.hpp). Any bytes are safe to give it, and its memory is bounded by their length.
#pragma once

#include <optional>

#include "base/buffer.hpp"
#include "protocol/compact/masked_bits.hpp"

namespace tandem::compact {

// The plain bytes, which lie in `scratch`. Empty if `packed` is malformed.
std::optional<ByteView> read(ByteView packed, Buffer& scratch, Instructions instructions = best_instructions());

}  // namespace tandem::compact
