// Making and ending tokens and their sessions.
#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "base/protocol_11.hpp"
#include "gateway/consumers.hpp"
#include "gateway/http/browsers.hpp"
#include "gateway/http/json_fields.hpp"
#include "gateway/http/map_changes.hpp"
#include "gateway/http/routes.hpp"
#include "gateway/http/text.hpp"
#include "io/config/keys.hpp"

namespace tandem::gateway {
namespace {

namespace json = boost::json;

json::object token_json(const Map& map, const Token& token) {
    json::object shown{{"name", token.name}, {"role", word_for(token.role)}, {"prefix", token.prefix}};
    if (const std::string& owner = owner_of(map, token); owner != token.name) shown["as"] = owner;
    if (const TokenShare* const share = share_of(map, token)) {
        if (share->priority != Priority::normal) shown["priority"] = word_for(share->priority);
        if (share->rate != 0) shown["rate"] = share->rate;
    }
    const TokenLimits* const limits = limits_of(map, token);
    if (limits == nullptr) return shown;
    if (limits->expires) shown["expires_ms"] = limits->expires->time_since_epoch() / std::chrono::milliseconds(1);
    if (!limits->messages.empty()) shown["messages"] = json::array(limits->messages.begin(), limits->messages.end());
    if (!limits->consumer.empty()) shown["consumer"] = limits->consumer;
    return shown;
}

WallTime expiry_in(std::string_view seconds_text, WallTime now) {
    constexpr std::uint64_t century = 100ULL * 365 * 24 * 3600;
    const std::uint64_t seconds = parse_count(seconds_text, "expires_in_s");
    if (seconds == 0 || seconds > century) throw Refusal("expires_in_s: expected from one second to 100 years");
    return now + std::chrono::seconds(seconds);
}

void check_token_limits(const Token& token, const TokenLimits& limits) {
    constexpr std::size_t most_message_bytes = 1024;  // Every box holds the map.
    if (!limits.consumer.empty()) checked_consumer_name(limits.consumer);
    if (std::ranges::count(limits.messages, "") != 0 || wire::encode(limits.messages).size() > most_message_bytes)
        throw Refusal(fmt::format("messages: expected names of up to {} bytes together", most_message_bytes));
    if (!limits.messages.empty() && token.role != TokenRole::send)
        throw Refusal("messages: they go with the role send");
    if (!limits.consumer.empty() && token.role == TokenRole::admin)
        throw Refusal("consumer: it goes with the role read or send");
}

TokenShare share_in(const std::string& priority_text, std::string_view rate_text) {
    constexpr std::uint64_t highest_rate = 1'000'000'000;
    const std::optional<Priority> priority = priority_named(priority_text);
    if (!priority) throw Refusal(fmt::format("priority: expected low, normal or high, got {}", excerpt(priority_text)));
    if (rate_text.empty()) return {.priority = *priority};
    const std::uint64_t rate = parse_count(rate_text, "rate");
    if (rate == 0 || rate > highest_rate)
        throw Refusal(fmt::format("rate: expected from 1 to {} inputs a second", highest_rate));
    return {.priority = *priority, .rate = static_cast<std::uint32_t>(rate)};
}

struct Secret {
    std::string text;
    std::optional<std::uint64_t> tokens_revoked;  // As in SeededToken.
};

// A client that gives a seed can repeat its request, and so loses nothing with a lost answer. A repeat gets the same
// secret for as long as the token exists.
Secret secret_for(const Exchange& exchange, const Map& map, const std::string& name) {
    constexpr std::size_t shortest_seed = 32;
    const std::optional<std::string_view> seed = exchange.header("Tandem-Seed");
    if (!seed) return {make_token()};
    if (seed->size() < shortest_seed)
        throw Refusal(fmt::format("Tandem-Seed: expected at least {} random characters", shortest_seed));
    const std::string unsalted = hash_of_token(fmt::format("{} {}", *seed, exchange.body));
    std::uint64_t revoked = map.since_10().tokens_revoked;
    if (const auto known = std::ranges::find(map.tokens, name, &Token::name); known != map.tokens.end()) {
        if (known->hash == hash_of_token(unsalted)) return {unsalted, revoked};  // Made before the upgrade.
        const std::vector<SeededToken>& all = map.since_10().seeded_tokens;
        const auto seeded = std::ranges::find(all, known->hash, &SeededToken::token_hash);
        if (seeded != all.end()) revoked = seeded->tokens_revoked;
    }
    return {hash_of_token(fmt::format("{} {} {} {}", *seed, exchange.body, map.origin, revoked)), revoked};
}

// The other token need not exist, since a producer outlasts its token's revocation, and a backup has no tokens.
std::string owner_named(const Map& map, const std::string& name) {
    const auto other = std::ranges::find(map.tokens, name, &Token::name);
    if (other != map.tokens.end()) return owner_of(map, *other);
    return name == change::first_token_alias ? std::string(change::first_token_name) : name;
}

// As Access judges by.
MapPtr newest_map(const Exchange& exchange) {
    return exchange.services.control.last_known_map();
}

}  // namespace

void add_token(Exchange& exchange) {
    Token token;
    std::string role;
    TokenLimits narrowing;
    RawJson expires;
    std::string other;
    std::string priority = "normal";
    RawJson rate;
    // An empty limit would be stored as none, and so allow everything.
    read_json_fields(exchange.body, {{"name", &token.name},
                                     {"role", &role},
                                     {"prefix", &token.prefix, false},
                                     {"expires_in_s", &expires, false},
                                     {"as", &other, false, /*may_be_empty=*/false},
                                     {"priority", &priority, false, /*may_be_empty=*/false},
                                     {"rate", &rate, false},
                                     {"messages", &narrowing.messages, false, /*may_be_empty=*/false},
                                     {"consumer", &narrowing.consumer, false, /*may_be_empty=*/false}});
    if (!expires.text.empty()) narrowing.expires = expiry_in(expires.text, exchange.services.control.now());
    const auto known_role = role_named(role);
    if (!known_role) throw Refusal(fmt::format("role: expected read, send or admin, got {}", excerpt(role)));
    if (token.name.empty() || token.name.size() > limits::key_bytes) {
        throw Refusal(fmt::format("name: expected 1 to {} bytes", limits::key_bytes));
    }
    if (token.prefix.size() > 2 * limits::key_bytes) throw Refusal("prefix: longer than any process's name");
    token.role = *known_role;
    const MapPtr newest = newest_map(exchange);
    const Secret secret = secret_for(exchange, *newest, token.name);
    token.hash = hash_of_token(secret.text);
    change::Any addition = change::AddToken{token};
    if (narrowing != TokenLimits{}) {
        check_token_limits(token, narrowing);
        narrowing.token_hash = token.hash;
        addition = change::AddLimitedToken{{token}, narrowing};
    }
    if (secret.tokens_revoked) addition = change::AddSeededToken{{{token}, narrowing}, *secret.tokens_revoked};
    const std::uint64_t revoked = secret.tokens_revoked.value_or(newest->since_10().tokens_revoked);
    change::AddTokenAs as{{{{token}, narrowing}, revoked}};
    if (!other.empty()) {
        if (newest->protocol < since::owned_producers)
            throw Refusal("as: a token can stand for another only after `tandem upgrade`", Status::conflict);
        as.owner = owner_named(*newest, other);
        addition = as;
    }
    if (TokenShare share = share_in(priority, rate.text); share != TokenShare{}) {
        if (token.role == TokenRole::read) throw Refusal("priority and rate: they go with the role send or admin");
        if (newest->protocol < since::token_shares)
            throw Refusal("a token can have a priority or a rate only after `tandem upgrade`", Status::conflict);
        share.token_hash = token.hash;
        addition = change::AddTokenWithShare{as, share};
    }
    make_change(exchange, addition, [token, secret](const Map& map) {
        json::object made = token_json(map, token);
        made["token"] = issued_secret(secret.text, map.version);
        return made;
    });
}

void list_tokens(Exchange& exchange) {
    const Access& access = exchange.services.access;
    json::array tokens;
    const MapPtr map = newest_map(exchange);
    for (const Token& token : map->tokens) tokens.emplace_back(token_json(*map, token));
    exchange.reply.json(json::serialize(
        json::object{{"tokens", std::move(tokens)}, {"first_token_revoked", access.is_revoked(access.first_token())}}));
}

void revoke_token(Exchange& exchange) {
    const std::string& name = exchange.target.segments().at(2);
    const bool may_mean_first = name == change::first_token_name || name == change::first_token_alias;
    if (!may_mean_first) return make_change(exchange, change::RevokeToken{name}, "revoked");
    const change::RevokeAdmin revoke{name, exchange.services.access.first_token().hash};
    make_change(exchange, change::RevokeFirstToken{revoke, make_token()}, "revoked");
}

void post_session(Exchange& exchange) {
    // The new one would outlast the end of the first.
    if (exchange.token.session) throw Refusal("a session cannot begin another: show the token", Status::forbidden);
    const Access& access = exchange.services.access;
    const SessionPass pass = access.pass_for(exchange.token, exchange.token.person.get());
    json::object begun{{session_parameter, pass.key}};
    if (exchange.target.flag("bearer").value_or(false)) {
        if (const std::optional<std::string> bearer = access.bearer_for(pass)) begun["token"] = *bearer;
        return exchange.reply.json(json::serialize(begun));
    }
    const BoxConfig& config = exchange.services.config;
    const std::string cookie = token_cookie_header(pass.cookie, !is_loopback(config.boxes.at(config.self).address));
    exchange.reply.send({.body = json::serialize(begun), .headers = cookie});
}

void end_session(Exchange& exchange) {
    const std::optional<std::string> key = exchange.target.text(session_parameter);
    const std::optional<Grant> ending = key ? exchange.services.access.find_session(*key) : exchange.token;
    if (!ending) throw Refusal("no token has a session with that key", Status::not_found);
    if (!ending->session) throw Refusal("session: expected the key of the session to end");
    if (ending->hash != exchange.token.hash) {
        const Need need{TokenRole::admin, Object::cluster};
        Grant asker = exchange.token;
        fit_to_need(asker, need, "");
        require_access(asker, need);
    }
    if (!ending->person) return make_change(exchange, change::EndSession{ending->hash, *ending->session}, "ended");
    const EndedPersonsSession ended{static_cast<std::uint32_t>(hash64(ending->hash)), ending->session->serial,
                                    ending->person->expires};
    make_change(exchange, change::EndPersonsSession{ended, exchange.services.control.now()}, "ended");
}

}  // namespace tandem::gateway
