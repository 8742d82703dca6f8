// The little that a pod asks of Kubernetes, under its service account.
#pragma once

#include <boost/json/object.hpp>
#include <stdexcept>

#include "client/rest/connection.hpp"

namespace tandem::cli::kubernetes {

struct ConfigMap {
    std::string version;
    boost::json::object data;
};

// The pods that the StatefulSet is to have.
struct WantedPods {
    std::size_t first = 0;  // Its ordinal.
    std::size_t count = 0;
};

// The server refuses the pod's account. One that is starting does so too, for a moment.
class AccountRefused : public std::runtime_error {
public:
    using std::runtime_error::runtime_error;
};

// Each call throws std::runtime_error if the server refuses or does not answer.
class ApiServer {
public:
    // Throws outside a pod.
    ApiServer();

    [[nodiscard]] const std::string& own_namespace() const { return namespace_; }

    // Empty if the node names none.
    [[nodiscard]] std::string zone_of(const std::string& node) const;
    // None once the set has been deleted.
    [[nodiscard]] WantedPods wanted_pods() const;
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
