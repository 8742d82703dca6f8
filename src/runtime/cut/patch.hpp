// A patch makes some bytes from a *base* that is much like them. It is for two records of one process that lie a few
// events apart, and is about as quick to make as a copy. No patch is stored or sent.
#pragma once

#include "base/buffer.hpp"

namespace tandem::runtime {

// Appends to `patch`, which must be empty. False, and early, if it would have more than `most_bytes`.
[[nodiscard]] bool make_patch(ByteView base, ByteView wanted, std::size_t most_bytes, Buffer& patch);
// Appends the wanted bytes. With another base it appends others, and does no harm.
void apply_patch(ByteView base, ByteView patch, Buffer& out);

}  // namespace tandem::runtime
