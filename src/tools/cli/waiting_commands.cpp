#include "tools/cli/waiting_commands.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "tools/cli/moment.hpp"
#include "tools/cli/process_commands.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

namespace json = boost::json;

// In its largest unit of which it has two.
std::string span_between(std::uint64_t from_ms, std::uint64_t to_ms) {
    constexpr std::uint64_t day = 86'400;
    constexpr std::array units{std::pair{365 * day, "y"}, std::pair{day, "d"}, std::pair{day / 24, "h"},
                               std::pair{std::uint64_t{60}, "m"}};
    const std::uint64_t seconds = (std::max(from_ms, to_ms) - from_ms) / 1000;
    for (const auto& [length, unit] : units) {
        if (seconds >= 2 * length) return fmt::format("{}{}", seconds / length, unit);
    }
    return fmt::format("{}s", seconds);
}

void print_waiting(const json::value& page) {
    const std::uint64_t now = count_at(page, "now_ms");
    Table table;
    table.add({"NAME", "HANDLER", "AGE", "AWAITS", "ENDS IN", "FAILURES", "LAST FAILURE"});
    for (const json::value& process : list_at(page, "processes")) {
        const std::string name = text_at(process, "name");
        for (const json::value& handler : list_at(process, "handlers")) {
            const std::uint64_t began = count_at(handler, "began_ms");
            for (const json::value& wait : list_at(handler, "awaits")) {
                table.add({name, text_at(handler, "handler"), began == 0 ? "" : span_between(began, now),
                           text_at(wait, "what"), span_between(now, count_at(wait, "until_ms")),
                           count_at(wait, "failures") == 0 ? "" : grouped(count_at(wait, "failures")),
                           text_at(wait, "last_failure")});
            }
        }
        if (const std::uint64_t more = count_at(process, "waiting") - list_at(process, "handlers").size(); more != 0)
            table.add({name, fmt::format("({} more)", grouped(more))});
    }
    table.print();
    if (const std::string next = text_at(page, "next"); !next.empty()) say("For more, add --after {}", next);
}

// `verb` names the route, and `done` the answer's count.
void command_all(Session& session, const std::string& prefix, std::string_view verb, const char* done,
                 std::string_view sentence) {
    require_in_module(session, prefix);
    const std::string target = fmt::format("/v1/{}?prefix={}", verb, rest::percent_encode(prefix));
    const rest::Response response = session.change({"POST", target, "", {{"Idempotency-Key", fresh_key()}}});
    const json::value answer = response.json();
    session.report(response, fmt::format("{} {}.", sentence, count_of(count_at(answer, done), "process", "processes")));
    if (const std::uint64_t refused = count_at(answer, "refused"); refused > 0) {
        throw std::runtime_error(
            fmt::format("{} could not be {}. One says: {}", grouped(refused), done, text_at(answer, "detail")));
    }
}

}  // namespace

void list_waiting(Session& session, const PsOptions& options) {
    std::string target = fmt::format("/v1/waiting?limit={}", options.limit);
    if (!options.prefix.empty()) target += "&prefix=" + rest::percent_encode(options.prefix);
    if (!options.after.empty()) target += "&after=" + rest::percent_encode(options.after);
    if (!options.older.empty()) {
        if (!says_how_long_ago(options.older))
            throw std::runtime_error("--older: expected an age such as 90s, 10m or 1h");
        const WallTime now = local_now();
        target += fmt::format("&older_ms={}", (now - parse_moment(options.older, now)) / std::chrono::milliseconds(1));
    }
    const rest::Response response = session.ask({.target = target});
    const json::value page = response.json();
    if (list_at(page, "processes").empty()) require_in_module(session, options.prefix);
    session.wants_json() ? say_json(response.body) : print_waiting(page);
    require_whole_list(page);
}

void cancel(Session& session, const std::string& process) {
    const rest::Request request{
        "POST", rest::process_path(process) + "/cancel", "", {{"Idempotency-Key", fresh_key()}}};
    session.report(session.command(request), fmt::format("Cancelled the waiting handlers of {}.", process));
}

void cancel_all(Session& session, const std::string& prefix) {
    command_all(session, prefix, "cancel", "cancelled", "Cancelled the waiting handlers of");
}

void kill_all(Session& session, const std::string& prefix) {
    command_all(session, prefix, "kill", "killed", "Killed");
}

}  // namespace tandem::cli
