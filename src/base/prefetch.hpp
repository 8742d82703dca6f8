// Starts to fetch memory that is about to be written. Use these and not the builtin: GCC takes a function that only
// prefetches for one without effects, and silently drops the calls to it.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tandem {

inline constexpr std::uintptr_t cache_line = 64;

// The address need not be valid.
inline void prefetch_line(std::uintptr_t address) {
    __builtin_prefetch(reinterpret_cast<const void*>(address), 1);
    asm volatile("");
}

template <std::size_t Count>
void prefetch_lines(const void* start) {
#pragma GCC unroll 8
    for (std::size_t line = 0; line < Count; ++line) {
        prefetch_line(reinterpret_cast<std::uintptr_t>(start) + line * cache_line);
    }
}

// Each cache line of these bytes.
inline void prefetch_bytes(const void* start, std::size_t size = 1) {
    const auto address = reinterpret_cast<std::uintptr_t>(start);
    for (std::uintptr_t at = address & ~(cache_line - 1); at < address + size; at += cache_line) prefetch_line(at);
}

}  // namespace tandem
