#include "protocol/compact/writer.hpp"

#include <emmintrin.h>

#include <algorithm>

#include "base/check.hpp"
#include "base/wire.hpp"
#include "protocol/compact/lz4.hpp"

namespace tandem::compact {
namespace {

// Random bytes look like varints that end anywhere, and must not get a group each.
constexpr std::uint8_t most_variants = 8;
constexpr std::size_t fewest_packed_text_bytes = 64;

std::uint64_t mix(std::uint64_t hash, std::uint64_t more) {
    hash = (hash ^ more) * 0x9E3779B97F4A7C15U;
    return hash ^ (hash >> 32U);
}

std::uint64_t hash_of(Family family, std::size_t length, std::uint64_t key) {
    return mix(key, (length << family_bits | family) << 48U);
}

std::uint64_t top_bits_of(const char* piece, std::size_t length) {
    std::uint64_t bits = 0;
    for (std::size_t at = 0; at < length; at += sizeof(__m128i))
        bits |= static_cast<std::uint64_t>(_mm_movemask_epi8(word_at<__m128i>(piece + at))) << at;
    return bits << (longest_pattern - length) % longest_pattern;  // Those beyond the piece fall out.
}

template <class Bytes>
Spans spans_between(const Bytes& least, Bytes most) {
    for (std::size_t block = 0; block < most.size(); ++block) most[block] -= least[block];
    return std::bit_cast<Spans>(most);
}

}  // namespace

Writer& Writer::of_this_thread() {
    thread_local const auto writer = std::make_unique<Writer>();
    return *writer;
}

void Writer::begin(ByteView plain) {
    TANDEM_CHECK(plain.size() <= most_bytes);
    plain_ = plain;
    cut_at_ = plain.data();
    pieces_.clear();
    groups_.resize(families);
    for (Family family = 0; family < families; ++family) groups_[family].pattern = groups_[family].family = family;
    constexpr std::size_t bytes_for_a_slot = 8;
    slots_.assign(std::clamp(std::bit_ceil(plain.size() / bytes_for_a_slot), 4 * families, 2 * most_patterns), 0);
}

const char* Writer::readable_piece(const char* end, Family family) {
    const char* const last = plain_.data() + plain_.size();
    TANDEM_CHECK(cut_at_ <= end && end <= last && family < families);
    const auto length = static_cast<std::size_t>(end - cut_at_);
    if (length == 0) return nullptr;
    if (length > longest_pattern) {
        end_piece(family, end);
        return nullptr;
    }
    if (std::cmp_greater_equal(last - cut_at_, longest_pattern)) return cut_at_;
    std::memcpy(last_piece_.data(), cut_at_, length);
    return last_piece_.data();
}

PatternId& Writer::slot_of(std::uint64_t hash, Family family, std::size_t length) {
    for (std::size_t place = hash;; ++place) {
        PatternId& slot = slots_[place & (slots_.size() - 1)];
        const Group& group = groups_[slot];
        if (slot == 0 || (group.hash == hash && group.length == length && group.family == family)) return slot;
    }
}

PatternId Writer::group_of(std::uint64_t hash, Family family, std::size_t length) {
    PatternId& slot = slot_of(hash, family, length);
    if (slot != 0) return slot;
    if (2 * groups_.size() >= slots_.size()) return family;
    Group& group =
        groups_.emplace_back(Group{.hash = hash, .length = static_cast<std::uint8_t>(length), .family = family});
    group.least.fill(~Block{});
    return slot = static_cast<PatternId>(groups_.size() - 1);
}

void Writer::end_piece(PatternId group, const char* end) {
    pieces_.push_back({static_cast<std::uint32_t>(end - plain_.data()), group});
    cut_at_ = end;
}

void Writer::add_piece(PatternId group, const char* piece, const char* end) {
    end_piece(group, end);
    Group& joined = groups_[group];
    ++joined.count;
    for (std::size_t block = 0; block * sizeof(Block) < joined.length; ++block) {
        const auto bytes = word_at<Block>(piece + block * sizeof(Block));
        joined.least[block] = bytes < joined.least[block] ? bytes : joined.least[block];
        joined.most[block] = bytes > joined.most[block] ? bytes : joined.most[block];
    }
}

[[gnu::flatten]] void Writer::cut(const char* end, Family family, std::uint64_t key) {
    const auto length = static_cast<std::size_t>(end - cut_at_);
    if (const char* const piece = readable_piece(end, family))
        add_piece(group_of(hash_of(family, length, key), family, length), piece, end);
}

[[gnu::flatten]] void Writer::cut_varints(const char* end, Family family, std::uint64_t key) {
    const auto length = static_cast<std::size_t>(end - cut_at_);
    const char* const piece = readable_piece(end, family);
    if (piece == nullptr) return;
    const std::uint64_t hash = hash_of(family, length, key);
    const std::uint64_t variant = mix(~hash, top_bits_of(piece, length));
    PatternId group = slot_of(variant, family, length);
    if (group == 0) {
        group = group_of(hash, family, length);
        if (group >= families && groups_[group].variants < most_variants) {
            ++groups_[group].variants;
            group = group_of(variant, family, length);
        }
    }
    add_piece(group, piece, end);
}

void Writer::choose_patterns() {
    for (Group& group : std::span(groups_).subspan(families)) {
        std::size_t piece_bits = 0;
        std::size_t pattern_bits = 9 * std::size_t{group.length};
        const Spans spans = spans_between(group.least, group.most);
        for (std::size_t offset = 0; group.count > 1 && offset < group.length; ++offset) {
            piece_bits += std::bit_width(spans[offset]);
            pattern_bits += spans[offset] == 0 ? 0 : 8;
        }
        // Text that varies this much may still repeat whole words, which LZ4 finds.
        const std::size_t text_bits = 7 * std::size_t{group.length};
        if (pattern_bits + group.count * piece_bits >= group.count * text_bits) group.pattern = group.family;
    }
}

void Writer::declare(Group& group, BitWriter& bits) {
    wire::put(text_, ByteView(reinterpret_cast<const char*>(group.least.data()), group.length));
    const Spans spans = spans_between(group.least, group.most);
    for (const unsigned span : std::span(spans).first(group.length))
        bits.put(span << 1U | (span == 0 ? 0U : 1U), span == 0 ? 1 : 9);
    group.shape = shapes_.add(std::span(spans).first(group.length));
}

[[gnu::flatten]] char* Writer::put_pieces(char* room) {
    BitWriter bits(room);
    Group* const groups = groups_.data();
    const char* const plain = plain_.data();
    std::uint32_t begin = 0;
    for (const Piece piece : pieces_) {
        Group& group = groups[piece.group];
        const bool is_fresh = group.pattern == Order::fresh;
        const PatternId pattern = group.pattern = order_.put(bits, group.family, group.pattern);
        if (is_fresh) declare(group, bits);
        if (pattern < families) {
            wire::put(text_, ByteView(plain + begin, plain + piece.end));
        } else {
            shapes_.put(bits, group.shape, plain + begin, reinterpret_cast<const char*>(group.least.data()));
        }
        begin = piece.end;
    }
    return bits.end();
}

void Writer::finish(Buffer& out) {
    if (cut_at_ != plain_.data() + plain_.size()) end_piece(0, plain_.data() + plain_.size());
    choose_patterns();
    order_.clear();
    shapes_.clear();
    text_.clear_after_burst();
    bits_.clear_after_burst();
    // A pattern and its numbers take fewer bits than its pieces have.
    char* const room =
        bits_.reserve(plain_.size() + pieces_.size() * (Order::most_bits / 8 + 1) + sizeof(std::uint64_t));
    bits_.grow(static_cast<std::size_t>(put_pieces(room) - room));

    packed_text_.clear_after_burst();
    const bool is_packed = text_.size() >= fewest_packed_text_bytes && put_lz4(text_.view(), packed_text_);
    wire::put(out, plain_.size(), text_.size(), is_packed ? packed_text_.view() : text_.view());
    out.append(bits_.view());
}

}  // namespace tandem::compact
