// Numbers as seven bits to a byte, lowest first; a byte's top bit says that another follows. Reading never goes outside
// its input. Up to eight bytes are handled as one word, since a loop costs a timestamp eighty instructions.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>

namespace tandem::detail {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::size_t longest_varint = 10;
inline constexpr std::uint64_t top_bits = 0x8080808080808080U;

[[gnu::noinline]] inline char* write_long_varint(char* at, std::uint64_t value) {
    const unsigned more = (static_cast<unsigned>(std::bit_width(value)) - 1) * 37 / 256;  // Divided by seven.
    std::uint64_t word = (value & 0x0FFFFFFFU) | ((value << 4U) & 0x0FFFFFFF00000000U);
    word = (word & 0x00003FFF00003FFFU) | ((word << 2U) & 0x3FFF00003FFF0000U);
    word = (word & 0x007F007F007F007FU) | ((word << 1U) & 0x7F007F007F007F00U);
    if (more < 8) [[likely]] {
        word |= (top_bits >> 8U) >> (56 - 8 * more);
    } else {
        word |= top_bits;
        at[8] = static_cast<char>(value >> 56U);  // Bit 63 happens to say whether a tenth byte follows.
        at[9] = 1;
    }
    std::memcpy(at, &word, sizeof word);
    return at + more + 1;
}

// Returns the end of the number. It may scribble beyond that, so there must be room for the longest.
inline char* write_varint(char* at, std::uint64_t value) {
    if (value >= 0x80) return write_long_varint(at, value);
    *at = static_cast<char>(value);
    return at + 1;
}

struct Varint {
    std::uint64_t value = 0;
    const char* end = nullptr;  // Null if the bytes stop short, or the number has over 64 bits.
};

[[gnu::noinline]] inline Varint read_long_varint(const char* at, const char* end) {
    if (std::uint64_t word = 0; end - at >= 8) {
        std::memcpy(&word, at, sizeof word);
        if (const std::uint64_t last_bytes = ~word & top_bits; last_bytes != 0) {
            word &= last_bytes ^ (last_bytes - 1);
            word = (word & 0x007F007F007F007FU) | ((word & 0x7F007F007F007F00U) >> 1U);
            word = (word & 0x00003FFF00003FFFU) | ((word & 0x3FFF00003FFF0000U) >> 2U);
            word = (word & 0x0FFFFFFFU) | ((word >> 32U) << 28U);
            return {word, at + std::countr_zero(last_bytes) / 8 + 1};
        }
    }
    std::uint64_t value = 0;
    for (unsigned shift = 0; at != end; shift += 7) {
        const auto byte = static_cast<std::uint8_t>(*at++);
        if (shift == 63 && byte > 1) break;
        value |= static_cast<std::uint64_t>(byte & 0x7FU) << shift;
        if (byte < 0x80) return {value, at};
    }
    return {};
}

inline Varint read_varint(const char* at, const char* end) {
    if (at == end || static_cast<std::uint8_t>(*at) >= 0x80) return read_long_varint(at, end);
    return {static_cast<std::uint8_t>(*at), at + 1};
}

}  // namespace tandem::detail
