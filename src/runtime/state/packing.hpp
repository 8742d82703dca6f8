// Packs the letters that one entry sends through the log into a parcel for each shard.
//
// A parcel's number follows from the entry's place in the log, and not from what any handler did. So a handler that
// acts otherwise on a replay cannot make a receiver take another process's letter twice, or drop it as a repeat.
#pragma once

#include "protocol/entry.hpp"

namespace tandem::runtime {

struct Packing {
    const Layout* layout = nullptr;
    std::size_t parcel_bytes = 0;  // More letters than this for one shard make several parcels.
    ByteView stamp;                // For every parcel. An empty one adds no byte.
};

struct SendNumbers {
    SendNumber after = 0;    // Every parcel's number is above this.
    SendNumber closing = 0;  // Of a shard's last parcel, so a receiver that has it refuses whatever a replay adds.
};

// Takes frames of letter::Any, and appends output::Send frames in order of shard. Returns the highest number given.
SendNumber pack_letters(ByteView letters, const Packing& packing, SendNumbers numbers, Buffer& sends);

}  // namespace tandem::runtime
