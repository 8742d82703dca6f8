// The payload of an output::Send: the letters that one entry sends to one shard, back to back. It is taken whole or
// not at all. Only the runtime reads the letters, but a parcel of several opens with their count, for the figures.
// While a cut is being taken, a stamp comes before even that.
#pragma once

#include <bit>

#include "base/wire.hpp"

namespace tandem {

struct Parcel {
    // No letter begins with either.
    static constexpr char stamped = 0x7E;
    static constexpr char several = 0x7F;

    static std::size_t head_bytes(std::uint64_t count) { return count == 1 ? 0 : 1 + (std::bit_width(count) + 6) / 7; }

    static void put_head(Buffer& out, std::uint64_t count) {
        if (count == 1) return;
        wire::put(out, several);
        wire::put(out, count);
    }

    static Parcel open(ByteView payload) {
        if (payload.empty() || payload.front() < stamped) return {1, payload};
        wire::Reader reader(payload.substr(1));
        ByteView stamp;
        if (payload.front() == stamped) [[unlikely]] {
            reader.read(stamp);
            if (!reader.rest().starts_with(several)) return {1, reader.rest(), stamp};
            reader.bytes(1);
        }
        const std::uint64_t count = reader.varint();
        return {count, reader.rest(), stamp};
    }

    std::uint64_t count = 0;
    ByteView letters;
    ByteView stamp;
};

}  // namespace tandem
