// One box's configuration file: its identity, its keys and the boxes to look for at start.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/ids.hpp"

namespace tandem {

// Added to a box's port.
enum PortOffset : std::uint16_t { client_port = 0, link_port = 1, etcd_client_port = 2, etcd_peer_port = 3 };

struct BoxAddress {
    std::string name;
    std::string address;  // An IP address or a host name. The box listens on this address only.
    std::uint16_t port = 0;
};

// All in PEM. The certificate names the box and its address, and serves for both ends of a connection.
struct Keys {
    std::string ca;
    std::string certificate;
    std::string private_key;
};

struct BoxConfig {
    std::uint64_t cluster_id = 0;
    BoxId self = 0;
    std::vector<BoxAddress> boxes;  // By BoxId: the boxes that were known when this file was written, itself included.
    std::uint16_t founders = 0;     // The first so many boxes make up the first map. Later ones were added.
    std::uint32_t shards = 0;       // The same on every box, for the cluster's whole life.
    LaneId lanes = 1;               // Likewise.
    std::uint16_t nodes = 0;        // At least one for each lane.
    std::filesystem::path module;   // The code that a new cluster starts with. Absolute once loaded; may be empty.
    std::string admin_token;
    Keys keys;
    // The journal of each lane is trimmed once it is larger than this and larger than that lane's snapshots.
    std::uint64_t journal_bytes = std::uint64_t{128} << 20U;
    std::vector<int> cpus;  // If not empty, the box runs on these processors only.
};

// Throws std::runtime_error with the file, the line and what to change.
BoxConfig load_box_config(const std::filesystem::path& file);

}  // namespace tandem
