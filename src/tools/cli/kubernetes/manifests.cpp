#include "tools/cli/kubernetes/manifests.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/json.hpp>
#include <charconv>

#include "io/config/key_rotation.hpp"
#include "io/config/text_file.hpp"

namespace tandem::cli::kubernetes {
namespace {

constexpr std::uint16_t pod_port = 7400;
constexpr std::uint64_t mebibyte = std::uint64_t{1} << 20U;
constexpr std::uint64_t usual_pod_mebibytes = 4096;

// CMake makes this of tandem.yaml in this folder.
constexpr std::string_view manifests_template =
#include "tandem.yaml.inc"
    ;

std::string filled(std::string_view form, const std::vector<std::pair<std::string_view, std::string>>& values) {
    std::string text(form);
    for (const auto& [name, value] : values) boost::replace_all(text, fmt::format("@{}@", name), value);
    return text;
}

// Replaces one file of a Secret, and keeps whatever else the operator has edited.
void put_secret(std::string& manifests, std::string_view file, const std::string& text) {
    const std::string heading = fmt::format("\n  {}: |", file);
    const std::string new_line = "\n    ";
    const std::size_t found = manifests.find(heading + "\n");
    if (found == std::string::npos)
        throw std::runtime_error(fmt::format("tandem.yaml has lost the line '  {}: |' of its Secrets", file));
    const std::size_t begin = found + heading.size();
    std::size_t end = begin;
    // An editor may have trimmed the spaces from the block's blank lines.
    while (end < manifests.size() &&
           (manifests.compare(end, new_line.size(), new_line) == 0 || manifests.compare(end, 2, "\n\n") == 0)) {
        end = manifests.find('\n', end + 1);
    }
    manifests.replace(begin, end - begin,
                      new_line + boost::replace_all_copy(boost::trim_right_copy(text), "\n", new_line));
}

void put_keys(std::string& manifests, const ClusterFolder& folder) {
    const Authority signer = signing_authority(folder);
    put_secret(manifests, "cluster.json", read_text_file(folder.cluster_file()));
    put_secret(manifests, "authority.pem", signer.certificate + signer.private_key);
    put_secret(manifests, "trusted.pem", folder.load_configs().front().keys.ca);
}

void check_deployment(const Deployment& deployment) {
    const std::string& name = deployment.in_namespace;
    constexpr std::size_t longest_label = 63;
    if (name.empty() || name.size() > longest_label || name.starts_with('-') || name.ends_with('-') ||
        name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") != std::string::npos) {
        throw std::runtime_error(fmt::format(
            "'{}' cannot name a namespace: use up to 63 small letters and digits, with '-' only between them", name));
    }
    const auto is_visible = [](unsigned char letter) { return std::isgraph(letter) != 0; };
    if (deployment.image.empty() || !std::ranges::all_of(deployment.image, is_visible)) {
        throw std::runtime_error(
            fmt::format("'{}' cannot name an image, as registry.example.com/tandem:0.7.0 does", deployment.image));
    }
}

// A box's processes take half of what its container may, unless its file says how much.
std::uint64_t pod_mebibytes(const BoxConfig& box) {
    return std::max(usual_pod_mebibytes, 2 * ((box.memory_bytes + mebibyte - 1) / mebibyte));
}

}  // namespace

// Without the cluster's own domain, which differs between installations and which the resolver adds.
BoxAddress box_of_pod(std::size_t ordinal, const std::string& in_namespace) {
    const std::string name = fmt::format("{}-{}", stateful_set, ordinal);
    return {name, fmt::format("{}.{}-boxes.{}.svc", name, stateful_set, in_namespace), pod_port};
}

std::optional<std::size_t> ordinal_of(std::string_view name) {
    const std::string_view digits = name.substr(name.rfind('-') + 1);
    std::size_t ordinal = 0;
    std::from_chars(digits.begin(), digits.end(), ordinal);
    return box_of_pod(ordinal, "").name == name ? std::optional(ordinal) : std::nullopt;
}

std::string register_name(std::uint64_t cluster_id) {
    return fmt::format("{}-{:016x}", stateful_set, cluster_id);
}

void place_in_pods(ClusterSpec& spec, std::size_t boxes, const Deployment& deployment) {
    check_deployment(deployment);
    for (std::size_t ordinal = 0; ordinal < boxes; ++ordinal)
        spec.boxes.push_back(box_of_pod(ordinal, deployment.in_namespace));
    const std::string service = fmt::format("{}.{}", stateful_set, deployment.in_namespace);
    // The last is for `pod leave` and for `kubectl port-forward`.
    spec.names.insert(spec.names.end(), {std::string(stateful_set), service, service + ".svc",
                                         service + ".svc.cluster.local", "localhost"});
}

void write_manifests(const ClusterFolder& folder, const Deployment& deployment) {
    const BoxConfig box = folder.load_configs().front();
    std::string manifests =
        filled(manifests_template, {{"namespace", deployment.in_namespace},
                                    {"register", register_name(box.cluster_id)},
                                    {"replicas", std::to_string(box.founders)},
                                    {"port", std::to_string(pod_port + client_port)},
                                    {"link_port", std::to_string(pod_port + link_port)},
                                    {"cores", std::to_string(box.nodes)},
                                    {"memory", fmt::format("{}Mi", pod_mebibytes(box))},
                                    {"image", boost::json::serialize(boost::json::value(deployment.image))}});
    put_secret(manifests, "box.toml", read_text_file(folder.config(box.boxes[box.self].name)));
    put_keys(manifests, folder);
    os::replace_file(manifests_file(folder), manifests);
}

void update_keys_in_manifests(const ClusterFolder& folder) {
    std::string manifests = read_text_file(manifests_file(folder));
    put_keys(manifests, folder);
    os::replace_file(manifests_file(folder), manifests);
}

}  // namespace tandem::cli::kubernetes
