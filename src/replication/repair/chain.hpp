// Splices one unbroken log from what one or more disks hold of a shard.
// Snapshots are of committed state and each entry names its predecessor, so any chain found here once was a log.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/store.hpp"

namespace tandem {

// Points into the holdings that it was made from.
struct Chain {
    Position start;     // Of the latest snapshot on the way, or {0, 0}.
    ByteView snapshot;  // Empty at {0, 0}.
    std::vector<ByteView> entries;
    Position end;

    // How many of the entries lead up to that position, its own included. Zero if it is not among them.
    [[nodiscard]] std::size_t length_through(Position position) const;
};

// Empty if there is a hole on the way to `end`.
std::optional<Chain> chain_to(std::span<const Holdings> disks, Position end);

// The furthest position that any of the disks has, with or without a way to it.
Position furthest_position(std::span<const Holdings> disks);

// The chain to the furthest position that can be reached without a hole.
Chain longest_chain(std::span<const Holdings> disks);

}  // namespace tandem
