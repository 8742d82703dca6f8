#include "tools/cli/boxes.hpp"

#include <fmt/core.h>

#include "base/os/file.hpp"

namespace tandem::cli {

namespace json = boost::json;

std::string box_path(const std::string& name) {
    return "/v1/boxes/" + rest::percent_encode(name);
}

json::object to_json(const BoxAddress& box) {
    return {{"name", box.name}, {"address", box.address}, {"port", box.port}, {"zone", box.zone}};
}

BoxAddress address_of(const json::value& box) {
    return {text_at(box, "name"), text_at(box, "address"), static_cast<std::uint16_t>(count_at(box, "port")),
            field(box, "zone").is_string() ? text_at(box, "zone") : ""};
}

std::vector<std::string> endpoints_of(const std::vector<BoxAddress>& boxes) {
    std::vector<std::string> endpoints;
    std::ranges::transform(boxes, std::back_inserter(endpoints), endpoint_of);
    return endpoints;
}

// A removed box's name may be used again, so the last of that name is meant.
std::optional<BoxId> find_box(const json::value& status, const std::string& name) {
    const json::array& boxes = list_at(status, "boxes");
    for (auto id = static_cast<BoxId>(boxes.size()); id-- > 0;) {
        if (text_at(boxes[id], "name") == name && text_at(boxes[id], "state") != "removed") return id;
    }
    return std::nullopt;
}

json::value box_named(const json::value& status, const std::string& name) {
    const auto id = find_box(status, name);
    if (!id) throw std::runtime_error(fmt::format("the cluster has no box named {}; `tandem status` lists them", name));
    return list_at(status, "boxes")[*id];
}

std::vector<BoxAddress> members_of(const json::value& status) {
    std::vector<BoxAddress> members;
    for (const json::value& box : list_at(status, "boxes")) {
        if (text_at(box, "state") != "removed") members.push_back(address_of(box));
    }
    return members;
}

ClusterFolder folder_around(const Session& session) {
    const std::filesystem::path file = std::filesystem::absolute(session.cluster_file());
    const bool is_former = file.extension() == ClusterFolder::former_ending;
    return ClusterFolder(file.parent_path(), is_former ? ClusterFolder::former_ending : "");
}

void edit_endpoints(const Session& session, const std::function<void(std::vector<std::string>&)>& edit) {
    ClusterFile cluster = load_cluster_addresses(session.cluster_file());
    edit(cluster.endpoints);
    if (!cluster.endpoints.empty()) save_cluster_file(cluster, session.cluster_file());
}

// So that neither a client nor `tandem up` looks for the box again.
void forget_box(const Session& session, const BoxAddress& box) {
    edit_endpoints(session, [&](auto& endpoints) { std::erase(endpoints, endpoint_of(box)); });
    const std::filesystem::path config = folder_around(session).config(box.name);
    if (!std::filesystem::exists(config)) return;
    std::filesystem::rename(config, config.string() + ".removed");
    os::sync_folder(config.parent_path());
}

}  // namespace tandem::cli
