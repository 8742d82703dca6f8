// What a local cluster takes from the machine, as the kernel counts it.
#pragma once

#include <map>

#include "tools/launch/local_cluster.hpp"

namespace tandem::bench {

// Seconds of processor time, user and system together, or cores.
struct Processors {
    double hosts = 0;  // With their gateways.
    double gateways = 0;
    double nodes = 0;
    double etcd = 0;
    double generator = 0;
    double machine = 0;  // Everything, strangers and the kernel's own threads included.
    double stolen = 0;   // What the virtual machine's host gave to others.

    [[nodiscard]] double cluster() const { return hosts + nodes + etcd; }
};

struct Usage {
    Instant at;
    Processors seconds;
    std::uint64_t memory_bytes = 0;  // Resident, less what is mapped from files.
    std::uint64_t largest_host_bytes = 0;
    std::uint64_t disk_bytes = 0;
    std::uint64_t generator_bytes = 0;
};

// Processor time over any number of stretches.
class CoreCount {
public:
    void add(const Usage& earlier, const Usage& later);
    [[nodiscard]] bool empty() const { return time_ == Duration{}; }
    [[nodiscard]] Processors cores() const;

private:
    Processors seconds_;
    Duration time_{};
};

Processors cores_between(const Usage& earlier, const Usage& later);

class UsageMeter {
public:
    // The time of a process that has ended stays counted, up to its last sample.
    Usage sample(const LocalCluster* cluster);

private:
    void add_process(const std::filesystem::path& folder, const std::vector<pid_t>& groups);

    void add_gateways(const std::filesystem::path& host);
    double seconds_since_last_sample(const std::filesystem::path& folder, const std::vector<std::string>& facts);

    std::map<std::string, double> seconds_by_folder_;
    Usage usage_;
    Instant next_disk_sample_;
};

bool is_node(pid_t program);

// Such as "32 cores of AMD EPYC 7B13, 126 GiB".
std::string describe_hardware();

}  // namespace tandem::bench
