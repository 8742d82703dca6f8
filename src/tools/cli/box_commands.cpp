// `tandem box add`, `drain` and `remove`.
#include <fmt/format.h>

#include <thread>

#include "io/config/text_file.hpp"
#include "tools/cli/admin_commands.hpp"
#include "tools/cli/boxes.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

BoxConfig config_with_new_keys(const ClusterFolder& folder, const BoxAddress& box, BoxId number, std::uint16_t nodes) {
    if (!std::filesystem::exists(folder.authority_key())) {
        throw std::runtime_error(fmt::format("{} is missing. Adding a box takes the folder that `tandem init` wrote",
                                             folder.authority_key().string()));
    }
    BoxConfig config = folder.load_configs().front();
    check_same_family(box, config.boxes.at(config.self));
    config.self = number;
    config.keys = issue_keys({config.keys.ca, read_text_file(folder.authority_key())}, box, number, config.names);
    config.cpus.clear();
    config.listen.clear();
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
        folder.save_config(other);
    }
}

// It may be stopped before that, but etcd would then bear one loss fewer until the seat was replaced.
bool is_passing_seat_on(const json::value& status, const std::string& name) {
    const auto has_seat = [&](const std::string& box) {
        return std::ranges::count(list_at(field(status, "etcd"), "seats"), json::value(box)) > 0;
    };
    const auto can_take_it = [&](const json::value& box) {
        return text_at(box, "state") == "up" && !has_seat(text_at(box, "name"));
    };
    return has_seat(name) && std::ranges::any_of(list_at(status, "boxes"), can_take_it);
}

}  // namespace

void add_box(Session& session, const AddBoxOptions& options) {
    BoxAddress box = parse_box_address(options.box);
    box.zone = options.zone;
    const ClusterFolder folder = folder_around(session);
    // A trial, so that the cluster never gains a box for which no keys can be made.
    config_with_new_keys(folder, box, 0, options.nodes);

    json::value status = session.status();
    if (find_box(status, box.name) && std::filesystem::exists(folder.config(box.name)))
        throw std::runtime_error(fmt::format("there is already a box named {}", box.name));
    const json::value added = session.change({"POST", "/v1/boxes", json::serialize(to_json(box))}).json();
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

    if (session.wants_json())
        return say_json({{"status", added.at("status")}, {"id", config.self}, {"config", file.string()}});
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
    for (const Instant deadline = steady_now() + 5s;
         steady_now() < deadline && is_passing_seat_on(session.status(), name);) {
        std::this_thread::sleep_for(50ms);
    }
    if (session.wants_json()) return say_json({{"status", "drained"}});
    say("{0} is drained and may be stopped. It serves again once restarted, unless you `tandem box remove {0}`.", name);
}

void remove_box(Session& session, const std::string& name, bool is_wiped) {
    const json::value status = session.status();
    const auto say_wiped = [&] { return session.change({"POST", box_path(name) + "/wiped"}); };
    const auto awaits_word = [&](const json::value& alert) {
        return text_at(alert, "box") == name && text_at(alert, "text").find("--wiped") != std::string::npos;
    };
    // A new box may have the name by now, and is not the one that the alert means.
    if (is_wiped && (!find_box(status, name) || std::ranges::any_of(list_at(status, "alerts"), awaits_word)))
        return session.report(say_wiped(), fmt::format("Noted that the files of {} are destroyed.", name));
    const BoxAddress box = address_of(box_named(status, name));
    const rest::Response response = session.change({"DELETE", box_path(name)});
    forget_box(session, box);
    if (!is_wiped) {
        return session.report(response,
                              fmt::format("Removed {0}. Stop its host and erase its disk and its configuration, which "
                                          "have secrets. Then say so with `tandem box remove {0} --wiped`.",
                                          name));
    }
    say_wiped();
    session.report(response, fmt::format("Removed {}.", name));
}

}  // namespace tandem::cli
