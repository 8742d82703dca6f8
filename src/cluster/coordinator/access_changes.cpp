// The changes of which tokens and sessions are valid.
#include <fmt/format.h>

#include "base/protocol_11.hpp"
#include "cluster/coordinator/making.hpp"

namespace tandem::change {
namespace {

constexpr std::size_t most_tokens = 1000;
constexpr std::size_t most_ended_sessions = 1000;

// The token that has ended the most pays, so that a holder of one token cannot end the sessions of another.
void shorten_list(std::vector<EndedSessions>& of_tokens) {
    std::size_t total = 0;
    for (const EndedSessions& ended : of_tokens) total += ended.listed.size();
    if (total <= most_ended_sessions) return;
    EndedSessions& longest =
        *std::ranges::max_element(of_tokens, {}, [](const EndedSessions& ended) { return ended.listed.size(); });
    longest.all_before = std::ranges::min(longest.listed, {}, &SessionId::map_version).map_version + 1;
    std::erase_if(longest.listed, [&](const SessionId& session) { return session.map_version < longest.all_before; });
}

}  // namespace

Refusal make(Map& map, const AddToken& add) {
    const Token& token = add.token;
    if (token.name.empty() || std::max({token.name.size(), token.hash.size(), token.prefix.size()}) > longest_text) {
        return fmt::format("a token needs a name, and its name and prefix may have {} bytes at most", longest_text);
    }
    if (token.role > TokenRole::admin) return "a token's role is read, send or admin";
    if (map.login() != nullptr && token.name.starts_with(person_mark))
        return fmt::format("names that begin with \"{}\" are those of people who sign on", person_mark);
    if (std::ranges::count(map.tokens, token) > 0) return std::nullopt;  // A repeat, with the same secret.
    if (std::ranges::count(map.tokens, token.name, &Token::name) > 0) {
        return fmt::format("there is already a token named {}; revoke it first", token.name);
    }
    if (map.tokens.size() >= most_tokens)
        return fmt::format("a cluster holds {} tokens at most; revoke one", most_tokens);
    map.tokens.push_back(token);
    return std::nullopt;
}

Refusal make(Map& map, const AddLimitedToken& limited) {
    if (Refusal refusal = make(map, limited.add)) return refusal;
    std::vector<TokenLimits>& all = map.later.since_9.token_limits;
    // A repeat must not put off the expiry.
    if (std::ranges::count(all, limited.limits.token_hash, &TokenLimits::token_hash) == 0)
        all.push_back(limited.limits);
    return std::nullopt;
}

Refusal make(Map& map, const AddSeededToken& seeded) {
    const Token& token = seeded.limited.add.token;
    if (std::ranges::count(map.tokens, token) > 0) return std::nullopt;
    if (seeded.tokens_revoked != map.since_10().tokens_revoked)
        return "unknown: a token was revoked meanwhile; send the request again";
    const bool has_limits = seeded.limited.limits != TokenLimits{};
    if (Refusal refusal = has_limits ? make(map, seeded.limited) : make(map, seeded.limited.add)) return refusal;
    map.since_10().seeded_tokens.push_back({token.hash, seeded.tokens_revoked});
    return std::nullopt;
}

Refusal make(Map& map, const AddTokenAs& add) {
    if (map.protocol < since::owned_producers) return "a token can stand for another only after `tandem upgrade`";
    if (add.owner.size() > longest_text) return "no token can have the name that it is to stand for";
    if (Refusal refusal = make(map, add.seeded)) return refusal;
    std::vector<TokenOwner>& owners = map.since_11().token_owners;
    const std::string& hash = add.seeded.limited.add.token.hash;
    if (std::ranges::count(owners, hash, &TokenOwner::token_hash) == 0) owners.push_back({hash, add.owner});
    return std::nullopt;
}

Refusal make(Map& map, const AddTokenWithShare& shared) {
    if (map.protocol < since::token_shares) return "a token can have a priority or a rate only after `tandem upgrade`";
    if (shared.share.priority > Priority::high) return "a token's priority is low, normal or high";
    if (Refusal refusal = shared.add.owner.empty() ? make(map, shared.add.seeded) : make(map, shared.add))
        return refusal;
    std::vector<TokenShare>& shares = map.since_11().token_shares;
    if (std::ranges::count(shares, shared.share.token_hash, &TokenShare::token_hash) == 0)
        shares.push_back(shared.share);
    return std::nullopt;
}

Refusal make(Map& map, const RevokeToken& revoke) {
    const auto token = std::ranges::find(map.tokens, revoke.name, &Token::name);
    if (token == map.tokens.end()) return fmt::format("there is no token named {}", revoke.name);
    std::erase_if(map.later.since_9.revocations.sessions,
                  [&](const EndedSessions& ended) { return ended.token_hash == token->hash; });
    std::erase_if(map.later.since_9.token_limits,
                  [&](const TokenLimits& limits) { return limits.token_hash == token->hash; });
    std::erase_if(map.since_10().seeded_tokens,
                  [&](const SeededToken& seeded) { return seeded.token_hash == token->hash; });
    std::erase_if(map.since_11().token_owners,
                  [&](const TokenOwner& owner) { return owner.token_hash == token->hash; });
    std::erase_if(map.since_11().token_shares,
                  [&](const TokenShare& share) { return share.token_hash == token->hash; });
    ++map.since_10().tokens_revoked;
    map.tokens.erase(token);
    return std::nullopt;
}

Refusal make(Map& map, const RevokeAdmin& revoke) {
    Revocations& revocations = map.later.since_9.revocations;
    const bool is_named_admin = revoke.name == first_token_name;
    if (!make(map, RevokeToken{revoke.name})) {
        revocations.admin_was_another |= is_named_admin;
    } else if (is_named_admin && revocations.admin_was_another) {
        return fmt::format("there is no token named {} any more. The one in the boxes' configurations is named {}",
                           revoke.name, first_token_alias);
    } else if (std::ranges::count(revocations.first_tokens, revoke.first_token_hash) == 0) {
        revocations.first_tokens.push_back(revoke.first_token_hash);
    }
    return std::nullopt;
}

Refusal make(Map& map, const RevokeFirstToken& first) {
    const std::vector<std::string>& revoked = map.later.since_9.revocations.first_tokens;
    const std::size_t before = revoked.size();
    if (Refusal refusal = make(map, first.revoke)) return refusal;
    // A repeat ends no further session, but gives a salt to a cluster that revoked the token before it was upgraded.
    std::string& salt = map.since_10().pass_salt;
    if (revoked.size() > before || (salt.empty() && !revoked.empty())) salt = first.pass_salt;
    return std::nullopt;
}

Refusal make(Map& map, const RenewPassSalt& renew) {
    if (renew.removed <= map.since_10().removed_before_salt) return std::nullopt;
    map.since_10().pass_salt = renew.pass_salt;
    map.since_10().removed_before_salt = std::min(renew.removed, map.removed_count());
    return std::nullopt;
}

Refusal make(Map& map, const EndSession& end) {
    Revocations& revocations = map.later.since_9.revocations;
    if (revocations.has_ended(end.token_hash, end.session)) return std::nullopt;
    auto ended = std::ranges::find(revocations.sessions, end.token_hash, &EndedSessions::token_hash);
    if (ended == revocations.sessions.end()) ended = revocations.sessions.insert(ended, EndedSessions{end.token_hash});
    ended->listed.push_back(end.session);
    shorten_list(revocations.sessions);
    return std::nullopt;
}

}  // namespace tandem::change
