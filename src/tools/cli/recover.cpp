// `tandem recover`: says what is at risk, and makes sure of all that can be seen from here.
#include <fmt/format.h>
#include <unistd.h>

#include <iostream>

#include "base/os/file.hpp"
#include "base/version.hpp"
#include "tools/cli/admin_commands.hpp"
#include "tools/cli/boxes.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

// The operator's machine may reach a box that the cluster does not.
void require_silence(const ClusterFile& cluster, const std::vector<BoxAddress>& boxes) {
    const auto answers = statuses_at(cluster, endpoints_of(boxes), 2s);
    for (std::size_t place = 0; place < boxes.size(); ++place) {
        if (!answers[place]) continue;
        throw std::runtime_error(
            fmt::format("{} is running, so it is not gone. Reconnect it to the others, or stop it", boxes[place].name));
    }
}

// Lost shards are found a few at a time, so the same command may have to be given again.
std::vector<std::string> not_yet_removed(const json::value& status, std::vector<std::string> names) {
    for (const json::value& box : list_at(status, "boxes")) {
        if (const std::string name = text_at(box, "name"); !find_box(status, name)) std::erase(names, name);
    }
    return names;
}

// A minority that is cut off stops by itself. A majority cannot tell this from the death of the others.
// Returns whether the recovery makes a new cluster.
bool warn_if_majority(const json::value& status, const std::vector<std::string>& gone) {
    std::size_t members = 0;
    std::size_t named = 0;
    for (const json::value& box : list_at(status, "boxes")) {
        if (text_at(box, "state") == "removed" || field(box, "counts") == false) continue;
        ++members;
        named += std::ranges::count(gone, text_at(box, "name")) > 0 ? 1 : 0;
    }
    if (2 * named <= members) return false;
    fmt::print(
        stderr,
        "These are {} of the {} boxes: a majority. If they are only cut off, they are serving now, and will go on.\n"
        "Nothing here can see or stop that. So the rest become a new cluster, without what those acknowledge.\n"
        "Switch them off first.\n\n",
        named, members);
    return true;
}

// The majority may live on, so the files that reach it and add to it are kept. Returns what the operator is to do next.
std::string keep_former_files(const Session& session, const std::vector<BoxAddress>& named, std::size_t boxes_left) {
    const std::filesystem::path& file = session.cluster_file();
    const std::string former = file.string() + ClusterFolder::former_ending;
    save_cluster_file(load_cluster_addresses(file), former);
    for (const BoxAddress& box : named) {
        const std::string config = folder_around(session).config(box.name);
        if (std::filesystem::exists(config))
            os::replace_file(config + ClusterFolder::former_ending, os::read_file(config));
    }
    return fmt::format(
        "This is now a new cluster. Start its clients again with {}; {} is for the former one. "
        "Once you are sure that the named boxes are off, {}.",
        file.string(), former,
        boxes_left < 3 ? "add boxes until there are three: it then runs" : "let it run with `tandem release`");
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

void recover(Session& session, const std::vector<std::string>& named, bool confirmed) {
    const json::value status = session.status();
    const std::vector<std::string> gone = not_yet_removed(status, named);
    if (gone.empty() && count_at(field(status, "shards"), "lost") == 0) {
        if (!named.empty()) throw std::runtime_error("those boxes are removed already, and no shard is lost");
        throw std::runtime_error(
            "name the boxes whose disks will never return. `tandem status` says which are awaited");
    }
    std::vector<BoxAddress> boxes;
    boxes.reserve(gone.size());
    for (const std::string& name : gone) boxes.push_back(address_of(box_named(status, name)));
    const bool makes_new_cluster = warn_if_majority(status, gone);
    confirm_recovery(gone, confirmed);
    require_silence(session.client().cluster(), boxes);
    const rest::Response response =
        session.change({"POST", "/v1/recover", json::serialize(json::object{{"gone", json::value_from(gone)}})});
    std::string outcome = "Recovering. `tandem status --wait` returns when the cluster is healthy.";
    if (makes_new_cluster) outcome += " " + keep_former_files(session, boxes, members_of(status).size() - boxes.size());
    for (const BoxAddress& box : boxes) forget_box(session, box);
    session.report(response, outcome);
}

}  // namespace tandem::cli
