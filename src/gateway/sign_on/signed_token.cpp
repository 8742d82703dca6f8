#include "gateway/sign_on/signed_token.hpp"

#include <fmt/format.h>

#include <array>
#include <boost/json/parse.hpp>

extern "C" {
#include <jose/b64.h>
#include <jose/jws.h>
}

#include "base/hash.hpp"
#include "gateway/http/text.hpp"
#include "gateway/limits.hpp"
#include "gateway/sign_on/provider.hpp"
#include "io/config/first_token.hpp"

namespace tandem::gateway {
namespace {

namespace json = boost::json;

// Only those whose keys for checking cannot sign.
constexpr std::array<std::string_view, 9> signing_algorithms{"RS256", "RS384", "RS512", "PS256", "PS384",
                                                             "PS512", "ES256", "ES384", "ES512"};
// The provider's clock may be ahead. An expiry gets no such allowance, since holders renew well before it.
constexpr Duration early_allowance = std::chrono::seconds(60);

struct TokenParts {
    explicit TokenParts(std::string_view rest)
        : header(take_until(rest, '.')), payload(take_until(rest, '.')), signature(rest) {}

    std::string_view header;
    std::string_view payload;
    std::string_view signature;
};

using JoseJson = std::unique_ptr<json_t, decltype(&json_decref)>;

[[noreturn]] void refuse_token(const std::string& why) {
    throw Refusal(why, Status::unauthorized);
}

json::object object_in(std::string_view part) {
    json::error_code error;
    json::value value = json::parse(from_base64(part).value_or(""), error);
    return value.is_object() ? std::move(value.get_object()) : json::object();
}

bool is_signed_with(const TokenParts& parts, const SigningKey& key) {
    const std::unique_ptr<jose_cfg_t, decltype(&jose_cfg_decref)> quiet(jose_cfg(), jose_cfg_decref);
    const JoseJson jwk(json_loadb(key.jwk.data(), key.jwk.size(), 0, nullptr), json_decref);
    const JoseJson jws(json_pack("{s:s%,s:s%,s:s%}", "protected", parts.header.data(), parts.header.size(), "payload",
                                 parts.payload.data(), parts.payload.size(), "signature", parts.signature.data(),
                                 parts.signature.size()),
                       json_decref);
    if (!quiet || !jwk || !jws) return false;
    // It would write a line to the log for each false token.
    const auto ignore = [](void*, const char*, int, std::uint64_t, const char*, va_list) {};
    jose_cfg_set_err_func(quiet.get(), ignore, nullptr);
    return jose_jws_ver(quiet.get(), jws.get(), nullptr, jwk.get(), false);
}

const SigningKey& key_that_signed(const TokenParts& parts, const Provider& provider) {
    const json::object header = object_in(parts.header);
    if (header.empty()) refuse_token("the token is unknown, and is no signed token either");
    const std::string algorithm = text_member(header, "alg");
    if (std::ranges::count(signing_algorithms, algorithm) == 0) {
        refuse_token(fmt::format("the token's algorithm is {}, and must be one of {}", excerpt(algorithm),
                                 fmt::join(signing_algorithms, ", ")));
    }
    if (header.contains("crit")) refuse_token("the token needs an extension that Tandem lacks");
    const std::string id = text_member(header, "kid");
    for (const SigningKey& key : provider.keys) {
        if ((id.empty() || key.id == id) && is_signed_with(parts, key)) return key;
    }
    // It may be of a new key, so the token itself stands for that key's id.
    if (id.empty()) throw WrongKey("the token's signature is false", std::string(parts.signature));
    if (std::ranges::count(provider.keys, id, &SigningKey::id) != 0)
        throw WrongKey("the token's signature is false", std::nullopt);
    throw WrongKey(fmt::format("the provider has no key {}, which the token names", excerpt(id)), id);
}

std::optional<WallTime> time_claim(const json::object& claims, std::string_view name) {
    constexpr double latest_seconds = 1e11;
    const json::value* const claim = claims.if_contains(name);
    if (claim == nullptr) return std::nullopt;
    if (!claim->is_number()) refuse_token(fmt::format("the token's {} is no number", name));
    const double seconds = std::clamp(claim->to_number<double>(), 0.0, latest_seconds);
    return WallTime(std::chrono::seconds(static_cast<std::int64_t>(seconds)));
}

// A claim with several values is a list, and one with a single value may be text.
bool claim_has(const json::object& claims, std::string_view name, std::string_view wanted) {
    const json::value* const claim = claims.if_contains(name);
    const auto is_wanted = [&](const json::value& each) { return each.is_string() && each.get_string() == wanted; };
    return claim != nullptr &&
           (claim->is_array() ? std::ranges::any_of(claim->get_array(), is_wanted) : is_wanted(*claim));
}

std::string name_among(const json::object& claims, const TokenTerms& terms) {
    const json::value* const verified = claims.if_contains("email_verified");
    const bool is_email_verified = verified == nullptr || *verified == true || *verified == "true";  // Some send text.
    std::string claim = terms.name_claim;
    if (claim.empty()) {
        const bool has_email = !text_member(claims, "email").empty() && (verified == nullptr || *verified == true);
        claim = !text_member(claims, "preferred_username").empty() ? "preferred_username" : has_email ? "email" : "sub";
    }
    if (claim == "email" && !is_email_verified) refuse_token("the token's email names its person, and is not verified");
    const std::string name = text_member(claims, claim);
    const std::size_t longest = limits::key_bytes - person_mark.size();
    const auto is_control = [](unsigned char letter) { return std::iscntrl(letter) != 0; };
    if (name.empty() || name.size() > longest || std::ranges::any_of(name, is_control))
        refuse_token(fmt::format("the token's {} must be a name of 1 to {} bytes", claim, longest));
    return fmt::format("{}{}", person_mark, name);
}

}  // namespace

std::uint64_t fingerprint_of_key(const SigningKey& key) {
    return hash64(key.jwk) | 1U;
}

bool looks_signed(std::string_view token) {
    return std::ranges::count(token, '.') == 2;
}

Person verify_signed_token(std::string_view token, const Login& login, const Provider& provider, WallTime now) {
    const TokenParts parts(token);
    const json::object claims = object_in(parts.payload);
    const TokenTerms& terms = login.terms;
    // Before the signature, so that another provider's tokens do not pass for news of this one's keys.
    if (const std::string issuer = text_member(claims, "iss"); issuer != terms.issuer)
        refuse_token(fmt::format("the token's issuer is {}, and must be {}", excerpt(issuer), terms.issuer));
    if (!names_audience(claims, terms.audience))
        refuse_token(fmt::format("the token is not for the audience {}", terms.audience));
    const std::optional<WallTime> expires = time_claim(claims, "exp");
    if (!expires) refuse_token("the token has no expiry");
    if (*expires <= now) refuse_token("the token has expired");
    if (time_claim(claims, "nbf") > now + early_allowance) refuse_token("the token is not valid yet");
    const SigningKey& key = key_that_signed(parts, provider);

    const std::string subject = text_member(claims, "sub");
    if (subject.empty()) refuse_token("the token has no subject");
    std::string name = name_among(claims, terms);
    std::vector<Right> rights;
    for (const GroupRole& rule : login.roles) {
        if (claim_has(claims, terms.groups_claim, rule.group)) rights.push_back({rule.id, rule.role, rule.prefix});
    }
    if (rights.empty()) {
        throw Refusal(claims.contains(terms.groups_claim)
                          ? fmt::format("{} is in no group that has a role", name)
                          : fmt::format("{} has no role, since the token lacks the claim {}", name, terms.groups_claim),
                      Status::forbidden);
    }
    constexpr std::size_t identity_digits = 32;
    std::string identity = hash_of_token(wire::encode(terms.issuer) + subject).substr(0, identity_digits);
    return {std::move(name), std::move(identity), distinct_rights(std::move(rights)), *expires,
            fingerprint_of_key(key)};
}

json::object unverified_claims(std::string_view token) {
    return looks_signed(token) ? object_in(TokenParts(token).payload) : json::object();
}

bool names_audience(const json::object& claims, std::string_view audience) {
    return claim_has(claims, "aud", audience);
}

std::vector<Right> distinct_rights(std::vector<Right> rights) {
    std::ranges::stable_sort(rights, [](const Right& one, const Right& other) {
        return std::pair(one.prefix.size(), other.role) < std::pair(other.prefix.size(), one.role);
    });
    std::vector<Right> distinct;
    for (Right& right : rights) {
        const auto includes_it = [&](const Right& kept) {
            return kept.role >= right.role && right.prefix.starts_with(kept.prefix);
        };
        if (std::ranges::none_of(distinct, includes_it)) distinct.push_back(std::move(right));
    }
    return distinct;
}

std::string to_base64(std::string_view bytes) {
    std::string text(jose_b64_enc_buf(bytes.data(), bytes.size(), nullptr, 0), '\0');
    jose_b64_enc_buf(bytes.data(), bytes.size(), text.data(), text.size());
    return text;
}

std::optional<std::string> from_base64(std::string_view text) {
    std::string bytes(text.size(), '\0');
    const std::size_t size = jose_b64_dec_buf(text.data(), text.size(), bytes.data(), bytes.size());
    if (size > bytes.size()) return std::nullopt;
    bytes.resize(size);
    return bytes;
}

}  // namespace tandem::gateway
