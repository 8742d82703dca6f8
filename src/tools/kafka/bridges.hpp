// The two bridges. Each runs until it is interrupted, stores nothing, and may be killed at any time. Each throws
// std::runtime_error when it cannot go on without losing a record. docs/kafka.md has the promises.
#pragma once

#include "io/config/cluster_file.hpp"
#include "tools/kafka/kafka.hpp"

namespace tandem::kafka {

struct InOptions {
    ClusterFile cluster;
    Settings settings;
    std::string topic;
    std::string to;  // It may have $key and $partition.
    std::string message;
    std::string name;  // Under which the cluster keeps the positions.
    std::string refused_to;
    bool accepts_gap = false;
};
void bridge_in(const InOptions& options);

struct OutOptions {
    ClusterFile cluster;
    Settings settings;
    std::string consumer;
    std::string part;  // Such as "0/4", or empty.
    std::string topic;
    bool uses_added_partitions = false;
};
void bridge_out(const OutOptions& options);

}  // namespace tandem::kafka
