// `tandem rotate`: takes the next step in replacing the keys, once every box runs the files of the last.
#include <fmt/format.h>

#include "io/config/key_rotation.hpp"
#include "tools/cli/admin_commands.hpp"
#include "tools/cli/boxes.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

using namespace std::chrono_literals;

// A box that is two steps behind would be shut out.
void require_current_files(Session& session, const ClusterFolder& folder) {
    const std::vector<BoxAddress> boxes = members_of(session.status());
    const auto answers = statuses_at(session.client().cluster(), endpoints_of(boxes), 2s);
    std::vector<std::string> behind;
    for (std::size_t place = 0; place < boxes.size(); ++place) {
        const std::string& name = boxes[place].name;
        const std::optional<rest::Response>& answer = answers[place];
        if (!std::filesystem::exists(folder.config(name))) {
            throw std::runtime_error(fmt::format("{} is missing. This takes the folder that `tandem init` wrote",
                                                 folder.config(name).string()));
        }
        const std::string written = hash_of_keys(load_box_config(folder.config(name)).keys);
        if (!answer || !answer->ok() || text_at(answer->json(), "keys") != written) behind.push_back(name);
    }
    if (behind.empty()) return;
    throw std::runtime_error(
        fmt::format("nothing was changed. First copy the .toml files from {} to these boxes, and restart them: {}",
                    folder.path().string(), fmt::join(behind, ", ")));
}

}  // namespace

void rotate(Session& session) {
    const ClusterFolder folder = folder_around(session);
    require_current_files(session, folder);
    const RotationStep step = rotate_keys(folder);
    if (session.wants_json()) return say_json({{"step", static_cast<int>(step)}, {"steps", 3}});
    constexpr std::array done{"the boxes will trust a new authority beside the old", "each box has a new key",
                              "the boxes will no longer trust the old authority"};
    say("Step {} of 3: {}.", static_cast<int>(step), done.at(static_cast<std::size_t>(step) - 1));
    say("Copy each box's .toml file from {} and restart the boxes in turn.", folder.path().string());
    if (step != RotationStep::use_new) say("Give every client the new `ca` from cluster.json.");
    if (step != RotationStep::drop_old) say("Then run `tandem rotate` again.");
}

}  // namespace tandem::cli
