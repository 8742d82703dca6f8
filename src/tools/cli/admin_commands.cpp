#include "tools/cli/admin_commands.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "base/os/file.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {

namespace json = boost::json;

void deploy(Session& session, const std::filesystem::path& module) {
    const rest::Response response =
        session.change({"POST", "/v1/deploy", os::read_file(module), {{"Content-Type", "application/octet-stream"}}});
    const json::value answer = response.json();
    session.report(response, fmt::format("Deployed {} as {}. All {} shards have switched.", module.filename().string(),
                                         text_at(answer, "module"), grouped(count_at(answer, "shards"))));
}

void create_token(Session& session, const TokenOptions& options) {
    const json::object body{{"name", options.name}, {"role", options.role}, {"prefix", options.prefix}};
    const rest::Response response = session.change({"POST", "/v1/tokens", json::serialize(body)});
    // The secret alone, so that a script can capture it.
    session.report(response, text_at(response.json(), "token"));
}

void list_tokens(Session& session) {
    const rest::Response response = session.ask({.target = "/v1/tokens"});
    if (session.wants_json()) return say_json(response.body);
    const json::value answer = response.json();
    Table table;
    table.add({"NAME", "ROLE", "PROCESSES"});
    for (const json::value& token : list_at(answer, "tokens")) {
        table.add({text_at(token, "name"), text_at(token, "role"), text_at(token, "prefix") + "*"});
    }
    table.print();
}

void revoke_token(Session& session, const std::string& name) {
    session.report(session.change({"DELETE", "/v1/tokens/" + rest::percent_encode(name)}),
                   fmt::format("Revoked {}.", name));
}

}  // namespace tandem::cli
