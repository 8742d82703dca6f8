// Deletes series that are no longer needed, but none that a command is reading or writing.
//
// A bucket has no locks, so a command first writes a *pin* and then looks whether the series is listed. Whoever deletes
// a series first takes it off the list and then looks for pins. One of the two is sure to see the other.
#pragma once

#include "tools/cli/backup/threads.hpp"
#include "tools/cli/series/series.hpp"

namespace tandem::cli {

class Pin {
public:
    // If the command dies, its pin holds for `lease`, by the store's clock.
    Pin(ObjectStore& store, const Series& series, std::chrono::seconds lease);
    Pin(const Pin&) = delete;
    Pin& operator=(const Pin&) = delete;
    ~Pin();

private:
    ObjectStore& store_;
    const std::string key_;
    std::optional<Repeater> renewer_;
};

// The caller of these two must hold a pin, from which they learn the store's time.

// Deletes each series of that kind which has only cuts from before the last one at or before `horizon`.
void prune(ObjectStore& store, BackupKind kind, WallTime horizon);
// What commands left that died in their first cut would otherwise fill a disk, if that is why they died.
void drop_unfinished_series(ObjectStore& store);

}  // namespace tandem::cli
