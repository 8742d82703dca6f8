// Finds, in what one disk still has of a shard, the log that leads up to a given time.
#pragma once

#include "io/storage/offline.hpp"
#include "replication/repair/chain.hpp"

namespace tandem {

// An unbroken part of the shard's log that begins at a snapshot. It points into the Past that it was found in.
struct Stretch {
    Chain chain;                  // Its snapshot has yet to be read.
    WallTime begins;              // Its snapshot is no later than this.
    bool reaches_target = false;  // It shows that nothing else happened until then.

    [[nodiscard]] bool is_better_than(const Stretch& other) const;
};

using SnapshotTime = std::function<WallTime(Position snapshot)>;

// The one that has `until`, from its latest snapshot before `since` or else its earliest. Failing that, the nearest.
// `time_of` is asked only about a snapshot that has no entry next to it.
std::optional<Stretch> find_stretch(const storage::Past& past, WallTime since, WallTime until,
                                    const SnapshotTime& time_of);

// Those that holes part from `later`, as far back as `since`. The latest comes first.
std::vector<Stretch> stretches_before(const Stretch& later, const storage::Past& past, WallTime since,
                                      const SnapshotTime& time_of);

}  // namespace tandem
