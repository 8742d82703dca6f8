#include "protocol/compact/writer.hpp"

#include <algorithm>

#include "base/wire.hpp"
#include "protocol/compact/lz4.hpp"

namespace tandem::compact {
namespace {

// Random bytes look like varints that end anywhere, and must not get a group each.
constexpr std::uint8_t most_variants = 8;
constexpr std::size_t fewest_packed_text_bytes = 64;

// A group's differences, with zeros behind its length.
struct Differences {
    Differences(const void* all, std::size_t length) {
        std::memcpy(bytes.data(), all, longest_pattern);
        for (std::size_t at = 0; at < longest_pattern; at += sizeof(__m128i)) {
            const __m128i zeros = _mm_cmpeq_epi8(word_at<__m128i>(static_cast<const char*>(all) + at), __m128i{});
            varying |= static_cast<std::uint64_t>(_mm_movemask_epi8(zeros) ^ 0xFFFF) << at;
        }
        varying &= ~std::uint64_t{0} >> (longest_pattern - length);
        std::memset(bytes.data() + length, 0, sizeof(std::uint64_t));
        std::memset(bytes.data() + longest_pattern, 0, sizeof(std::uint64_t));
    }

    std::array<char, pattern_reach> bytes;
    std::uint64_t varying = 0;  // A bit for each byte.
};

}  // namespace

Writer& Writer::of_this_thread() {
    thread_local const auto writer = std::make_unique_for_overwrite<Writer>();
    return *writer;
}

void Writer::begin(ByteView plain) {
    TANDEM_CHECK(plain.size() <= most_bytes);
    plain_ = plain;
    cut_at_ = plain.data();
    const ByteView tail = plain.substr(plain.size() - std::min(plain.size(), pattern_reach));
    tail_from_ = tail.data();
    tail.copy(tail_.data(), tail.size());
    pieces_.clear();
    text_lengths_.clear();
    for (Family family = 0; family < families; ++family) groups_[family].pattern = groups_[family].family = family;
    group_count_ = families;
    constexpr std::size_t bytes_for_a_slot = 16;
    const std::size_t slots = std::clamp(std::bit_ceil(plain.size() / bytes_for_a_slot), 16 * families, slots_.size());
    std::fill_n(slots_.begin(), slots, 0);
    last_slot_ = slots - 1;
    slot_shift_ = static_cast<unsigned>(std::countl_zero(last_slot_));
    variants_.fill(0);
}

void Writer::cut_text(const char* end, Family family) {
    TANDEM_CHECK(cut_at_ <= end && end <= plain_.data() + plain_.size());
    if (end == cut_at_) return;
    text_lengths_.push_back(static_cast<std::uint32_t>(end - cut_at_));
    end_piece(family, text_lengths_.back());
}

void Writer::begin_group(Slot& slot, Slot tag, const char* piece, Family family, std::size_t length) {
    if (2 * group_count_ > last_slot_) return cut_text(cut_at_ + length, family);
    const auto group = static_cast<PatternId>(group_count_++);
    groups_[group] = {piece, 1, Order::fresh, static_cast<std::uint8_t>(length), family};
    slot = tag | group;
    end_piece(group, length);
}

void Writer::begin_variant(Slot tag, std::uint64_t key, const char* piece, Family family, std::size_t length) {
    std::uint8_t& variants = variants_[tag_of(family, length, key) >> 56U];
    if (variants == most_variants) return cut(cut_at_ + length, family, key);
    ++variants;
    begin_group(slot_of(tag), tag, piece, family, length);
}

// Unless that would take more room than text, which may repeat whole words that LZ4 finds.
bool Writer::takes_pattern(Group& group) {
    if (group.count == 1) return false;
    const Differences differences(&group.differences, group.length);
    std::size_t piece_bits = 0;
    for (std::size_t at = 0; at < group.length; at += sizeof(std::uint64_t))
        piece_bits += static_cast<std::size_t>(std::popcount(word_at<std::uint64_t>(&differences.bytes[at])));
    const std::size_t pattern_bits = 9U * group.length + 8U * static_cast<unsigned>(std::popcount(differences.varying));
    return pattern_bits + (group.count - 1) * piece_bits < std::size_t{7} * group.count * group.length;
}

void Writer::declare(Group& group, BitWriter& bits) {
    const Differences differences(&group.differences, group.length);
    const unsigned low = std::min<unsigned>(group.length, 32);
    bits.put(differences.varying & 0xFFFFFFFFU, low);
    bits.put(differences.varying >> 32U, group.length - low);
    for (std::uint64_t left = differences.varying; left != 0; left &= left - 1)
        bits.put(static_cast<std::uint8_t>(differences.bytes[static_cast<unsigned>(std::countr_zero(left))]), 8);
    group.mask = masks_.add(differences.bytes.data(), differences.varying);
}

template <class Way>
char* Writer::put_pieces(char* room) {
    BitWriter bits(room);
    const char* piece = plain_.data();
    const std::uint32_t* text_length = text_lengths_.data();
    PatternId previous = 0;
    for (const PatternId number : pieces_) {
        Group& group = groups_[number];
        if (group.pattern == Order::fresh && !takes_pattern(group)) group.pattern = group.family;
        const PatternId pattern = group.pattern;
        previous = order_.put(bits, previous, group.family, pattern);
        if (pattern >= families && pattern != Order::fresh) [[likely]] {
            masks_.put<Way>(bits, group.mask, readable(piece), group.first);
            piece += group.length;
            continue;
        }
        const std::size_t length = number < families ? *text_length++ : group.length;
        wire::put(text_, ByteView(piece, length));
        piece += length;
        if (pattern != Order::fresh) continue;
        group.pattern = previous;
        declare(group, bits);
    }
    return bits.end();
}

[[gnu::target("bmi,bmi2,popcnt"), gnu::flatten]] char* Writer::put_pieces_by_bmi2(char* room) {
    return put_pieces<ByBmi2>(room);
}

void Writer::finish(Buffer& out, Instructions instructions) {
    const auto length = static_cast<std::size_t>(cut_at_ - plain_.data());
    TANDEM_CHECK(length <= plain_.size());
    order_.clear();
    masks_.clear();
    text_.clear_after_burst();
    bits_.clear_after_burst();
    // A pattern's mask and its pieces' bits take less room than those pieces have.
    char* const room = bits_.reserve(length + pieces_.size() * (Order::most_bits / 8 + 1) + sizeof(std::uint64_t));
    char* const end = instructions == Instructions::bmi2 ? put_pieces_by_bmi2(room) : put_pieces<BitByBit>(room);
    bits_.grow(static_cast<std::size_t>(end - room));

    packed_text_.clear_after_burst();
    const bool is_packed = text_.size() >= fewest_packed_text_bytes && put_lz4(text_.view(), packed_text_);
    wire::put(out, length, text_.size(), is_packed ? packed_text_.view() : text_.view());
    out.append(bits_.view());
}

}  // namespace tandem::compact
