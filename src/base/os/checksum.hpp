// The same value as hash64, for packets and blocks. On x86 the library picks the widest vectors that the processor has.
#pragma once

#include <cstddef>

#include "base/hash.hpp"

#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#define TANDEM_DISPATCHES_CHECKSUMS
// Its own header would declare it static, after hash.hpp has inlined the rest of the library.
extern "C" std::uint64_t XXH3_64bits_dispatch(const void* input, std::size_t length);  // NOLINT(*-identifier-naming)
#endif

namespace tandem::os {

inline std::uint64_t checksum(std::string_view bytes) {
#ifdef TANDEM_DISPATCHES_CHECKSUMS
    return XXH3_64bits_dispatch(bytes.data(), bytes.size());
#else
    return hash64(bytes);
#endif
}

}  // namespace tandem::os
