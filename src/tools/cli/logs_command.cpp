#include <boost/json.hpp>
#include <thread>

#include "tools/cli/process_commands.hpp"
#include "tools/cli/terminal.hpp"
#include "tools/replay/narrator.hpp"

namespace tandem::cli {

void logs(Session& session, const std::string& process, bool follow) {
    constexpr unsigned not_running = 404;
    // The time comes first, since the numbers start again once a log has expired.
    std::pair<std::uint64_t, std::uint64_t> shown;
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds(250))) {
        const rest::Response response = session.client().call({.target = rest::process_path(process) + "/log"});
        if (follow && response.status == not_running) continue;
        if (!response.ok()) throw std::runtime_error(response.problem());
        const boost::json::value answer = response.json();
        for (const boost::json::value& line : list_at(answer, "lines")) {
            const std::pair place(count_at(line, "time_us"), count_at(line, "number"));
            if (place <= shown) continue;
            const auto [time_us, number] = place;
            if (const std::uint64_t last = std::exchange(shown, place).second; last != 0 && number > last + 1) {
                complain(fmt::format("lines {} to {} are no longer kept", last + 1, number - 1));
            }
            if (session.wants_json()) {
                say_line(boost::json::serialize(line));
            } else {
                say("{}  {}", time_text(WallTime(Duration(time_us))), text_at(line, "text"));
            }
        }
        if (!follow) return;
    }
}

}  // namespace tandem::cli
