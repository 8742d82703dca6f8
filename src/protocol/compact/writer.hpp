// Writes the compact form (patterns.hpp). Call `begin`, cut the bytes from front to back, and call `finish`.
#pragma once

#include "base/buffer.hpp"
#include "protocol/compact/patterns.hpp"

namespace tandem::compact {

class Writer {
public:
    static constexpr std::size_t most_bytes = std::size_t{4} << 20U;

    // Its tables are too large to make for each use, or to keep for each shard.
    static Writer& of_this_thread();

    // `plain` has at most `most_bytes`, and stays until `finish`.
    void begin(ByteView plain);
    // Ends a piece before `end`, which lies in the plain bytes. Pieces of one family, length and key share a pattern.
    void cut(const char* end, Family family, std::uint64_t key = 0);
    // The same for a piece that is mostly varints. Those whose varints end at the same places share a pattern.
    void cut_varints(const char* end, Family family, std::uint64_t key = 0);
    // What follows the last cut is text.
    void finish(Buffer& out);

private:
    using Block [[gnu::vector_size(16)]] = std::uint8_t;
    using Bytes = std::array<Block, longest_pattern / sizeof(Block)>;

    // The pieces that would share a pattern.
    struct Group {
        Bytes least{};
        Bytes most{};
        std::uint64_t hash = 0;
        std::uint32_t count = 0;
        std::uint8_t length = 0;
        Family family = 0;
        std::uint8_t variants = 0;  // Groups that have been split off from it by their varints.
        PatternId pattern = Order::fresh;
        Shapes::Shape shape;
    };
    struct Piece {
        std::uint32_t end = 0;
        PatternId group = 0;
    };

    // The open piece, if it may have a pattern. It can be read for `longest_pattern` bytes.
    const char* readable_piece(const char* end, Family family);
    PatternId& slot_of(std::uint64_t hash, Family family, std::size_t length);
    // The family's text, if there is no room for another group.
    PatternId group_of(std::uint64_t hash, Family family, std::size_t length);
    void end_piece(PatternId group, const char* end);
    void add_piece(PatternId group, const char* piece, const char* end);
    void choose_patterns();
    void declare(Group& group, BitWriter& bits);
    // Returns the end of the bits.
    char* put_pieces(char* room);

    ByteView plain_;
    const char* cut_at_ = nullptr;
    std::array<char, longest_pattern> last_piece_{};
    std::vector<Piece> pieces_;
    std::vector<Group> groups_;     // The first `families` are text.
    std::vector<PatternId> slots_;  // A hash table of the others.
    Order order_;
    Shapes shapes_;
    Buffer text_;
    Buffer bits_;
    Buffer packed_text_;
};

}  // namespace tandem::compact
