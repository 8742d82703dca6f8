// Deletes series that are no longer needed, but none that a command is reading or writing.
//
// A bucket has no locks, so a command first writes a *pin* and then looks whether the series is marked as deleted.
// Whoever deletes a series first marks it and then looks for pins. One of the two is sure to see the other.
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

// The callers of what follows must hold a pin when they delete, from which they learn the store's time.
// Each deletes all that it can, and only then throws its first failure.

// Deletes each following series that no moment within its own --keep needs. `keep` is for those that name none.
// It deletes nothing for the sake of a cut until it has read that back, and throws if it is damaged.
void prune(ObjectStore& store, WallTime now, std::chrono::seconds keep);
// What commands left that died in their first cut would otherwise fill a disk, if that is why they died.
void drop_unfinished_series(ObjectStore& store);

// The single backups that a new one replaces. Only what was there before its cut is sure to be older, whatever the
// clocks have done, so make this first.
class EarlierBackups {
public:
    explicit EarlierBackups(ObjectStore& store);

    // Returns those that stay because they are pinned.
    [[nodiscard]] std::vector<Series> drop_for(WallTime new_cut) const;

private:
    ObjectStore& store_;
    std::vector<Series> series_;
    WallTime latest_cut_;
};

}  // namespace tandem::cli
