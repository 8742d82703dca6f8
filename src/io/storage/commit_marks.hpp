// How far each shard's log on this disk is known to be committed. A journal also has entries that never were, and only
// these marks let the tools that read a disk tell them apart. No host acts on them, so losing them loses no data.
#pragma once

#include <mutex>

#include "base/os/worker.hpp"
#include "io/storage/past_files.hpp"

namespace tandem::storage {

// The last committed position in an unbroken part of a log.
struct CommitMark {
    Position position;
    std::optional<WallTime> ended;  // When the box dropped the shard, or its log skipped a gap.
    WallTime complete_until;  // Once it has ended: nothing more had been committed by then. Zero if that is unknown.
};
using CommitMarks = std::map<ShardId, std::vector<CommitMark>>;  // The oldest first.

// Empty if the file is missing or damaged.
CommitMarks read_commit_marks(const Folder& folder);

class CommitMarker {
public:
    // The keeper must stop before this is destroyed.
    CommitMarker(const Folder& folder, const PastFiles& past, os::Worker& keeper);
    CommitMarker(const CommitMarker&) = delete;
    CommitMarker& operator=(const CommitMarker&) = delete;
    ~CommitMarker() { save(); }

    // These two do not block. The file follows a little later.
    void advance(ShardId shard, Position position);
    void end(ShardId shard, WallTime complete_until);

private:
    void save_soon();
    void save();

    const Folder folder_;
    const PastFiles& past_;
    os::Worker& keeper_;
    std::mutex mutex_;  // For the rest.
    CommitMarks marks_;
    bool has_news_ = false;
};

}  // namespace tandem::storage
