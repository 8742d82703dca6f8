#include "tools/cli/kubernetes/api_server.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <boost/json.hpp>
#include <thread>

#include "io/config/text_file.hpp"
#include "tools/cli/kubernetes/manifests.hpp"
#include "tools/cli/session.hpp"

namespace tandem::cli::kubernetes {
namespace {

namespace json = boost::json;

constexpr std::chrono::seconds api_patience{10};
// A server that is starting, or a token that is being replaced, gives the same refusal as an account that is deleted.
constexpr std::chrono::seconds longest_passing_refusal{30};
constexpr unsigned unauthorized = 401;
constexpr unsigned forbidden = 403;
constexpr unsigned not_found = 404;

std::string account_file(std::string_view name) {
    return read_text_file(fmt::format("/var/run/secrets/kubernetes.io/serviceaccount/{}", name));
}

json::value granted(const rest::Response& response) {
    if (response.ok()) return response.json();
    throw std::runtime_error(
        fmt::format("Kubernetes answers {}: {}", response.status, boost::trim_copy(response.body)));
}

}  // namespace

std::string pod_variable(const char* name) {
    const char* const value = ::secure_getenv(name);
    if (value != nullptr && *value != '\0') return value;
    throw std::runtime_error(
        fmt::format("{} is not set. This command is for the pods that `tandem init --kubernetes` describes", name));
}

ApiServer::ApiServer() {
    const std::string host = pod_variable("KUBERNETES_SERVICE_HOST");
    endpoint_ = fmt::format("https://{}:{}", host.find(':') == std::string::npos ? host : "[" + host + "]",
                            pod_variable("KUBERNETES_SERVICE_PORT"));
    namespace_ = account_file("namespace");
}

// The token is read each time, since the kubelet replaces it before it expires.
rest::Response ApiServer::call(const rest::Request& request) const {
    const ClusterFile access{.token = account_file("token"), .ca = account_file("ca.crt")};
    return rest::Connection(access, endpoint_, api_patience).call(request, api_patience);
}

std::string ApiServer::zone_of(const std::string& node) const {
    const json::value found = granted(call({.target = "/api/v1/nodes/" + rest::percent_encode(node)}));
    return text_at(field(field(found, "metadata"), "labels"), "topology.kubernetes.io/zone");
}

std::size_t ApiServer::replicas() const {
    const rest::Request request{
        .target = fmt::format("/apis/apps/v1/namespaces/{}/statefulsets/{}/scale", namespace_, stateful_set)};
    for (const Instant began = steady_now();; std::this_thread::sleep_for(std::chrono::seconds(1))) {
        const rest::Response scale = call(request);
        if (scale.status == not_found) return 0;
        if (scale.status != unauthorized && scale.status != forbidden)
            return count_at(field(granted(scale), "spec"), "replicas");
        if (steady_now() - began >= longest_passing_refusal) return 0;
    }
}

ConfigMap ApiServer::merge_into_config_map(const std::string& name, const ConfigMap& change) const {
    const auto patch = [&](const char* type, const json::object& body) {
        return call({"PATCH",
                     fmt::format("/api/v1/namespaces/{}/configmaps/{}?fieldManager=tandem", namespace_, name),
                     json::serialize(body),
                     {{"Content-Type", fmt::format("application/{}", type)}}});
    };
    json::object changed{{"data", change.data}};
    if (!change.version.empty()) changed["metadata"] = json::object{{"resourceVersion", change.version}};
    const auto merge = [&] { return patch("merge-patch+json", changed); };
    rest::Response merged = merge();
    if (merged.status == not_found) {
        // Unlike a POST, this can be allowed for one name alone.
        granted(patch("apply-patch+yaml",
                      {{"apiVersion", "v1"}, {"kind", "ConfigMap"}, {"metadata", json::object{{"name", name}}}}));
        merged = merge();
    }
    const json::value whole = granted(merged);
    return {text_at(field(whole, "metadata"), "resourceVersion"),
            field(whole, "data").is_object() ? whole.at("data").as_object() : json::object()};
}

}  // namespace tandem::cli::kubernetes
