// Reads journal segments and sorts their entries by shard.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <limits>
#include <span>
#include <string>
#include <vector>

#include "protocol/store.hpp"
#include "storage/folder.hpp"
#include "storage/pages.hpp"

namespace tandem::storage {

template <class T>
using ByShard = boost::unordered_flat_map<ShardId, T>;

// The start of one segment.
struct Extent {
    Serial serial = 0;
    std::uint64_t bytes = std::numeric_limits<std::uint64_t>::max();
    bool inherited = true;  // Written by an earlier run of the host. Its blocks all count as write 0.
};

struct Selection {
    struct Bounds {
        Position after;
        WriteNumber first_write = 0;
    };
    ByShard<Bounds> shards;
    bool other_shards = false;  // Whether to take all that the shards not listed have.
};

struct Found {
    Position highest;
    std::string entries;
};

ByShard<Found> scan_segment(const Folder& folder, Extent extent, const Selection& selection, Pages& scratch);

// One result for each extent. Several threads share the work, so that the disk is never idle.
std::vector<ByShard<Found>> scan_segments(const Folder& folder, std::span<const Extent> extents,
                                          const Selection& selection);

}  // namespace tandem::storage
