// One box's configuration file: its identity, its keys and the boxes to look for at start.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/layout.hpp"

namespace tandem {

// Added to a box's port.
enum PortOffset : std::uint16_t { client_port = 0, link_port = 1 };
constexpr std::uint16_t ports_per_box = 4;  // The last two are only reserved.

constexpr std::uint16_t most_nodes = 1024;
constexpr LaneId most_lanes = 64;

struct BoxAddress {
    std::string name;
    std::string address;  // An IP address or a host name.
    std::uint16_t port = 0;
    std::string zone;  // Boxes that may fail together share one. May be empty.
    friend bool operator==(const BoxAddress&, const BoxAddress&) = default;
};

// All in PEM. The certificate names the box and its address, and serves for both ends of a connection.
struct Keys {
    std::string ca;
    std::string certificate;
    std::string private_key;
    friend bool operator==(const Keys&, const Keys&) = default;
};

// An etcd that the operator runs.
struct SiteEtcdConfig {
    std::vector<std::string> urls;  // Empty if Tandem runs its own.
    Keys keys;                      // Each may be empty. With no `ca`, the system's authorities are trusted.
    std::string user;               // Empty unless its authentication is on.
    std::string password;
    friend bool operator==(const SiteEtcdConfig&, const SiteEtcdConfig&) = default;
};

struct EtcdUrl {
    bool has_tls = false;
    std::string host;
    std::uint16_t port = 0;
};

struct BoxConfig {
    std::uint64_t cluster_id = 0;
    BoxId self = 0;
    std::vector<BoxAddress> boxes;  // By BoxId: the boxes that were known when this file was written, itself included.
    std::uint16_t founders = 0;     // The first so many boxes make up the first map. Later ones were added.
    std::uint32_t shards = 0;       // The same on every box, for the cluster's whole life.
    LaneId lanes = 1;               // Likewise.
    // A third lets commits pass a slow box after a site's loss, for a quarter more traffic. It is off since that did
    // not shorten the longest wait. Turn it on where boxes are slow and bytes cheap (journal/sixth-member.md).
    std::uint8_t spares = 2;       // At its founding.
    std::uint16_t nodes = 0;       // At least one for each lane.
    std::filesystem::path module;  // The code that a new cluster starts with. Absolute once loaded; may be empty.
    std::string admin_token;
    std::string sealing_key;  // For services' headers. Empty in a cluster from before 0.6.1, which uses `admin_token`.
    Keys keys;
    // The journal of each lane is trimmed once it is larger than this and larger than that lane's snapshots.
    std::uint64_t journal_bytes = std::uint64_t{128} << 20U;
    // Each lane keeps its old journal and snapshots for `tandem replay`, within both of these.
    std::uint32_t replay_hours = 24;
    std::uint64_t replay_bytes = std::uint64_t{1} << 30U;
    std::uint64_t memory_bytes = 0;  // For its processes. Zero follows the machine.
    std::vector<int> cpus;           // If not empty, the box runs on these processors only.
    std::string listen;              // The IP address to bind, if not the one at which others reach this box.
    std::filesystem::path
        client_certificate;  // With its key, the client port's own. Absolute once loaded; may be empty.
    std::filesystem::path client_key;
    std::vector<std::string> names;  // More host names or IP addresses for each certificate that is made for this box.
    // Only for pods, which may start in another zone each time. The map then follows this, and not 'boxes'.
    std::optional<std::string> present_zone;
    SiteEtcdConfig etcd;
    std::filesystem::path folder;          // Where a running host's file lies. Not itself a setting.
    std::filesystem::path kept_addresses;  // Nor is this: see kept_addresses.hpp. May be empty.
    friend bool operator==(const BoxConfig&, const BoxConfig&) = default;
};

// Where this box listens.
inline BoxAddress listening_address(const BoxConfig& config) {
    BoxAddress own = config.boxes.at(config.self);
    if (!config.listen.empty()) own.address = config.listen;
    return own;
}

// Throws std::runtime_error with the file, the line and what to change.
BoxConfig load_box_config(const std::filesystem::path& file);

// Readable by its owner only. A module in the file's folder is named relative to it, so that the folder can move.
void save_box_config(const BoxConfig& config, const std::filesystem::path& file);

// Reads "b0=10.0.0.1:7400" or "b0=[fd00::1]:7400". Throws std::runtime_error.
BoxAddress parse_box_address(std::string_view text);

// Reads "https://etcd1:2379". Throws std::runtime_error.
EtcdUrl parse_etcd_url(std::string_view text);

// Reads "b0=east", and puts that box in that zone. Throws std::runtime_error.
void assign_zone(std::vector<BoxAddress>& boxes, std::string_view text);

// Throws std::runtime_error if a name, a zone or an address is unusable, or if two boxes share a name or a port.
void check_boxes(const std::vector<BoxAddress>& boxes);

// Throws if one has an IPv4 address and the other an IPv6 one, since a box calls from the address that it listens on.
void check_same_family(const BoxAddress& one, const BoxAddress& other);

// Throws std::runtime_error unless this is an IP address or a host name.
void check_host(const std::string& host);

// "localhost", 127.0.0.0/8 or ::1. A box there serves clients over http, and anywhere else over https.
bool is_loopback(const std::string& address);
bool is_ip_address(const std::string& address);

}  // namespace tandem
