// Describes a shard's stream of items by its stream at the cut before. Does no I/O.
//
// The streams are compared in *chunks*. A small item is one chunk. A large one is divided where its content says, so a
// change or an insertion in a large state, or a window of records that slides, leaves its other chunks as they were.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <vector>

#include "base/running_hash.hpp"
#include "base/wire.hpp"

namespace tandem::cli {

// A run of bytes, from the earlier stream or from those that some cut has added.
struct Piece {
    static constexpr std::uint32_t earlier_stream = 0;
    static constexpr std::uint32_t this_cut = 1;  // The cut before it is 2, and so on.

    std::uint32_t source = earlier_stream;
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
};
using Pieces = std::vector<Piece>;

struct StreamRecipe {
    Pieces pieces;
    std::uint64_t size = 0;
    wire::Fixed64 checksum{};  // Of the whole stream.
};

struct Chunk {
    using Hash = std::pair<std::uint64_t, std::uint64_t>;
    Hash hash;
    std::uint64_t offset = 0;
};
using Chunks = std::vector<Chunk>;

class StreamDiffer {
public:
    // Stores the bytes, and returns where they begin among all that this cut adds.
    using AddBytes = std::function<std::uint64_t(ByteView)>;

    // `seed` is that with which `earlier` was made.
    StreamDiffer(const Chunks& earlier, std::uint64_t seed, AddBytes add_bytes)
        : earlier_(earlier), seed_(seed), add_bytes_(std::move(add_bytes)) {}

    void add(ByteView item);
    // The chunks are for the next cut.
    std::pair<StreamRecipe, Chunks> finish();

private:
    void add_chunk(ByteView chunk);
    const Chunk* find_earlier(const Chunk::Hash& hash);
    void store_new_bytes();

    const Chunks& earlier_;
    const std::uint64_t seed_;
    const AddBytes add_bytes_;
    std::size_t expected_ = 0;                                    // In `earlier_`: the chunk after the last one found.
    boost::unordered_flat_map<Chunk::Hash, std::size_t> places_;  // In `earlier_`. Made when it is first needed.
    Chunks chunks_;
    StreamRecipe recipe_;
    RunningHash checksum_;
    Buffer new_bytes_;
    Pieces unplaced_;  // Those of them that this cut adds count from the start of `new_bytes_`.
};

// Puts the recipes of a run of cuts together, from the last back to one that uses no earlier stream.
class RecipeComposer {
public:
    void add_earlier(Pieces pieces);
    // The last stream, in terms of added bytes alone. A piece that lies outside its stream is left out.
    Pieces finish();

private:
    void join_last_two();

    struct Run {
        std::uint32_t cuts = 0;
        Pieces pieces;
    };
    std::vector<Run> runs_;  // Runs of equal length are joined, so a piece is handled a logarithmic number of times.
    std::uint32_t cuts_ = 0;
};

}  // namespace tandem::cli
