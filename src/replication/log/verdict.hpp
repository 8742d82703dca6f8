// What the primary makes of copies that fail or differ. The fault lies with a process if two copies show it, and
// otherwise with the one copy, which fetches a snapshot.
#pragma once

#include "replication/log/replicator.hpp"

namespace tandem {

enum class Verdict : std::uint8_t { undecided, park, own_copy_is_at_fault };

// For a handler's failure on the primary.
Verdict judge_fault(const LaneContext& lane, const Replica& replica, const Replicator& replicator);

// A process that two backups have run otherwise than the primary, after the entry `since`. Null if there is none.
const std::string* find_divergent(const Replica& replica, const Replicator& replicator, LogIndex since);

// The copy to repair next: the primary's if all the others agree against it, or else a backup that differs. They go one
// at a time, because one that differs is still right about every other process, and so is better than none.
std::optional<BoxId> find_odd_copy(const LaneContext& lane, const Replica& replica, const Replicator& replicator);

}  // namespace tandem
