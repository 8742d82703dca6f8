#include "tools/cli/admin_commands.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <boost/json.hpp>

#include "base/os/file.hpp"
#include "io/config/keys.hpp"
#include "tools/cli/name_pattern.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {

namespace json = boost::json;

namespace {

std::string query_of(const DeployOptions& options) {
    const std::string drops = rest::percent_encode(fmt::format("{}", fmt::join(options.drops, ",")));
    // A box of 0.6.1 refuses a name that it does not know.
    return fmt::format("?check={}&drop={}{}{}", options.only_check, drops,
                       options.shared_objects ? "&shared_objects=true" : "",
                       options.same_numbers ? "&same_numbers=true" : "");
}

void report_deploy(const Session& session, const rest::Response& response, const DeployOptions& options,
                   std::string_view done) {
    const json::value answer = response.json();
    const std::string module = text_at(answer, "module");
    if (!options.only_check) {
        return session.report(response, fmt::format("{} {}. All {} shards have switched.", done, module,
                                                    grouped(count_at(answer, "shards"))));
    }
    const json::array& changes = list_at(answer, "changes");
    session.report(response,
                   fmt::format("Module {} can take over, and nothing has switched. {}", module,
                               changes.empty() ? "No state or message would change its type." : "It would change:"));
    if (session.wants_json()) return;
    for (const json::value& change : changes) say("  {}", brief(change, std::string::npos));
}

std::string limits_text(const json::value& token) {
    std::vector<std::string> limits;
    if (!field(token, "as").is_null()) limits.push_back("as " + text_at(token, "as"));
    if (const json::value& messages = field(token, "messages"); !messages.is_null())
        limits.push_back(fmt::format("sends {}", fmt::join(json::value_to<std::vector<std::string>>(messages), ",")));
    if (!field(token, "consumer").is_null()) limits.push_back("reads " + text_at(token, "consumer"));
    if (!field(token, "priority").is_null()) limits.push_back(text_at(token, "priority") + " priority");
    if (const std::uint64_t rate = count_at(token, "rate"); rate != 0)
        limits.push_back(fmt::format("{} inputs a second", grouped(rate)));
    if (const auto expires = static_cast<std::time_t>(count_at(token, "expires_ms") / 1000); expires != 0)
        limits.push_back(fmt::format("{} {:%F %T} UTC", expires <= std::time(nullptr) ? "expired" : "expires",
                                     fmt::gmtime(expires)));
    return fmt::format("{}", fmt::join(limits, "; "));
}

// It cannot be refused: a token that is revoked, or that a restore has left behind, still owns its producers.
void warn_unless_known(Session& session, const std::string& name) {
    const json::value listed = session.ask({.target = "/v1/tokens"}).json();
    const auto is_it = [&](const json::value& token) {
        return text_at(token, "name") == name || text_at(token, "as") == name;
    };
    if (name == "admin" || std::ranges::any_of(list_at(listed, "tokens"), is_it)) return;
    complain(fmt::format("no token is named {} now. Unless one was, the new token gets none of its producers", name));
}

}  // namespace

void deploy(Session& session, const std::filesystem::path& module, const DeployOptions& options) {
    const rest::Response response = session.long_change({"POST",
                                                         "/v1/deploy" + query_of(options),
                                                         os::read_file(module),
                                                         {{"Content-Type", "application/octet-stream"}}});
    report_deploy(session, response, options, fmt::format("Deployed {} as", module.filename().string()));
}

// The check names the module, so that a request which has to be repeated does not roll forward again.
void rollback(Session& session, const DeployOptions& options) {
    rest::Response response = session.long_change({"POST", "/v1/rollback" + query_of({options.drops, true})});
    if (!options.only_check) {
        const std::string module = text_at(response.json(), "module");
        response = session.long_change({"POST", fmt::format("/v1/rollback{}&to={}", query_of(options), module)});
    }
    report_deploy(session, response, options, "Rolled back to");
}

void create_token(Session& session, const TokenOptions& options) {
    require_in_module(session, options.prefix, options.messages);
    if (!options.as.empty()) warn_unless_known(session, options.as);
    const bool is_narrow = !options.messages.empty() || !options.consumer.empty();
    const std::string_view usual_role = is_narrow || !options.priority.empty() || options.rate ? "send" : "read";
    json::object body{
        {"name", options.name}, {"role", options.role.empty() ? usual_role : options.role}, {"prefix", options.prefix}};
    if (options.expires_in_seconds) body["expires_in_s"] = *options.expires_in_seconds;
    if (!options.messages.empty()) body["messages"] = json::value_from(options.messages);
    if (!options.consumer.empty()) body["consumer"] = options.consumer;
    if (!options.as.empty()) body["as"] = options.as;
    if (!options.priority.empty()) body["priority"] = options.priority;
    if (options.rate) body["rate"] = *options.rate;
    const rest::Response response =
        session.change({"POST", "/v1/tokens", json::serialize(body), {{"Tandem-Seed", make_token()}}});
    // The secret alone, so that a script can capture it.
    session.report(response, text_at(response.json(), "token"));
}

void list_tokens(Session& session) {
    const rest::Response response = session.ask({.target = "/v1/tokens"});
    if (session.wants_json()) return say_json(response.body);
    const json::value answer = response.json();
    Table table;
    table.add({"NAME", "ROLE", "PROCESSES", "LIMITS"});
    for (const json::value& token : list_at(answer, "tokens")) {
        table.add({text_at(token, "name"), text_at(token, "role"), escape_stars(text_at(token, "prefix")) + "*",
                   limits_text(token)});
    }
    table.print();
}

void revoke_token(Session& session, const std::string& name) {
    session.report(session.change({"DELETE", "/v1/tokens/" + rest::percent_encode(name)}),
                   fmt::format("Revoked {}.", name));
}

}  // namespace tandem::cli
