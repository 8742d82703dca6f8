// The two bridges. Each runs until it is interrupted, stores nothing, and may be killed at any time. Each throws
// std::runtime_error when it cannot go on without losing a record. docs/kafka.md has the promises.
#pragma once

#include "io/config/cluster_file.hpp"
#include "tools/kafka/avro/registry.hpp"
#include "tools/kafka/kafka.hpp"

namespace tandem::kafka {

struct InOptions {
    ClusterFile cluster;
    Settings settings;
    std::string topic;
    std::string to;  // It may have $key and $partition.
    std::string message;
    std::string name;       // Under which the cluster keeps the positions.
    bool is_named = false;  // By the operator.
    std::string refused_to;
    bool accepts_gap = false;
    avro::RegistryPlace registry;
    bool is_lenient = false;
    std::string time_field;
    std::string tombstone;  // The message that stands for one.
    bool skips_tombstones = false;
};
void bridge_in(const InOptions& options);

struct OutOptions {
    ClusterFile cluster;
    Settings settings;
    std::string consumer;
    std::string part;  // Such as "0/4", or empty.
    std::string topic;
    bool uses_added_partitions = false;
    bool accepts_repeats = false;
    bool names_enumerators = false;  // In JSON.
    avro::RegistryPlace registry;
    bool drops_lost_fields = false;
    std::string key_prefix;  // Keys go without it.
};
void bridge_out(OutOptions options);

}  // namespace tandem::kafka
