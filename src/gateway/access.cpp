#include "gateway/access.hpp"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>
#include <boost/algorithm/hex.hpp>
#include <charconv>
#include <random>

#include "base/hash.hpp"
#include "protocol/sender_limits.hpp"

#include "cluster/coordinator/changes.hpp"
#include "gateway/sign_on/people.hpp"
#include "gateway/sign_on/persons_grant.hpp"

namespace tandem::gateway {
namespace {

constexpr std::array<std::string_view, 3> role_names{"read", "send", "admin"};

constexpr char version_mark = '.';
constexpr char serial_mark = '-';
constexpr char persons_key_mark = '_';
constexpr std::string_view bearer_prefix = "session-";
constexpr const char* ended_by_removal = "the session has ended, as all do when a box is removed. Sign in again";
constexpr const char* expired_token = "the token has expired";
constexpr const char* unknown_token = "the token is unknown or has been revoked";

using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

const unsigned char* bytes_of(std::string_view text) {
    return reinterpret_cast<const unsigned char*>(text.data());
}

std::string signature(std::string_view key, std::string_view text) {
    return boost::algorithm::hex_lower(raw_signature(key, text));
}

// A session's key names the map in which it began.
bool may_have_ended_by_removal(const Map* map, const SessionId& session) {
    return map != nullptr && map->removed_count() != 0 && session != SessionId{} &&
           session.map_version < std::max(version_for(*map, change::RemoveBox{}), map->history);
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

// A key is a signature, and then its session's serial and version. Before protocol 9 it had no serial, and its version
// was not signed.
SessionId session_named_by(std::string_view key) {
    const auto [rest, version] = split_secret(key);
    const std::size_t mark = rest.find(serial_mark);
    if (mark == std::string_view::npos) return {};
    std::uint64_t serial = 0;
    std::from_chars(rest.begin() + mark + 1, rest.end(), serial, 16);
    return {version, wire::Fixed64{serial}};
}

// Only hashes are compared, so the time that a comparison takes says nothing about a secret.
bool is_same_secret(std::string_view one, std::string_view other) {
    return hash_of_token(one) == hash_of_token(other);
}

[[noreturn]] void deny(const std::string& why) {
    throw Refusal(why, Status::forbidden);
}

// Of anything but its own consumer.
void require_reading(const TokenLimits& limits) {
    if (!limits.consumer.empty()) deny(fmt::format("the token may read only the consumer {}", limits.consumer));
}

}  // namespace

std::string raw_signature(std::string_view key, std::string_view text) {
    Digest digest{};
    HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), bytes_of(text), text.size(), digest.data(), nullptr);
    return {digest.begin(), digest.end()};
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

void require_access(const Grant& grant, const Need& need) {
    if (grant.role < need.role) {
        deny(fmt::format("this needs the role {}, and the token has {}", word_for(need.role), word_for(grant.role)));
    }
    const TokenLimits& limits = grant.limits;
    switch (need.object) {
        case Object::nothing:
            return;
        case Object::producers:
            if (limits.is_narrow() && limits.messages.empty())
                deny("the token is for a consumer, and may send nothing");
            break;
        case Object::processes:
            require_reading(limits);
            break;
        case Object::consumer:
            if (!limits.is_narrow() || limits.consumer == need.name) return;
            require_reading(limits);
            if (need.role != TokenRole::read) deny("the token is for some messages, and may change no consumer");
            return;
        case Object::cluster:
            require_reach(grant, "");
            return require_reading(limits);
    }
    if (need.name) require_reach(grant, *need.name);
}

void require_reach(const Grant& grant, std::string_view process) {
    const auto reaches = [&](const std::string& prefix) { return process.starts_with(prefix); };
    if (std::ranges::none_of(grant.more_prefixes, reaches)) require_reach(static_cast<const Token&>(grant), process);
}

void require_reach(const Token& token, std::string_view process) {
    if (process.starts_with(token.prefix)) return;
    deny(fmt::format("the token reaches only processes whose names start with \"{}\"", token.prefix));
}

// An answer for only one of a person's prefixes would pass for all that they may see.
std::string narrowed_to_reach(const Grant& grant, const std::string& prefix) {
    std::vector<std::string> own = grant.more_prefixes;
    own.push_back(grant.prefix);
    std::ranges::sort(own);
    std::vector<std::string> parts;
    for (const std::string& each : own) {
        if (prefix.starts_with(each)) return prefix;
        if (each.starts_with(prefix) && (parts.empty() || !each.starts_with(parts.back()))) parts.push_back(each);
    }
    if (parts.size() > 1)
        deny(fmt::format("a request can cover only one of your prefixes, and this spans {}", fmt::join(parts, ", ")));
    if (parts.empty()) require_reach(grant, prefix);
    return parts.at(0);
}

void require_message(const Grant& grant, std::string_view name) {
    const std::vector<std::string>& allowed = grant.limits.messages;
    if (!grant.limits.is_narrow() || std::ranges::count(allowed, name) != 0) return;
    deny(fmt::format("the token may send only {}", fmt::join(allowed, ", ")));
}

bool sees_cluster(const Grant& grant) {
    return grant.prefix.empty() && grant.limits.consumer.empty();
}

std::uint64_t reach_of(const Grant& grant) {
    if (grant.person) return hash64(grant.owner, hash64(person_mark));
    return grant.prefix.empty() ? 0 : hash64(grant.prefix);
}

const TokenLimits* limits_of(const Map& map, const Token& token) {
    const std::vector<TokenLimits>& all = map.later.since_9.token_limits;
    const auto found = std::ranges::find(all, token.hash, &TokenLimits::token_hash);
    return found == all.end() ? nullptr : &*found;
}

std::string_view word_for(Priority priority) {
    if (priority == Priority::normal) return "normal";
    return priority == Priority::low ? "low" : "high";
}

std::optional<Priority> priority_named(std::string_view name) {
    for (const Priority priority : {Priority::low, Priority::normal, Priority::high}) {
        if (word_for(priority) == name) return priority;
    }
    return std::nullopt;
}

const TokenShare* share_of(const Map& map, const Token& token) {
    const std::vector<TokenShare>& all = map.since_11().token_shares;
    const auto found = std::ranges::find(all, token.hash, &TokenShare::token_hash);
    return found == all.end() ? nullptr : &*found;
}

const std::string& owner_of(const Map& map, const Token& token) {
    const std::vector<TokenOwner>& all = map.since_11().token_owners;
    const auto found = std::ranges::find(all, token.hash, &TokenOwner::token_hash);
    return found == all.end() ? token.name : found->owner;
}

bool is_listed_in(const Map* map, const Grant& grant) {
    if (map == nullptr) return grant.is_first_token;
    if (grant.person ? !is_person_listed_in(*map, grant)
                     : !grant.is_first_token && std::ranges::count(map->tokens, grant.hash, &Token::hash) == 0)
        return false;
    if (grant.session && (grant.pass_salt != map->since_10().pass_salt || map->needs_new_pass_salt())) return false;
    const Revocations& revocations = map->later.since_9.revocations;
    return std::ranges::count(revocations.first_tokens, grant.hash) == 0 &&
           !(grant.session && revocations.has_ended(grant.hash, *grant.session));
}

Access::Access(const FirstToken& first, std::function<MapPtr()> newest_map, std::function<Currency()> currency)
    : signing_secret_(first.signing_secret),
      admin_{{"admin", first.hash, TokenRole::admin, {}}, {}, {}, true, {}, "admin"},
      newest_map_(std::move(newest_map)),
      currency_(std::move(currency)) {}

Grant Access::authenticate(std::string_view secret, Judging judging) const {
    if (secret.empty()) throw Refusal("send the header \"Authorization: Bearer TOKEN\"", Status::unauthorized);
    const View seen = view();
    const std::string whole_hash = hash_of_token(secret);
    if (whole_hash == admin_.hash) return admit(seen, admin_, judging);
    const Map* const map = seen.map.get();
    if (secret.starts_with(bearer_prefix)) {
        const std::string_view key = secret.substr(std::min(secret.size(), bearer_prefix.size() + 2 * sizeof(Digest)));
        const bool is_signed = is_same_secret(secret, signed_bearer(map, key));
        return admit_session(seen, key, is_signed ? session_in(map, key) : std::nullopt, judging);
    }
    if (people_ != nullptr && map != nullptr && map->login() != nullptr && looks_signed(secret))
        return admit_person(seen, secret, whole_hash, judging);
    const std::string hash = hash_of_token(split_secret(secret).first);
    const Token* const token = find(map, [&](const Token& each) { return each.hash == hash; });
    return admit(seen, token != nullptr ? std::optional(Grant{*token}) : std::nullopt, judging);
}

Grant Access::authenticate(const SessionPass& pass, Judging judging) const {
    const View seen = view();
    std::optional<Grant> found = session_in(seen.map.get(), pass.key);
    if (found && !is_same_secret(pass.cookie, signed_pass(seen.map.get(), *found, {}).cookie)) found.reset();
    return admit_session(seen, pass.key, found, judging);
}

Grant Access::admit_person(const View& seen, std::string_view token, const std::string& hash, Judging judging) const {
    if (judging == Judging::by_current_map) seen.require_current();
    Grant grant = grant_of(people_->find(token, hash, seen.map));
    require_valid_in(seen, grant, judging);
    return grant;
}

Grant Access::admit_session(const View& seen, std::string_view key, const std::optional<Grant>& found,
                            Judging judging) const {
    if (found || !may_have_ended_by_removal(seen.map.get(), session_named_by(key))) return admit(seen, found, judging);
    seen.require_current();
    throw Refusal(ended_by_removal, Status::unauthorized);
}

Grant Access::admit(const View& seen, const std::optional<Grant>& found, Judging judging) const {
    if (!found) {
        seen.require_current();
        throw Refusal(unknown_token, Status::unauthorized);
    }
    Grant grant = *found;
    grant.is_first_token = grant.hash == admin_.hash;
    if (const TokenLimits* const limits = seen.map ? limits_of(*seen.map, grant) : nullptr) grant.limits = *limits;
    if (grant.limits.is_narrow())
        grant.sender_limits = SenderLimits::encode(grant.limits.consumer, grant.limits.messages);
    if (!grant.person) grant.owner = seen.map ? owner_of(*seen.map, grant) : grant.name;
    if (const TokenShare* const share = seen.map ? share_of(*seen.map, grant) : nullptr) {
        grant.terms = {.rate = share->rate, .token = hash64(share->token_hash)};
        if (share->priority != Priority::normal)
            grant.terms.kind = share->priority == Priority::low ? RequestKind::low_input : RequestKind::high_input;
    }
    if (grant.session && seen.map) grant.pass_salt = seen.map->since_10().pass_salt;
    require_valid_in(seen, grant, judging);
    return grant;
}

bool Access::has_expired(const Grant& grant) const {
    if (grant.person)
        return people_->expiry_of(*grant.person, grant.session.has_value(), newest_map_()) != People::Expiry::ahead;
    return grant.limits.expires && *grant.limits.expires <= clock_();
}

bool Access::take_expiries() {
    const MapPtr map = newest_map_();
    if (!map || map->later.since_9.token_limits.empty()) return false;
    const WallTime before = std::exchange(expiries_taken_, clock_());
    return std::ranges::any_of(map->later.since_9.token_limits, [&](const TokenLimits& limits) {
        return limits.expires > before && limits.expires <= expiries_taken_;
    });
}

bool Access::take_revocations() {
    MapPtr map = newest_map_();
    if (map == revocations_taken_) return false;
    const MapPtr before = std::exchange(revocations_taken_, map);
    // A token may have come and gone in between, so a map with the same tokens can still have revoked one.
    return !before || before->tokens != map->tokens || before->changes_made != map->changes_made ||
           map->needs_new_pass_salt();
}

void Access::require_still_valid(const Grant& grant, Judging judging) const {
    require_valid_in(view(), grant, judging);
}

bool Access::is_revoked(const Grant& grant) const {
    const MapPtr map = newest_map_();
    return has_expired(grant) || !is_listed_in(map.get(), grant) ||
           (grant.person && people_->is_key_withdrawn(*grant.person, map));
}

void Access::require_valid_in(const View& seen, const Grant& grant, Judging judging) const {
    // The first token is the only one that a box with an empty disk can know.
    if (judging == Judging::by_current_map && !grant.is_first_token) seen.require_current();
    if (grant.person && grant.session && people_->expiry_of(*grant.person, true, seen.map) == People::Expiry::unsettled)
        throw Unsettled();
    if (has_expired(grant)) throw Refusal(expired_token, Status::unauthorized);
    if (is_listed_in(seen.map.get(), grant)) return;
    // The person may have other roles, which the next try will find.
    if (grant.person && !grant.session) throw CannotJudge(why_revoked(grant));
    throw Refusal(grant.session ? why_revoked(grant) : unknown_token, Status::unauthorized);
}

const char* Access::why_revoked(const Grant& grant) const {
    if (grant.person && has_expired(grant)) return expired_token;
    if (grant.person && !grant.session) return "the roles of single sign-on or the provider's keys have changed";
    if (!grant.session) return "the token has been revoked";
    const MapPtr map = newest_map_();
    const bool is_by_removal =
        map && (map->needs_new_pass_salt() || may_have_ended_by_removal(map.get(), *grant.session));
    return is_by_removal ? ended_by_removal : "the session has ended, or its token has been revoked";
}

// Like a secret, the key names a map that lists its token.
SessionPass Access::pass_for(const Token& token, const Person* person) const {
    const MapPtr map = newest_map_();
    if (map && map->needs_new_pass_salt()) throw CannotJudge("a box has just been removed: try again");
    SessionId session;
    if (map) {
        std::random_device random;
        session = {map->version, wire::Fixed64{std::uniform_int_distribution<std::uint64_t>(1)(random)}};
    }
    SessionPass pass = signed_pass(map.get(), token, session);
    if (person != nullptr) pass.key = persons_key(map.get(), describe_for_session(*person), session);
    if (map) pass.key = issued_secret(pass.key, map->version);
    return pass;
}

std::optional<std::string> Access::bearer_for(const SessionPass& pass) const {
    if (session_named_by(pass.key) == SessionId{}) return std::nullopt;
    return signed_bearer(newest_map_().get(), pass.key);
}

std::optional<Grant> Access::find_session(std::string_view key) const {
    const View seen = view();
    std::optional<Grant> found = session_in(seen.map.get(), key);
    if (!found) seen.require_current();
    return found;
}

const Token* Access::find(const Map* map, const std::function<bool(const Token&)>& matches) const {
    if (matches(admin_)) return &admin_;
    if (map == nullptr) return nullptr;
    const auto found = std::ranges::find_if(map->tokens, matches);
    return found == map->tokens.end() ? nullptr : &*found;
}

std::optional<Grant> Access::session_in(const Map* map, std::string_view key) const {
    if (key.starts_with(persons_key_mark)) return persons_session_in(map, key);
    const SessionId session = session_named_by(key);
    const Token* const token = find(map, [&](const Token& each) {
        return key.starts_with(hint_of(each)) &&
               is_same_secret(signed_pass(map, each, session).key, split_secret(key).first);
    });
    if (token == nullptr) return std::nullopt;
    return Grant{{token->name, token->hash, TokenRole::read, token->prefix}, session};
}

std::optional<Grant> Access::persons_session_in(const Map* map, std::string_view key) const {
    if (people_ == nullptr || map == nullptr || map->login() == nullptr) return std::nullopt;
    const SessionId session = session_named_by(key);
    const std::string_view described = key.substr(1, key.find(persons_key_mark, 1) - 1);
    if (!is_same_secret(persons_key(map, described, session), split_secret(key).first)) return std::nullopt;
    PersonPtr person = person_of_session(described, *map->login());
    if (!person) return std::nullopt;
    Grant grant = grant_of(std::move(person));
    grant.session = session;
    return grant;
}

// The map lists no people, so the key itself says whose it is.
std::string Access::persons_key(const Map* map, std::string_view described, const SessionId& session) const {
    const std::string serial = fmt::format("{}{:x}", serial_mark, static_cast<std::uint64_t>(session.serial));
    const std::string text = fmt::format("person {} {} {}", described, session.map_version, serial);
    return fmt::format("{0}{1}{0}{2}{3}", persons_key_mark, described, signature(signing_key(map), text), serial);
}

// Every box has the same secret, so each accepts the passes of the others. The data folder, with the hashes, lacks it.
// Whoever knew it before the first token was revoked lacks the salt.
std::string Access::signing_key(const Map* map) const {
    const bool is_salted = map != nullptr && !map->since_10().pass_salt.empty();
    return is_salted ? signature(signing_secret_, "key " + map->since_10().pass_salt) : signing_secret_;
}

// All of a token's sessions have the same cookie, because a browser's tabs share one.
SessionPass Access::signed_pass(const Map* map, const Token& token, const SessionId& session) const {
    const std::string secret = signing_key(map);
    const std::string whole = signature(secret, "session " + token.hash);
    const std::size_t half = whole.size() / 2;
    std::string key = whole.substr(half);
    if (session != SessionId{}) {
        const std::string serial = fmt::format("{}{:x}", serial_mark, static_cast<std::uint64_t>(session.serial));
        key = signature(secret, fmt::format("key {} {} {}", token.hash, session.map_version, serial));
        key = key.substr(half) + serial;
    }
    return {whole.substr(0, half), hint_of(token) + key};
}

std::string Access::signed_bearer(const Map* map, std::string_view key) const {
    return fmt::format("{}{}{}", bearer_prefix, signature(signing_key(map), fmt::format("bearer {}", key)), key);
}

void Access::View::require_current() const {
    if (!map || currency == Currency::starting)
        throw CannotJudge("this box is starting and cannot check that token yet");
    if (currency == Currency::out_of_touch)
        throw CannotJudge("this box is out of touch with the cluster, so it cannot check that token");
}

}  // namespace tandem::gateway
