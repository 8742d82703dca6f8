// The payload of an output::Send: the letters that one entry sends to one shard, back to back. It is taken whole or
// not at all. Only the runtime reads the letters, but a parcel of several opens with their count, for the figures.
// While a cut is being taken, a stamp comes before that. First of all comes the receiver's edition, unless it is zero.
#pragma once

#include <bit>

#include "base/layout.hpp"
#include "base/wire.hpp"

namespace tandem {

struct Parcel {
    // No letter begins with any of these.
    static constexpr char for_edition = 0x7D;
    static constexpr char stamped = 0x7E;
    static constexpr char several = 0x7F;

    static std::size_t head_bytes(std::uint64_t count) { return count == 1 ? 0 : 1 + (std::bit_width(count) + 6) / 7; }

    static void put_head(Buffer& out, std::uint64_t count) {
        if (count == 1) return;
        wire::put(out, several);
        wire::put(out, count);
    }

    static Parcel open(ByteView payload) {
        if (payload.empty() || payload.front() < for_edition) return {1, payload};
        Parcel parcel{.count = 1};
        wire::Reader reader(payload);
        const auto has = [&](char mark) { return reader.rest().starts_with(mark) && !reader.bytes(1).empty(); };
        if (has(for_edition)) reader.read(parcel.edition);
        if (has(stamped)) reader.read(parcel.stamp);
        if (has(several)) reader.read(parcel.count);
        parcel.letters = reader.rest();
        return parcel;
    }

    std::uint64_t count = 0;
    ByteView letters;
    ByteView stamp;
    Edition edition = 0;
};

}  // namespace tandem
