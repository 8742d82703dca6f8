// The little that a pod asks of Kubernetes, under its service account.
#pragma once

#include <boost/json/object.hpp>
#include <optional>

#include "client/rest/connection.hpp"

namespace tandem::cli::kubernetes {

struct ConfigMap {
    std::string version;
    boost::json::object data;
};

// Each call throws std::runtime_error if the server refuses or does not answer.
class ApiServer {
public:
    // Throws outside a pod.
    ApiServer();

    [[nodiscard]] const std::string& own_namespace() const { return namespace_; }

    // Empty if the node names none.
    [[nodiscard]] std::string zone_of(const std::string& node) const;
    // Zero once the set, or the right to ask, has been deleted. It waits to see that a refusal lasts.
    [[nodiscard]] std::size_t replicas() const;
    // Sets those keys and leaves the others, makes the ConfigMap if need be, and returns all that it then has. If the
    // change names a version, the server refuses it unless that is still the latest.
    [[nodiscard]] ConfigMap merge_into_config_map(const std::string& name, const ConfigMap& change) const;

private:
    [[nodiscard]] rest::Response call(const rest::Request& request) const;

    std::string endpoint_;
    std::string namespace_;
};

// Of a variable that the manifests or Kubernetes set. Throws std::runtime_error if there is none.
std::string pod_variable(const char* name);

}  // namespace tandem::cli::kubernetes
