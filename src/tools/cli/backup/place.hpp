// A folder or a bucket that holds backups, with its key and its ledgers of erasures.
// Every function throws std::runtime_error, saying what is wrong.
#pragma once

#include "cluster/map/map.hpp"
#include "tools/cli/backup/stored_ledger.hpp"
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

    // The other places that its clusters knew when they last wrote here. A cluster lists only its latest, and a
    // restored one only its source, so these lead on to the rest. A damaged list counts as empty.
    [[nodiscard]] std::vector<BackupPlace> other_places() const;
    // Call it only once the place has that cluster's ledger. A restore then misses the ledger if it is lost.
    void keep_other_places(std::uint64_t origin, const std::vector<BackupPlace>& places) const;
    [[nodiscard]] bool has_places_of(std::uint64_t origin) const;

private:
    void write_ledgers(std::uint64_t origin, const std::function<void(const StoredLedger&)>& write) const;

    BackupKey key_;
    BackupPlace address_;
    std::unique_ptr<ObjectStore> store_;
    std::unique_ptr<ObjectStore> beside_key_;  // May be null.
};

}  // namespace tandem::cli
