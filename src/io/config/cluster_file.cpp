#include "io/config/cluster_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>
#include <stdexcept>

#include "io/config/text_file.hpp"

namespace tandem {
namespace {

namespace json = boost::json;

std::string text_of(const json::value& value, std::string_view key) {
    if (!value.is_string()) throw std::runtime_error(fmt::format("'{}' must be text in quotes", key));
    return std::string(value.get_string());
}

std::vector<std::string> endpoints_of(const json::value& value) {
    if (!value.is_array()) throw std::runtime_error("'endpoints' must be a list in brackets");
    std::vector<std::string> endpoints;
    for (const json::value& item : value.get_array()) {
        const std::string& endpoint = endpoints.emplace_back(text_of(item, "endpoints"));
        if (endpoint.starts_with("http://") || endpoint.starts_with("https://")) continue;
        throw std::runtime_error(fmt::format("the endpoint '{}' must start with http:// or https://", endpoint));
    }
    return endpoints;
}

ClusterFile parse_cluster_file(std::string_view text) {
    json::error_code error;
    json::parser parser;
    const std::string_view parsed = text.substr(0, parser.write(text, error));
    if (error) {
        throw std::runtime_error(
            fmt::format("not valid JSON at line {}: {}. JSON has no comments, and no comma before ] or }}",
                        1 + std::ranges::count(parsed, '\n'), error.message()));
    }
    const json::value document = parser.release();
    if (!document.is_object()) throw std::runtime_error("expected an object with endpoints, token and ca");
    ClusterFile cluster;
    for (const auto& [key, value] : document.get_object()) {
        if (key == "endpoints") {
            cluster.endpoints = endpoints_of(value);
        } else if (key == "token") {
            cluster.token = text_of(value, key);
        } else if (key == "ca") {
            cluster.ca = text_of(value, key);
        } else {
            throw std::runtime_error(
                fmt::format("unknown key '{}'; known here: endpoints, token, ca", std::string(key)));
        }
    }
    if (cluster.endpoints.empty()) throw std::runtime_error("'endpoints' must list at least one box");
    if (cluster.token.find_first_of("\r\n") != std::string::npos) throw std::runtime_error("'token' has a line break");
    return cluster;
}

}  // namespace

std::string endpoint_of(const BoxAddress& box) {
    const bool is_ipv6 = box.address.find(':') != std::string::npos;
    return fmt::format("{}://{}:{}", is_loopback(box.address) ? "http" : "https",
                       is_ipv6 ? "[" + box.address + "]" : box.address, box.port + client_port);
}

ClusterFile load_cluster_file(const std::filesystem::path& file) {
    ClusterFile cluster = load_cluster_addresses(file);
    if (cluster.token.empty()) throw std::runtime_error(fmt::format("{}: 'token' is missing", file.string()));
    return cluster;
}

ClusterFile load_cluster_addresses(const std::filesystem::path& file) {
    const std::string text = read_text_file(file);
    try {
        return parse_cluster_file(text);
    } catch (const std::runtime_error& error) {
        throw std::runtime_error(fmt::format("{}: {}", file.string(), error.what()));
    }
}

void save_cluster_file(const ClusterFile& cluster, const std::filesystem::path& file) {
    const json::object document{
        {"endpoints", json::value_from(cluster.endpoints)}, {"token", cluster.token}, {"ca", cluster.ca}};
    os::replace_file(file, json::serialize(document) + "\n");
}

}  // namespace tandem
