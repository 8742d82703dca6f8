#include <fmt/format.h>

#include <boost/json.hpp>

#include "tools/cli/moment.hpp"
#include "tools/cli/terminal.hpp"
#include "tools/cli/watch_commands.hpp"

namespace tandem::cli {
namespace {

namespace json = boost::json;

std::string action_in_words(const json::value& action) {
    constexpr std::uint64_t first_failure = 300;
    return fmt::format("{}: {}{}", text_at(action, "token"), text_at(action, "request"),
                       count_at(action, "status") < first_failure ? "" : " (outcome unknown)");
}

}  // namespace

void history(Session& session, std::optional<double> hours) {
    std::int64_t since_ms = 0;
    if (hours) {
        const auto span = std::chrono::round<std::chrono::milliseconds>(*hours * std::chrono::hours(1));
        since_ms =
            std::max<std::int64_t>(0, static_cast<std::int64_t>(count_at(session.status(), "now_ms")) - span.count());
    }
    const rest::Response response = session.ask({.target = fmt::format("/v1/history?since_ms={}", since_ms)});
    if (session.wants_json()) return say_json(response.body);

    const json::value history = response.json();
    std::multimap<std::uint64_t, std::pair<std::string, std::string>> lines;
    const auto add = [&](const json::value& entry, const char* kind, const std::string& text) {
        lines.insert({count_at(entry, "at_ms"), {kind, text}});
    };
    for (const json::value& incident : list_at(history, "incidents"))
        add(incident, "INCIDENT", text_at(incident, "text"));
    for (const json::value& action : list_at(history, "actions")) add(action, "operator", action_in_words(action));
    for (const json::value& event : list_at(history, "timeline")) add(event, "cluster", text_at(event, "text"));
    if (lines.empty()) return say_line("Nothing has happened.");
    Table table;
    table.add({"TIME", "KIND", "WHAT"});
    for (const auto& [at_ms, line] : lines) {
        table.add({moment_text(at_ms), line.first, line.second});
    }
    table.print();
}

}  // namespace tandem::cli
