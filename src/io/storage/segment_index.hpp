// Where each shard's entries lie in a segment that this run of the host writes, so that a load reads only its own
// (journal/waking-spares.md). It is only a cache: when it fails, the segment can still be scanned.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "io/storage/scan.hpp"

namespace tandem::storage {

// A block's checksum is of no use to a read that leaves the block's other entries out, so each entry has its own here.
struct EntryPlace {
    std::uint64_t offset = 0;
    std::uint64_t checksum = 0;
    WriteNumber write = 0;
    std::uint32_t bytes = 0;
    ShardId shard = 0;

    [[nodiscard]] std::uint64_t end() const { return offset + bytes; }
};
using EntryPlaces = std::vector<EntryPlace>;

// Of entries that are written together, from that offset on.
EntryPlaces places_of(ByteView entries, std::uint64_t offset, WriteNumber write);

class SegmentIndex {
public:
    // The segment now has so many bytes.
    void add(std::span<const EntryPlace> places, std::uint64_t segment_bytes);
    // Of the listed shards. Empty if the segment's entries are too small to be worth the memory.
    [[nodiscard]] std::optional<EntryPlaces> find(const Selection& selection) const;

private:
    ByShard<EntryPlaces> places_;
    std::size_t count_ = 0;
    bool has_given_up_ = false;
};

// What `scan_segment` would find in those places. Empty if one of them is damaged. It blocks.
std::optional<ByShard<Found>> read_entries(const Folder& folder, Serial segment, EntryPlaces places,
                                           const Selection& selection, const BeforeReading& before_reading);

}  // namespace tandem::storage
