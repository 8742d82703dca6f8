// Checks a token that the provider has signed, and says whose it is. It does no I/O, and any thread may call it.
#pragma once

#include <boost/json/object.hpp>

#include "cluster/map/login.hpp"
#include "gateway/refusal.hpp"

namespace tandem::gateway {

// What one of a person's groups gives.
struct Right {
    wire::Fixed64 rule{};  // The id of its GroupRole.
    TokenRole role = TokenRole::read;
    std::string prefix;
};

struct Person {
    std::string name;           // It begins with `person_mark`.
    std::string identity;       // A hash of the issuer and the subject, which unlike the name never change.
    std::vector<Right> rights;  // None gives less than another. Shortest prefix first, and never empty.
    WallTime expires;
    std::uint64_t key = 0;  // The fingerprint of its token's. A session has none, since it outlasts a change of keys.
};

// No key of the provider's has signed the token, as far as the box knows them.
class WrongKey : public Refusal {
public:
    WrongKey(const std::string& why, std::optional<std::string> unknown_id)
        : Refusal(why, Status::unauthorized), unknown_id_(std::move(unknown_id)) {}

    // Empty if a key has the id that the token names.
    [[nodiscard]] const std::optional<std::string>& unknown_id() const { return unknown_id_; }

private:
    std::optional<std::string> unknown_id_;
};

std::uint64_t fingerprint_of_key(const SigningKey& key);

// Whether it has the three parts of one. No token that the cluster issues has.
bool looks_signed(std::string_view token);
// Throws a Refusal.
Person verify_signed_token(std::string_view token, const Login& login, const Provider& provider, WallTime now);

// For the holder of a token. These check no signature. The first is empty if the token is not of that kind.
boost::json::object unverified_claims(std::string_view token);
bool names_audience(const boost::json::object& claims, std::string_view audience);

// Leaves out those that another includes, and puts the rest in a Person's order.
std::vector<Right> distinct_rights(std::vector<Right> rights);

// With the alphabet for URLs, and no padding.
std::string to_base64(std::string_view bytes);
std::optional<std::string> from_base64(std::string_view text);

}  // namespace tandem::gateway
