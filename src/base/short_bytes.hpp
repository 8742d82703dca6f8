// Copying and comparing the few bytes of a name or a message, for which a call into the C library costs more than the
// work. Each covers its bytes with two blocks that overlap, and touches nothing outside them.
#pragma once

#include <cstdint>
#include <cstring>
#include <string_view>

namespace tandem {

template <class Word>
Word word_at(const char* bytes) {
    Word word;
    std::memcpy(&word, bytes, sizeof word);
    return word;
}

// Returns the end of the copy, which must not overlap the original.
inline char* copy_bytes(char* to, std::string_view bytes) {
    const std::size_t size = bytes.size();
    const auto copy_both_ends = [&](std::size_t block) {
        std::memcpy(to, bytes.data(), block);
        std::memcpy(to + size - block, bytes.data() + size - block, block);
    };
    if (size >= 8 && size <= 16) {
        copy_both_ends(8);
    } else if (size > 16 && size <= 32) {
        copy_both_ends(16);
    } else if (size > 32 && size <= 64) {
        copy_both_ends(32);
    } else if (size != 0) {
        std::memcpy(to, bytes.data(), size);
    }
    return to + size;
}

inline bool same_bytes(std::string_view one, std::string_view other) {
    const std::size_t size = one.size();
    if (size != other.size()) return false;
    const auto difference = [&]<class Word>(Word /*width*/, std::size_t at) {
        return word_at<Word>(one.data() + at) ^ word_at<Word>(other.data() + at);
    };
    constexpr std::uint64_t eight{};
    constexpr std::uint32_t four{};
    if (size >= 8 && size <= 24) {
        return (difference(eight, 0) | difference(eight, size / 2 - 4) | difference(eight, size - 8)) == 0;
    }
    if (size >= 4 && size < 8) return (difference(four, 0) | difference(four, size - 4)) == 0;
    return one == other;
}

}  // namespace tandem
