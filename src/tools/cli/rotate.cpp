// `tandem rotate`: takes the next step in replacing the keys, once every box runs the files of the last.
#include <fmt/format.h>

#include "io/config/key_rotation.hpp"
#include "tools/cli/admin_commands.hpp"
#include "tools/cli/boxes.hpp"
#include "tools/cli/kubernetes/manifests.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

using namespace std::chrono_literals;

// The boxes that do not answer, or whose status has another value there than expected.
std::vector<std::string> boxes_behind(Session& session, std::string_view hash_field,
                                      const std::function<std::string(const std::string& box)>& expected) {
    const std::vector<BoxAddress> boxes = members_of(session.status());
    const auto answers = statuses_at(session.client().cluster(), endpoints_of(boxes), 2s);
    std::vector<std::string> behind;
    for (std::size_t place = 0; place < boxes.size(); ++place) {
        const std::string written = expected(boxes[place].name);
        const std::optional<rest::Response>& answer = answers[place];
        if (!answer || !answer->ok() || text_at(answer->json(), hash_field) != written)
            behind.push_back(boxes[place].name);
    }
    return behind;
}

// A box that is two steps behind would be shut out.
void require_current_files(Session& session, const ClusterFolder& folder) {
    const std::vector<std::string> behind = boxes_behind(session, "keys", [&](const std::string& box) {
        if (std::filesystem::exists(folder.config(box))) return hash_of_keys(load_box_config(folder.config(box)).keys);
        throw std::runtime_error(
            fmt::format("{} is missing. This takes the folder that `tandem init` wrote", folder.config(box).string()));
    });
    if (behind.empty()) return;
    throw std::runtime_error(
        fmt::format("nothing was changed. First copy the .toml files from {} to these boxes, and restart them: {}",
                    folder.path().string(), fmt::join(behind, ", ")));
}

// Pods make their own keys when they start, so only the authorities show which step they run.
void require_current_pods(Session& session, const ClusterFolder& folder) {
    kubernetes::update_keys_in_manifests(folder);  // The last step may have been interrupted before it did so.
    const std::vector<std::string> behind = boxes_behind(session, "trust", [&](const std::string& /*box*/) {
        return hash_of_trust(folder.load_configs().front().keys);
    });
    if (behind.empty()) return;
    throw std::runtime_error(
        fmt::format("no step was taken. These pods cannot be reached by name, or have not restarted since {} was "
                    "applied: {}",
                    kubernetes::manifests_file(folder).string(), fmt::join(behind, ", ")));
}

}  // namespace

void rotate(Session& session) {
    const ClusterFolder folder = folder_around(session);
    const bool is_in_pods = std::filesystem::exists(kubernetes::manifests_file(folder));
    is_in_pods ? require_current_pods(session, folder) : require_current_files(session, folder);
    const RotationStep step = rotate_keys(folder);
    if (is_in_pods) kubernetes::update_keys_in_manifests(folder);
    if (session.wants_json()) return say_json({{"step", static_cast<int>(step)}, {"steps", 3}});
    constexpr std::array done{"the boxes will trust a new authority beside the old", "each box has a new key",
                              "the boxes will no longer trust the old authority"};
    say("Step {} of 3: {}.", static_cast<int>(step), done.at(static_cast<std::size_t>(step) - 1));
    if (is_in_pods) {
        say("Apply {}, and restart the pods with `kubectl rollout restart`.",
            kubernetes::manifests_file(folder).string());
    } else {
        say("Copy each box's .toml file from {} and restart the boxes in turn.", folder.path().string());
    }
    if (step != RotationStep::use_new) say("Give every client the new `ca` from cluster.json.");
    if (step != RotationStep::drop_old) say("Then run `tandem rotate` again.");
}

}  // namespace tandem::cli
