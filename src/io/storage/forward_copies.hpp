// Frees an old segment by appending again the entries that shards still need of it, one segment at a time. That is for
// a shard which does not save, and for a purge. It belongs to the lane's thread.
#pragma once

#include "io/storage/completions.hpp"
#include "io/storage/journal.hpp"
#include "io/storage/purge.hpp"
#include "io/storage/retention.hpp"
#include "io/storage/scan.hpp"
#include "io/storage/snapshot_tips.hpp"

namespace tandem::storage {

class ForwardCopies {
public:
    struct Parts {
        const Folder& folder;
        const std::map<Serial, Lease>& segments;
        Retention& retention;
        SnapshotTips& tips;
        const Purge& purge;
        const Journal& journal;
        const WriteNumber& synced;
        ByShard<WriteNumber>& first_write;
        std::function<WriteNumber(ShardId, Position, ByteView entries)> append;
        Completions& completions;
        os::Worker& reader;
    };
    explicit ForwardCopies(Parts parts) : parts_(std::move(parts)) {}

    void advance();
    [[nodiscard]] bool is_copying() const { return copy_.has_value(); }
    // Of the copies that have been appended since the last call.
    std::size_t take_unwritten_bytes() { return std::exchange(unwritten_bytes_, 0); }
    [[nodiscard]] std::uint64_t total_bytes() const { return total_bytes_; }

private:
    struct Copy {
        Retention::Overdue from;
        std::optional<WriteNumber> write;  // Known once the entries have been read and appended again.
    };

    [[nodiscard]] std::optional<Retention::Overdue> next_to_copy() const;
    void append(const ByShard<Found>& copies);

    Parts parts_;
    std::optional<Copy> copy_;
    std::size_t unwritten_bytes_ = 0;
    std::uint64_t total_bytes_ = 0;
};

}  // namespace tandem::storage
