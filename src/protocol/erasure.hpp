// What the map and a lane's disk say to each other about erased processes (journal/erasing.md).
#pragma once

#include "base/ids.hpp"

namespace tandem {

// The version of the map in which an erasure was asked for.
using ErasureNumber = std::uint64_t;

// A shard's entries through that one, and its earlier snapshots, may hold something of an erased process.
struct Erasure {
    ShardId shard = 0;
    Position through;
    ErasureNumber number = 0;
    friend bool operator==(const Erasure&, const Erasure&) = default;
};

}  // namespace tandem
