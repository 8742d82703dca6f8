// Gets an HTTP client's consent to one command (base/wanted.hpp), in one of two ways.
//
// A client that names a version in If-Match has consented to that version and to no other. This holds through proxies.
// Any other client is sent the first bytes of its answer early, which are the same whatever the answer will be. Its
// machine acknowledges them only if the client still has the connection open.
#pragma once

#include <boost/beast/http/fields.hpp>
#include <optional>
#include <string>
#include <vector>

#include "gateway/session.hpp"

namespace tandem::gateway {

// A whole header line.
std::string etag_header(CommandVersion version);
// False for an If-Match that is empty, or that any version would match.
bool names_a_version(std::string_view if_match);
// A proxy for HTTP says so in a header. One for TCP shows only in the name that the client has dialled.
bool came_through_proxy(const boost::beast::http::fields& headers, const std::vector<std::string>& names_of_balancers);

class HttpConsent : public std::enable_shared_from_this<HttpConsent> {
public:
    HttpConsent(Connection& connection, std::string_view if_match);

    [[nodiscard]] Consent consent();
    // False if the client has named another version.
    bool allows(CommandVersion version);

    // The version that was found in place of the client's, if the command has done nothing for that reason.
    [[nodiscard]] std::optional<CommandVersion> other_version() const { return other_version_; }
    // So many bytes of the answer have been sent.
    [[nodiscard]] std::size_t sent_early() const { return sent_early_; }

private:
    void confirm(CommandVersion version, const Consent::Then& then);
    void give_way(const std::function<void()>& try_again);
    void send_early_byte();
    void await_acknowledgement(CommandVersion version, const Consent::Then& then, Duration waited);

    Connection& connection_;  // It exists for as long as the client waits.
    IsWanted client_waits_;
    std::string if_match_;
    Instant began_ = steady_now();
    std::optional<CommandVersion> consented_;
    std::optional<CommandVersion> other_version_;
    std::size_t sent_early_ = 0;
};

}  // namespace tandem::gateway
