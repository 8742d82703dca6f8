// Turns a list of boxes into a new cluster: its identity, its shape, and keys for each box.
#pragma once

#include <filesystem>
#include <vector>

#include "io/config/box_config.hpp"
#include "io/config/cluster_file.hpp"
#include "io/config/keys.hpp"

namespace tandem {

struct ClusterSpec {
    std::vector<BoxAddress> boxes;
    std::uint16_t nodes = 2;   // On each box.
    std::uint32_t shards = 0;  // Zero chooses one for every four nodes, and at least 40.
    LaneId lanes = 0;          // Zero chooses by the nodes and this machine's cores.
    std::filesystem::path module;
    std::uint64_t journal_bytes = BoxConfig{}.journal_bytes;
    std::uint64_t memory_bytes = 0;  // As in BoxConfig.
    std::uint8_t spares = BoxConfig{}.spares;
    std::vector<std::string> names;  // As in BoxConfig.
    SiteEtcdConfig etcd;
    bool has_sealing_key = true;  // A program from before 0.6.1 refuses a file with one.
};

// The default, which depends on how many of the boxes share a machine.
LaneId choose_lanes(const ClusterSpec& spec);

struct NewCluster {
    std::vector<BoxConfig> configs;  // By BoxId.
    ClusterFile cluster_file;
    Authority authority;
};

// Boxes b0, b1, ... on 127.0.0.1, with their ports in a row.
std::vector<BoxAddress> loopback_boxes(std::size_t count, std::uint16_t first_port);

// Touches no file. Throws std::runtime_error if the shape cannot work.
NewCluster found_cluster(const ClusterSpec& spec);

// The folder that `tandem init` writes. No file in it names the folder, so it can be moved or copied.
class ClusterFolder {
public:
    // After a recovery has parted from a majority, the files of that cluster lie beside the new one's with this ending.
    static constexpr const char* former_ending = ".former";

    explicit ClusterFolder(const std::filesystem::path& path, std::string ending = {})
        : path_(std::filesystem::absolute(path)), ending_(std::move(ending)) {}

    [[nodiscard]] const std::filesystem::path& path() const { return path_; }
    [[nodiscard]] std::filesystem::path cluster_file() const { return path_ / ("cluster.json" + ending_); }
    // Only `tandem box add` needs this key. No box holds it.
    [[nodiscard]] std::filesystem::path authority_key() const { return path_ / "authority.key"; }
    [[nodiscard]] std::filesystem::path config(const std::string& box) const {
        return path_ / (box + ".toml" + ending_);
    }
    // These two are only for a box that `tandem up` runs.
    [[nodiscard]] std::filesystem::path data(const std::string& box) const { return path_ / (box + ".data"); }
    [[nodiscard]] std::filesystem::path log(const std::string& box) const { return path_ / (box + ".log"); }

    [[nodiscard]] bool holds_cluster() const { return std::filesystem::exists(cluster_file()); }

    // Founds a cluster and copies its module in. Throws if the folder holds one already.
    void init(ClusterSpec spec) const;

    void save_config(const BoxConfig& box) const { save_box_config(box, config(box.boxes.at(box.self).name)); }

    // The configuration of every box that has one here, by rising BoxId.
    [[nodiscard]] std::vector<BoxConfig> load_configs() const;

private:
    std::filesystem::path path_;
    std::string ending_;
};

}  // namespace tandem
