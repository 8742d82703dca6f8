// What the map and a lane's disk say to each other about erased processes (journal/erasing.md).
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"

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

// Where a log has an erasure. A child's id is above its parent's, so these rise in the order in which they befell any
// one process, through all splits.
struct ErasureMark {
    ShardId shard = 0;
    Position at;
    friend auto operator<=>(const ErasureMark&, const ErasureMark&) = default;
};

// Enough to erase a process again, without its name.
struct ErasedProcess {
    wire::Fixed64 hash{};  // Of the name.
    Point point = 0;
    ErasureMark mark;  // In the shard that owned it.
    friend bool operator==(const ErasedProcess&, const ErasedProcess&) = default;
};

// All that the cluster has ever erased, or nothing if that is not known yet.
using AllErasures = std::optional<std::vector<ErasedProcess>>;
using OnErasures = std::function<void(AllErasures)>;

}  // namespace tandem
