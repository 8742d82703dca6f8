// The compact form of a run of small records that look alike, such as an entry's events (journal/compact-form.md).
//
// The bytes are cut into *pieces*, such as a name or a message. Like pieces share a *pattern*, which is the first of
// them and a mask of the bits in which the others differ from it. Each is stored as only those bits. So a digit takes
// four bits, and a byte that never changes takes none. A piece that fits no pattern is *text*, which goes through LZ4.
//
// The reader only puts pieces together, and knows nothing of what they mean. So any way of cutting is correct, and a
// better one needs no new protocol. docs/formats.md has the bytes. This file has what the writer and the reader share.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "base/bits.hpp"
#include "protocol/compact/masked_bits.hpp"

namespace tandem::compact {

// Pieces that play the same part, such as all receivers' names.
using Family = std::uint8_t;
constexpr unsigned family_bits = 4;
constexpr std::size_t families = 1U << family_bits;

// Patterns are numbered as they first appear. The first `families` numbers stand for each family's text.
using PatternId = std::uint16_t;
constexpr std::size_t most_patterns = 4096;
constexpr std::size_t longest_pattern = 64;
// Pieces and masks are handled a word at a time, so this much must be readable from the start of each.
constexpr std::size_t pattern_reach = longest_pattern + sizeof(std::uint64_t);

// Says which pattern each piece has. That takes one bit if the same one followed the previous pattern last time.
class Order {
public:
    static constexpr PatternId fresh = most_patterns;  // The piece has a pattern that has not appeared yet.
    static constexpr unsigned most_bits = 2 + family_bits + std::bit_width(most_patterns);

    void clear();

    // Both are given the number of the previous piece's pattern, and return this one's. A fresh one gets the next.
    PatternId put(BitWriter& bits, PatternId previous, Family family, PatternId pattern) {
        const PatternId guess = known_[previous].successor;
        if (pattern == guess) {
            bits.put(1, 1);
            return latest_[family] = pattern;
        }
        const std::uint64_t count = counts_[family];
        const std::uint64_t place = pattern == fresh ? count : known_[pattern].place;
        const bool is_same = family == known_[guess].family;
        const unsigned width = is_same ? 2 : 2 + family_bits;
        bits.put((is_same ? 2U : unsigned{family} << 2U) | place << width, width + std::bit_width(count));
        return follow(previous, family, pattern == fresh ? add(family) : pattern);
    }
    // `fresh` if the bits name none.
    PatternId take(BitReader& bits, PatternId previous) {
        const PatternId guess = known_[previous].successor;
        const std::uint64_t code = bits.peek();
        if ((code & 1U) != 0) {
            bits.skip(1);
            return latest_[known_[guess].family] = guess;
        }
        const bool is_same = (code & 2U) != 0;
        const auto family = is_same ? known_[guess].family : static_cast<Family>((code >> 2U) % families);
        bits.skip(is_same ? 2 : 2 + family_bits);
        const std::size_t count = counts_[family];
        const std::size_t place = bits.take(std::bit_width(count));
        if (place < count) return follow(previous, family, members_[family][place]);
        return place == count && size_ < most_patterns ? follow(previous, family, add(family)) : fresh;
    }

private:
    struct Known {
        PatternId successor;
        PatternId place;  // In its family.
        Family family;
    };

    // It is probably followed by whatever followed the last of its family.
    PatternId add(Family family) {
        known_[size_] = {known_[latest_[family]].successor, counts_[family], family};
        return members_[family][counts_[family]++] = size_++;
    }
    PatternId follow(PatternId previous, Family family, PatternId pattern) {
        return known_[previous].successor = latest_[family] = pattern;
    }

    PatternId size_ = 0;
    std::array<PatternId, families> latest_{};
    std::array<PatternId, families> counts_{};
    std::array<Known, most_patterns> known_;
    std::array<std::array<PatternId, most_patterns>, families> members_;
};

// Turns a piece into its bits and back, two words at a time.
class Masks {
public:
    // One pattern's.
    struct Mask {
        std::uint16_t first = 0;
        std::uint16_t end = 0;
    };

    void clear() { size_ = 0; }
    // `varying` has a bit for each of `bytes` that is not zero. Those beyond the pattern are all zero.
    Mask add(const char* bytes, std::uint64_t varying) {
        constexpr int most_bits = 56;
        const auto take_word = [&] {
            const int at = std::countr_zero(varying);
            std::uint64_t mask = word_at<std::uint64_t>(bytes + at);
            unsigned taken = 0xFF;
            if (std::popcount(mask) > most_bits) {
                mask &= ~std::uint64_t{0} >> 8U;
                taken = 0x7F;
            }
            varying &= ~(std::uint64_t{taken} << at % 64);
            return Word{mask, static_cast<std::uint8_t>(at)};
        };
        const std::uint16_t first = size_;
        do {
            const Word low = take_word();
            const auto low_width = static_cast<std::uint8_t>(std::popcount(low.mask));
            const bool fits =
                low_width + std::popcount(word_at<std::uint64_t>(bytes + std::countr_zero(varying))) <= most_bits;
            const Word high = fits ? take_word() : Word{0, longest_pattern};
            steps_[size_++] = {low.mask, high.mask, low.at,
                               high.at,  low_width, static_cast<std::uint8_t>(low_width + std::popcount(high.mask))};
        } while (varying != 0);
        return {first, size_};
    }

    template <class Way>
    void put(BitWriter& bits, const Mask mask, const char* piece, const char* first) const {
        const Step* step = &steps_[mask.first];
        do {
            const auto bits_of = [&](const Word word) {
                return Way::gather(word_at<std::uint64_t>(piece + word.at) ^ word_at<std::uint64_t>(first + word.at),
                                   word.mask);
            };
            bits.put(bits_of(step->low()) | bits_of(step->high()) << step->low_width, step->width);
        } while (++step != steps_.data() + mask.end);
    }
    // `piece` is a copy of `first` so far.
    template <class Way>
    void take(BitReader& bits, const Mask mask, char* piece, const char* first) const {
        const Step* step = &steps_[mask.first];
        do {
            const auto fill = [&](const Word word, std::uint64_t from) {
                const std::uint64_t whole = word_at<std::uint64_t>(first + word.at) ^ Way::scatter(from, word.mask);
                std::memcpy(piece + word.at, &whole, sizeof whole);
            };
            const Step next = *step;
            const std::uint64_t from = bits.peek();
            bits.skip(next.width);
            fill(next.low(), from);
            fill(next.high(), from >> next.low_width);
        } while (++step != steps_.data() + mask.end);
    }

private:
    struct Word {
        std::uint64_t mask;
        std::uint8_t at;
    };
    // As many bits as are read or written at once. A word that is not needed lies behind the pattern, and has no mask.
    struct Step {
        std::uint64_t low_mask;
        std::uint64_t high_mask;
        std::uint8_t low_at;
        std::uint8_t high_at;
        std::uint8_t low_width;
        std::uint8_t width;

        [[nodiscard]] Word low() const { return {low_mask, low_at}; }
        [[nodiscard]] Word high() const { return {high_mask, high_at}; }
    };
    static constexpr std::size_t most_steps = longest_pattern / (sizeof(std::uint64_t) - 1) + 1;

    std::uint16_t size_ = 0;
    std::array<Step, most_patterns * most_steps> steps_;
};

}  // namespace tandem::compact
