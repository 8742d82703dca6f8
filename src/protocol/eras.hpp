// A record's number alone cannot say which history it belongs to, since a cluster that goes back to a backup or to
// older disks gives the same numbers out again. So an output is divided into *eras*, one for each term of its shard in
// which it grew, and a reader keeps the latest era that it has heard of beside its number.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/ids.hpp"

namespace tandem {

using RecordNumber = std::uint64_t;  // A process's output records count from 1.

// Rises from each era to the next, and fits a JavaScript number. Zero means that none is known.
using Era = std::uint64_t;

// What is added to a record's number to give its plain id (plain_ids.hpp).
using IdOffset = std::uint64_t;

struct EraStart {
    Era era = 0;
    RecordNumber first = 0;
};

// The era that would begin at that time, with as many restores as `other` has.
Era era_like(Era other, WallTime time);
// For a term that begins now.
Era era_after(Era previous, WallTime now);
// Above every era of the cluster that was backed up, even if that one runs on.
Era era_after_restore(Era backed_up, WallTime now);
std::uint64_t restores_behind(Era era);
// For a shard that may have lost the count.
Era with_restores(Era era, std::uint64_t restores, WallTime now);

// If a reader at `after` has seen records that this output lacks, the last one that they are sure to have in common.
// `starts` are the output's latest eras, oldest first. `latest` is its last record, or any from `after` on.
std::optional<RecordNumber> find_fork(std::span<const EraStart> starts, RecordNumber latest, RecordNumber after,
                                      Era era);

}  // namespace tandem
