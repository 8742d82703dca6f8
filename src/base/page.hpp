// The unit in which memory is mapped and protected. No common disk has a larger sector.
#pragma once

#include <cstddef>

namespace tandem {

inline constexpr std::size_t page_bytes = 4096;

constexpr std::size_t whole_pages(std::size_t bytes) {
    return (bytes + page_bytes - 1) / page_bytes * page_bytes;
}

}  // namespace tandem
