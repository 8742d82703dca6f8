// The compact form of a run of small records that look alike, such as an entry's events (journal/compact-form.md).
//
// The bytes are cut into *pieces*, such as a name or a message. Like pieces share a *pattern*, which gives the least
// value and the range of each of their bytes, and each is stored as only its place within those ranges. So a digit
// takes 3.3 bits, and a byte that never changes takes none. A piece that fits no pattern is *text*, which goes through
// LZ4.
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

namespace tandem::compact {

// Pieces that play the same part, such as all receivers' names.
using Family = std::uint8_t;
constexpr unsigned family_bits = 4;
constexpr std::size_t families = 1U << family_bits;

// Patterns are numbered as they first appear. The first `families` numbers stand for each family's text.
using PatternId = std::uint16_t;
constexpr std::size_t most_patterns = 4096;
constexpr std::size_t longest_pattern = 64;

// Says which pattern each piece has. That takes one bit if the same one followed the previous pattern last time.
class Order {
public:
    static constexpr PatternId fresh = most_patterns;  // The piece has a pattern that has not appeared yet.
    static constexpr unsigned most_bits = 2 + family_bits + std::bit_width(most_patterns);

    Order() { clear(); }
    void clear();

    // Both return the pattern's number, and give a fresh one the next.
    PatternId put(BitWriter& bits, Family family, PatternId pattern) {
        const PatternId guess = known_[previous_].successor;
        if (pattern == guess) {
            bits.put(1, 1);
            return follow(pattern);
        }
        family == known_[guess].family ? bits.put(2, 2) : bits.put(unsigned{family} << 2U, 2 + family_bits);
        const std::size_t count = members_[family].size();
        bits.put(pattern == fresh ? count : known_[pattern].place, std::bit_width(count));
        return follow(pattern == fresh ? add(family) : pattern);
    }
    // `fresh` if the bits name none.
    PatternId take(BitReader& bits) {
        const PatternId guess = known_[previous_].successor;
        if (bits.take(1) != 0) return previous_ = latest_[known_[guess].family] = guess;
        const auto family = bits.take(1) != 0 ? known_[guess].family : static_cast<Family>(bits.take(family_bits));
        const std::size_t count = members_[family].size();
        const std::size_t place = bits.take(std::bit_width(count));
        if (place < count) return follow(members_[family][place]);
        return place == count && known_.size() < most_patterns ? follow(add(family)) : fresh;
    }

private:
    struct Known {
        Family family = 0;
        PatternId place = 0;  // In its family.
        PatternId successor = 0;
    };

    PatternId add(Family family);
    PatternId follow(PatternId pattern) {
        return previous_ = known_[previous_].successor = latest_[known_[pattern].family] = pattern;
    }

    std::vector<Known> known_;
    std::array<std::vector<PatternId>, families> members_;
    std::array<PatternId, families> latest_{};
    PatternId previous_ = 0;
};

// The range of each byte of a pattern, less one.
using Spans = std::array<std::uint8_t, longest_pattern>;

// Turns a piece into numbers and back. The bytes that vary are the digits of numbers of up to 32 bits, highest first,
// and their ranges are the bases.
class Shapes {
public:
    // One pattern's.
    struct Shape {
        std::uint32_t first_digit = 0;
        std::uint32_t first_number = 0;
        std::uint32_t numbers = 0;
    };

    void clear() {
        digits_.clear();
        numbers_.clear();
    }
    Shape add(std::span<const std::uint8_t> spans);

    void put(BitWriter& bits, const Shape shape, const char* piece, const char* least) const {
        const Digit* digit = digits_.data() + shape.first_digit;
        for (const Number number : numbers_of(shape)) {
            std::uint64_t value = 0;
            for (const Digit* const end = digit + number.digits; digit != end; ++digit)
                value = value * digit->range + static_cast<std::uint8_t>(piece[digit->offset] - least[digit->offset]);
            bits.put(value, number.bits);
        }
    }
    // Adds to each byte of `piece`, which has the least values.
    void take(BitReader& bits, const Shape shape, char* piece) const {
        __extension__ using Wide = unsigned __int128;
        const Digit* digit = digits_.data() + shape.first_digit;
        for (const Number number : numbers_of(shape)) {
            std::uint64_t fraction = bits.take(number.bits) * number.inverse;
            for (const Digit* const end = digit + number.digits; digit != end; ++digit) {
                const Wide product = Wide{fraction} * digit->range;
                piece[digit->offset] = static_cast<char>(piece[digit->offset] + (product >> 64U));
                fraction = static_cast<std::uint64_t>(product);
            }
        }
    }

private:
    struct Digit {
        std::uint32_t offset = 0;
        std::uint32_t range = 0;  // From 2 to 256.
    };
    struct Number {
        std::uint32_t digits = 0;
        unsigned bits = 0;
        // 2^64 over the product of the ranges. Times this, the number is a fraction from which each digit comes by a
        // multiplication, with no division.
        std::uint64_t inverse = 0;
    };

    [[nodiscard]] std::span<const Number> numbers_of(const Shape shape) const {
        return {numbers_.data() + shape.first_number, shape.numbers};
    }

    std::vector<Digit> digits_;
    std::vector<Number> numbers_;
};

}  // namespace tandem::compact
