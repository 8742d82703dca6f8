// LZ4 blocks, whose plain length the caller keeps.
#pragma once

#include <lz4.h>

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/buffer.hpp"

namespace tandem::compact {

constexpr bool is_worth_packing(std::size_t packed_length, std::size_t plain_length) {
    return packed_length < plain_length - plain_length / 8;
}

// False, with nothing added, unless the block is worth it.
inline bool put_lz4(ByteView plain, Buffer& out) {
    if (plain.size() > LZ4_MAX_INPUT_SIZE) return false;
    const std::size_t room = plain.size() - plain.size() / 8;
    const int size =
        LZ4_compress_default(plain.data(), out.reserve(room), static_cast<int>(plain.size()), static_cast<int>(room));
    out.grow(static_cast<std::size_t>(size));
    return size != 0;
}

// Ask this before making room, so that a false length costs nothing.
inline bool may_hold(ByteView block, std::uint64_t plain_length) {
    constexpr std::size_t best_ratio = 256;
    return plain_length <= std::min<std::size_t>(best_ratio * block.size(), LZ4_MAX_INPUT_SIZE);
}

inline bool open_lz4(ByteView block, char* to, std::size_t plain_length) {
    return std::cmp_equal(
        LZ4_decompress_safe(block.data(), to, static_cast<int>(block.size()), static_cast<int>(plain_length)),
        plain_length);
}

}  // namespace tandem::compact
