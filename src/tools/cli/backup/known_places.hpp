// The places to which a cluster has been backed up, and how they learn of its erasures.
// Every function throws std::runtime_error, saying what is wrong.
#pragma once

#include <future>

#include "tools/cli/backup/place.hpp"
#include "tools/cli/session.hpp"

namespace tandem::cli {

// What a cluster knows of its backups.
struct KnownBackups {
    std::uint64_t origin = 0;
    WallTime now;
    std::vector<BackupPlace> places;  // The one that was used last comes last.
};

// Empty if the box that answers runs a release before 0.7.0.
std::optional<KnownBackups> ask_known_backups(Session& session);
std::vector<LedgerEntry> fetch_erasures(Session& session, const std::string& query = "");
// Whether the cluster knows that place, or another with backups of that origin, as a restore's source is.
bool stems_from(const KnownBackups& known, std::uint64_t origin, const BackupPlace& address, Duration patience);

// Has the cluster list the place, so that `tandem erase` tells it of later erasures, or says that it could not.
void list_in_cluster(Session& session, const Place& place);
// Brings the place's ledger for the backups of that origin up to date. False if the box is too old to tell.
bool store_clusters_ledger(Session& session, const Place& place, std::uint64_t origin);

struct ToldBackups {
    std::vector<std::string> told;
    std::vector<std::string> untold;
};
// Adds the process's erasures to the ledger of each known place that this machine can reach.
ToldBackups tell_backups_of(Session& session, const std::string& erased_process);
// Gives each such place whatever erasures it lacks, such as those that were made over HTTP. That goes on in the
// background, and the future waits for it when it is destroyed. It is empty if there is nothing to tell.
[[nodiscard]] std::future<void> tell_backups_of_all(Session& session);

}  // namespace tandem::cli
