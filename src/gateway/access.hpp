// Who may do what. The admin token is in the box's configuration; the others are in the map, as hashes.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "cluster/map/map.hpp"
#include "gateway/refusal.hpp"

namespace tandem::gateway {

std::string hash_of_token(std::string_view secret);
// What a token's holder is given. It names a map that lists the token, so a box can tell that its own is too old.
std::string issued_secret(std::string_view secret, std::uint64_t map_version);
std::string_view word_for(TokenRole role);
std::optional<TokenRole> role_named(std::string_view name);

// These throw a Refusal.
void require_role(const Token& token, TokenRole role);
void require_reach(const Token& token, std::string_view process);

// This box cannot tell whether a token is valid, because its map is missing or may be old. Another box may.
class CannotJudge : public Refusal {
public:
    explicit CannotJudge(const std::string& why) : Refusal(why, Status::service_unavailable) {}
};

// Lets a browser read with no header. A cookie goes to every port of a host, and a URL into logs, so each half is
// useless without the other, and neither reveals the token.
struct SessionPass {
    std::string cookie;
    std::string key;
};

class Access {
public:
    // `is_current` says whether this box would have heard of a revocation.
    Access(std::string_view admin_secret, std::function<bool()> is_current);

    void set_map(MapPtr map) { map_ = std::move(map); }
    // These throw a Refusal unless the token is known to be valid.
    [[nodiscard]] Token authenticate(std::string_view secret) const;
    [[nodiscard]] Token authenticate(const SessionPass& pass) const;
    void require_still_valid(const Token& token) const;
    [[nodiscard]] SessionPass pass_for(const Token& token) const;
    [[nodiscard]] bool is_revoked(const Token& token) const { return find(token.hash) == nullptr; }

private:
    [[nodiscard]] const Token* find(std::string_view hash) const;
    [[nodiscard]] SessionPass signed_pass(const Token& token) const;
    void require_current_map() const;

    std::string admin_secret_;
    Token admin_;
    std::function<bool()> is_current_;
    MapPtr map_;
};

}  // namespace tandem::gateway
