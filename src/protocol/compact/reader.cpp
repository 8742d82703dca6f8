#include "protocol/compact/reader.hpp"

#include "base/wire.hpp"
#include "protocol/compact/lz4.hpp"
#include "protocol/compact/writer.hpp"

namespace tandem::compact {
namespace {

// Each part of the scratch may be overrun by this much: by the copy of a pattern, or by the bits of one piece.
constexpr std::size_t padding = 3 * longest_pattern;

class Reader {
public:
    template <class Way>
    bool put_together(wire::Reader text, ByteView bit_bytes, std::span<char> plain);
    [[gnu::target("bmi,bmi2,popcnt"), gnu::flatten]] bool put_together_by_bmi2(wire::Reader text, ByteView bit_bytes,
                                                                               std::span<char> plain) {
        return put_together<ByBmi2>(text, bit_bytes, plain);
    }

private:
    struct Pattern {
        const char* first;
        std::uint32_t length;
        Masks::Mask mask;
    };

    Pattern take_pattern(BitReader& bits, ByteView first);

    Order order_;
    Masks masks_;
    std::array<Pattern, most_patterns> patterns_;
};

Reader::Pattern Reader::take_pattern(BitReader& bits, ByteView first) {
    const auto length = static_cast<unsigned>(first.size());
    std::uint64_t varying = bits.take(std::min(length, 32U));
    varying |= bits.take(length - std::min(length, 32U)) << 32U;
    std::array<char, pattern_reach> bytes{};
    for (std::uint64_t left = varying; left != 0; left &= left - 1)
        bytes[static_cast<unsigned>(std::countr_zero(left))] = static_cast<char>(bits.take(8));
    return {first.data(), length, masks_.add(bytes.data(), varying)};
}

template <class Way>
bool Reader::put_together(wire::Reader text, ByteView bit_bytes, std::span<char> plain) {
    order_.clear();
    masks_.clear();
    BitReader bits(bit_bytes.data());
    char* at = plain.data();
    char* const end = at + plain.size();
    PatternId id = 0;
    for (std::size_t known = families; at < end && bits.bytes_read() <= bit_bytes.size();) {
        id = order_.take(bits, id);
        if (id >= families && id < known) [[likely]] {
            const Pattern pattern = patterns_[id];
            std::memcpy(at, pattern.first, longest_pattern);
            masks_.take<Way>(bits, pattern.mask, at, pattern.first);
            at += pattern.length;
            continue;
        }
        const auto piece = text.get<ByteView>();
        if (id == Order::fresh || piece.empty() || std::cmp_greater(piece.size(), end - at)) return false;
        at = copy_bytes(at, piece);
        if (id < families) continue;
        if (piece.size() > longest_pattern) return false;
        patterns_[known++] = take_pattern(bits, piece);
    }
    return at == end && text.done() && bits.bytes_read() == bit_bytes.size();
}

}  // namespace

std::optional<ByteView> read(ByteView packed, Buffer& scratch, Instructions instructions) {
    wire::Reader reader(packed);
    const std::uint64_t length = reader.varint();
    const std::uint64_t text_length = reader.varint();
    const auto block = reader.get<ByteView>();
    const ByteView bits = reader.rest();
    // Each piece takes at least a bit.
    if (!reader.ok() || !may_hold(block, text_length) ||
        length > std::min(text_length + 8 * longest_pattern * bits.size(), Writer::most_bytes))
        return std::nullopt;

    scratch.clear_after_burst();
    char* const plain = scratch.reserve(length + text_length + bits.size() + 3 * padding);
    char* const text = plain + length + padding;
    char* const padded_bits = text + text_length + padding;
    std::memset(padded_bits + bits.copy(padded_bits, bits.size()), 0, padding);
    if (block.size() == text_length) {  // The writer keeps a block of LZ4 only if it is shorter.
        block.copy(text, text_length);
    } else if (!open_lz4(block, text, text_length)) {
        return std::nullopt;
    }
    // Kept, since allocating its tables would take as long as reading a small packet.
    thread_local const auto pieces = std::make_unique_for_overwrite<Reader>();
    const auto put_together =
        instructions == Instructions::bmi2 ? &Reader::put_together_by_bmi2 : &Reader::put_together<BitByBit>;
    if (!(*pieces.*put_together)(wire::Reader({text, text_length}), {padded_bits, bits.size()}, {plain, length}))
        return std::nullopt;
    scratch.grow(length);
    return scratch.view();
}

}  // namespace tandem::compact
