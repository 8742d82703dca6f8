// cluster.json: all that a client needs to reach a cluster.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "io/config/box_config.hpp"

namespace tandem {

// Gives a token that is valid now, or throws. Any thread may call it.
using TokenSource = std::function<std::string()>;

struct ClusterFile {
    std::vector<std::string> endpoints;  // In the order of the boxes, such as "https://10.0.0.1:7400".
    std::string token;
    std::string ca;
    std::shared_ptr<const TokenSource> token_source;  // In place of `token`, unless it is null. No file has one.
    friend bool operator==(const ClusterFile&, const ClusterFile&) = default;
};

std::string endpoint_of(const BoxAddress& box);

// Throws std::runtime_error with the file and what to change.
ClusterFile load_cluster_file(const std::filesystem::path& file);
// The same, for a file that need have no token, since its holder may sign in.
ClusterFile load_cluster_addresses(const std::filesystem::path& file);

// Readable by its owner only.
void save_cluster_file(const ClusterFile& cluster, const std::filesystem::path& file);

}  // namespace tandem
