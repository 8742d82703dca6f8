// A person's tokens for one cluster, in a file that only they can read, and their renewal.
#pragma once

#include <boost/json/object.hpp>
#include <filesystem>

#include "gateway/sign_on/provider.hpp"
#include "io/config/cluster_file.hpp"

namespace tandem::cli {

// As `GET /v1/login/provider` gives it.
class SignInPlace {
public:
    explicit SignInPlace(boost::json::object members) : members_(std::move(members)) {}

    [[nodiscard]] std::string at(std::string_view name) const { return gateway::text_member(members_, name); }
    [[nodiscard]] const boost::json::object& members() const { return members_; }
    // It adds the client's id. Throws if there is no answer.
    [[nodiscard]] gateway::ProviderAnswer post(std::string_view endpoint, gateway::Form form) const;

private:
    boost::json::object members_;
};

// Returns its body, or throws the provider's reason.
boost::json::object granted(const gateway::ProviderAnswer& answer);

struct PersonsTokens {
    // From the provider's answer. Throws if that has no token for the cluster.
    static PersonsTokens of(const boost::json::object& answer, const SignInPlace& place);

    std::string token;
    std::string refresh_token;  // May be empty.
    std::int64_t due_ms = 0;    // For renewal. Both are by this machine's clock.
    std::int64_t expires_ms = 0;
};

class KeptSignIn {
public:
    // It is known by the file's path and its authority, so that no token goes to a cluster that takes another's place.
    KeptSignIn(const std::filesystem::path& cluster_file, const ClusterFile& cluster);

    [[nodiscard]] bool exists() const;
    void keep(const SignInPlace& place, const PersonsTokens& tokens) const;
    // It also has the provider revoke the refresh token, and says so if that fails.
    void forget() const;
    // It renews the token half way through its life. While that fails, the token serves until it expires.
    [[nodiscard]] std::shared_ptr<const TokenSource> token_source() const;

private:
    [[nodiscard]] PersonsTokens renewed_if_due() const;

    std::filesystem::path file_;  // Empty if the user has no home.
};

}  // namespace tandem::cli
