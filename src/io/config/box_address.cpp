#include <arpa/inet.h>
#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cstdlib>
#include <limits>
#include <optional>
#include <stdexcept>

#include "io/config/box_config.hpp"

namespace tandem {
namespace {

constexpr std::size_t longest_name = 63;
constexpr std::size_t longest_host_name = 253;
constexpr int highest_port = std::numeric_limits<std::uint16_t>::max() - (ports_per_box - 1);

// Names end up in file names, certificates, metric labels and etcd's flags, so they are kept plain.
bool is_plain(std::string_view text, std::string_view punctuation, std::size_t longest) {
    const auto is_alphanumeric = [](char c) { return std::isalnum(static_cast<unsigned char>(c)) != 0; };
    const auto is_allowed = [&](char c) { return is_alphanumeric(c) || punctuation.find(c) != std::string_view::npos; };
    return !text.empty() && text.size() <= longest && is_alphanumeric(text.front()) &&
           std::ranges::all_of(text, is_allowed);
}

void check_box(const BoxAddress& box) {
    if (!is_plain(box.name, "-_", longest_name)) {
        throw std::runtime_error(
            fmt::format("'{}' cannot name a box: use up to {} letters, digits, '-' and '_'", box.name, longest_name));
    }
    if (!box.zone.empty() && !is_plain(box.zone, "-_.", longest_name)) {
        throw std::runtime_error(fmt::format("'{}' cannot name a zone: use up to {} letters, digits, '-', '_' and '.'",
                                             box.zone, longest_name));
    }
    check_host(box.address);
    if (box.address == "0.0.0.0" || box.address == "::") {
        throw std::runtime_error(fmt::format("box {}: give the address at which other boxes reach it", box.name));
    }
    if (box.port == 0 || box.port > highest_port) {
        throw std::runtime_error(fmt::format("box {}: the port must be from 1 to {}", box.name, highest_port));
    }
}

void check_apart(const BoxAddress& one, const BoxAddress& other) {
    if (one.name == other.name) throw std::runtime_error(fmt::format("two boxes are named {}", one.name));
    if (one.address == other.address && std::abs(one.port - other.port) < ports_per_box) {
        throw std::runtime_error(fmt::format("boxes {} and {} share ports on {}: each box uses {} ports in a row",
                                             one.name, other.name, one.address, ports_per_box));
    }
}

// "10.0.0.1:7400" or "[fd00::1]:7400".
std::optional<std::pair<std::string, std::uint16_t>> split_port(std::string_view text) {
    const auto colon = text.rfind(':');
    if (colon == std::string_view::npos) return std::nullopt;
    std::string_view host = text.substr(0, colon);
    if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
    std::uint16_t port = 0;
    const auto [stop, error] = std::from_chars(text.begin() + colon + 1, text.end(), port);
    if (error != std::errc{} || stop != text.end()) return std::nullopt;
    return std::pair(std::string(host), port);
}

}  // namespace

void check_same_family(const BoxAddress& one, const BoxAddress& other) {
    const auto is_ipv6 = [](const BoxAddress& box) { return box.address.find(':') != std::string::npos; };
    if (!is_ip_address(one.address) || !is_ip_address(other.address) || is_ipv6(one) == is_ipv6(other)) return;
    throw std::runtime_error(
        fmt::format("{} at {} could not reach {} at {}. Give all boxes IPv4 addresses, or all IPv6", one.name,
                    one.address, other.name, other.address));
}

bool is_ip_address(const std::string& address) {
    in6_addr parsed{};
    return inet_pton(AF_INET, address.c_str(), &parsed) == 1 || inet_pton(AF_INET6, address.c_str(), &parsed) == 1;
}

void check_host(const std::string& host) {
    if (is_ip_address(host) || is_plain(host, "-.", longest_host_name)) return;
    throw std::runtime_error(fmt::format("'{}' is no IP address or host name", host));
}

bool is_loopback(const std::string& address) {
    in_addr v4{};
    if (inet_pton(AF_INET, address.c_str(), &v4) == 1) return ntohl(v4.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
    in6_addr v6{};
    if (inet_pton(AF_INET6, address.c_str(), &v6) == 1) return IN6_IS_ADDR_LOOPBACK(&v6);
    return address == "localhost";
}

BoxAddress parse_box_address(std::string_view text) {
    const auto malformed = [&] {
        return std::runtime_error(fmt::format("'{}' is not NAME=ADDRESS:PORT, such as b0=10.0.0.1:7400", text));
    };
    const auto equals = text.find('=');
    const auto place = equals == std::string_view::npos ? std::nullopt : split_port(text.substr(equals + 1));
    if (!place) throw malformed();
    BoxAddress box{std::string(text.substr(0, equals)), place->first, place->second};
    check_box(box);
    return box;
}

EtcdUrl parse_etcd_url(std::string_view text) {
    const bool has_tls = text.starts_with("https://");
    const auto place =
        has_tls || text.starts_with("http://") ? split_port(text.substr(text.find("//") + 2)) : std::nullopt;
    if (!place)
        throw std::runtime_error(fmt::format("'{}' is not a URL with a port, such as https://etcd1:2379", text));
    check_host(place->first);
    return {has_tls, place->first, place->second};
}

void assign_zone(std::vector<BoxAddress>& boxes, std::string_view text) {
    const auto equals = text.find('=');
    if (equals == std::string_view::npos || equals + 1 == text.size()) {
        throw std::runtime_error(fmt::format("'{}' is not BOX=ZONE, such as b0=east", text));
    }
    const auto box = std::ranges::find(boxes, text.substr(0, equals), &BoxAddress::name);
    if (box == boxes.end()) throw std::runtime_error(fmt::format("'{}' names none of the boxes", text));
    if (!box->zone.empty()) throw std::runtime_error(fmt::format("box {} is given two zones", box->name));
    box->zone = text.substr(equals + 1);
    check_box(*box);
}

void check_boxes(const std::vector<BoxAddress>& boxes) {
    for (auto box = boxes.begin(); box != boxes.end(); ++box) {
        check_box(*box);
        for (auto earlier = boxes.begin(); earlier != box; ++earlier) check_apart(*earlier, *box);
    }
}

}  // namespace tandem
