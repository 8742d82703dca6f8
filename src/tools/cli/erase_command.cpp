// `tandem erase`.
#include <fmt/format.h>

#include <boost/json.hpp>
#include <thread>

#include "tools/cli/backup/known_places.hpp"
#include "tools/cli/erasures.hpp"
#include "tools/cli/process_commands.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

namespace json = boost::json;

// Returns the boxes that are away.
std::vector<std::string> await_boxes(Session& session, std::uint64_t erasure) {
    using namespace std::chrono_literals;
    for (const Instant deadline = steady_now() + session.timeout();; std::this_thread::sleep_for(100ms)) {
        const UnfinishedBoxes boxes = unfinished_in(session.status(), erasure);
        if (boxes.running.empty()) return boxes.away;
        if (steady_now() < deadline) continue;
        throw std::runtime_error(fmt::format(
            "the process has ended, but these boxes are still erasing it: {}. They go on by themselves. To "
            "see them finish, run this again with a longer --timeout. One that is down needs a working disk and links, "
            "so stop it if it lacks them",
            fmt::join(boxes.running, ", ")));
    }
}

}  // namespace

json::value begin_erasure(Session& session, const std::string& process) {
    return session.change({"POST", rest::process_path(process) + "/erase", "", {{"Idempotency-Key", fresh_key()}}})
        .json();
}

UnfinishedBoxes unfinished_in(const json::value& status, ErasureNumber erasure) {
    UnfinishedBoxes boxes;
    for (const json::value& box : list_at(status, "boxes")) {
        const std::string state = text_at(box, "state");
        if (state == "removed" || count_at(field(box, "figures"), "erased_through") >= erasure) continue;
        // One that is only late with its answer is not away, until the cluster too has taken it for gone.
        const bool is_away = field(box, "reachable") != true && (state == "down" || state == "drained");
        (is_away ? boxes.away : boxes.running).push_back(text_at(box, "name"));
    }
    return boxes;
}

std::vector<std::string> await_purge(Session& session, ErasureNumber erasure, std::string_view doing) {
    using namespace std::chrono_literals;
    for (Instant tell_at = steady_now() + session.timeout();; std::this_thread::sleep_for(100ms)) {
        const UnfinishedBoxes boxes = unfinished_in(session.status(), erasure);
        if (boxes.running.empty()) return boxes.away;
        if (steady_now() < tell_at) continue;
        // A large state takes long, and to give up and be run again would only begin anew.
        complain(fmt::format("these boxes are still {}: {}", doing, fmt::join(boxes.running, ", ")));
        tell_at = steady_now() + session.timeout();
    }
}

void erase(Session& session, const std::string& process) {
    const json::value begun = begin_erasure(session, process);
    const ToldBackups backups = tell_backups_of(session, process);
    const std::vector<std::string> away = await_boxes(session, count_at(begun, "erasure"));
    if (field(begun, "unknown_type") == true) {
        throw std::runtime_error(fmt::format(
            "no module has had a process type \"{}\", so {} is probably misspelt. Nothing of that name is left",
            process.substr(0, process.find('/')), process));
    }
    const bool was_running = field(begun, "was_running") == true;
    if (session.wants_json()) {
        return say_json({{"status", "erased"},
                         {"was_running", was_running},
                         {"away", json::value_from(away)},
                         {"backups_told", json::value_from(backups.told)},
                         {"backups_not_told", json::value_from(backups.untold)}});
    }
    say("Erased {}{}. No running box has its state, records, replies or inputs.", process,
        was_running ? "" : ", which was not running");
    if (!away.empty()) say("These boxes are away, and erase it when they return: {}.", fmt::join(away, ", "));
    if (!backups.told.empty()) say("No restore from these will bring it back: {}.", fmt::join(backups.told, ", "));
    if (backups.untold.empty()) return;
    say("These backups could not be told from here, so a restore may bring it back: {}. The next backup to each tells "
        "it, and so does `tandem backup --erasures-only --to PLACE`.",
        fmt::join(backups.untold, ", "));
}

}  // namespace tandem::cli
