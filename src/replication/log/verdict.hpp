// What the primary makes of copies that fail or differ. The fault lies with a process if two copies show it, and
// otherwise with the one copy, which fetches a snapshot.
#pragma once

#include <map>

#include "replication/log/replicator.hpp"

namespace tandem {

enum class Verdict : std::uint8_t { undecided, park, own_copy_is_at_fault };

// For a handler's failure on the primary.
Verdict judge_fault(const LaneContext& lane, const Replica& replica, const Replicator& replicator);

// A process that two backups have run otherwise than the primary, after the entry `since`. Null if there is none.
const std::string* find_divergent(const Replica& replica, const Replicator& replicator, LogIndex since);

// What copies found against an earlier primary's digests, which that primary may not have lived to judge. The new
// primary's own digests soon make them forget it, and its own copy may be one of the two that are needed.
class InheritedDifferences {
public:
    void note(BoxId copy, const Difference& difference, LogIndex first_of_term);
    // As `find_divergent`.
    [[nodiscard]] const std::string* find_divergent(LogIndex since) const;

private:
    std::map<BoxId, Difference> by_copy_;
};

// The copy to repair next: the primary's if all the others agree against it, or else a backup that differs. They go one
// at a time, because one that differs is still right about every other process, and so is better than none.
std::optional<BoxId> find_odd_copy(const LaneContext& lane, const Replica& replica, const Replicator& replicator);

}  // namespace tandem
