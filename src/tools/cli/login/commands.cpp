#include "tools/cli/login/commands.hpp"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "gateway/access.hpp"
#include "io/config/text_file.hpp"
#include "tools/cli/login/flows.hpp"
#include "tools/cli/name_pattern.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

namespace json = boost::json;

std::string caller_text(const json::value& caller) {
    std::vector<std::string> roles;
    for (const json::value& each : list_at(caller, "roles"))
        roles.push_back(fmt::format("{} on {}*", text_at(each, "role"), escape_stars(text_at(each, "prefix"))));
    return fmt::format("{} ({})", text_at(caller, "name"), fmt::join(roles, ", "));
}

KeptSignIn existing_sign_in(const SessionOptions& options) {
    KeptSignIn kept(options.cluster_file, named_cluster(options));
    if (!kept.exists()) throw std::runtime_error("you are not signed in to this cluster: see `tandem login`");
    return kept;
}

}  // namespace

// A group may have an equals sign, as those of LDAP do, and so may a prefix.
json::object read_group_role(std::string_view text) {
    for (std::size_t sign = text.find('=', 1); sign != std::string_view::npos; sign = text.find('=', sign + 1)) {
        const std::string_view rest = text.substr(sign + 1);
        const std::string_view role = rest.substr(0, rest.find(':'));
        if (!gateway::role_named(role)) continue;
        // As from a variable that is not set. It would reach every process.
        if (rest.size() == role.size() + 1) throw std::invalid_argument("the prefix after the colon is empty");
        const std::string prefix = role == rest ? "" : read_prefix(rest.substr(role.size() + 1));
        return {{"group", text.substr(0, sign)}, {"role", role}, {"prefix", prefix}};
    }
    throw std::invalid_argument("expected GROUP=ROLE or GROUP=ROLE:PREFIX, where ROLE is read, send or admin");
}

void set_login(Session& session, const LoginSetting& setting) {
    json::array roles;
    for (const std::string& text : setting.roles) roles.emplace_back(read_group_role(text));
    json::object body{{"issuer", setting.issuer}, {"audience", setting.audience}, {"roles", std::move(roles)}};
    if (!setting.ca_file.empty()) body["ca"] = read_text_file(setting.ca_file);
    if (setting.client_id) body["client_id"] = *setting.client_id;
    if (setting.scope) body["scope"] = *setting.scope;
    if (setting.groups_claim) body["groups_claim"] = *setting.groups_claim;
    if (setting.name_claim) body["name_claim"] = *setting.name_claim;
    session.report(session.change({"PUT", "/v1/login", json::serialize(body)}),
                   fmt::format("The cluster accepts the tokens of {} for {}.", setting.issuer, setting.audience));
}

void show_login(Session& session) {
    const rest::Response response = session.ask({.target = "/v1/login"});
    if (session.wants_json()) return say_json(response.body);
    const json::value login = response.json();
    Table setting;
    for (const char* name :
         {"issuer", "audience", "client_id", "scope", "groups_claim", "name_claim", "keys", "trouble"}) {
        if (!field(login, name).is_null()) setting.add({name, text_at(login, name)});
    }
    setting.print();
    say_line("");
    Table roles;
    roles.add({"GROUP", "ROLE", "PROCESSES"});
    for (const json::value& rule : list_at(login, "roles"))
        roles.add({text_at(rule, "group"), text_at(rule, "role"), escape_stars(text_at(rule, "prefix")) + "*"});
    roles.print();
}

void remove_login(Session& session) {
    session.report(session.change({"DELETE", "/v1/login"}), "The cluster accepts no signed token now.");
}

void sign_in(const SessionOptions& options, const SignInOptions& how) {
    ClusterFile cluster = named_cluster(options);
    cluster.token.clear();
    const SignInPlace place(Session(options, cluster).ask({.target = "/v1/login/provider"}).json().as_object());
    const PersonsTokens tokens = PersonsTokens::of(
        how.by_device_code ? sign_in_by_device_code(place) : sign_in_by_browser(place, how.port), place);
    cluster.token = tokens.token;
    Session session(options, cluster);
    const rest::Response caller = session.ask({.target = "/v1/caller"});
    KeptSignIn(options.cluster_file, cluster).keep(place, tokens);
    session.report(caller, fmt::format("Signed in as {}.", caller_text(caller.json())));
    if (tokens.refresh_token.empty())
        complain("the provider gave no refresh token, so this lasts only as its token does");
    if (!options.token.empty())
        complain("--token and TANDEM_TOKEN come before a sign-in, so leave them out from now on");
}

void sign_out(const SessionOptions& options) {
    existing_sign_in(options).forget();
    options.json ? say_json(json::object{{"status", "signed out"}}) : say_line("Signed out.");
}

void print_signed_token(const SessionOptions& options) {
    const std::string token = (*existing_sign_in(options).token_source())();
    options.json ? say_json(json::object{{"token", token}}) : say_line(token);
}

void show_caller(Session& session) {
    const rest::Response caller = session.ask({.target = "/v1/caller"});
    session.report(caller, caller_text(caller.json()));
}

}  // namespace tandem::cli
