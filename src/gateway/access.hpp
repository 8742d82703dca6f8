// Who may do what. The admin token is in the box's configuration; the others are in the map, as hashes.
#pragma once

#include <optional>
#include <string>

#include "cluster/map/map.hpp"

namespace tandem::gateway {

std::string hash_of_token(std::string_view secret);
std::string_view word_for(TokenRole role);
std::optional<TokenRole> role_named(std::string_view name);

// These throw a Refusal.
void require_role(const Token& token, TokenRole role);
void require_reach(const Token& token, std::string_view process);

class Access {
public:
    explicit Access(std::string_view admin_secret);

    void set_map(MapPtr map) { map_ = std::move(map); }
    // Throws a Refusal unless the secret is a token's.
    [[nodiscard]] Token authenticate(std::string_view secret) const;
    [[nodiscard]] bool is_revoked(const Token& token) const { return find(token.hash) == nullptr; }

private:
    [[nodiscard]] const Token* find(std::string_view hash) const;

    Token admin_;
    MapPtr map_;
};

}  // namespace tandem::gateway
