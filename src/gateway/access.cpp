#include "gateway/access.hpp"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <array>
#include <boost/algorithm/hex.hpp>

#include "gateway/refusal.hpp"

namespace tandem::gateway {
namespace {

constexpr std::array<std::string_view, 3> role_names{"read", "send", "admin"};

}  // namespace

std::string hash_of_token(std::string_view secret) {
    std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
    SHA256(reinterpret_cast<const unsigned char*>(secret.data()), secret.size(), digest.data());
    std::string hex(2 * digest.size(), '\0');
    boost::algorithm::hex_lower(digest, hex.begin());
    return hex;
}

std::string_view word_for(TokenRole role) {
    return role_names.at(static_cast<std::size_t>(role));
}

std::optional<TokenRole> role_named(std::string_view name) {
    const auto* found = std::ranges::find(role_names, name);
    if (found == role_names.end()) return std::nullopt;
    return static_cast<TokenRole>(found - role_names.begin());
}

void require_role(const Token& token, TokenRole role) {
    if (token.role >= role) return;
    throw Refusal(fmt::format("this needs the role {}, and the token has {}", word_for(role), word_for(token.role)),
                  Status::forbidden);
}

void require_reach(const Token& token, std::string_view process) {
    if (process.starts_with(token.prefix)) return;
    throw Refusal(fmt::format("the token reaches only processes whose names start with \"{}\"", token.prefix),
                  Status::forbidden);
}

Access::Access(std::string_view admin_secret) : admin_{"admin", hash_of_token(admin_secret), TokenRole::admin, {}} {}

Token Access::authenticate(std::string_view secret) const {
    if (secret.empty()) throw Refusal("send the header \"Authorization: Bearer TOKEN\"", Status::unauthorized);
    // Only hashes are compared, so the time that a comparison takes says nothing about a secret.
    if (const Token* token = find(hash_of_token(secret))) return *token;
    if (!map_) throw Refusal("this box is starting and cannot check that token yet", Status::service_unavailable);
    throw Refusal("the token is unknown or has been revoked", Status::unauthorized);
}

const Token* Access::find(std::string_view hash) const {
    if (hash == admin_.hash) return &admin_;
    if (!map_) return nullptr;
    const auto found = std::ranges::find(map_->tokens, hash, &Token::hash);
    return found == map_->tokens.end() ? nullptr : &*found;
}

}  // namespace tandem::gateway
