#include "tools/cli/kubernetes/api_server.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <boost/json.hpp>

#include "io/config/text_file.hpp"
#include "tools/cli/kubernetes/manifests.hpp"
#include "tools/cli/session.hpp"

namespace tandem::cli::kubernetes {
namespace {

namespace json = boost::json;

constexpr std::chrono::seconds api_patience{10};
constexpr unsigned unauthorized = 401;
constexpr unsigned forbidden = 403;
constexpr unsigned not_found = 404;

std::string account_file(std::string_view name) {
    return read_text_file(fmt::format("/var/run/secrets/kubernetes.io/serviceaccount/{}", name));
}

json::value granted(const rest::Response& response) {
    if (response.ok()) return response.json();
    const std::string problem =
        fmt::format("Kubernetes answers {}: {}", response.status, boost::trim_copy(response.body));
    if (response.status == unauthorized || response.status == forbidden) throw AccountRefused(problem);
    throw std::runtime_error(problem);
}

// A proxy, or a server that has yet to set up its routes, answers 404 too, and names no object.
bool says_set_is_gone(const rest::Response& response) {
    return response.status == not_found && text_at(field(response.json(), "details"), "name") == stateful_set;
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

WantedPods ApiServer::wanted_pods() const {
    const std::string set = fmt::format("/apis/apps/v1/namespaces/{}/statefulsets/{}", namespace_, stateful_set);
    rest::Response found = call({.target = set});
    if (found.status == forbidden) {
        // The manifests of 0.7.0 let a pod read only the scale, which lacks the first ordinal. A server that was
        // starting grants both at the second try.
        const rest::Response scale = call({.target = set + "/scale"});
        found = call({.target = set});
        if (found.status == forbidden) found = scale;
    }
    if (says_set_is_gone(found)) return {};
    const json::value spec = field(granted(found), "spec");
    return {.first = count_at(field(spec, "ordinals"), "start"), .count = count_at(spec, "replicas")};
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
