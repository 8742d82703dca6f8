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
    bool put_together(wire::Reader text, ByteView bit_bytes, std::span<char> plain);

private:
    struct Pattern {
        ByteView least;
        Shapes::Shape shape;
    };

    Order order_;
    Shapes shapes_;
    std::vector<Pattern> patterns_;
};

[[gnu::flatten]] bool Reader::put_together(wire::Reader text, ByteView bit_bytes, std::span<char> plain) {
    order_.clear();
    shapes_.clear();
    patterns_.resize(families);
    BitReader bits(bit_bytes.data());
    for (std::size_t known = families; !plain.empty() && bits.bytes_read() <= bit_bytes.size();) {
        const PatternId id = order_.take(bits);
        if (id >= known) {
            const auto least = text.get<ByteView>();
            if (id == Order::fresh || least.size() > longest_pattern) return false;
            Spans spans{};
            for (std::uint8_t& span : std::span(spans).first(least.size()))
                span = static_cast<std::uint8_t>(bits.take(bits.take(1) == 0 ? 0 : 8));
            patterns_.push_back({least, shapes_.add(std::span(spans).first(least.size()))});
            ++known;
        }
        const Pattern pattern = id < families ? Pattern{text.get<ByteView>()} : patterns_[id];
        if (pattern.least.empty() || pattern.least.size() > plain.size()) return false;
        if (pattern.least.size() > longest_pattern) {
            pattern.least.copy(plain.data(), plain.size());
        } else {
            std::memcpy(plain.data(), pattern.least.data(), longest_pattern);
            shapes_.take(bits, pattern.shape, plain.data());
        }
        plain = plain.subspan(pattern.least.size());
    }
    return plain.empty() && text.done() && bits.bytes_read() == bit_bytes.size();
}

}  // namespace

std::optional<ByteView> read(ByteView packed, Buffer& scratch) {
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
    thread_local const auto pieces = std::make_unique<Reader>();
    if (!pieces->put_together(wire::Reader({text, text_length}), {padded_bits, bits.size()}, {plain, length}))
        return std::nullopt;
    scratch.grow(length);
    return scratch.view();
}

}  // namespace tandem::compact
