#include "io/etcd/seat_command.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/os/file.hpp"

namespace tandem::etcd {
namespace {

// etcd listens on an IP address only, never on a name.
BoxAddress resolved(BoxAddress box) {
    boost::asio::io_context context;
    const auto found = boost::asio::ip::tcp::resolver(context).resolve(box.address, "");
    box.address = found.begin()->endpoint().address().to_string();
    return box;
}

std::string write_key(const std::filesystem::path& file, const std::string& pem) {
    os::File(file, O_WRONLY | O_CREAT | O_EXCL).write_at(0, pem);
    return file;
}

std::vector<std::string> tls_arguments(const Keys& keys, const std::filesystem::path& folder) {
    const std::string ca = write_key(folder / "ca.pem", keys.ca);
    const std::string certificate = write_key(folder / "certificate.pem", keys.certificate);
    const std::string key = write_key(folder / "key.pem", keys.private_key);
    // A box with several addresses may call from one that its certificate does not name. The CA signs for boxes only.
    std::vector<std::string> arguments{"--experimental-peer-skip-client-san-verification"};
    for (const std::string side : {"--", "--peer-"}) {
        arguments.push_back(side + "client-cert-auth");
        arguments.push_back(fmt::format("{}trusted-ca-file={}", side, ca));
        arguments.push_back(fmt::format("{}cert-file={}", side, certificate));
        arguments.push_back(fmt::format("{}key-file={}", side, key));
    }
    return arguments;
}

std::string initial_cluster(const std::vector<Seat>& seats) {
    std::vector<std::string> members;
    members.reserve(seats.size());
    for (const Seat& seat : seats) {
        members.push_back(fmt::format("box{}={}", seat.box, url_of(seat.address, etcd_peer_port)));
    }
    return fmt::to_string(fmt::join(members, ","));
}

}  // namespace

os::Command prepare_seat(const BoxConfig& config, const SeatStart& start, const std::filesystem::path& folder) {
    std::filesystem::remove_all(folder);
    std::filesystem::create_directories(folder);
    std::filesystem::permissions(folder, std::filesystem::perms::owner_all);
    const BoxAddress& self = config.boxes.at(config.self);
    const BoxAddress listening = resolved(self);
    std::vector<std::string> arguments{
        fmt::format("--name=box{}", config.self),
        "--data-dir=" + (folder / "data").string(),
        "--listen-client-urls=" + url_of(listening, etcd_client_port),
        "--listen-peer-urls=" + url_of(listening, etcd_peer_port),
        "--advertise-client-urls=" + url_of(self, etcd_client_port),
        "--initial-advertise-peer-urls=" + url_of(self, etcd_peer_port),
        "--initial-cluster=" + initial_cluster(start.seats),
        fmt::format("--initial-cluster-state={}", start.first_map ? "new" : "existing"),
        fmt::format("--initial-cluster-token=tandem-{:x}-{}", config.cluster_id, start.founding),
        // Even a split vote, which takes a second round, is over before a silent box is noticed.
        "--heartbeat-interval=15",
        "--election-timeout=75",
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
        "--max-snapshots=2",
        "--enable-v2=false",
        "--logger=zap",
        "--log-level=error",
    };
    std::ranges::move(tls_arguments(config.keys, folder), std::back_inserter(arguments));
    // Nothing is inherited: etcd would obey ETCD_* and proxy settings. More threads only cost wake-ups. The heap is
    // mostly kept entries and idle queues, which are quick to mark, and by default Go would let it double.
    return {.program = "etcd", .arguments = std::move(arguments), .environment = {{"GOMAXPROCS=1", "GOGC=25"}}};
}

}  // namespace tandem::etcd
