// A segment's entries, sorted by shard into a file without a name, so that one shard's can be read without the others'.
// It is only a cache: when it fails, the segment is still there. It is usually read before it ever leaves the page
// cache.
#pragma once

#include <optional>

#include "base/os/file.hpp"
#include "io/storage/scan.hpp"

namespace tandem::storage {

// Every call blocks, and throws std::system_error if the disk fails.
class SortedSegment {
public:
    SortedSegment(const Folder& folder, const ByShard<Found>& entries);

    // At least what a scan of an inherited segment would find for the listed shards. Empty if the file is damaged.
    [[nodiscard]] std::optional<ByShard<Found>> find(const Selection& selection) const;

private:
    struct Run {
        Position highest;
        std::uint64_t offset = 0;
        std::size_t bytes = 0;
    };

    os::File file_;
    ByShard<Run> runs_;  // Each is one block.
};

}  // namespace tandem::storage
