// The changes of whose signed tokens are accepted.
#include <fmt/format.h>

#include "base/hash.hpp"
#include "base/protocol_11.hpp"
#include "cluster/coordinator/making.hpp"

namespace tandem::change {
namespace {

constexpr std::size_t most_group_roles = 256;
constexpr std::size_t most_setting_bytes = std::size_t{32} << 10U;
constexpr std::size_t most_provider_bytes = std::size_t{64} << 10U;
constexpr std::size_t most_ended_of_people = 2000;
constexpr std::ptrdiff_t most_ended_of_one = 32;

Refusal check_provider(const Provider& provider) {
    if (wire::encode(provider).size() <= most_provider_bytes) return std::nullopt;
    return fmt::format("the provider's keys and addresses may have {} bytes together", most_provider_bytes);
}

Refusal check_setting(const Map& map, const Login& login) {
    if (map.protocol < since::sign_on) return "single sign-on needs 0.7.0 on every box, and then `tandem upgrade`";
    if (login.roles.size() > most_group_roles) return fmt::format("at most {} roles can be set", most_group_roles);
    if (wire::encode(login).size() - wire::encode(login.provider).size() > most_setting_bytes)
        return fmt::format("the roles, the authorities and the rest may have {} bytes together", most_setting_bytes);
    if (std::ranges::any_of(login.roles, [](const GroupRole& rule) { return rule.role > TokenRole::admin; }))
        return "a role is read, send or admin";
    for (const Token& token : map.tokens) {
        if (token.name.starts_with(person_mark))
            return fmt::format("a person could pass for the token {}, so revoke that first", token.name);
    }
    return check_provider(login.provider);
}

wire::Fixed64 id_for(const GroupRole& rule, const TokenTerms& terms, const Map& map) {
    const Login* const before = map.login();
    if (before != nullptr && before->terms == terms) {
        for (const GroupRole& known : before->roles) {
            if (known == GroupRole{rule.group, rule.role, rule.prefix, known.id}) return known.id;
        }
    }
    return wire::Fixed64{hash64(wire::encode(rule) + wire::encode(terms), map.version)};
}

}  // namespace

Refusal make(Map& map, const SetLogin& set) {
    if (Refusal refusal = check_setting(map, set.login)) return refusal;
    Login login = set.login;
    for (GroupRole& rule : login.roles) rule.id = id_for(rule, login.terms, map);
    login.set_in = login.provider.noted_in = map.version;
    std::optional<Login>& listed = map.since_11().login;
    if (listed) login.ended_sessions = std::move(listed->ended_sessions);
    listed = std::move(login);
    return std::nullopt;
}

Refusal make(Map& map, const RemoveLogin& /*remove*/) {
    if (!map.since_11().login) return "no provider is set";
    map.since_11().login.reset();
    return std::nullopt;
}

Refusal make(Map& map, const NoteProvider& note) {
    std::optional<Login>& login = map.since_11().login;
    if (!login || login->provider.noted_in != note.provider.noted_in) return "the map has later news of the provider";
    if (Refusal refusal = check_provider(note.provider)) return refusal;
    login->provider = note.provider;
    login->provider.noted_in = map.version;
    return std::nullopt;
}

// A full list refuses. Dropping an entry would revive its session, and folding entries would end other people's.
Refusal make(Map& map, const EndPersonsSession& end) {
    std::optional<Login>& login = map.since_11().login;
    if (!login || login->has_ended(end.session.serial)) return std::nullopt;
    const WallTime outage = std::max(login->provider.away_since.value_or(end.now), end.now - Login::longest_grace);
    std::vector<EndedPersonsSession> ended = login->ended_sessions;
    std::erase_if(ended, [&](const auto& each) { return each.expires < outage - 2 * Login::outage_doubt; });
    if (ended.size() >= most_ended_of_people ||
        std::ranges::count(ended, end.session.person, &EndedPersonsSession::person) >= most_ended_of_one)
        return "too many sessions have been ended lately, so this one lasts until its token expires";
    ended.push_back(end.session);
    login->ended_sessions = std::move(ended);
    return std::nullopt;
}

}  // namespace tandem::change
