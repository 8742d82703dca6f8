// Takes a cut of a running cluster, and reads it through whichever boxes answer.
#pragma once

#include "protocol/cut_owner.hpp"
#include "tools/cli/backup/cut.hpp"
#include "tools/cli/backup/progress.hpp"
#include "tools/cli/backup/threads.hpp"
#include "tools/cli/session.hpp"

namespace tandem::cli {

// Its clients begin at different boxes.
ConnectionPool<rest::Client> clients_of(Session& session);

// The cluster no longer has it, but can give another.
struct CutLost : std::runtime_error {
    using std::runtime_error::runtime_error;
};

// Both are zero for a single backup.
struct Following {
    Duration every{};
    CutOwner owner = 0;  // The same each time that the command is started.
};

// The cluster keeps the cut for as long as this lasts. Each shard can be read once.
class LiveCut {
public:
    LiveCut(Session& session, ConnectionPool<rest::Client>& clients, Following following);
    LiveCut(const LiveCut&) = delete;
    LiveCut& operator=(const LiveCut&) = delete;
    ~LiveCut();

    [[nodiscard]] const Cut& cut() const { return cut_; }
    // The number of each shard's latest.
    [[nodiscard]] std::vector<std::uint64_t> erasures() const;
    // For the status and the metrics.
    void tell_cluster_it_is_stored();

private:
    void read_shard(ShardId shard, const Cut::UseItem& use);
    void tell_cluster(const rest::Request& request) const noexcept;

    ConnectionPool<rest::Client>& clients_;
    const Duration every_;
    const boost::json::value taken_;
    const ClusterFile cluster_;  // The box that took the cut comes first.
    const std::string path_;
    const std::vector<std::uint64_t> units_;
    std::optional<Progress> progress_;
    Cut cut_;
    Repeater keeper_;
};

}  // namespace tandem::cli
