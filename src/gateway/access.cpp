#include "gateway/access.hpp"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>
#include <boost/algorithm/hex.hpp>
#include <charconv>

namespace tandem::gateway {
namespace {

constexpr std::array<std::string_view, 3> role_names{"read", "send", "admin"};

constexpr char version_mark = '.';
constexpr const char* unknown_token = "the token is unknown or has been revoked";

using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

const unsigned char* bytes_of(std::string_view text) {
    return reinterpret_cast<const unsigned char*>(text.data());
}

std::string in_hex(const Digest& digest) {
    std::string hex(2 * digest.size(), '\0');
    boost::algorithm::hex_lower(digest, hex.begin());
    return hex;
}

std::string signature(std::string_view key, std::string_view text) {
    Digest digest{};
    HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), bytes_of(text), text.size(), digest.data(), nullptr);
    return in_hex(digest);
}

// Starts a session's key, so that checking a pass need not sign every token.
std::string hint_of(const Token& token) {
    return token.hash.substr(0, 4);
}

// The inverse of `issued_secret`. The version is zero if there is none.
std::pair<std::string_view, std::uint64_t> split_secret(std::string_view issued) {
    const std::size_t mark = issued.rfind(version_mark);
    if (mark == std::string_view::npos) return {issued, 0};
    std::uint64_t version = 0;
    const auto [end, error] = std::from_chars(issued.begin() + mark + 1, issued.end(), version);
    if (error != std::errc() || end != issued.end()) return {issued, 0};
    return {issued.substr(0, mark), version};
}

}  // namespace

std::string hash_of_token(std::string_view secret) {
    Digest digest{};
    SHA256(bytes_of(secret), secret.size(), digest.data());
    return in_hex(digest);
}

std::string issued_secret(std::string_view secret, std::uint64_t map_version) {
    return fmt::format("{}{}{}", secret, version_mark, map_version);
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

Access::Access(std::string_view admin_secret, std::function<bool()> is_current)
    : admin_secret_(admin_secret),
      admin_{"admin", hash_of_token(admin_secret), TokenRole::admin, {}},
      is_current_(std::move(is_current)) {}

// Only hashes are compared, so the time that a comparison takes says nothing about a secret.
Token Access::authenticate(std::string_view secret) const {
    if (secret.empty()) throw Refusal("send the header \"Authorization: Bearer TOKEN\"", Status::unauthorized);
    if (hash_of_token(secret) == admin_.hash) return admin_;
    require_current_map();
    const auto [random_part, version] = split_secret(secret);
    if (const Token* token = find(hash_of_token(random_part))) return *token;
    if (version > map_->version) throw CannotJudge("that token is newer than this box's map: try again");
    throw Refusal(unknown_token, Status::unauthorized);
}

Token Access::authenticate(const SessionPass& pass) const {
    const auto hash_of_pass = [](const SessionPass& whole) { return hash_of_token(whole.cookie + ' ' + whole.key); };
    const auto [signed_part, version] = split_secret(pass.key);
    const std::string offered = hash_of_pass({pass.cookie, std::string(signed_part)});
    const auto matches = [&](const Token& token) {
        return pass.key.starts_with(hint_of(token)) && hash_of_pass(signed_pass(token)) == offered;
    };
    const auto reader = [](const Token& token) { return Token{token.name, token.hash, TokenRole::read, token.prefix}; };
    if (matches(admin_)) return reader(admin_);
    require_current_map();
    const auto found = std::ranges::find_if(map_->tokens, matches);
    if (found != map_->tokens.end()) return reader(*found);
    if (version > map_->version) throw CannotJudge("that session is newer than this box's map: try again");
    throw Refusal(unknown_token, Status::unauthorized);
}

void Access::require_still_valid(const Token& token) const {
    if (token.hash == admin_.hash) return;
    require_current_map();
    if (is_revoked(token)) throw Refusal(unknown_token, Status::unauthorized);
}

// Like a secret, the key names a map that lists its token.
SessionPass Access::pass_for(const Token& token) const {
    SessionPass pass = signed_pass(token);
    if (map_) pass.key = issued_secret(pass.key, map_->version);
    return pass;
}

// Every box has the admin token, so each accepts the passes of the others. The data folder, with the hashes, lacks it.
SessionPass Access::signed_pass(const Token& token) const {
    const std::string whole = signature(admin_secret_, "session " + token.hash);
    return {whole.substr(0, whole.size() / 2), hint_of(token) + whole.substr(whole.size() / 2)};
}

void Access::require_current_map() const {
    if (!map_) throw CannotJudge("this box is starting and cannot check that token yet");
    if (!is_current_()) throw CannotJudge("this box is out of touch with the cluster, so it cannot check that token");
}

const Token* Access::find(std::string_view hash) const {
    if (hash == admin_.hash) return &admin_;
    if (!map_) return nullptr;
    const auto found = std::ranges::find(map_->tokens, hash, &Token::hash);
    return found == map_->tokens.end() ? nullptr : &*found;
}

}  // namespace tandem::gateway
