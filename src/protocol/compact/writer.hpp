// Writes the compact form (patterns.hpp). Call `begin`, cut the bytes from front to back, and call `finish`.
#pragma once

#include <emmintrin.h>

#include "base/buffer.hpp"
#include "base/check.hpp"
#include "protocol/compact/patterns.hpp"

namespace tandem::compact {

class Writer {
public:
    static constexpr std::size_t most_bytes = std::size_t{4} << 20U;

    // Its tables are too large to make for each use, or to keep for each shard or on a stack.
    static Writer& of_this_thread();

    // `plain` has at most `most_bytes`, and stays until `finish`.
    void begin(ByteView plain);

    // Ends a piece before `end`, which lies in the plain bytes. Pieces of one family, length and key share a pattern.
    // Both are inlined, since each kind of piece then has branches of its own, which the processor can predict.
    [[gnu::always_inline]] void cut(const char* end, Family family, std::uint64_t key = 0) {
        const auto length = static_cast<std::size_t>(end - cut_at_);
        if (length - 1 >= longest_pattern) [[unlikely]]
            return cut_text(end, family);
        const char* const piece = readable(cut_at_);
        const Slot tag = tag_of(family, length, key);
        Slot& slot = slot_of(tag);
        slot != 0 ? add_piece(group_in(slot), piece, length) : begin_group(slot, tag, piece, family, length);
    }
    // The same for a piece that is mostly varints. Those whose varints end at the same places share a pattern.
    [[gnu::always_inline]] void cut_varints(const char* end, Family family, std::uint64_t key = 0) {
        const auto length = static_cast<std::size_t>(end - cut_at_);
        if (length - 1 >= longest_pattern) [[unlikely]]
            return cut_text(end, family);
        const char* const piece = readable(cut_at_);
        const Slot tag = tag_of(family, length, key + 0xD6E8FEB86659FD93U * (1 + top_bits_of(piece, length)));
        const Slot slot = slot_of(tag);
        slot != 0 ? add_piece(group_in(slot), piece, length) : begin_variant(tag, key, piece, family, length);
    }
    [[nodiscard]] const char* cut_at() const { return cut_at_; }

    // Writes the bytes up to the last cut.
    void finish(Buffer& out, Instructions instructions = best_instructions());

private:
    using Block [[gnu::vector_size(16)]] = std::uint8_t;
    static constexpr std::size_t blocks = longest_pattern / sizeof(Block);

    // The pieces that would share a pattern.
    struct Group {
        const char* first;
        std::uint32_t count;
        PatternId pattern;
        std::uint8_t length;
        Family family;
        Masks::Mask mask;
        std::array<Block, blocks> differences;  // From the first. Those beyond its length mean nothing.
    };
    // A hash, a length, a family and a group's number, from its highest bits to its lowest. Zero if it is free.
    using Slot = std::uint64_t;
    static constexpr unsigned group_bits = std::bit_width(most_patterns - 1);
    static constexpr unsigned hash_shift = group_bits + family_bits + std::bit_width(longest_pattern);

    static Slot tag_of(Family family, std::size_t length, std::uint64_t key) {
        const std::uint64_t kind = length << family_bits | family;
        const std::uint64_t hash = ((key ^ key >> 32U) + (kind << 20U)) * 0x9E3779B97F4A7C15U;
        return (hash >> hash_shift << hash_shift) | kind << group_bits;
    }
    static PatternId group_in(Slot slot) { return slot % most_patterns; }
    static std::uint64_t top_bits_of(const char* piece, std::size_t length) {
        const auto of_block = [&](std::size_t at) {
            return static_cast<std::uint64_t>(_mm_movemask_epi8(word_at<__m128i>(piece + at))) << at;
        };
        std::uint64_t bits = of_block(0) | of_block(16);
        if (length > 32) bits |= of_block(32) | of_block(48);
        return bits & ~std::uint64_t{0} >> (longest_pattern - length);
    }

    // The same bytes, where `pattern_reach` of them can be read.
    [[nodiscard]] const char* readable(const char* piece) const {
        return piece < tail_from_ ? piece : tail_.data() + (piece - tail_from_);
    }
    Slot& slot_of(Slot tag) {
        for (std::size_t place = tag >> slot_shift_;; place = (place + 1) & last_slot_) {
            Slot& slot = slots_[place];
            if ((slot ^ tag) < most_patterns || slot == 0) return slot;
        }
    }
    [[gnu::always_inline]] void add_piece(PatternId group, const char* piece, std::size_t length) {
        Group& joined = groups_[group];
        ++joined.count;
        const char* const first = joined.first;
        const auto compare = [&](std::size_t block) {
            const std::size_t at = block * sizeof(Block);
            joined.differences[block] |= word_at<Block>(piece + at) ^ word_at<Block>(first + at);
        };
        compare(0), compare(1);
        if (length > 2 * sizeof(Block)) compare(2), compare(3);
        end_piece(group, length);
    }
    void end_piece(PatternId group, std::size_t length) {
        cut_at_ += length;
        pieces_.push_back(group);
    }
    void cut_text(const char* end, Family family);
    void begin_group(Slot& slot, Slot tag, const char* piece, Family family, std::size_t length);
    void begin_variant(Slot tag, std::uint64_t key, const char* piece, Family family, std::size_t length);

    bool takes_pattern(Group& group);
    void declare(Group& group, BitWriter& bits);
    // Each returns the end of the bits.
    template <class Way>
    char* put_pieces(char* room);
    char* put_pieces_by_bmi2(char* room);

    ByteView plain_;
    const char* cut_at_ = nullptr;
    const char* tail_from_ = nullptr;
    std::array<char, 2 * pattern_reach> tail_{};  // A copy of the plain bytes from there on.
    std::vector<PatternId> pieces_;               // Each one's group.
    std::vector<std::uint32_t> text_lengths_;     // Of the pieces in the first `families` groups, which are text.
    std::size_t group_count_ = 0;
    std::size_t last_slot_ = 0;
    unsigned slot_shift_ = 0;
    Buffer text_;
    Buffer bits_;
    Buffer packed_text_;
    std::array<Slot, 2 * most_patterns> slots_;
    std::array<std::uint8_t, 256> variants_{};  // By a hash of the key: how many groups `cut_varints` has made.
    std::array<Group, most_patterns> groups_;
    Order order_;
    Masks masks_;
};

}  // namespace tandem::compact
