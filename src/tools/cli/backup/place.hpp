// A folder or a bucket that holds backups, with its key and its ledgers of erasures.
// Every function throws std::runtime_error, saying what is wrong.
#pragma once

#include "cluster/map/map.hpp"
#include "tools/cli/backup/stored_ledger.hpp"
#include "tools/cli/session.hpp"
#include "tools/cli/stores/encryption.hpp"

namespace tandem::cli {

class Place {
public:
    // It throws if the key is not that of the backups there. `endpoint` and `key_file` may be empty.
    Place(const std::string& name, const std::string& endpoint, const std::string& key_file, Duration patience);

    [[nodiscard]] ObjectStore& store() const { return *store_; }
    [[nodiscard]] const BackupKey& key() const { return key_; }
    // As the cluster lists it.
    [[nodiscard]] const BackupPlace& address() const { return address_; }

    // These three are for both its own ledger and the one beside its key file. That one also guards the copies of a
    // backup that have been carried off. Where the key file is read-only, there is none.
    [[nodiscard]] std::optional<Ledger> read_ledger(std::uint64_t origin) const;
    void add_to_ledger(std::uint64_t origin, const Ledger& piece) const;
    void update_ledger(std::uint64_t origin, const Ledger& whole) const;

private:
    void write_ledgers(std::uint64_t origin, const std::function<void(const StoredLedger&)>& write) const;

    BackupKey key_;
    BackupPlace address_;
    std::unique_ptr<ObjectStore> store_;
    std::unique_ptr<ObjectStore> beside_key_;  // May be null.
};

// What a cluster knows of its backups.
struct KnownBackups {
    std::uint64_t origin = 0;
    WallTime now;
    std::vector<BackupPlace> places;
};

// Empty if the box that answers runs a release before 0.7.0.
std::optional<KnownBackups> ask_known_backups(Session& session);
// Has the cluster list the place, so that `tandem erase` tells it of later erasures, or says that it could not.
void list_in_cluster(Session& session, const Place& place);
// Brings the place's ledger for the backups of that origin up to date. False if the box is too old to tell.
bool store_clusters_ledger(Session& session, const Place& place, std::uint64_t origin);

struct ToldBackups {
    std::vector<std::string> told;
    std::vector<std::string> untold;
};
// Adds the process's erasures to the ledger of each listed place that this machine can reach.
ToldBackups tell_backups_of(Session& session, const std::string& erased_process);

}  // namespace tandem::cli
