// Gathers the bits of a word that a mask names into its lowest, and scatters them back. Both ways give the same.
#pragma once

#include <cstdint>

namespace tandem::compact {

// One instruction each, on processors since 2013.
struct ByBmi2 {
    static std::uint64_t gather(std::uint64_t word, std::uint64_t mask) {
        asm("pext %2, %1, %0" : "=r"(word) : "r"(word), "rm"(mask));
        return word;
    }
    static std::uint64_t scatter(std::uint64_t bits, std::uint64_t mask) {
        asm("pdep %2, %1, %0" : "=r"(bits) : "r"(bits), "rm"(mask));
        return bits;
    }
};

// For older ones, and for virtual machines that hide those instructions.
struct BitByBit {
    static std::uint64_t gather(std::uint64_t word, std::uint64_t mask) {
        std::uint64_t bits = 0;
        for (std::uint64_t bit = 1; mask != 0; mask &= mask - 1, bit <<= 1U)
            bits |= (word & mask & -mask) != 0 ? bit : 0;
        return bits;
    }
    static std::uint64_t scatter(std::uint64_t bits, std::uint64_t mask) {
        std::uint64_t word = 0;
        for (; mask != 0; mask &= mask - 1, bits >>= 1U) word |= mask & -mask & -(bits & 1U);
        return word;
    }
};

enum class Instructions : std::uint8_t { plain, bmi2 };

inline Instructions best_instructions() {
    return __builtin_cpu_supports("bmi2") ? Instructions::bmi2 : Instructions::plain;
}

}  // namespace tandem::compact
