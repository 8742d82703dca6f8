// The payload of an output::Send: the letters that one entry sends to one shard, back to back. It is taken whole or
// not at all. Only the runtime reads the letters, but a parcel of several opens with their count, for the figures.
#pragma once

#include <bit>

#include "base/wire.hpp"

namespace tandem {

struct Parcel {
    static constexpr char several = 0x7F;  // No letter begins with this.

    static std::size_t head_bytes(std::uint64_t count) { return count == 1 ? 0 : 1 + (std::bit_width(count) + 6) / 7; }

    static void put_head(Buffer& out, std::uint64_t count) {
        if (count == 1) return;
        wire::put(out, several);
        wire::put(out, count);
    }

    static Parcel open(ByteView payload) {
        if (!payload.starts_with(several)) return {1, payload};
        wire::Reader reader(payload.substr(1));
        const std::uint64_t count = reader.varint();
        return {count, reader.rest()};
    }

    std::uint64_t count = 0;
    ByteView letters;
};

}  // namespace tandem
