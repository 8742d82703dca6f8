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

std::vector<HistoryLine> lines_of_history(const json::value& history) {
    std::vector<HistoryLine> lines;
    const json::array& actions = list_at(history, "actions");
    for (const json::value& action : actions)
        lines.push_back({count_at(action, "at_ms"), "operator", action_in_words(action)});
    for (const json::value& incident : list_at(history, "incidents")) {
        const std::uint64_t from = count_at(incident, "at_ms");
        const std::uint64_t until = count_at(incident, "until_ms");
        // Its text sums up all of it, so it must not stand before what an operator did meanwhile.
        const bool spans_an_action = std::ranges::any_of(actions, [&](const json::value& action) {
            return from < count_at(action, "at_ms") && count_at(action, "at_ms") <= until;
        });
        if (spans_an_action) lines.push_back({from, "INCIDENT", "An incident began."});
        lines.push_back({spans_an_action ? until : from, "INCIDENT",
                         (spans_an_action ? "It ended. " : "") + text_at(incident, "text")});
    }
    for (const json::value& event : list_at(history, "timeline"))
        lines.push_back({count_at(event, "at_ms"), "cluster", text_at(event, "text")});
    std::ranges::stable_sort(lines, {}, &HistoryLine::at_ms);
    return lines;
}

void history(Session& session, std::optional<double> hours) {
    std::int64_t since_ms = 0;
    if (hours) {
        const auto span = std::chrono::round<std::chrono::milliseconds>(*hours * std::chrono::hours(1));
        since_ms =
            std::max<std::int64_t>(0, static_cast<std::int64_t>(count_at(session.status(), "now_ms")) - span.count());
    }
    const rest::Response response = session.ask({.target = fmt::format("/v1/history?since_ms={}", since_ms)});
    if (session.wants_json()) return say_json(response.body);

    const std::vector<HistoryLine> lines = lines_of_history(response.json());
    if (lines.empty()) return say_line("Nothing has happened.");
    Table table;
    table.add({"TIME", "KIND", "WHAT"});
    for (const HistoryLine& line : lines) table.add({moment_text(line.at_ms), line.kind, line.text});
    table.print();
}

}  // namespace tandem::cli
