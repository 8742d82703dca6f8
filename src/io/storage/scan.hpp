// Reads a journal segment, a piece at a time, and sorts its entries by shard.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <string>

#include "io/storage/folder.hpp"
#include "protocol/store.hpp"

namespace tandem::storage {

template <class T>
using ByShard = boost::unordered_flat_map<ShardId, T>;

// What every block counts as that an earlier run of the host wrote.
constexpr WriteNumber inherited_write = 0;

// The start of one segment.
struct Extent {
    Serial serial = 0;
    std::uint64_t bytes = std::numeric_limits<std::uint64_t>::max();
    bool inherited = true;  // Written by an earlier run of the host.
};

struct Selection {
    struct Bounds {
        Position after;
        WriteNumber first_write = inherited_write;

        [[nodiscard]] bool admit(Position position, WriteNumber write) const {
            return position > after && write >= first_write;
        }
    };
    ByShard<Bounds> shards;
    bool other_shards = false;  // Whether to take all that the shards not listed have.
    bool with_entries = true;   // Or only their highest position.
};

struct Found {
    Position highest;
    std::string entries;
};

struct Condition {
    std::uint64_t file_bytes = 0;
    std::uint64_t end = 0;  // Of the last intact block.
    // Of the last stretch that could not be read, or that an intact block follows. A torn write is neither.
    std::uint64_t end_of_damage = 0;
};

struct Scan {
    ByShard<Found> found;
    Condition condition;
};

// What an earlier run of the host left.
struct SurveyedSegment {
    Condition condition;
    ByShard<Position> highest;  // Of each shard's entries that its snapshot does not cover.
};
using Survey = std::map<Serial, SurveyedSegment>;

// Is told the size of each piece before that is read.
using BeforeReading = std::function<void(std::size_t)>;

// A segment that is missing counts as empty.
Scan scan_segment(const Folder& folder, Extent extent, const Selection& selection,
                  const BeforeReading& before_reading = {});

// A segment is not recycled while anyone besides the store holds its extent.
using Lease = std::shared_ptr<Extent>;

}  // namespace tandem::storage
