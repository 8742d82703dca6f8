#include "cli/admin_commands.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <boost/json.hpp>
#include <iostream>
#include <set>
#include <thread>

#include "cli/terminal.hpp"
#include "config/founding.hpp"
#include "config/text_file.hpp"

namespace tandem::cli {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

std::string box_path(const std::string& name) {
    return "/v1/boxes/" + rest::percent_encode(name);
}

BoxAddress address_of(const json::value& box) {
    return {text_at(box, "name"), text_at(box, "address"), static_cast<std::uint16_t>(count_at(box, "port"))};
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

ClusterFolder folder_around(const Session& session) {
    return ClusterFolder(std::filesystem::absolute(session.cluster_file()).parent_path());
}

BoxConfig config_with_new_keys(const ClusterFolder& folder, const BoxAddress& box, BoxId number, std::uint16_t nodes) {
    if (!std::filesystem::exists(folder.authority_key())) {
        throw std::runtime_error(fmt::format("{} is missing. Adding a box takes the folder that `tandem init` wrote",
                                             folder.authority_key().string()));
    }
    BoxConfig config = folder.load_configs().front();
    config.self = number;
    config.keys = issue_keys({config.keys.ca, read_text_file(folder.authority_key())}, box, number);
    config.cpus.clear();
    if (nodes != 0) config.nodes = nodes;
    if (config.nodes < config.lanes) {
        throw std::runtime_error(
            fmt::format("this cluster has {0} lanes, so a box needs {0} nodes or more", config.lanes));
    }
    return config;
}

// A founder whose configuration lists an added box never starts the cluster empty, whatever becomes of the disks.
void tell_others_of(const ClusterFolder& folder, const BoxConfig& added) {
    for (BoxConfig& other : folder.load_configs()) {
        other.boxes = added.boxes;
        save_box_config(other, folder.config(other.boxes.at(other.self).name));
    }
}

template <typename Edit>
void edit_endpoints(const Session& session, Edit edit) {
    ClusterFile cluster = load_cluster_file(session.cluster_file());
    edit(cluster.endpoints);
    if (!cluster.endpoints.empty()) save_cluster_file(cluster, session.cluster_file());
}

// So that neither a client nor `tandem up` looks for the box again.
void forget_box(const Session& session, const BoxAddress& box) {
    edit_endpoints(session, [&](auto& endpoints) { std::erase(endpoints, endpoint_of(box)); });
    const std::filesystem::path config = folder_around(session).config(box.name);
    if (std::filesystem::exists(config)) std::filesystem::rename(config, config.string() + ".removed");
}

// The operator's machine may reach a box that the cluster does not.
void require_silence(const ClusterFile& cluster, const std::vector<BoxAddress>& boxes) {
    std::vector<std::string> endpoints;
    std::ranges::transform(boxes, std::back_inserter(endpoints), endpoint_of);
    const auto answers = statuses_at(cluster, endpoints, 2s);
    for (std::size_t place = 0; place < boxes.size(); ++place) {
        if (!answers[place]) continue;
        throw std::runtime_error(
            fmt::format("{} is running, so it is not gone. Reconnect it to the others, or stop it", boxes[place].name));
    }
}

// A minority that is cut off stops by itself. A majority cannot tell this from the death of the others.
void warn_of_majority(const json::value& status, const std::vector<std::string>& gone) {
    const json::array& boxes = list_at(status, "boxes");
    const auto is_member = [](const json::value& box) { return text_at(box, "state") != "removed"; };
    const auto members = static_cast<std::size_t>(std::ranges::count_if(boxes, is_member));
    const std::size_t named = std::set(gone.begin(), gone.end()).size();
    if (2 * named <= members) return;
    fmt::print(
        stderr,
        "These are {} of the {} boxes: a majority. If they are only cut off, they are serving now, and will go on\n"
        "as a second cluster. Nothing here can see or stop that, and all that they acknowledge will be lost.\n"
        "Switch them off first.\n\n",
        named, members);
}

void confirm_recovery(const std::vector<std::string>& gone, bool confirmed) {
    fmt::print(stderr,
               "{}Shards that wait for a disk, or whose log has a hole, will go on from the best copy that is left.\n"
               "If the lost disks held the only up-to-date copy of a shard, acknowledged inputs are lost, and output\n"
               "that readers have seen may be contradicted. A shard with no copy left starts empty.\n"
               "This cannot be undone. If a box can still be started with its disk, do that instead.\n",
               gone.empty() ? "" : printable(fmt::format("{} will be removed for good. ", fmt::join(gone, ", "))));
    if (confirmed) return;
    if (::isatty(STDIN_FILENO) == 0) throw std::runtime_error("nothing was changed. To accept this risk, add --yes");
    fmt::print(stderr, "Type 'recover' to go on: ");
    std::string answer;
    if (!std::getline(std::cin, answer) || answer != "recover") throw std::runtime_error("nothing was changed");
}

}  // namespace

void deploy(Session& session, const std::filesystem::path& module) {
    const rest::Response response =
        session.change({"POST", "/v1/deploy", os::read_file(module), {{"Content-Type", "application/octet-stream"}}});
    const json::value answer = response.json();
    session.report(response, fmt::format("Deployed {} as {}. All {} shards have switched.", module.filename().string(),
                                         text_at(answer, "module"), grouped(count_at(answer, "shards"))));
}

void add_box(Session& session, const AddBoxOptions& options) {
    const BoxAddress box = parse_box_address(options.box);
    const ClusterFolder folder = folder_around(session);
    // A trial, so that the cluster never gains a box for which no keys can be made.
    config_with_new_keys(folder, box, 0, options.nodes);

    json::value status = session.status();
    const auto known = find_box(status, box.name);
    if (!known || address_of(list_at(status, "boxes")[*known]) != box ||
        std::filesystem::exists(folder.config(box.name))) {
        const json::object body{{"name", box.name}, {"address", box.address}, {"port", box.port}};
        session.change({"POST", "/v1/boxes", json::serialize(body)});
    }
    for (const Instant deadline = steady_now() + session.timeout(); !find_box(status, box.name);
         status = session.status()) {
        if (steady_now() > deadline) throw std::runtime_error("the box is not listed yet; run this command again");
        std::this_thread::sleep_for(20ms);
    }
    BoxConfig config = config_with_new_keys(folder, box, find_box(status, box.name).value_or(0), options.nodes);
    config.boxes.clear();
    for (const json::value& listed : list_at(status, "boxes")) config.boxes.push_back(address_of(listed));
    const std::filesystem::path file = folder.config(box.name);
    tell_others_of(folder, config);
    save_box_config(config, file);
    edit_endpoints(session, [&](auto& endpoints) {
        std::erase(endpoints, endpoint_of(box));
        endpoints.push_back(endpoint_of(box));
    });

    if (session.wants_json()) return say_json({{"status", "added"}, {"id", config.self}, {"config", file.string()}});
    say("Added {}. It takes its share of the shards once it runs:", box.name);
    say("  tandem host --config {} --data PATH", file.string());
    if (is_loopback(box.address)) {
        say("In a cluster started by `tandem up`, run `tandem up --dir {}` instead.", folder.path().string());
    } else {
        say("The other boxes' configurations now list it. Copy them to their boxes too; no restart is needed.");
    }
}

void drain_box(Session& session, const std::string& name, bool wait) {
    const rest::Response response = session.change({"POST", box_path(name) + "/drain"});
    if (!wait)
        return session.report(response, fmt::format("{} is draining. `tandem status` shows when it is drained.", name));

    // Copying may take long, so the timeout counts only the time without progress.
    std::uint64_t fewest = std::numeric_limits<std::uint64_t>::max();
    for (Instant deadline;; std::this_thread::sleep_for(50ms)) {
        const json::value box = box_named(session.status(), name);
        if (text_at(box, "state") == "drained") break;
        if (text_at(box, "state") == "down") throw std::runtime_error(name + " went down before it was drained");
        const std::uint64_t copies = count_at(box, "primaries") + count_at(box, "backups");
        if (copies < std::exchange(fewest, std::min(fewest, copies))) deadline = steady_now() + session.timeout();
        if (steady_now() < deadline) continue;
        throw std::runtime_error(fmt::format("{} is still draining, with {} left; see `tandem status`", name,
                                             count_of(copies, "copy", "copies")));
    }
    if (session.wants_json()) return say_json({{"status", "drained"}});
    say("{0} is drained and may be stopped. It serves again once restarted, unless you `tandem box remove {0}`.", name);
}

void remove_box(Session& session, const std::string& name) {
    const BoxAddress box = address_of(box_named(session.status(), name));
    const rest::Response response = session.change({"DELETE", box_path(name)});
    forget_box(session, box);
    session.report(response, fmt::format("Removed {}. Stop its host and erase its disk and its configuration.", name));
}

void recover(Session& session, const std::vector<std::string>& gone, bool confirmed) {
    const json::value status = session.status();
    if (gone.empty() && count_at(field(status, "shards"), "lost") == 0) {
        throw std::runtime_error(
            "name the boxes whose disks will never return. `tandem status` says which are awaited");
    }
    std::vector<BoxAddress> boxes;
    boxes.reserve(gone.size());
    for (const std::string& name : gone) boxes.push_back(address_of(box_named(status, name)));
    warn_of_majority(status, gone);
    confirm_recovery(gone, confirmed);
    require_silence(session.client().cluster(), boxes);
    const rest::Response response =
        session.change({"POST", "/v1/recover", json::serialize(json::object{{"gone", json::value_from(gone)}})});
    for (const BoxAddress& box : boxes) forget_box(session, box);
    session.report(response, "Recovering. `tandem status --wait` returns when the cluster is healthy.");
}

void create_token(Session& session, const TokenOptions& options) {
    const json::object body{{"name", options.name}, {"role", options.role}, {"prefix", options.prefix}};
    const rest::Response response = session.change({"POST", "/v1/tokens", json::serialize(body)});
    // The secret alone, so that a script can capture it.
    session.report(response, text_at(response.json(), "token"));
}

void list_tokens(Session& session) {
    const rest::Response response = session.ask({.target = "/v1/tokens"});
    if (session.wants_json()) return say_json(response.body);
    const json::value answer = response.json();
    Table table;
    table.add({"NAME", "ROLE", "PROCESSES"});
    for (const json::value& token : list_at(answer, "tokens")) {
        table.add({text_at(token, "name"), text_at(token, "role"), text_at(token, "prefix") + "*"});
    }
    table.print();
}

void revoke_token(Session& session, const std::string& name) {
    session.report(session.change({"DELETE", "/v1/tokens/" + rest::percent_encode(name)}),
                   fmt::format("Revoked {}.", name));
}

}  // namespace tandem::cli
