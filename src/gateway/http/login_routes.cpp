// Setting the provider of single sign-on, and what a person needs in order to sign in.
#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "gateway/http/json_fields.hpp"
#include "gateway/http/map_changes.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"
#include "gateway/sign_on/provider.hpp"
#include "module/schema/json_reader.hpp"

namespace tandem::gateway {
namespace {

namespace json = boost::json;

std::int64_t milliseconds_of(WallTime time) {
    return time.time_since_epoch() / std::chrono::milliseconds(1);
}

GroupRole group_role_in(std::string_view text) {
    GroupRole rule;
    std::string role;
    read_json_fields(
        text, {{"group", &rule.group, true, /*may_be_empty=*/false}, {"role", &role}, {"prefix", &rule.prefix, false}});
    const std::optional<TokenRole> known = role_named(role);
    if (!known) throw Refusal(fmt::format("role: expected read, send or admin, got {}", excerpt(role)));
    if (rule.prefix.size() > 2 * limits::key_bytes) throw Refusal("prefix: longer than any process's name");
    rule.role = *known;
    return rule;
}

Login login_in(std::string_view body) {
    Login login;
    RawJson roles;
    read_json_fields(body, {{"issuer", &login.terms.issuer},
                            {"audience", &login.terms.audience, true, /*may_be_empty=*/false},
                            {"roles", &roles},
                            {"ca", &login.ca, false},
                            {"client_id", &login.client_id, false, /*may_be_empty=*/false},
                            {"scope", &login.scope, false, /*may_be_empty=*/false},
                            {"groups_claim", &login.terms.groups_claim, false, /*may_be_empty=*/false},
                            {"name_claim", &login.terms.name_claim, false, /*may_be_empty=*/false}});
    schema::JsonReader reader(roles.text);
    if (reader.peek() == schema::JsonKind::array)
        reader.array([&] { login.roles.push_back(group_role_in(reader.skip())); });
    if (login.roles.empty()) throw Refusal("roles: expected a list of at least one");
    if (login.client_id.empty()) login.client_id = login.terms.audience;
    // Anybody may read it.
    if (login.ca.find("PRIVATE KEY") != std::string::npos)
        throw Refusal("ca: it has a private key. Give only certificates");
    if (!login.ca.empty() && login.ca.find("-----BEGIN CERTIFICATE-----") == std::string::npos)
        throw Refusal("ca: expected certificates in PEM");
    try {
        require_safe_url(login.terms.issuer);
    } catch (const std::runtime_error& error) {
        throw Refusal(fmt::format("issuer: {}", error.what()));
    }
    return login;
}

MapPtr map_with_login(const Exchange& exchange) {
    MapPtr map = exchange.services.control.last_known_map();
    if (!map) throw CannotJudge("this box is starting: try another");
    if (map->login() == nullptr) throw Refusal("no provider is set: see `tandem login set`", Status::not_found);
    return map;
}

json::object sign_in_json(const Login& login, const Provider& provider) {
    return {{"issuer", login.terms.issuer},
            {"audience", login.terms.audience},
            {"client_id", login.client_id},
            {"scope", login.scope.empty() ? provider.scope : login.scope},
            {"ca", login.ca},
            {"authorization_endpoint", provider.authorization_endpoint},
            {"token_endpoint", provider.token_endpoint},
            {"device_authorization_endpoint", provider.device_endpoint},
            {"revocation_endpoint", provider.revocation_endpoint}};
}

}  // namespace

void set_login(Exchange& exchange) {
    Services& services = exchange.services;
    Login login = login_in(exchange.body);
    // People can often edit their other names. A setting that is only replaced goes on naming them as it did.
    if (const Login* const before = services.map().login(); login.terms.name_claim.empty())
        login.terms.name_claim =
            before != nullptr && before->terms.issuer == login.terms.issuer ? before->terms.name_claim : "sub";
    if (services.map().protocol < since::sign_on)
        throw Refusal("single sign-on needs 0.7.0 on every box, and then `tandem upgrade`", Status::conflict);
    exchange.reply.require_version(services.version_for(change::SetLogin{}));
    const auto set = [&services, login, reply = exchange.reply, make = change_maker(exchange)](const Provider& found) {
        change::SetLogin change{login};
        change.login.provider = found;
        if (found.away_since) {
            // An outage must not keep an operator from taking a role away.
            const MapPtr map = services.control.last_known_map();
            const Login* const before = map->login();
            if (before == nullptr || before->terms.issuer != login.terms.issuer || before->ca != login.ca)
                return reply.problem(Status::bad_request, "this box cannot use that provider: " + found.trouble);
            change.login.provider = *services.people.watch().provider(map);
        } else if (found.keys.empty()) {
            return reply.problem(Status::bad_request, "that provider has no RSA or EC key for signatures");
        }
        if (const Login* const before = services.map().login();
            before != nullptr && before->terms.issuer == login.terms.issuer && before->client_id == login.client_id)
            keep_within_scope(change.login.provider, before->provider);
        make(change, [](const Map& /*map*/) { return json::object{{"status", "set"}}; }, {});
    };
    services.people.watch().try_login(login, services.back_here<Provider>(set));
}

void remove_login(Exchange& exchange) {
    make_change(exchange, change::RemoveLogin{}, "removed");
}

void get_login(Exchange& exchange) {
    const MapPtr map = map_with_login(exchange);
    const Login& login = *map->login();
    const ProviderPtr provider = exchange.services.people.watch().provider(map);
    json::object shown = sign_in_json(login, *provider);
    shown["groups_claim"] = login.terms.groups_claim;
    if (!login.terms.name_claim.empty()) shown["name_claim"] = login.terms.name_claim;
    json::array& roles = shown["roles"].emplace_array();
    for (const GroupRole& rule : login.roles)
        roles.push_back({{"group", rule.group}, {"role", word_for(rule.role)}, {"prefix", rule.prefix}});
    json::array& keys = shown["keys"].emplace_array();
    for (const SigningKey& key : provider->keys) keys.emplace_back(key.id);
    if (provider->away_since) {
        shown["away_since_ms"] = milliseconds_of(*provider->away_since);
        shown["trouble"] = provider->trouble;
    }
    exchange.reply.json(json::serialize(shown));
}

void get_sign_in(Exchange& exchange) {
    const MapPtr map = map_with_login(exchange);
    exchange.reply.json(json::serialize(sign_in_json(*map->login(), *exchange.services.people.watch().provider(map))));
}

void get_caller(Exchange& exchange) {
    const Grant& grant = exchange.token;
    json::array roles;
    for (const Right& right : grant.person ? grant.person->rights : std::vector{Right{{}, grant.role, grant.prefix}})
        roles.push_back({{"role", word_for(right.role)}, {"prefix", right.prefix}});
    json::object shown{{"name", grant.name}, {"roles", std::move(roles)}};
    if (const std::optional<WallTime> expires = grant.person ? grant.person->expires : grant.limits.expires)
        shown["expires_ms"] = milliseconds_of(*expires);
    exchange.reply.json(json::serialize(shown));
}

}  // namespace tandem::gateway
