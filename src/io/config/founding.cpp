#include "io/config/founding.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <stdexcept>
#include <thread>

#include "base/hash.hpp"
#include "base/os/file.hpp"
#include "cluster/placement/split_planner.hpp"
#include "io/config/first_token.hpp"

namespace tandem {
namespace {

constexpr std::size_t fewest_boxes = 3;
constexpr std::size_t most_chosen_lanes = 4;

BoxConfig shared_settings(const ClusterSpec& spec) {
    if (spec.boxes.size() < fewest_boxes) {
        throw std::runtime_error("a cluster needs at least three boxes, and five to ride through the loss of two");
    }
    check_boxes(spec.boxes);
    for (const BoxAddress& box : spec.boxes) check_same_family(box, spec.boxes.front());
    std::ranges::for_each(spec.etcd.urls, parse_etcd_url);
    BoxConfig config{.cluster_id = hash64(make_token()),
                     .boxes = spec.boxes,
                     .founders = static_cast<std::uint16_t>(spec.boxes.size()),
                     .shards = spec.shards != 0 ? spec.shards : usual_shard_count(spec.nodes, spec.boxes.size()),
                     .lanes = spec.lanes != 0 ? spec.lanes : choose_lanes(spec),
                     .spares = spec.spares,
                     .nodes = spec.nodes,
                     .module = spec.module,
                     .admin_token = make_token(),
                     .sealing_key = spec.has_sealing_key ? make_token() : "",
                     .journal_bytes = spec.journal_bytes,
                     .memory_bytes = spec.memory_bytes,
                     .names = spec.names,
                     .etcd = spec.etcd};
    if (config.nodes < config.lanes || config.shards < config.lanes) {
        throw std::runtime_error(
            fmt::format("{0} lanes need at least {0} nodes on a box and {0} shards", config.lanes));
    }
    return config;
}

// The folder may be a project's, with other tools' files. Either heading will do, so that a damaged file is reported.
bool is_box_config(const std::filesystem::path& file, const std::string& ending) {
    if (!file.string().ends_with(".toml" + ending)) return false;
    const std::string text = os::read_file(file);
    return text.find("[cluster]") != std::string::npos || text.find("[secrets]") != std::string::npos;
}

bool holds_keys(const ClusterFolder& folder) {
    namespace fs = std::filesystem;
    return fs::exists(folder.authority_key()) ||
           (fs::is_directory(folder.path()) &&
            std::any_of(fs::directory_iterator(folder.path()), fs::directory_iterator(),
                        [](const fs::path& file) { return is_box_config(file, ""); }));
}

}  // namespace

// A lane without a core of its own only splits batches, and it needs a node or two to feed.
LaneId choose_lanes(const ClusterSpec& spec) {
    const std::string& first = spec.boxes.front().address;
    const auto sharing = std::ranges::count_if(spec.boxes, [&](const BoxAddress& box) {
        return box.address == first || (is_loopback(box.address) && is_loopback(first));
    });
    const std::size_t cores = std::thread::hardware_concurrency() / static_cast<std::size_t>(sharing);
    return static_cast<LaneId>(
        std::clamp<std::size_t>(std::min<std::size_t>(cores * 2 / 3, spec.nodes / 2), 1, most_chosen_lanes));
}

std::vector<BoxAddress> loopback_boxes(std::size_t count, std::uint16_t first_port) {
    if (first_port + count * ports_per_box > std::size_t{std::numeric_limits<std::uint16_t>::max()} + 1) {
        throw std::runtime_error(fmt::format("{} boxes do not fit above port {}", count, first_port));
    }
    std::vector<BoxAddress> boxes;
    for (std::size_t box = 0; box < count; ++box) {
        boxes.push_back(
            {fmt::format("b{}", box), "127.0.0.1", static_cast<std::uint16_t>(first_port + box * ports_per_box)});
    }
    return boxes;
}

NewCluster found_cluster(const ClusterSpec& spec) {
    BoxConfig config = shared_settings(spec);
    NewCluster cluster{.authority = make_authority()};
    cluster.cluster_file = {.token = config.admin_token, .ca = cluster.authority.certificate};
    if (spec.has_sealing_key) config.admin_token = std::string(hashed_token_mark) + hash_of_token(config.admin_token);
    for (const BoxAddress& box : spec.boxes) {
        config.self = static_cast<BoxId>(cluster.configs.size());
        config.keys = issue_keys(cluster.authority, box, config.self, config.names);
        cluster.configs.push_back(config);
        cluster.cluster_file.endpoints.push_back(endpoint_of(box));
    }
    return cluster;
}

void ClusterFolder::init(ClusterSpec spec) const {
    if (holds_cluster()) {
        throw std::runtime_error(
            fmt::format("{} holds a cluster already, whose keys would be lost; choose another folder", path_.string()));
    }
    // While the cluster's file has this name, the keys beside it are those of an interrupted init, and were never used.
    const std::filesystem::path unfinished = path_ / "cluster.unfinished";
    if (holds_keys(*this) && !std::filesystem::exists(unfinished)) {
        throw std::runtime_error(fmt::format(
            "{} holds a cluster's keys, which would be lost; put its cluster.json back, or choose another folder",
            path_.string()));
    }
    const std::string code = spec.module.empty() ? "" : os::read_file(spec.module);
    if (!spec.module.empty()) spec.module = path_ / spec.module.filename();
    const NewCluster cluster = found_cluster(spec);

    os::create_folder(path_);
    if (!spec.module.empty() && !(std::filesystem::exists(spec.module) && os::read_file(spec.module) == code)) {
        os::replace_file(spec.module, code);
    }
    save_cluster_file(cluster.cluster_file, unfinished);
    os::replace_file(authority_key(), cluster.authority.private_key);
    for (const BoxConfig& box : cluster.configs) save_config(box);
    // Last, so that an interrupted init leaves no cluster and can be run again.
    std::filesystem::rename(unfinished, cluster_file());
    os::sync_folder(path_);
}

std::vector<BoxConfig> ClusterFolder::load_configs() const {
    std::vector<BoxConfig> configs;
    for (const auto& entry : std::filesystem::directory_iterator(path_)) {
        if (is_box_config(entry.path(), ending_)) configs.push_back(load_box_config(entry.path()));
    }
    if (configs.empty()) throw std::runtime_error(fmt::format("{} holds no box's configuration", path_.string()));
    std::ranges::sort(configs, {}, &BoxConfig::self);
    return configs;
}

}  // namespace tandem
