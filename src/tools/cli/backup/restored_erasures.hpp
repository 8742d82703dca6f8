// Gives a restore the ledger of erasures that its backup's place has.
#pragma once

#include "tools/cli/backup/cut.hpp"
#include "tools/cli/backup/place.hpp"
#include "tools/cli/session.hpp"

namespace tandem::cli {

class RestoredErasures {
public:
    // Before the cluster is given anything. It throws if the ledger is damaged or lost, or if the cluster could not
    // obey it.
    RestoredErasures(Session& session, const Place& place, const Cut& cut);

    // Once every shard has its part, and before anything can be read. `path` is that of the restore.
    void apply(const std::string& path);
    // Waits until no running box has the erased processes in a file, and adds to the restore's answer. Returns a
    // sentence for the operator.
    std::string finish(boost::json::object& answer);

private:
    Session& session_;
    const Place& place_;
    bool can_obey_;
    std::optional<Ledger> ledger_;
    std::vector<LedgerEntry> maybe_later_;  // Than the cut.
    std::uint64_t were_running_ = 0;
    ErasureNumber purge_ = 0;
};

}  // namespace tandem::cli
