// A shard's state as bytes: a format version, the state, and a checksum. Copies that have executed the same entries
// write the same bytes, whichever snapshot each began from.
#pragma once

#include "runtime/turn.hpp"

namespace tandem::runtime {

inline constexpr std::uint32_t snapshot_format = 2;  // Earlier ones are read too.

void save_snapshot(ShardState& shard, Buffer& out);

// Fills a new ShardState; an empty snapshot is a shard's beginning. Throws std::runtime_error, saying why, if the
// snapshot is damaged, is of another format or needs a module that cannot be loaded.
void load_snapshot(ShardState& shard, ByteView snapshot, Workspace& workspace);

// Writes what `write()` appends to `out` as a wire ByteView, without copying it. The length is a varint padded to a
// fixed width, so that it can be filled in afterwards.
template <class Write>
void put_in_place(Buffer& out, Write&& write) {
    constexpr std::size_t width = 6;
    const std::size_t start = out.size();
    out.reserve(width);
    out.grow(width);
    write();
    std::size_t length = out.size() - start - width;
    for (std::size_t place = 0; place < width; ++place, length >>= 7U) {
        out.data()[start + place] = static_cast<char>((length & 0x7FU) | (place + 1 < width ? 0x80U : 0U));
    }
}

}  // namespace tandem::runtime
