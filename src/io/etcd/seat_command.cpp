#include "io/etcd/seat_command.hpp"

#include <fmt/format.h>

namespace tandem::etcd {
namespace {

std::string initial_cluster(const std::vector<Seat>& seats) {
    std::vector<std::string> members;
    members.reserve(seats.size());
    for (const Seat& seat : seats) {
        members.push_back(fmt::format("box{}={}", seat.box, peer_url(seat.box)));
    }
    return fmt::to_string(fmt::join(members, ","));
}

}  // namespace

os::Command seat_command(const BoxConfig& config, const SeatStart& start, const std::filesystem::path& folder,
                         const std::filesystem::path& sockets) {
    std::vector<std::string> arguments{
        fmt::format("--name=box{}", config.self),
        "--data-dir=" + std::filesystem::absolute(folder).string(),
        fmt::format("--listen-client-urls=unix://{}", client_socket),
        fmt::format("--advertise-client-urls=unix://{}", client_socket),
        "--listen-peer-urls=" + peer_url(config.self),
        "--initial-advertise-peer-urls=" + peer_url(config.self),
        "--initial-cluster=" + initial_cluster(start.seats),
        fmt::format("--initial-cluster-state={}", start.first_map ? "new" : "existing"),
        fmt::format("--initial-cluster-token=tandem-{:x}-{}", config.cluster_id, start.founding),
        "--heartbeat-interval=25",
        "--election-timeout=200",
        "--pre-vote",
        // A seat never restarts from its disk, so a sync would buy nothing, and would wait behind the journals.
        "--unsafe-no-fsync",
        // The steward makes its own check.
        "--strict-reconfig-check=false",
        // Bounds the log that etcd keeps in memory.
        "--snapshot-count=500",
        // The default of 1.5 MiB is too near the largest map, and a map that is refused stops every failover.
        "--max-request-bytes=5242880",
        "--max-wals=2",
        "--logger=zap",
        "--log-level=error",
    };
    // Nothing is inherited: etcd would obey ETCD_* and proxy settings. More threads only cost wake-ups. The heap is
    // mostly kept entries and idle queues, which are quick to mark, and by default Go would let it double.
    // etcd 3.8 drops --max-snapshots. A flag that it does not know stops it, and such a variable does not.
    return {.program = "etcd",
            .arguments = std::move(arguments),
            .environment = {{"GOMAXPROCS=1", "GOGC=25", "ETCD_MAX_SNAPSHOTS=2"}},
            .working_folder = sockets};
}

}  // namespace tandem::etcd
