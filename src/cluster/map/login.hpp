// The OpenID provider whose signed tokens the cluster accepts. The map has its keys too, so that a box which starts
// while the provider is away can still check them. Nothing here is secret, and nothing is kept for each person.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tandem {

enum class TokenRole : std::uint8_t { read, send, admin };

// Begins the name of every person, and so of no token of a cluster that has a Login.
constexpr std::string_view person_mark = "user:";

struct GroupRole {
    std::string group;
    TokenRole role = TokenRole::read;
    std::string prefix;
    // Drawn when the rule is added. What it has let in lasts while the map has it, and does not return with its like.
    wire::Fixed64 id{};
    friend bool operator==(const GroupRole&, const GroupRole&) = default;
};

// What decides whose a token is.
struct TokenTerms {
    std::string issuer;
    std::string audience;
    std::string groups_claim = "groups";
    std::string name_claim;  // If it is empty, the first of several that a token has.
    friend bool operator==(const TokenTerms&, const TokenTerms&) = default;
};

struct SigningKey {
    std::string id;   // May be empty.
    std::string jwk;  // Its public members, in JSON.
    friend auto operator<=>(const SigningKey&, const SigningKey&) = default;
};

// What the provider last said of itself.
struct Provider {
    std::uint64_t noted_in = 0;    // A version of the map. It changes with the rest of the Login too.
    std::vector<SigningKey> keys;  // In order.
    std::string authorization_endpoint;
    std::string token_endpoint;
    std::string device_endpoint;
    std::string revocation_endpoint;
    std::string scope;                   // Those that Tandem can use, among those that it offers.
    std::optional<WallTime> away_since;  // It has not answered since about then.
    std::string trouble;                 // Why not.
    friend bool operator==(const Provider&, const Provider&) = default;
};

struct EndedPersonsSession {
    std::uint32_t person = 0;  // A hash.
    wire::Fixed64 serial{};
    WallTime expires;
    friend bool operator==(const EndedPersonsSession&, const EndedPersonsSession&) = default;
};

struct Login {
    // An outage is noticed within about this time, so it is taken to have begun that much earlier.
    static constexpr Duration outage_doubt = std::chrono::seconds(30);
    // A session outlasts its token by at most this, and only while the provider cannot renew that.
    static constexpr Duration longest_grace = std::chrono::hours(24);

    TokenTerms terms;
    std::vector<GroupRole> roles;
    std::string ca;         // In PEM. If it is empty, the system's authorities vouch for the provider.
    std::string client_id;  // Of the command line and the dashboard.
    std::string scope;      // In place of the provider's, unless it is empty.
    std::uint64_t set_in = 0;
    Provider provider;
    std::vector<EndedPersonsSession> ended_sessions;  // Until they would have expired.

    [[nodiscard]] bool has_rule(wire::Fixed64 id) const { return std::ranges::count(roles, id, &GroupRole::id) != 0; }
    [[nodiscard]] bool has_ended(wire::Fixed64 serial) const {
        return std::ranges::count(ended_sessions, serial, &EndedPersonsSession::serial) != 0;
    }
    friend bool operator==(const Login&, const Login&) = default;
};

}  // namespace tandem
