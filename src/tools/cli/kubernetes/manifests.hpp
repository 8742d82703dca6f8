// What `tandem init --kubernetes` adds to a cluster's folder, and the names that the pods and the manifests agree on.
#pragma once

#include <optional>

#include "io/config/founding.hpp"

namespace tandem::cli::kubernetes {

inline constexpr std::string_view stateful_set = "tandem";

struct Deployment {
    std::string image;
    std::string in_namespace = "default";
};

// A box has its pod's name, such as tandem-3, and an address that follows the pod from node to node.
BoxAddress box_of_pod(std::size_t ordinal, const std::string& in_namespace);
// Empty for a name that no pod of the set can have.
std::optional<std::size_t> ordinal_of(std::string_view name);
// Of the ConfigMap that box_register.hpp describes.
std::string register_name(std::uint64_t cluster_id);

// Gives the cluster its boxes and their certificates' names. Throws std::runtime_error if Kubernetes would refuse.
void place_in_pods(ClusterSpec& spec, std::size_t boxes, const Deployment& deployment);

inline std::filesystem::path manifests_file(const ClusterFolder& folder) {
    return folder.path() / "tandem.yaml";
}
void write_manifests(const ClusterFolder& folder, const Deployment& deployment);
// Copies the folder's present keys into the Secrets there.
void update_keys_in_manifests(const ClusterFolder& folder);

}  // namespace tandem::cli::kubernetes
