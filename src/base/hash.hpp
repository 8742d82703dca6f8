// The one hash behind placement, checksums and digests. Stored data depends on it, so it can never change.
#pragma once

#define XXH_INLINE_ALL  // Most inputs are a few bytes, for which the call would cost more than the hash.
#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace tandem {

inline std::uint64_t hash64(std::string_view bytes, std::uint64_t seed = 0) {
    return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace tandem
