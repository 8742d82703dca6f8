#include "tools/cli/kubernetes/pod.hpp"

#include <thread>
#include <utility>

#include "tools/cli/boxes.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli::kubernetes {

void keep_trying(const std::function<void()>& step) {
    constexpr std::chrono::milliseconds pause{500};
    for (std::string last;; std::this_thread::sleep_for(pause)) {
        try {
            return step();
        } catch (const std::runtime_error& obstacle) {
            if (std::exchange(last, obstacle.what()) != obstacle.what()) say("Waiting: {}", last);
        }
    }
}

Session impatient_session(SessionOptions options) {
    options.timeout_seconds = 3;
    return Session(options);
}

void retire(Session& session, BoxRegister& known, const boost::json::value& box) {
    constexpr unsigned pending = 202;
    const std::string name = text_at(box, "name");
    if (session.change({"DELETE", box_path(name)}).status == pending)
        throw std::runtime_error(fmt::format("the removal of {} is not confirmed yet", name));
    known.note_removed(static_cast<BoxId>(count_at(box, "id")));
    say("Removed {}.", name);
}

void note_keys_gone(Session& session, const std::string& name) {
    session.change({"POST", box_path(name) + "/wiped"});
}

}  // namespace tandem::cli::kubernetes
